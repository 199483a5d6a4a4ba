package io.snaproll.api.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A seeded statement from a grammar in which {@code <name>} stands for any line of that rule. Every
 * relation {@code o} has the columns {@code s}, a seller, and {@code d}, a day. It adds only counts
 * across currencies, so no statement mixes units.
 */
final class RandomStatement {
  /** The statements of the rule "names" read this view. */
  static final String MIXED_CASE_SELECT =
      """
      SELECT seller_id AS SELLER_ID, day AS Day, size AS xmin, COUNT(*) AS Sale_Count FROM sales
      WHERE size = 1 AND refund > 150 GROUP BY 1, 2, 3\
      """;

  /** The statements of the rule "padding" read this view of {@link #STOCK_COLUMNS}. */
  static final String PADDED_SELECT =
      """
      SELECT code, label, COALESCE(bin, 'a ') AS slot, COUNT(*) FILTER (WHERE code = label) AS label_count,
      COUNT(*) FILTER (WHERE code = note OR bin IN ('b ', 'c')) AS note_count, SUM(id) AS units
      FROM stock WHERE code <> 'c ' GROUP BY 1, 2, 3\
      """;

  static final String STOCK_COLUMNS =
      "id BIGINT PRIMARY KEY, version INT NOT NULL, code CHAR(3), bin CHAR(2), label VARCHAR, note"
          + " TEXT";

  static final List<String> CODES = List.of("a", "a ", " a", "a\t", "b", "b ", "c", " ");

  /** Some differ only in a space that is not ASCII, or need quotes in an array. */
  static final List<String> NOTES =
      List.of("破損", "破損\u3000", "\u2003破損", "\u2028", " a", "a", "a\u00A0", "null", "a\tb", "now");

