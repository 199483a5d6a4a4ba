package io.snaproll.api.postgres;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Seeded expressions with every operator, function, cast and type of the dialect. In a template,
 * {@code <n>}, {@code <b>}, {@code <s>} and {@code <t>} stand for a number, a boolean, a string and
 * a time, {@code <v>} for any one of them, and {@code <x>} for the type that is being generated.
 */
final class RandomExpressions {
  private static final Pattern PLACEHOLDER = Pattern.compile("<([nbstvx])>");
  private static final List<String> TYPES = List.of("n", "n", "n", "b", "s", "t");
  private static final Map<String, List<String>> CONSTANTS =
      Map.of(
          "n",
              split(
                  "1;2;3;7;-7;100;9999;10000;3::smallint;-5::int2;7::bigint;0;0.5;-2.50;19.99;0.0003;1e3;7.;32767::smallint;2147483647;-2147483648;2147483648;-9223372036854775808;123456789012345678901.25;NULL::int"),
          "b", split("true;false;'t'::bool;NULL::boolean"),
          "s", split("'USD'::text;'a,b'::text;''::text;text 'İΣ';'ΑΣ'::text;NULL::text"),
          "t",
              split(
                  "DATE '2027-01-26';'2028-02-29'::date;TIMESTAMP '2027-01-31"
                      + " 06:00:00.25';TIMESTAMPTZ '2027-01-26 07:00+01';timestamp with time zone"
                      + " '1969-12-31 23:59:59.00001Z';NULL::date"));
  private static final Map<String, List<String>> COLUMNS =
      Map.of(
          "n", split("seller_id;size;size;tier;sale_count;gross_cents;weight"),
          "b", split("gift"),
          "s", split("currency;note"),
          "t", split("ship_time;ship_time::date"));
  private static final List<String> GENERIC_TEMPLATES =
      split(
          "CASE WHEN <b> THEN <x> END;CASE WHEN <b> THEN <x> ELSE <x> END;CASE <v> WHEN <v> THEN"
              + " <x> WHEN <v> THEN NULL ELSE <x> END;COALESCE(<x>, <x>);COALESCE(NULL,"
              + " <x>);NULLIF(<x>, <x>);NULLIF(NULL, <x>)");
  private static final Map<String, List<String>> TEMPLATES =
      Map.of(
          "n",
              split(
                  "<n> + <n>;<n> - <n>;<n> * <n>;<n> / <n>;(<n>) / (<n>);<n> % <n>;- <n>;+"
                      + " <n>;(<n>) + '2';('9' / (<n>));ABS(<n>);ROUND(<n>, 1);ROUND(<n>,"
                      + " -1);ROUND((<n>)::numeric);CAST(<n> AS"
                      + " integer);(<n>)::bigint;(<n>)::smallint;(<n>)::decimal;(<n>)::text::numeric;COALESCE(<n>,"
                      + " '4');((<t>)::date - (<t>)::date)"),
          "b",
              split(
                  "(<v>) = (<v>);(<v>) <> (<v>);<n> < <n>;(<v>) >= (<v>);<b> AND <b>;<b> OR <b>;NOT"
                      + " <b>;(<v>) IS NULL;<n> IS NOT NULL;<n> BETWEEN <n> AND <n>;<t> NOT BETWEEN"
                      + " <t> AND <t>;(<v>) IN (<v>, <v>, <v>);(<v>) NOT IN (<v>, <v>);<t> IN"
                      + " ('2027-01-26 06:00', <t>);<t> = '2027-01-26 07:00+01';<n> ="
                      + " ANY(ARRAY[<n>, <n>]);<n> <> ALL(ARRAY[<n>, <n>]);<s> LIKE '%_,_';<s> NOT"
                      + " LIKE '%\\%%';<s> ILIKE '_σ';<s> ILIKE 'u%'"),
          "s", split("(<v>)::text;CAST(<v> AS text);COALESCE(<s>, 'none')"),
          "t",
              split(
                  "(<t>)::date;(<t>)::timestamp;CAST(<t> AS timestamptz);(<t>)::date + 3;(2 +"
                      + " (<t>)::date);(<t>)::date - 40;<t> + INTERVAL '1 month';<t> - INTERVAL '1"
                      + " year';<t> - '90 minutes'::interval;date_trunc('week',"
                      + " <t>);date_trunc('quarter', <t>);date_trunc('hour',"
                      + " <t>);(<t>)::text::date"));

  private final SplittableRandom random;
  private final boolean usesColumns;

  /** The columns are those of the view {@code shipments} of {@link SqlNode}. */
  RandomExpressions(SplittableRandom random, boolean usesColumns) {
    this.random = random;
    this.usesColumns = usesColumns;
  }

  String expandAny(List<String> templates) {
    return expandTemplate(pickElement(templates), pickElement(TYPES), random.nextInt(1, 4));
  }

  private String expandTemplate(String template, String ownType, int depth) {
    Map<String, String> variableTypes = Map.of("x", ownType, "v", pickElement(TYPES));
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    generateExpression(
                        variableTypes.getOrDefault(match.group(1), match.group(1)), depth)));
  }

  private String generateExpression(String type, int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return pickElement((usesColumns && random.nextBoolean() ? COLUMNS : CONSTANTS).get(type));
    }
    return expandTemplate(
        pickElement(random.nextInt(4) == 0 ? GENERIC_TEMPLATES : TEMPLATES.get(type)),
        type,
        depth - 1);
  }

  private String pickElement(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static List<String> split(String text) {
    return List.of(text.split(";"));
  }
}
