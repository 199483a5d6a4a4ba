package io.snaproll.api.postgres;

import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws views over the tables of {@link ViewDifferenceTest} from a grammar: subqueries with
 * aggregates, HAVING and constants, mixed numeric types, and CHAR beside other text. No divisor is
 * 0, and no output is an unrounded quotient, since those have rules of their own.
 */
final class RandomViewSelect {
  /** A nonterminal, and the table whose columns it reads; without one, that of its parent. */
  private static final Pattern SYMBOL = Pattern.compile("<([a-z_]+)(?::([ab]))?>");

  private static final int MAX_DEPTH = 5;
  private final SplittableRandom random;

  RandomViewSelect(SplittableRandom random) {
    this.random = random;
  }

  String drawSelect() {
    return expandSymbols("<select>", "a", 0);
  }

  private String expandSymbols(String template, String table, int depth) {
    return SYMBOL
        .matcher(template.replace("@", table))
        .replaceAll(
            symbol -> {
              String[] alternatives =
                  getAlternatives(symbol.group(1)).strip().split(" \\| |\n", -1);
              // The first alternative of each nonterminal ends the recursion.
              int index = depth >= MAX_DEPTH ? 0 : random.nextInt(alternatives.length);
              String scope = symbol.group(2) == null ? table : symbol.group(2);
              return Matcher.quoteReplacement(expandSymbols(alternatives[index], scope, depth + 1));
            });
  }

  private static String getAlternatives(String symbol) {
    return switch (symbol) {
      case "select" ->
          """
          SELECT id FROM a WHERE <membership> | SELECT id, <membership> AS x FROM a
          SELECT k, COUNT(*) AS x FROM a WHERE NOT (<membership>) GROUP BY 1
          SELECT (<scalar>) AS x, id FROM a | SELECT id FROM a WHERE <number> < COALESCE((<scalar>), 9)
          SELECT id FROM a WHERE (SELECT <truth> FROM b <where> <having>)
          SELECT id, <number> AS x FROM a | SELECT <aggregate> AS x, k FROM a GROUP BY k
          SELECT <aggregate> AS x FROM a WHERE <condition> | SELECT id, <text_test> AS x FROM a
          SELECT a.id, ROUND(<total>(k) / 4, 1) AS x FROM a <join> b USING (k) GROUP BY 1
          SELECT a.id AS x, b.id AS y FROM a <join> b ON <text:a> = <text:b>
          SELECT ROUND(x / 2) AS y FROM (SELECT <number> AS x FROM a UNION ALL SELECT <number:b> FROM b) u
          SELECT id FROM a JOIN (SELECT <text> AS x FROM a UNION SELECT <text:b> FROM b) u ON c = x
          """;
      case "membership" ->
          """
          <number> <in> (<scalar>) | <number> <in> ((<scalar>)) | <number> <in> (<rows>)
          <number> <in> ((<rows>)) | <text> <in> (SELECT <text:b> FROM b <where>) | EXISTS (<rows>)
          <number> <in> (WITH w AS (SELECT * FROM b) SELECT <aggregate:b> FROM w b <where> <having>)
          """;
      case "scalar" ->
          """
          SELECT <aggregate:b> FROM b <where> | SELECT <aggregate:b> FROM b <where> <having>
          SELECT <constant> FROM b <where> <having> | SELECT <number:b> FROM b WHERE b.id = a.k
          """;
      case "rows" ->
          """
          SELECT <number:b> FROM b <where> | SELECT <constant> FROM b <where>
          SELECT <aggregate:b> FROM b <where> GROUP BY b.s <having>
          SELECT <constant> FROM b <where> GROUP BY b.s <having>
          """;
      case "where" ->
          """
          WHERE b.k = a.k | WHERE TRUE | WHERE <condition:b> | WHERE b.k = a.k AND a.i = <constant>
          WHERE b.k = a.k AND a.c = <string> | WHERE b.k = a.k AND b.i < a.n | WHERE <text:b> = <text:a>
          """;
      case "having" ->
          "HAVING COUNT(*) = 0 | HAVING COUNT(*) > 1 | HAVING <aggregate:b> > 1 | HAVING <truth>";
      case "aggregate" ->
          """
          SUM(<number>) | COUNT(*) | COUNT(<text>) | MAX(<number>) | COALESCE(MIN(<number>), <constant>)
          COUNT(DISTINCT <text>) | ROUND(AVG(<number>)) | ROUND(<total>(<number>) / 2, 1)
          """;
      case "number" ->
          """
          @.i | @.s | @.n | @.d | @.k | (<number> <operator> <operand>) | <rounding>(<number>)
          <rounding>(<number> / <divisor>) | ROUND(<number> / <divisor>, 1) | NULLIF(<number>, <operand>)
          COALESCE(<number>, <operand>) | CASE WHEN <condition> THEN <number> ELSE <operand> END
          GREATEST(<number>, <operand>) | length(<text>) | (<number>)::numeric
          """;
      case "operand" -> "@.n | <number> | <constant>";
      case "divisor" -> "2 | 2.0 | 4::bigint | NULLIF(@.i, 0) | NULLIF(@.n, 0.0) | NULLIF(@.d, 0)";
      case "condition" -> "@.i > 0 | <number> <= <operand> | <text_test>";
      case "text_test" ->
          """
          @.c = <string> | <text> = <text> | <text> < <string> | <text> IN (<string>, <string>)
          <text> IS DISTINCT FROM <text> | <text> LIKE <pattern> | @.c <> <text>
          """;
      case "text" ->
          """
          @.c | @.c | @.v | @.t | COALESCE(<text>, <text>) | NULLIF(<text>, <text>) | lower(<text>)
          CASE WHEN @.i > 0 THEN <text> ELSE <string> END | COALESCE(<text>, <string>) | (<text> || '')
          """;
      case "string" -> "'a' | 'a  ' | '' | 'a '::varchar | 'a '::text | 'a'::varchar";
      case "pattern" -> "'a%' | 'a' | 'a_%' | '%b' | '% '";
      case "constant" -> "1 | 0 | 2 | 0.5";
      case "truth" -> "TRUE | FALSE | 1 = 1";
      case "operator" -> "+ | - | *";
      case "rounding" -> "ROUND | TRUNC | FLOOR | CEIL";
      case "total" -> "SUM | MAX | COUNT";
      case "in" -> "NOT IN | IN";
      case "join" -> "JOIN | LEFT JOIN | RIGHT JOIN | FULL JOIN";
      default -> throw new IllegalArgumentException("symbol=" + symbol + " is unknown");
    };
  }
}