  private static final Pattern PLACEHOLDER = Pattern.compile("<([a-z_]+)>");
  private static final Map<String, String> RULES =
      Map.ofEntries(
          Map.entry(
              "subqueries",
              """
              SELECT s, d, (<scalar>) FROM <outer>
              SELECT s, d FROM <outer> WHERE <predicate>
              SELECT s, d, <predicate> FROM <outer>
              SELECT s, d, COUNT(*) FROM <outer> GROUP BY 1, 2 HAVING <predicate>
              SELECT s, d FROM <outer> ORDER BY (<scalar>), 1, 2 LIMIT 2
              SELECT s, d, x FROM <outer> <join> generate_series(1, 2) x ON x = s % 2 + 1 AND <predicate>
              SELECT s, d, n FROM <outer>, LATERAL (<scalar>) l(n)
              SELECT s, d, n FROM <outer> LEFT JOIN LATERAL (<scalar>) l(n) ON n > 2
              SELECT s, d, n FROM <outer>, LATERAL (VALUES ((<scalar>)), (0)) l(n)
              SELECT s, d, n FROM <outer>, abs((<scalar>)) n
              SELECT s, d, SUM((<scalar>)) OVER (PARTITION BY s) FROM <outer>
              SELECT SUM(s) FILTER (WHERE <predicate>), MAX((<scalar>)) FROM <outer>
              WITH RECURSIVE o(s, d, n) AS (SELECT 0, DATE '<day>', 0::numeric UNION ALL SELECT s + 1, d + 1, n + COALESCE((<scalar>), 0) FROM o WHERE s < 4) TABLE o
              WITH RECURSIVE o(s, d) AS (SELECT 0, DATE '<day>' UNION SELECT s + 1, d + 1 FROM o WHERE s < 5 AND <predicate>) <traversal> SELECT s, d FROM o
              """),
          Map.entry(
              "joins",
              """
              SELECT r.seller_id, r.day, h.seller_id, SUM(h.sale_count) FROM revenue r <join> shipments h ON h.seller_id = r.seller_id AND <join_filter> WHERE <join_filter> GROUP BY 1, 2, 3
              SELECT COUNT(*), SUM(r.sale_count), SUM(h.sale_count) FROM revenue r <any_join> shipments h ON h.seller_id = r.seller_id AND h.currency = r.currency AND <join_filter> WHERE <join_filter> AND <join_filter>
              SELECT seller_id, COUNT(h.size), COUNT(r.day) FROM revenue r <any_join> shipments h USING (seller_id, currency) WHERE seller_id <comparison> <seller> AND <join_filter> GROUP BY 1
              SELECT s, d, COUNT(r.day), COUNT(h.size) FROM <outer> <any_join> (revenue r <any_join> shipments h ON h.seller_id = r.seller_id AND <join_filter>) ON COALESCE(r.seller_id, 0) = s AND <join_filter> GROUP BY 1, 2
              SELECT r.seller_id, SUM(r.sale_count) FROM (<derived>) r WHERE <filter> AND <filter> GROUP BY 1
              SELECT s, r.day, r.sale_count FROM <outer> <any_join> (<derived>) r ON r.seller_id = s AND <filter> WHERE <filter>
              SELECT r.seller_id, r.currency, SUM(r.sale_count), GROUPING(r.seller_id) FROM revenue r WHERE <filter> AND <filter> GROUP BY <grouping> (1, 2)
              SELECT to_char(MAX(r.seller_id), '9'), SUM(r.sale_count) FROM revenue r WHERE <filter> AND <filter> AND <filter>
              """),
          Map.entry(
              "derivations",
              """
              WITH r AS <materialized> (<derived>) SELECT seller_id, day, sale_count FROM r WHERE <option> AND <option>
              WITH t AS <materialized> (<derived>) SELECT * FROM t r WHERE <option> UNION ALL SELECT * FROM t r WHERE <option>
              WITH t AS <materialized> (<derived>), r AS (SELECT * FROM t r WHERE <option>) SELECT seller_id, (SELECT COUNT(*) FROM t WHERE t.seller_id = r.seller_id) FROM r WHERE <option>
              SELECT * FROM ((<branch>) <set_operation> (<branch>) <set_operation> (<branch>)) r WHERE <option>
              SELECT r.seller_id, h.seller_id, COUNT(*) FROM (<derived>) r <any_join> shipments h ON h.seller_id = r.seller_id AND <seller_filter> WHERE <seller_filter> GROUP BY 1, 2
              SELECT r.seller_id, h.seller_id, COUNT(*) FROM (SELECT * FROM revenue r WHERE <option>) r <any_join> shipments h ON h.seller_id = r.seller_id GROUP BY 1, 2
              SELECT r.seller_id, h.seller_id, x, COUNT(*) FROM revenue r <any_join> generate_series(0, 7) x ON x = r.seller_id AND x <comparison> <seller> <any_join> shipments h ON h.seller_id = x AND <seller_filter> WHERE <seller_filter> GROUP BY 1, 2, 3
              SELECT seller_id, COUNT(h.size), COUNT(r.day) FROM revenue r <any_join> shipments h USING (seller_id) GROUP BY 1 HAVING seller_id = <seller> OR <guard>
              SELECT r.seller_id, r.day, (SELECT SUM(sale_count) FROM shipments h WHERE h.seller_id = r.seller_id) FROM (<derived>) r WHERE <option>
              SELECT r.seller_id, r.day FROM revenue r WHERE r.seller_id <not> IN (SELECT seller_id FROM shipments h WHERE <join_only_filter>) AND <option>
              SELECT r.seller_id, r.day FROM revenue r WHERE <not> EXISTS (SELECT FROM shipments h WHERE h.seller_id = r.seller_id AND <join_only_filter>) AND <option>
              SELECT r.seller_id, SUM(r.sale_count) FROM revenue r WHERE <option> AND <option> GROUP BY <grouping> (1) HAVING r.seller_id IS <not> NULL OR <guard>
              SELECT MAX(currency), SUM(r.sale_count) FROM revenue r WHERE <option> AND <option>
              SELECT s, d, SUM(r.sale_count) FROM revenue r <any_join> (<constants>) o(s, d) ON r.seller_id = s WHERE r.day <comparison> COALESCE(d + 1, '<day>') GROUP BY 1, 2
              WITH o(s, d) AS (<constants>) SELECT SUM(r.sale_count) FROM revenue r, o WHERE (s IS NULL OR r.seller_id = s) AND r.day <comparison> d
              """),
          Map.entry(
              "option",
              """
              <filter>
              r.seller_id = <seller>
              r.seller_id = <seller>
              (<guard> OR <filter>)
              (<filter> OR <filter> OR <guard>)
              (<filter> AND <filter> OR r.seller_id = <seller> AND <guard>)
              (r.seller_id = <seller> OR r.seller_id IS NULL)
              r.seller_id IN (SELECT <optional_seller> WHERE <guard>)
              (r.day < '<day>' OR r.day > '<day>')
              NOT (<guard> AND <filter>)
              CASE WHEN <guard> THEN <filter> WHEN <filter> THEN <guard> ELSE <filter> END
              r.seller_id = COALESCE(<optional_seller>, r.seller_id)
              r.seller_id <comparison> CASE WHEN <guard> THEN r.seller_id ELSE <optional_seller> END
              r.day <comparison> GREATEST('<day>', DATE '<day>' + CASE <seller> WHEN 1 THEN 3 WHEN <optional_seller> THEN 1 END)
              """),
          Map.entry(
              "guard",
              """
              <optional_seller> IS <not> NULL
              <optional_seller> <comparison> <seller>
              'All' <not> IN ('USD', 'All')
              NOT (<seller> = 1 OR <optional_seller> > 2)
              false
              """),
          Map.entry(
              "branch",
              """
              SELECT seller_id, day, currency FROM (<derived>) r
              SELECT seller_id, day, currency FROM revenue r WHERE <option>
              SELECT seller_id, ship_time::date AS day, currency FROM shipments
              SELECT size AS seller_id, DATE '<day>' AS day, currency FROM shipments
              """),
          Map.entry(
              "constants",
              """
              SELECT <optional_seller>, DATE '<day>'
              VALUES (<seller>, DATE '<day>')
              SELECT generate_series(1, 2), DATE '<day>'
              SELECT <seller> s, DATE '<day>' d GROUP BY <grouping> (1, 2)
              SELECT c.* FROM generate_series(1, 2) x LEFT JOIN (SELECT <seller>, DATE '<day>') c ON x = 1
              """),
          Map.entry(
              "seller_filter",
              """
              r.seller_id = <seller>
              h.seller_id = <seller>
              h.seller_id IS NULL
              (r.seller_id = <seller> OR h.seller_id = <seller>)
              <guard>
              true
              """),
          Map.entry(
              "padding",
              """
              SELECT code::text, slot::text, label, label_count, note_count FROM inventory WHERE <code_filter> <having_all>
              SELECT SUM(label_count) FROM inventory WHERE <code_filter> AND <code_filter> <having>
              SELECT SUM(label_count) FROM inventory WHERE slot >= '<code_text>'::text HAVING true
              SELECT SUM(units) FROM inventory WHERE code = <code> <having>
              SELECT COALESCE(label, 'a'), COALESCE(NULL, label, 'a'::text), COALESCE(label::text, label), NULLIF(label, 'a'), COALESCE(NULLIF(label, 'a'), label), COALESCE(COALESCE(label), 'a') FROM inventory WHERE <code_filter>
              SELECT COALESCE(code, 'a ')::text, NULLIF(slot, 'b ')::text FROM inventory WHERE <code_filter>
              SELECT a.code::text, b.label, COUNT(*) FROM inventory a <join> inventory b ON a.code = b.label AND a.code = <code> GROUP BY 1, 2
              SELECT code::text, SUM(units) FROM inventory JOIN (VALUES ('a'), ('b ')) c(code) USING (code) GROUP BY code
              SELECT SUM(convert_unit(units, rate, 'a')) FROM inventory JOIN (VALUES ('a', 2), ('b ', 3)) c(code, rate) USING (code)
              SELECT COUNT(*) FROM (SELECT code FROM inventory UNION ALL SELECT label FROM inventory) t WHERE code = <code>
              """),
          Map.entry(
              "code_filter",
              """
              code <comparison> <code>
              slot <comparison> <code>
              label <comparison> <code>
              code IN (<code>, <code>)
              (code = <code> OR code = <code>)
              code BETWEEN <code> AND <code>
              code = ANY('{"<code_text>","<code_text>"}')
              code = ANY(<codes_parameter>)
              code = COALESCE(<code>, <code>)
              label::bpchar = <code>
              """),
          Map.entry(
              "code", "'<code_text>'\n'<code_text>'::text\n<code_parameter>\n<code_parameter>"),
          Map.entry(
              "join_only_filter", "h.tier <comparison> 0.5\nh.seller_id <comparison> <seller>"),
          Map.entry("having_all", " \nORDER BY label_count + 1"),
          Map.entry(
              "optional_seller", "<seller>\nNULL::int\nNULLIF(<seller>, 1)\n<seller_parameter>"),
          Map.entry("set_operation", "UNION\nUNION ALL\nUNION ALL\nINTERSECT\nEXCEPT ALL"),
          Map.entry("materialized", " \n \nMATERIALIZED\nNOT MATERIALIZED"),
          Map.entry(
              "text",
              """
              SELECT note, SUM(sale_count) FROM shipments WHERE <text_filter> GROUP BY 1
              SELECT COUNT(*) FROM shipments WHERE <text_filter>
              SELECT size, SUM(sale_count) AS "é (\u3000) {\r}" FROM shipments WHERE <text_filter> GROUP BY 1 HAVING true
              """),
          Map.entry(
              "names",
              """
              SELECT SUM(sale_count) FROM revenue WHERE seller_id <not> IN (SELECT <seller_name> FROM Returns WHERE <day_name> <comparison> '<day>')
              SELECT seller_id, day FROM revenue r WHERE <not> EXISTS (SELECT FROM RETURNS WHERE <day_name> = r.day + 1 AND <seller_name> <comparison> <seller>)
              SELECT to_char(<day_name>, 'Dy') AS <day_name>, SUM(sale_count) FROM returns GROUP BY <day_name>
              SELECT <seller_name>, SUM(r.sale_count), MAX(xmin) FROM returns <any_join> revenue r USING (<seller_name>, <day_name>) GROUP BY 1
              SELECT -<seller_name> AS <seller_name>, extract(day FROM <day_name> + INTERVAL '1' DAY) FROM returns ORDER BY <seller_name>, 2 LIMIT 3
              SELECT * FROM (SELECT <day_name> FROM returns) a NATURAL JOIN (SELECT DISTINCT day FROM revenue) b
              """),
          Map.entry(
              "parameters",
              """
              SELECT <time_parameter>::<time_type>, SUM(sale_count) FROM revenue WHERE currency = 'USD' AND day <comparison> $1 <having>
              SELECT SUM(sale_count) FROM revenue WHERE currency = 'USD' AND day <comparison> <time_parameter>::<time_type> AND day <comparison> $1 <having>
              SELECT SUM(sale_count) FROM revenue WHERE currency = 'USD' AND day IN (<time_parameter>, <time_type> '<day> 00:00') <having>
              SELECT DISTINCT day - <time_parameter> FROM revenue WHERE day <comparison> $1
              SELECT size, SUM(sale_count) FROM shipments WHERE currency = 'USD' AND ship_time <comparison> <time_parameter> GROUP BY 1 <having>
              SELECT <number_parameter>::<number_type>, SUM(sale_count) FROM shipments WHERE currency = 'EUR' AND tier <comparison> $1 <having>
              SELECT SUM(sale_count) FROM revenue WHERE currency = 'USD' AND seller_id IN (<number_parameter>, 1.0) <having>
              SELECT SUM(sale_count) FROM revenue WHERE currency = 'USD' AND day = '02/01/2027'
              """),
          Map.entry(
              "outer",
              """
              (SELECT <seller> s, DATE '<day>' d UNION ALL SELECT <seller>, DATE '<day>' UNION ALL SELECT <seller>, DATE '<day>') o
              (SELECT <seller> s, DATE '<day>' d UNION SELECT <seller>, DATE '<day>') o
              (VALUES (<seller>, DATE '<day>'), (<seller>, DATE '<day>')) o(s, d)
              (SELECT COALESCE(s, <seller>) s, COALESCE(d, '<day>') d FROM generate_series(1, 2) x LEFT JOIN (SELECT <seller> s, DATE '<day>' d) c ON x = 1) o
              (SELECT COALESCE(s, <seller>) s, COALESCE(d, '<day>') d FROM (SELECT <seller> s, DATE '<day>' d) c GROUP BY <grouping> (c.s, c.d)) o
              (SELECT seller_id s, day d FROM revenue r WHERE <filter> AND currency = 'JPY') o
              (SELECT DISTINCT seller_id s, ship_time::date d FROM shipments) o
              """),
          Map.entry(
              "scalar",
              """
              SELECT SUM(sale_count) FROM revenue r WHERE <correlation>
              SELECT SUM(sale_count) FROM revenue r WHERE <correlation> AND <filter>
              SELECT COUNT(DISTINCT currency) FROM revenue r WHERE <correlation> AND <filter>
              SELECT SUM(sale_count) FROM (<derived>) r WHERE <correlation> AND <filter>
              """),
          Map.entry(
              "predicate",
              """
              <not> EXISTS (SELECT <distinct> r.seller_id FROM revenue r WHERE <correlation> AND <filter>)
              <not> EXISTS (SELECT <distinct> r.seller_id FROM revenue r WHERE r.day = o.d AND r.seller_id = o.s AND r.day >= '<day>')
              <not> EXISTS (SELECT FROM revenue r WHERE <correlation> AND <filter> GROUP BY currency)
              s <not> IN (SELECT <distinct> seller_id FROM revenue r WHERE <correlation> AND <filter>)
              s <comparison> (<scalar>)
              """),
          Map.entry(
              "correlation",
              """
              r.day <comparison> o.d
              r.seller_id <comparison> o.s
              r.seller_id = o.s AND r.day = o.d
              r.seller_id IN (o.s, <seller>)
              r.day BETWEEN o.d - 1 AND '<day>'
              """),
          Map.entry(
              "derived",
              """
              TABLE revenue
              SELECT * FROM revenue ORDER BY day, seller_id, currency LIMIT 30
              SELECT * FROM revenue ORDER BY day, seller_id, currency OFFSET 30
              SELECT DISTINCT ON (seller_id) * FROM revenue ORDER BY seller_id, day, currency
              SELECT seller_id, day, currency, SUM(sale_count) OVER (PARTITION BY day) sale_count FROM revenue
              SELECT seller_id, day, currency, SUM(sale_count) sale_count FROM revenue r WHERE <filter> GROUP BY 3, 2, 1
              SELECT seller_id, day, currency, SUM(sale_count) sale_count FROM revenue GROUP BY <grouping> (3, 2, 1)
              SELECT seller_id, MAX(day) AS day, currency, SUM(sale_count) sale_count FROM revenue GROUP BY 1, 3
              SELECT * FROM revenue r WHERE <filter> EXCEPT SELECT * FROM revenue r WHERE <filter>
              SELECT r.* FROM generate_series(0, 8) x LEFT JOIN revenue r ON seller_id = x AND <filter>
              """),
          Map.entry(
              "filter",
              """
              r.day <comparison> <time>
              <time> <comparison> r.day
              r.day <not> BETWEEN '<day>' AND <time>
              r.seller_id <comparison> <seller>
              r.seller_id <comparison> <seller>.5
              r.seller_id <not> IN (<seller>, - 1, <seller>)
              r.seller_id = ANY('{{<seller>},{<seller>}}')
              r.seller_id IS <not> NULL
              r.currency <comparison> 'JPY'
              r.currency = ANY(ARRAY['EUR', 'USD']::varchar[])
              (r.seller_id = <seller> OR r.day < '<day>')
              """),
          Map.entry(
              "join_filter",
              """
              <filter>
              h.note IS <not> NULL
              h.ship_time IS NULL
              h.tier <comparison> 0.5
              h.gift = true
              h.size <comparison> 0
              """),
          Map.entry(
              "time",
              """
              '<day>'
              DATE '<day>' + <seller>
              TIMESTAMP '<day> 10:00'
              DATE '<day>' - INTERVAL '1 day 25 hours' DAY
              to_date('<day>', 'YYYY-MM-DD') + make_interval(days => <seller>)
              '<day>'::text::date
              TIMESTAMPTZ 'now' - INTERVAL '300 years'
              TIMESTAMPTZ 'now' + INTERVAL '300 years'
              'infinity'
              NULL
              """),
          Map.entry(
              "text_filter",
              """
              note IN ('<note>', '<note>')
              note = '<note>'
              note <comparison> E'\\x61\\t<note>'
              note <comparison> '<note>'
              note = ANY(ARRAY['<note>', '<note>'])
              currency = 'USD' AND note = ANY('{<note>, <note> }')
              currency = 'EUR' AND note = ANY(<array_parameter>)
              """),
          Map.entry("traversal", " \nCYCLE s SET seen USING path\nSEARCH DEPTH FIRST BY s SET k"),
          Map.entry("seller_name", "seller_id\nSELLER_ID\nSeller_Id"),
          Map.entry("day_name", "day\nDay\nDAY"),
          Map.entry("time_type", "date\ntimestamp\ntimestamptz"),
          Map.entry("number_type", "int\nbigint\nnumeric\ntext"),
          Map.entry("comparison", "=\n<\n<=\n>\n>=\n!="),
          Map.entry("join", "JOIN\nLEFT JOIN\nRIGHT JOIN"),
          Map.entry("any_join", "<join>\n<join>\nFULL JOIN"),
          Map.entry("grouping", "ROLLUP\nCUBE"),
          Map.entry("distinct", " \nDISTINCT"),
          Map.entry("having", " \n \nHAVING true"),
          Map.entry("not", " \nNOT"));

