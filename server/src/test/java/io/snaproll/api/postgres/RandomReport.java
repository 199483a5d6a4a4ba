package io.snaproll.api.postgres;

import java.util.Map;

/**
 * The rules of {@link RandomStatement} for what runs in the node. The views {@code daily} and
 * {@code numbers} are {@code revenue} and {@code shipments} without a unit. Every order that
 * decides a value is total, and numbers are rounded where any of several equal ones may be chosen.
 */
final class RandomReport {
  static final Map<String, String> RULES =
      Map.ofEntries(
          Map.entry(
              "scalars",
              """
              SELECT <n>, <i>, <t> FROM numbers WHERE <b> AND <b>
              SELECT <b>, <s>, <n> FROM numbers WHERE <b> OR <b>
              SELECT <i>, <t>, <s> FROM numbers WHERE seller_id = <id> AND <b>
              SELECT DISTINCT <s>, <key> FROM numbers WHERE <b>
              SELECT <key>, <key>, <key> FROM numbers ORDER BY 1 <order>, 2 <order>, 3 <order> <limit>
              SELECT seller_id, <key>, <key> FROM numbers WHERE <b> ORDER BY 2 <order>, 3 <order>, 1 <limit>
              SELECT DISTINCT ON (1) <key>, <key>, <key> FROM numbers ORDER BY 1 <order>, 2 <order>, 3 <order> <limit>
              """),
          Map.entry(
              "aggregates",
              """
              SELECT <aggregate>, <aggregate> FROM numbers WHERE <b>
              SELECT <key>, <aggregate>, <aggregate> FROM numbers WHERE <b> GROUP BY 1
              SELECT <key>, <key>, <aggregate> FROM numbers GROUP BY 1, 2 HAVING COUNT(*) <comparison> <count>
              SELECT seller_id, <key>, <aggregate> FROM numbers WHERE <b> GROUP BY 1, 2 ORDER BY 2 <order>, 1 <limit>
              SELECT <key>, COUNT(DISTINCT seller_id), <aggregate> FROM numbers GROUP BY 1
              SELECT MAX(n), SUM(n), COUNT(*) FROM (SELECT seller_id, <key>, SUM(gross_cents) n FROM numbers WHERE <b> GROUP BY 1, 2) g
              SELECT date_trunc('week', day), SUM(gross_cents - refund_cents), MAX(currency) FROM daily WHERE <day_filter> AND <day_filter> GROUP BY 1
              """),
          Map.entry(
              "windows",
              """
              SELECT seller_id, ship_time, <window_aggregate> OVER (<partition> ORDER BY <range_frame>) FROM numbers WHERE <b>
              SELECT seller_id, <rank> OVER (<partition> ORDER BY <key> <order>, <key> <order>), <window_aggregate> OVER (<partition>) FROM numbers WHERE <b>
              SELECT seller_id, note, <positional> OVER w, <window_aggregate> OVER w FROM numbers WHERE <b> WINDOW w AS (<partition> ORDER BY <total_order> ROWS <row_frame>)
              SELECT day, SUM(gross_cents) OVER (PARTITION BY seller_id, currency ORDER BY day <order> RANGE BETWEEN INTERVAL '<digit> days' PRECEDING AND <range_end>) FROM daily WHERE <day_filter>
              SELECT * FROM (SELECT currency, seller_id, <rank> OVER (PARTITION BY currency ORDER BY SUM(sale_count) <order>) r, AVG(SUM(gross_cents)) OVER () FROM daily WHERE <day_filter> GROUP BY 1, 2) t WHERE r <= <count>
              SELECT week, currency, ROUND(100 * n / NULLIF(lag(n) OVER (PARTITION BY currency ORDER BY week), 0), 1) FROM (SELECT date_trunc('week', day)::date week, currency, SUM(gross_cents) n FROM revenue WHERE seller_id = <id> AND <day_filter> GROUP BY 1, 2) t
              """),
          Map.entry(
              "relations",
              """
              SELECT a.k, b.k, a.n, b.n FROM (<summary>) a <any_join> (<summary>) b ON a.k = b.k AND a.n <comparison> b.n * <count>
              SELECT k, a.n, b.n, c.n FROM (<summary>) a <any_join> (<summary>) b USING (k) <any_join> (<summary>) c USING (k) WHERE COALESCE(a.n, 1) <comparison> <count> OR k > 1
              WITH t AS (<summary>) SELECT a.k, b.k, c.n FROM t a, (<summary>) c, t b WHERE a.k <comparison> b.k AND c.k = b.k + <id>
              SELECT a.seller_id, a.day, a.sale_count - b.sale_count FROM daily a <any_join> daily b ON a.seller_id = b.seller_id AND a.currency = b.currency AND a.day = b.day + <count> WHERE a.seller_id <comparison> <id> OR a.day IS NULL
              SELECT day, COUNT(*), SUM(weight) FROM (SELECT * FROM daily WHERE <day_filter>) d <any_join> numbers n ON day = ship_time AND n.seller_id = d.seller_id AND tier = size GROUP BY 1
              SELECT size, tier FROM numbers WHERE <i> <not> IN (SELECT size + <id> FROM numbers WHERE <b>) AND seller_id = <id>
              SELECT day, sale_count / (SELECT SUM(n) FROM (<summary>) t) FROM daily WHERE day = (SELECT MAX(day) FROM daily WHERE <day_filter>)
              SELECT <i>, <s> FROM numbers WHERE <b> UNION <all> SELECT <i>::bigint, <s> FROM numbers WHERE <b> UNION <all> VALUES (1, 'a'), (NULL, '')
              SELECT d, COALESCE(SUM(sale_count), 0) FROM generate_series(DATE '<day>', DATE '<day>' + 12, '<digit> days 12 hours') d LEFT JOIN daily ON day = d::date AND seller_id = <id> GROUP BY 1
              """),
          Map.entry(
              "summary",
              """
              SELECT seller_id k, COUNT(*) n FROM numbers WHERE <b> GROUP BY 1
              SELECT <i> k, SUM(sale_count) n FROM numbers WHERE <b> GROUP BY 1
              SELECT seller_id k, SUM(sale_count) n FROM daily WHERE <day_filter> GROUP BY 1
              SELECT * FROM (VALUES (1, 1.5), (NULL, 2), (<id>, 300)) v(k, n)
              """),
          Map.entry(
              "aggregate",
              """
              <window_aggregate>
              <window_aggregate>
              COUNT(DISTINCT <key>)
              SUM(DISTINCT <i>) <filter_clause>
              AVG(DISTINCT ROUND(<n>, 1))
              percentile_disc(<fraction>) WITHIN GROUP (ORDER BY <key> <order>) <filter_clause>
              percentile_cont(<fraction>) WITHIN GROUP (ORDER BY <measure>::float8 <order>)
              percentile_cont(<fraction>) WITHIN GROUP (ORDER BY weight / 7)::numeric
              """),
          Map.entry(
              "window_aggregate",
              """
              COUNT(*) <filter_clause>
              COUNT(<n>)
              SUM(<n>) <filter_clause>
              SUM(<i>)
              AVG(<n>)
              AVG(<i>) <filter_clause>
              MIN(<key_value>)
              MAX(<key_value>) <filter_clause>
              bool_or(<b>)
              """),
          Map.entry(
              "positional",
              """
              row_number()
              lag(<n>)
              lead(<s>, <count>)
              lag(<n>, size, <n>)
              first_value(<t>)
              last_value(<n>)
              """),
          Map.entry(
              "range_frame",
              """
              <key> <order>
              <i> <order> RANGE BETWEEN <count> PRECEDING AND <count> <side>
              ROUND(<n>, 2) <order> RANGE BETWEEN 0.5 <side> AND UNBOUNDED FOLLOWING
              ship_time <order> RANGE BETWEEN INTERVAL '18 hours' PRECEDING AND <range_end>
              tier <order> RANGE BETWEEN CURRENT ROW AND 0.75 FOLLOWING
              """),
          Map.entry(
              "row_frame",
              """
              <count> PRECEDING
              BETWEEN <count> PRECEDING AND <count> <side>
              BETWEEN <count> FOLLOWING AND <count> FOLLOWING
              BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING
              UNBOUNDED PRECEDING
              """),
          Map.entry(
              "n",
              """
              <measure>
              <measure>
              gross_cents
              <number>
              (<measure> <arithmetic> <number>)
              (<n> <arithmetic> <measure>)
              (<n> / NULLIF(<measure>, 0))
              (<measure> % NULLIF(<number>, 0))
              <rounding>(<n>)
              ROUND(<n>, <count> - 2)
              TRUNC(<n>, 1)
              (- <n>)
              <measure>::numeric(12, 1)
              COALESCE(<measure>, <n>)
              GREATEST(ROUND(<measure>, 2), ROUND(<n>, 2))
              CASE WHEN <b> THEN <n> WHEN <b> THEN <i> END
              CASE WHEN sale_count = 1 THEN 0 ELSE <n> / (sale_count - 1) END
              EXTRACT(<field> FROM <t>)
              """),
          Map.entry(
              "i",
              """
              size
              size
              seller_id
              (<i> <arithmetic> <count>)
              (<i> / 2)
              (<i> % 3)
              ABS(<i>)
              tier::int
              LEAST(<i>, tier::smallint, 1)
              NULLIF(<i>, <count>)
              (ship_time::date - DATE '<day>')
              CASE note WHEN '' THEN 1 WHEN 'a,b' THEN size ELSE <count> END
              """),
          Map.entry(
              "t",
              """
              ship_time
              ship_time::date
              ship_time::timestamp
              date_trunc('<unit>', <t>)
              (<t> + INTERVAL '<digit> months -<digit> days 90 minutes')
              (<t> - INTERVAL '<digit>00 days')
              (ship_time::date - 26 * size)
              COALESCE(<t>, '<day>')
              """),
          Map.entry(
              "s",
              """
              note
              currency
              (note || <s>)
              lower(currency)
              <measure>::text
              <t>::text
              gift::text
              to_char(<t>, '<pattern>')
              COALESCE(note, 'none')
              """),
          Map.entry(
              "b",
              """
              gift
              NOT gift
              (<n> <comparison> <n>)
              (<i> <comparison> <measure>)
              (<t> <comparison> <t>)
              (<t> <comparison> '<day>')
              (<s> <comparison> <s>)
              (seller_id <comparison> <id>)
              (note IS <not> NULL)
              (<b> AND <b>)
              (<b> OR <b>)
              (<b> IS <not> <truth>)
              (<i> IS <not> DISTINCT FROM tier)
              (<i> <not> IN (<id>, 1, NULLIF(<count>, 2)))
              (note <not> IN ('', 'NULL', 'it''s'))
              (tier <not> IN (0.50, 1))
              (currency = ANY(<currencies_parameter>))
              """),
          Map.entry(
              "day_filter",
              """
              day <comparison> <day_parameter>
              day BETWEEN <day_parameter> - <count> AND <day_parameter>
              day < CURRENT_DATE + 9999
              seller_id <comparison> <id>
              seller_id IN (<id>, <id>)
              (<id> > 2 OR seller_id = <id>)
              seller_id = COALESCE(NULLIF(<id>, 2), seller_id)
              currency <comparison> <currency_parameter>
              """),
          Map.entry("key", "<key_value>\n<key_value>\n<key_value>\n<b>"),
          Map.entry("key_value", "<i>\n<t>\n<s>\n<measure>\ngross_cents\nROUND(<n>, 1)"),
          Map.entry(
              "total_order",
              "note <order>, ship_time <order>, tier, gift <order>, seller_id, size, currency"),
          Map.entry(
              "partition",
              " \nPARTITION BY seller_id\nPARTITION BY <key>\nPARTITION BY gift, seller_id"),
          Map.entry("range_end", "CURRENT ROW\nINTERVAL '1 day' <side>\nUNBOUNDED FOLLOWING"),
          Map.entry("measure", "weight\ntier\nsale_count"),
          Map.entry("number", "0\n2\n-0.50\n1.125\n12345678.00012\n0.0000001\n1e20"),
          Map.entry("fraction", "0\n0.07\n0.5\n0.99\n1"),
          Map.entry("id", "<seller>\n<seller_parameter>"),
          Map.entry("count", "<digit>\n<count_parameter>"),
          Map.entry("digit", "0\n1\n2\n3\n7"),
          Map.entry("arithmetic", "+\n-\n*"),
          Map.entry("rounding", "ROUND\nTRUNC\nFLOOR\nCEIL\nABS\nSIGN"),
          Map.entry("field", "year\nisoyear\nquarter\nmonth\nweek\nday\ndoy\ndow\nisodow"),
          Map.entry("unit", "year\nquarter\nmonth\nweek\nday\nhour"),
          Map.entry("pattern", "YYYY-MM\nIYYY-\"W\"IW\nYYYY \"Q\"Q\nDD.MM HH24:MI:SS"),
          Map.entry("truth", "TRUE\nFALSE\nUNKNOWN"),
          Map.entry("rank", "rank()\ndense_rank()"),
          Map.entry("side", "PRECEDING\nFOLLOWING"),
          Map.entry("order", " \nDESC\nNULLS FIRST\nDESC NULLS LAST"),
          Map.entry("limit", " \nLIMIT <count>\nLIMIT 20 OFFSET <count>\nOFFSET 300"),
          Map.entry("filter_clause", " \n \nFILTER (WHERE <b>)"),
          Map.entry("all", " \nALL"));

  private RandomReport() {}
}