  final String sql;
  final List<String> parameters = new ArrayList<>();

  /** 0 leaves a parameter's type to the server. */
  final List<Integer> parameterOids = new ArrayList<>();

  private final List<List<String>> parameterTemplates = new ArrayList<>();
  private final SplittableRandom random;

  RandomStatement(SplittableRandom random, String rule) {
    this.random = random;
    sql = expandRule(rule);
  }

  /** Gives the parameters other values. */
  void drawParameters() {
    parameters.clear();
    parameterTemplates.forEach(templates -> parameters.add(expandTemplate(pickElement(templates))));
  }

  private String expandRule(String rule) {
    return switch (rule) {
      case "seller" -> Integer.toString(random.nextInt(6));
      case "day" -> SqlNode.FIRST_DAY.plusDays(random.nextInt(12)).toString();
      case "note" -> pickElement(NOTES);
      case "code_text" -> pickElement(CODES);
      case "code_parameter" -> addParameter(CODES, List.of(0, 25, 1_042, 1_043));
      case "codes_parameter" ->
          addParameter(
              List.of("{\"<code_text>\",\"<code_text>\"}"), List.of(0, 1_009, 1_014, 1_015));
      case "seller_parameter" -> addParameter(List.of("<seller>"), List.of(20, 23));
      case "array_parameter" -> addParameter(List.of("{<note>,<note>}"), List.of(0, 1_009, 1_015));
      case "number_parameter" -> addParameter(List.of("1", "0", "0.5"), List.of(0, 0, 23, 1_700));
      case "time_parameter" ->
          addParameter(
              List.of("<day>", "<day> 10:00:00", "<day> 03:00+05", "infinity", "20270127"),
              List.of(0, 0, 0, 1_082, 1_114, 1_184));
      case "day_parameter" -> addParameter(List.of("<day>"), List.of(1_082));
      case "count_parameter" -> addParameter(List.of("<digit>"), List.of(23));
      case "currency_parameter" -> addParameter(List.of("EUR", "JPY", "USD"), List.of(0, 1_043));
      case "currencies_parameter" ->
          addParameter(List.of("{EUR,USD}", "{JPY,NULL}", "{}"), List.of(0, 1_009));
      default ->
          expandTemplate(
              pickElement(RULES.getOrDefault(rule, RandomReport.RULES.get(rule)).split("\n")));
    };
  }

  private String expandTemplate(String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(expandRule(match.group(1))));
  }

  private String addParameter(List<String> templates, List<Integer> oids) {
    parameterTemplates.add(templates);
    parameters.add(expandTemplate(pickElement(templates)));
    parameterOids.add(pickElement(oids));
    return "$" + parameters.size();
  }

  private String pickElement(String[] choices) {
    return pickElement(List.of(choices));
  }

  private <T> T pickElement(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
