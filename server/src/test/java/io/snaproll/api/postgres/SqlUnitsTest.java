package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements may add amounts. */
class SqlUnitsTest {
  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 60);
    node.changeSchema(
        "CREATE MATERIALIZED VIEW nullable_units WITH (unit_column = 'note') AS SELECT note,"
            + " SUM(cents) AS cents FROM sales GROUP BY 1");
    connection = node.connect();
  }

  static Stream<String> listMixingStatements() {
    return """
    SELECT name, SUM(a) FROM revenue, LATERAL (VALUES ('g', gross_cents), ('r', refund_cents)) m(name, a) GROUP BY 1
    WITH "the revenue of a seller on a day, with spaces" AS (TABLE revenue) SELECT SUM(gross_cents) FROM "the revenue of a seller on a day, with spaces"
    SELECT SUM(a) FROM revenue, LATERAL abs(gross_cents) a
    SELECT SUM(a) FROM revenue, unnest(ARRAY[gross_cents, refund_cents]) a
    SELECT SUM(gross_cents) FROM revenue r WHERE currency = (SELECT MAX(currency) FROM shipments WHERE seller_id = r.seller_id)
    SELECT SUM(gross_cents) FROM revenue WHERE currency = CASE WHEN random() < 0.5 THEN 'USD' ELSE 'JPY' END
    SELECT SUM(gross_cents) FROM shipments WHERE currency = note
    SELECT h.currency, SUM(r.gross_cents) FROM revenue r LEFT JOIN shipments h ON r.currency = h.currency GROUP BY 1
    SELECT r.currency, SUM(h.gross_cents) FROM revenue r RIGHT JOIN shipments h ON r.currency = h.currency GROUP BY 1
    SELECT h.currency, SUM(r.gross_cents) FROM revenue r FULL JOIN shipments h ON r.currency = h.currency GROUP BY 1
    SELECT r.currency, SUM(h.gross_cents) FROM revenue r FULL JOIN shipments h ON r.currency = h.currency GROUP BY 1
    SELECT SUM(r.gross_cents) FROM revenue r LEFT JOIN shipments h ON r.currency = h.currency WHERE h.currency IS NULL
    SELECT SUM(r.gross_cents) FROM revenue r LEFT JOIN (SELECT * FROM shipments WHERE currency = 'USD') h USING (currency)
    SELECT c, SUM(gross_cents) FROM revenue r LEFT JOIN LATERAL (SELECT r.currency c WHERE r.seller_id = 1) l ON true GROUP BY 1
    SELECT code, SUM(gross_cents) FROM revenue LEFT JOIN (VALUES ('USD')) c(code) ON code = currency GROUP BY 1
    SELECT SUM(g) FROM (SELECT gross_cents g FROM revenue WHERE currency = 'USD' UNION ALL SELECT gross_cents FROM revenue WHERE currency = 'JPY') t
    SELECT k, SUM(g) FROM (SELECT 'a' k, gross_cents g FROM revenue WHERE currency = 'USD' UNION ALL SELECT 'a', gross_cents FROM revenue WHERE currency = 'JPY') t GROUP BY 1
    SELECT r.gross_cents - h.gross_cents FROM revenue r JOIN shipments h USING (seller_id) WHERE r.currency = 'JPY' AND h.currency = 'EUR'
    SELECT r.refund_cents::bigint - h.weight::int FROM revenue r JOIN shipments h USING (seller_id)
    SELECT numeric_add(r.refund_cents, h.weight) FROM revenue r JOIN shipments h USING (seller_id)
    SELECT SUM(COALESCE(h.weight, r.refund_cents)) FROM revenue r JOIN shipments h USING (seller_id) GROUP BY r.currency, h.currency
    SELECT SUM(gross_cents) FILTER (WHERE currency IN ('USD', 'JPY')) FROM revenue
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD') + SUM(gross_cents) FILTER (WHERE currency = 'JPY') FROM revenue
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD') / 100 + SUM(gross_cents) FILTER (WHERE currency = 'JPY') / 100 FROM revenue
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD') + 1.08 * SUM(gross_cents) FILTER (WHERE currency = 'EUR') + SUM(gross_cents) FILTER (WHERE currency = 'JPY') FROM revenue
    SELECT SUM(gross_cents * 1.08) FROM revenue WHERE currency = 'USD' OR currency = 'JPY'
    SELECT SUM(gross_cents) FROM revenue WHERE currency = 'USD' OR seller_id = 1
    SELECT SUM(gross_cents) FROM revenue WHERE currency = COALESCE(NULL, currency)
    SELECT SUM(gross_cents) FROM revenue WHERE currency IN (SELECT 'USD' UNION SELECT 'JPY')
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD' OR '' = '') FROM revenue
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD') / COUNT(*) + SUM(gross_cents) FILTER (WHERE currency = 'JPY') FROM revenue
    SELECT SUM(COALESCE(r.gross_cents, h.gross_cents)) FROM (SELECT * FROM revenue WHERE currency = 'JPY') r FULL JOIN shipments h USING (currency)
    SELECT SUM(COALESCE(r.gross_cents, h.gross_cents)) FROM revenue r FULL JOIN (SELECT * FROM shipments WHERE 1 = 0) h ON r.currency = h.currency GROUP BY h.currency
    SELECT SUM(c.gross_cents) FROM (SELECT * FROM revenue WHERE currency = 'USD') a FULL JOIN revenue b USING (currency) JOIN revenue c USING (currency)
    SELECT SUM(gross_cents) FROM revenue LEFT JOIN (SELECT 1 seller_id, 'USD' c) p USING (seller_id) WHERE currency = COALESCE(c, 'EUR')
    SELECT SUM(gross_cents) FILTER (WHERE currency = k) FROM (SELECT *, COALESCE(c, 'EUR') k FROM revenue LEFT JOIN (SELECT 1 seller_id, 'USD' c) p USING (seller_id)) t
    SELECT SUM(r.gross_cents) FROM revenue r LEFT JOIN shipments h USING (currency) WHERE COALESCE(h.currency, 'USD') = 'USD'
    SELECT h.currency, SUM(r.gross_cents) FROM revenue r LEFT JOIN shipments h USING (seller_id) WHERE r.currency = COALESCE(h.currency, r.currency) GROUP BY 1
    SELECT SUM(r.gross_cents) FROM revenue r LEFT JOIN shipments h USING (seller_id) WHERE r.currency = COALESCE(h.currency, 'EUR') AND COALESCE(h.currency, 'USD') = 'USD'
    SELECT SUM(r.gross_cents) FROM revenue r LEFT JOIN (shipments h JOIN (SELECT) x ON h.currency = 'USD') USING (seller_id) WHERE r.currency = COALESCE(h.currency, 'EUR')
    SELECT SUM(h.gross_cents) FROM revenue r FULL JOIN shipments h USING (currency) GROUP BY COALESCE(COALESCE(r.currency, ''), h.currency)
    SELECT SUM(gross_cents) FILTER (WHERE COALESCE(currency, note) = 'USD'), SUM(gross_cents) FROM shipments
    SELECT SUM(COALESCE(cents, gross_cents)) FROM revenue LEFT JOIN (VALUES (9, 'USD', 5)) o(seller_id, currency, cents) USING (seller_id, currency)
    WITH p AS (SELECT 0.1 f), q AS (SELECT f FROM p) SELECT (SELECT SUM(gross_cents * f) FROM revenue, p WHERE currency = 'USD') + (SELECT SUM(gross_cents * f) FROM revenue, q WHERE currency = 'EUR')
    SELECT SUM(COALESCE(gross_cents, cents) / 100) FROM revenue LEFT JOIN (VALUES ('USD', 5)) o(currency, cents) USING (currency)
    SELECT SUM(COALESCE(gross_cents, gross_cents * rate)) FROM revenue LEFT JOIN (VALUES ('EUR', 1.08)) r(currency, rate) USING (currency)
    WITH p AS (SELECT 0.1 f) SELECT (SELECT SUM(gross_cents * f) FROM revenue, p WHERE currency = 'USD') + (SELECT SUM(gross_cents * f) FROM p, revenue WHERE currency = 'EUR')
    WITH p AS (SELECT 0.1 f) SELECT (SELECT SUM(gross_cents * f) FROM revenue, p WHERE currency = 'USD') + (SELECT SUM(gross_cents) FROM revenue WHERE currency = 'EUR') * (SELECT f FROM p)
    WITH p AS (SELECT COUNT(*) f FROM revenue) SELECT (SELECT SUM(gross_cents) / (SELECT f FROM p) FROM revenue WHERE currency = 'USD') + (SELECT SUM(gross_cents) FROM revenue WHERE currency = 'EUR') / (SELECT f FROM p)
    SELECT (WITH p(c) AS (SELECT MIN(currency) FROM revenue) SELECT SUM(gross_cents) FROM revenue WHERE currency = (SELECT c FROM p)) + (WITH p(c) AS (SELECT MAX(currency) FROM revenue) SELECT SUM(gross_cents) FROM revenue WHERE currency = (SELECT c FROM p))
    WITH t AS (SELECT currency u, SUM(gross_cents) g FROM revenue GROUP BY 1) SELECT SUM(b.g) FROM t a FULL JOIN t b ON b.u = a.u FULL JOIN t c ON c.u = COALESCE(a.u, b.u) FULL JOIN t d ON d.u = COALESCE(a.u, COALESCE(b.u, c.u)) GROUP BY COALESCE(a.u, COALESCE(c.u, d.u))
    WITH t AS (SELECT currency u, SUM(gross_cents) g FROM revenue GROUP BY 1) SELECT SUM(d.g) FROM t a FULL JOIN t b ON b.u = a.u FULL JOIN t c ON c.u = COALESCE(a.u, b.u) FULL JOIN t d ON d.u = COALESCE(a.u, COALESCE(b.u, c.u)) GROUP BY COALESCE(c.u, COALESCE(b.u, a.u))
    WITH t AS (SELECT currency u, SUM(gross_cents) g FROM revenue GROUP BY 1) SELECT SUM(c.g) FROM t a FULL JOIN t b ON b.u = a.u FULL JOIN t c ON true FULL JOIN t d ON d.u = COALESCE(a.u, COALESCE(b.u, c.u)) GROUP BY COALESCE(a.u, COALESCE(b.u, COALESCE(c.u, d.u)))
    WITH t AS (SELECT currency u, SUM(gross_cents) g FROM revenue GROUP BY 1) SELECT SUM(d.g) FROM t a FULL JOIN t b ON b.u = a.u FULL JOIN t c ON c.u = COALESCE(a.u, b.u) FULL JOIN t d ON d.u = COALESCE(a.u, COALESCE(b.u, c.u)) GROUP BY COALESCE(a.u, COALESCE(b.u, c.u, ''), d.u)
    SELECT SUM(gross_cents) FROM revenue WHERE currency = ANY('{USD,JPY}'::bpchar[])
    SELECT SUM(gross_cents) FROM revenue WHERE currency::char(1) = ANY('{U}'::bpchar[])
    SELECT SUM(round(gross_cents + length(currency))) FROM revenue
    SELECT SUM(CASE WHEN currency IN ('USD', 'JPY') THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency IN ('USD', 'JPY') THEN gross_cents / 100 ELSE 0 END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' OR seller_id = 1 THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency <> 'EUR' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency IS NOT NULL THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN left(currency, 1) = 'U' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'EUR' THEN 0 ELSE gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency <> 'USD' AND seller_id = 1 THEN 0 ELSE gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents ELSE -refund_cents END) FROM revenue
    SELECT SUM(CASE currency WHEN 'USD' THEN gross_cents WHEN 'JPY' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE currency WHEN 'USD' THEN gross_cents / 100 WHEN 'JPY' THEN refund_cents / 100 END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents ELSE CASE WHEN currency = 'JPY' THEN gross_cents END END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents END) + SUM(CASE currency WHEN 'JPY' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents / 100 END) + SUM(gross_cents) FILTER (WHERE currency = 'JPY') / 100 FROM revenue
    SELECT SUM(COALESCE(CASE WHEN currency = 'USD' THEN gross_cents END, gross_cents)) FROM revenue
    SELECT SUM(gross_cents * CASE WHEN currency IN ('USD', 'JPY') THEN 1 ELSE 0 END) FROM revenue
    SELECT SUM(gross_cents * CASE currency WHEN 'EUR' THEN NULL ELSE 1 END) FROM revenue
    SELECT SUM(gross_cents * (currency <> 'EUR')::int) FROM revenue
    SELECT SUM(gross_cents * (currency = 'USD')::int) + SUM(gross_cents * (currency = 'JPY')::int) FROM revenue
    SELECT SUM(CASE currency WHEN 'USD' THEN gross_cents * (seller_id = 1)::int ELSE gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency <> NULL THEN 0 ELSE gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN region = 'west' THEN gross_cents END) FROM revenue JOIN (VALUES ('USD', 'west'), ('EUR', 'west')) c(currency, region) USING (currency)
    SELECT SUM(CASE WHEN h.currency <> 'USD' THEN 0 ELSE r.gross_cents END) FROM revenue r LEFT JOIN shipments h USING (currency)
    SELECT SUM(CASE WHEN r.currency = h.currency THEN r.gross_cents END) FROM revenue r, shipments h
    SELECT SUM(g) FROM (SELECT CASE WHEN currency IN ('USD', 'JPY') THEN SUM(gross_cents) END g FROM revenue GROUP BY currency) t
    SELECT SUM(gross_cents - CASE WHEN currency = 'EUR' THEN gross_cents * 0.19 ELSE 0 END) FROM revenue
    SELECT SUM(gross_cents - gross_cents * fee) FROM revenue JOIN (VALUES ('USD', 0.03), ('JPY', 0.02)) f(currency, fee) USING (currency)
    SELECT r.gross_cents - CASE WHEN h.currency = 'EUR' THEN h.gross_cents END FROM revenue r JOIN shipments h USING (seller_id)
    SELECT SUM(CASE WHEN currency = code THEN gross_cents * 2 END) FROM revenue, (VALUES ('USD'), ('JPY')) c(code)
    SELECT SUM(2 * gross_cents * (currency = 'USD')::int + 2 * gross_cents * (currency = 'JPY')::int) FROM revenue
    SELECT SUM(CASE WHEN (currency = 'USD' AND seller_id = 1) OR (currency = 'JPY' AND seller_id = 1) THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN NOT is_usd THEN gross_cents END) FROM (SELECT *, currency = 'USD' is_usd FROM revenue) t
    SELECT SUM(CASE WHEN is_west THEN gross_cents END) FROM (SELECT *, region = 'west' is_west FROM revenue JOIN (VALUES ('USD', 'west'), ('EUR', 'west')) c(currency, region) USING (currency)) t
    SELECT SUM(CASE currency WHEN upper('usd') THEN gross_cents WHEN upper('jpy') THEN gross_cents END) FROM revenue
    SELECT SUM(gross_cents * CASE WHEN currency <> 'JPY' THEN 1.0 ELSE 0.00 END) FROM revenue
    SELECT SUM(gross_cents ORDER BY currency) FROM revenue
    SELECT (SELECT SUM(r.gross_cents)) FROM revenue r
    SELECT SUM((SELECT SUM(gross_cents) FROM revenue WHERE currency = code)) FROM (VALUES ('USD'), ('JPY')) c(code)
    SELECT SUM(a) FROM unnest((SELECT array_agg(gross_cents) FROM revenue)) a
    SELECT SUM(a) FROM unnest(ARRAY(SELECT gross_cents FROM revenue)) a
    SELECT a[1] + a[2] FROM (SELECT array_agg(gross_cents) a FROM revenue) t
    SELECT SUM((r).gross_cents) FROM (SELECT r FROM revenue r) t
    SELECT SUM((to_jsonb(r) ->> 'gross_cents')::numeric) FROM revenue r
    SELECT SUM((jsonb_build_object('c', currency, 'g', gross_cents) ->> 'g')::numeric) FROM revenue
    SELECT SUM(g) FROM revenue r, JSON_TABLE(to_jsonb(r), '$' COLUMNS (g numeric PATH '$.gross_cents')) j
    SELECT 1 LIMIT (SELECT SUM(refund_cents) FROM revenue)
    WITH RECURSIVE n AS (SELECT row_number() OVER () i, gross_cents g FROM revenue), t(i, g) AS (SELECT 0::int8, 0.0 UNION ALL SELECT n.i, t.g + n.g FROM t JOIN n ON n.i = t.i + 1) TABLE t
    WITH RECURSIVE t(i, a, b) AS (SELECT 0::int8, 0.0, 0.0 UNION ALL SELECT i + 1, gross_cents, a FROM t JOIN revenue ON seller_id = i) SELECT SUM(b) FROM t
    SELECT currency, SUM(convert_unit(gross_cents, rate, 'USD')) - SUM(refund_cents) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency) GROUP BY 1
    SELECT SUM(convert_unit(gross_cents, rate, 'USD') - convert_unit(refund_cents, rate, 'EUR')) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency)
    SELECT SUM(CASE WHEN h.currency = 'JPY' THEN r.gross_cents ELSE r.refund_cents END) FROM revenue r FULL JOIN shipments h USING (currency)
    SELECT SUM(g) FROM (SELECT SUM(h.gross_cents) FILTER (WHERE r.currency = 'JPY') y, SUM(h.gross_cents) g FROM revenue r LEFT JOIN shipments h USING (currency) GROUP BY h.currency) t
    SELECT SUM(scale_amount(gross_cents, rate)) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency)
    SELECT SUM(CASE WHEN currency ILIKE 'u%' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency::varchar(3) = 'USD' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency <> 'USD' THEN gross_cents END) FROM revenue WHERE currency IN ('USD', 'EUR', 'JPY')
    SELECT SUM(CASE WHEN currency = 'USD' AND seller_id = 1 THEN 0 ELSE gross_cents END) FROM revenue WHERE currency IN ('USD', 'EUR')
    SELECT SUM(CASE h.currency WHEN r.currency THEN r.gross_cents END) FROM revenue r, shipments h
    SELECT SUM(r.gross_cents) FROM revenue r LEFT JOIN shipments h USING (currency) WHERE h.currency = 'USD' OR h.currency IS NULL
    SELECT note || ' ' || currency, SUM(gross_cents) FROM shipments GROUP BY 1
    SELECT tier || ' ' || currency, SUM(gross_cents) FROM shipments GROUP BY 1
    SELECT seller_id || currency, SUM(gross_cents) FROM revenue GROUP BY 1
    SELECT h.size || ' ' || r.currency, SUM(r.gross_cents) FROM revenue r LEFT JOIN shipments h USING (seller_id) GROUP BY 1
    SELECT seller_id || ' ' || currency, SUM(gross_cents) FROM revenue GROUP BY ROLLUP (1)
    SELECT SUM(CASE WHEN currency <> NULLIF('', '') THEN 0 ELSE gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency <> (SELECT currency FROM revenue WHERE false) THEN 0 ELSE gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN r.currency <> h.currency THEN 0 ELSE r.gross_cents END) FROM revenue r LEFT JOIN shipments h ON false GROUP BY h.currency
    SELECT SUM(CASE WHEN note <> 'a' THEN 0 ELSE cents END) FROM nullable_units
    SELECT SUM(CASE WHEN h.currency IS NOT DISTINCT FROM NULLIF('', '') THEN r.gross_cents END) FROM revenue r LEFT JOIN shipments h ON h.currency = r.currency AND h.seller_id < 0
    SELECT SUM((WITH t AS (SELECT r.currency code) SELECT SUM(gross_cents) FROM revenue WHERE currency = (SELECT code FROM t))) FROM revenue r
    SELECT SUM((WITH t AS (SELECT r.currency code), u AS (TABLE t) SELECT SUM(gross_cents) FROM revenue WHERE currency = (TABLE u))) FROM revenue r
    SELECT SUM(CASE WHEN currency = code THEN gross_cents END) FROM revenue, (SELECT unnest(ARRAY['USD', 'EUR']) code) t
    SELECT SUM(g) FROM (SELECT CASE WHEN currency = (ARRAY['USD', 'EUR'])[row_number() OVER ()] THEN gross_cents END g FROM revenue) t
    SELECT SUM(g) FROM (SELECT CASE WHEN currency = (ARRAY['USD', 'EUR'])[COUNT(*)] THEN SUM(gross_cents) END g FROM revenue GROUP BY currency) t
    SELECT SUM(CASE code WHEN currency::bpchar THEN gross_cents END) FROM revenue, (VALUES ('USD'::varchar), ('EUR')) t(code)
    SELECT b, SUM(r) FROM (SELECT currency a, currency b, gross_cents g, 0 r FROM revenue UNION ALL SELECT currency, 'all', 0, refund_cents FROM revenue) t GROUP BY 1
    SELECT x + y FROM (SELECT currency a, currency b, gross_cents g, 0 x, 0 y FROM revenue UNION ALL SELECT r.currency, h.currency, 0, r.gross_cents, h.gross_cents FROM revenue r, shipments h) t
    WITH t AS (TABLE revenue) SELECT a.g + b.g FROM (SELECT 'home' k, gross_cents g FROM t WHERE currency = 'USD' UNION ALL SELECT 'abroad', gross_cents FROM t WHERE currency = 'EUR') a JOIN (SELECT 'home' k, gross_cents g FROM t WHERE currency = 'EUR' UNION ALL SELECT 'abroad', gross_cents FROM t WHERE currency = 'USD') b USING (k)
    SELECT g + gross_cents FROM (SELECT 'USD' currency, gross_cents g FROM revenue WHERE currency = 'EUR' UNION ALL SELECT 'JPY', gross_cents FROM revenue WHERE currency = 'JPY') t JOIN revenue USING (currency)
    WITH t AS (SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD') u, SUM(gross_cents) FILTER (WHERE currency = 'EUR') e FROM revenue) SELECT x + y FROM (SELECT 'a' k, u x, e y FROM t UNION ALL SELECT 'b', e, u FROM t) v
    SELECT SUM(g) FILTER (WHERE k = 'a') + SUM(g) FILTER (WHERE k = 'b') FROM (SELECT 'a' k, gross_cents g FROM revenue WHERE currency = 'USD' UNION ALL SELECT 'b', gross_cents FROM revenue WHERE currency = 'EUR') t
    SELECT SUM(cents) FROM nullable_units, revenue GROUP BY COALESCE(note, currency)
    SELECT SUM(cents) FROM nullable_units, revenue GROUP BY COALESCE(upper(note), currency)
    SELECT SUM(gross_cents / sign(gross_cents)) FROM revenue
    SELECT SUM(gross_cents / length(gross_cents::text)) FROM revenue
    SELECT jsonb_path_query(jsonb_agg(gross_cents), '$[0] + $[1]') FROM revenue
    SELECT JSON_VALUE(jsonb_agg(gross_cents), '$[0] + $[1]') FROM revenue
    SELECT r.day + r.gross_cents::int + h.gross_cents::int - r.day FROM revenue r, shipments h
    SELECT date_pli(r.day + r.gross_cents::int, h.gross_cents::int) - r.day FROM revenue r, shipments h
    SELECT (r.gross_cents || ' s ' || h.gross_cents || ' min')::interval FROM revenue r, shipments h
    SELECT i FROM revenue r, shipments h, json_to_record(json_build_object('i', r.gross_cents || ' s ' || h.gross_cents || ' min')) t(i interval)
    SELECT length(string_agg(repeat('x', refund_cents::int), '')) FROM revenue
    SELECT float8_accum(ARRAY[1, r.gross_cents::float8, 0], h.gross_cents::float8) FROM revenue r, shipments h
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents ELSE 1 END * CASE WHEN currency = 'JPY' THEN gross_cents ELSE 1 END) FROM revenue
    SELECT SUM(g / v) FROM (SELECT SUM(gross_cents) g, variance(gross_cents) v FROM revenue GROUP BY currency) t
    SELECT SUM(p) FROM (SELECT percentile_cont(gross_cents::float8) WITHIN GROUP (ORDER BY seller_id) p FROM revenue GROUP BY currency, gross_cents) t
    SELECT currency, covar_pop(gross_cents::float8, seller_id) + SUM(refund_cents) FROM revenue GROUP BY 1
    SELECT jsonb_path_query(to_jsonb(r), '$.gross_cents * $.seller_id')::numeric + refund_cents FROM revenue r
    """
        .lines();
  }

  static Stream<String> listStatementsWithUndeclaredFactors() {
    return """
    SELECT SUM(g) FROM (SELECT gross_cents g FROM revenue WHERE currency = 'USD' UNION ALL SELECT gross_cents * CASE currency WHEN 'JPY' THEN 0.007 END FROM revenue WHERE currency = 'JPY') t
    SELECT SUM(COALESCE(round(gross_cents * rate), gross_cents)) FROM revenue LEFT JOIN (VALUES ('EUR', 1.08)) r(currency, rate) USING (currency)
    SELECT SUM(gross_cents * COALESCE(rate, 1)) FROM revenue LEFT JOIN (VALUES ('EUR', 1.08)) r(code, rate) ON upper(code) = currency
    SELECT SUM(gross_cents * (SELECT rate FROM (VALUES ('EUR', 1.08)) r(code, rate) WHERE code = currency)) FROM revenue
    SELECT SUM(gross_cents * ('{"EUR": 1.08}'::jsonb ->> currency)::numeric) FROM revenue
    SELECT SUM(CASE currency WHEN 'JPY' THEN div(gross_cents, 150) ELSE gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency IN ('XAF', 'XOF') THEN gross_cents / 656 WHEN currency = 'EUR' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents ELSE CASE WHEN currency = 'EUR' THEN gross_cents * 1.08 END END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents END) + SUM(CASE WHEN currency = 'EUR' THEN gross_cents * 1.08 END) + SUM(CASE WHEN currency = 'JPY' THEN gross_cents END) / 150 FROM revenue
    SELECT SUM(COALESCE(CASE WHEN currency = 'EUR' THEN gross_cents * 1.08 END, gross_cents)) FROM revenue
    SELECT SUM(gross_cents * CASE WHEN currency = 'USD' THEN 1 ELSE 0 END), SUM(gross_cents * (currency = 'JPY')::int) FROM revenue
    SELECT SUM(gross_cents * CASE WHEN currency IN ('USD', 'PAB') THEN 1 WHEN currency = 'EUR' THEN 1.08 ELSE 0 END) FROM revenue
    SELECT SUM(CASE currency WHEN 'USD' THEN g WHEN 'EUR' THEN e END) FROM (SELECT currency, gross_cents g, gross_cents * 1.08 e FROM revenue) t
    SELECT SUM(CASE WHEN rate IS NULL THEN gross_cents ELSE gross_cents * rate END) FROM revenue LEFT JOIN (VALUES ('EUR', 1.08)) r(currency, rate) USING (currency)
    SELECT SUM(CASE WHEN currency = 'USD' THEN g ELSE c END) FROM (SELECT currency, SUM(gross_cents) g, SUM(gross_cents * rate) c FROM revenue LEFT JOIN (VALUES ('EUR', 1.08)) r(currency, rate) USING (currency) GROUP BY 1) t
    SELECT SUM(CASE WHEN currency IN ('EUR', 'JPY') THEN gross_cents END * rate) FROM revenue JOIN (VALUES ('EUR', 1.08), ('JPY', 0.007)) r(currency, rate) USING (currency)
    SELECT SUM(u + e * rate) FROM (SELECT seller_id, SUM(CASE WHEN currency = 'USD' THEN gross_cents END) u, SUM(CASE WHEN currency = 'EUR' THEN gross_cents END) e FROM revenue GROUP BY 1) t JOIN (VALUES (1, 1.08), (2, 1.09)) r(seller_id, rate) USING (seller_id)
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents END) + SUM(CASE WHEN currency = 'EUR' THEN gross_cents * rate END) FROM revenue JOIN (VALUES (1, 1.08), (2, 1.09)) r(seller_id, rate) USING (seller_id)
    SELECT SUM(r.gross_cents * a.rate - h.gross_cents * b.rate) FROM revenue r JOIN (VALUES ('EUR', 1.08)) a(code, rate) ON a.code = r.currency, shipments h JOIN (VALUES ('USD', 1)) b(code, rate) ON b.code = h.currency
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD') + 1.08 * SUM(gross_cents) FILTER (WHERE currency = 'EUR') FROM revenue
    SELECT SUM(g) FROM (SELECT gross_cents / 150 g FROM revenue WHERE currency = 'JPY' UNION ALL SELECT gross_cents * 1.08 FROM revenue WHERE currency = 'EUR') t
    SELECT (SELECT SUM(gross_cents) FROM revenue WHERE currency = 'USD') + (SELECT round(SUM(gross_cents * 1.08)) FROM revenue WHERE currency = 'EUR')
    WITH p AS (SELECT 1.08 rate) SELECT SUM(gross_cents * rate) FILTER (WHERE currency = 'EUR') + SUM(gross_cents) FILTER (WHERE currency = 'USD') FROM revenue, p
    SELECT (SELECT 1.08) * SUM(gross_cents) FILTER (WHERE currency = 'EUR') + SUM(gross_cents) FILTER (WHERE currency = 'USD') FROM revenue
    SELECT SUM(r.gross_cents * rate) FROM revenue r LEFT JOIN shipments h USING (seller_id) JOIN (VALUES ('EUR', 1.08)) x(code, rate) ON code = COALESCE(r.currency, h.currency)
    WITH p AS (SELECT 0.007 f), q AS (SELECT 1.08 f) SELECT (SELECT SUM(gross_cents * f) FROM revenue, p WHERE currency = 'JPY') + (SELECT SUM(gross_cents * f) FROM revenue, q WHERE currency = 'EUR')
    SELECT SUM(gross_cents) - SUM(gross_cents * CASE currency WHEN 'EUR' THEN 0.19 ELSE 0.07 END) FROM revenue GROUP BY currency
    SELECT SUM((gross_cents - round(gross_cents * fee)) * rate) FROM revenue JOIN (VALUES ('USD', 0.03, 1), ('EUR', 0.02, 1.08)) f(currency, fee, rate) USING (currency)
    SELECT SUM(CASE WHEN currency = code THEN gross_cents * rate ELSE 0 END) FROM revenue, (VALUES ('USD', 1), ('EUR', 1.08)) r(code, rate)
    SELECT SUM(gross_cents * (currency = 'USD')::int + 1.08 * gross_cents * (currency = 'EUR')::int) FROM revenue
    SELECT SUM(CASE WHEN is_usd THEN gross_cents END), SUM(gross_cents * is_usd::int) FROM (SELECT *, currency = 'USD' is_usd FROM revenue) t
    SELECT SUM(gross_cents * CASE currency WHEN 'USD' THEN 1.0 WHEN 'JPY' THEN 0.0001 END), SUM(gross_cents * CASE currency WHEN 'USD' THEN 1.0 ELSE 0.0 END) FROM revenue
    SELECT currency, SUM(gross_cents * rate) - SUM(refund_cents) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency) GROUP BY 1
    SELECT SUM(gross_cents * rate) - SUM(refund_cents) FROM revenue JOIN (VALUES ('JPY', 0.65)) r(currency, rate) USING (currency) GROUP BY currency
    SELECT currency, SUM(numeric_mul(gross_cents, rate)) - SUM(refund_cents) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency) GROUP BY 1
    SELECT currency, SUM(scale_amount(rate, gross_cents)) - SUM(refund_cents) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency) GROUP BY 1
    SELECT currency, SUM(g) FROM (SELECT currency, gross_cents * rate g FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency) UNION ALL SELECT currency, refund_cents FROM revenue) t GROUP BY 1
    SELECT SUM(gross_cents * CASE WHEN currency IN ('USD', 'JPY') THEN -1 ELSE 0 END) FROM revenue
    SELECT SUM(gross_cents * f) FROM (SELECT *, CASE WHEN currency <> 'EUR' THEN 1 ELSE 0 END f FROM revenue) t
    """
        .lines();
  }

  static Stream<String> listSeparatingStatements() {
    return """
    SELECT currency, name, SUM(a) FROM revenue, LATERAL (VALUES ('g', gross_cents), ('r', refund_cents)) m(name, a) GROUP BY 1, 2
    SELECT name, SUM(a) FROM revenue, LATERAL (VALUES ('g', gross_cents), ('r', refund_cents)) m(name, a) WHERE currency = 'USD' GROUP BY 1
    SELECT currency, SUM(a) FROM revenue, unnest(ARRAY[gross_cents, refund_cents]) a GROUP BY 1
    SELECT SUM(gross_cents) FROM revenue WHERE currency = (SELECT MAX(currency) FROM shipments)
    SELECT AVG(gross_cents) FROM revenue WHERE currency = ANY('{USD,USD,NULL}')
    WITH t AS (TABLE revenue) SELECT SUM(gross_cents) FROM t WHERE currency IN ('USD', 'USD')
    SELECT r.currency, SUM(r.gross_cents - COALESCE(h.gross_cents, 0)) FROM revenue r LEFT JOIN shipments h ON r.currency = h.currency GROUP BY 1
    SELECT h.currency, SUM(h.gross_cents) FROM revenue r LEFT JOIN shipments h ON r.currency = h.currency GROUP BY 1
    SELECT SUM(r.gross_cents - h.gross_cents) FROM revenue r LEFT JOIN shipments h USING (currency) WHERE currency = 'USD'
    SELECT SUM(r.gross_cents - h.gross_cents) FROM revenue r LEFT JOIN shipments h ON h.currency = 'USD' WHERE r.currency = 'USD'
    SELECT currency, SUM(COALESCE(r.gross_cents, 0) - COALESCE(h.gross_cents, 0)) FROM revenue r FULL JOIN shipments h USING (currency) GROUP BY 1
    SELECT currency, SUM(a.gross_cents + b.gross_cents + c.gross_cents) FROM revenue a FULL JOIN revenue b USING (currency, day) FULL JOIN revenue c USING (currency, day) GROUP BY 1
    SELECT COALESCE(r.currency, h.currency), SUM(r.gross_cents), SUM(h.gross_cents) FROM revenue r FULL JOIN shipments h ON r.currency = h.currency GROUP BY 1
    SELECT SUM(r.gross_cents - h.gross_cents) FROM revenue r FULL JOIN shipments h USING (currency) WHERE currency = 'USD'
    SELECT code, SUM(r.gross_cents - h.gross_cents) FROM (VALUES ('USD'), ('JPY')) c(code) LEFT JOIN revenue r ON r.currency = code LEFT JOIN shipments h ON h.currency = code GROUP BY 1
    SELECT currency, SUM(g - h) FROM (SELECT r.currency, r.gross_cents g, h.gross_cents h FROM revenue r LEFT JOIN shipments h USING (currency)) t GROUP BY 1
    SELECT SUM(g) FROM (SELECT gross_cents g FROM revenue WHERE currency = 'USD' UNION ALL SELECT gross_cents FROM shipments WHERE currency = upper('usd')) t
    SELECT k, SUM(g) FROM (SELECT 'dollars' k, gross_cents g FROM revenue WHERE currency = 'USD' UNION ALL SELECT 'yen', gross_cents FROM revenue WHERE currency = 'JPY') t GROUP BY 1
    SELECT c, SUM(g) FROM (SELECT currency c, gross_cents g FROM revenue UNION ALL SELECT 'JPY', gross_cents FROM revenue WHERE currency = 'JPY') t GROUP BY 1
    SELECT c, SUM(g - r) FROM (SELECT currency c, gross_cents g, 0 r FROM shipments UNION ALL SELECT currency, 0, refund_cents FROM revenue) t GROUP BY 1
    SELECT g - r FROM (SELECT gross_cents g, weight r FROM shipments UNION ALL SELECT gross_cents, refund_cents FROM revenue) t
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents ELSE 0 END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' AND seller_id = 1 THEN gross_cents WHEN currency IN ('USD') THEN -refund_cents END) FROM revenue
    SELECT SUM(CASE currency WHEN 'USD' THEN gross_cents END) - SUM(refund_cents) FILTER (WHERE currency = 'USD') FROM revenue
    SELECT SUM(CASE WHEN lower(trim(currency)) = 'usd' THEN gross_cents END), SUM(CASE upper(currency) WHEN 'JPY' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency IS NOT DISTINCT FROM 'USD' THEN gross_cents END), SUM(CASE WHEN currency IS NULL THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency <> 'USD' OR seller_id = 1 THEN 0 ELSE gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency = (SELECT MAX(currency) FROM shipments) THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN COALESCE(currency, 'USD') = 'USD' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency = 'USD' THEN CASE WHEN seller_id = 1 THEN gross_cents ELSE refund_cents END END) FROM revenue
    SELECT currency, SUM(CASE currency WHEN 'USD' THEN gross_cents WHEN 'JPY' THEN gross_cents END), SUM(CASE WHEN currency <> 'EUR' THEN gross_cents END) FROM revenue GROUP BY 1
    SELECT currency, SUM(CASE WHEN currency = code THEN gross_cents END) FROM revenue, (VALUES ('USD'), ('JPY')) c(code) GROUP BY 1
    SELECT code, SUM(CASE WHEN currency = code THEN gross_cents END) FROM revenue, (VALUES ('USD'), ('JPY')) c(code) GROUP BY 1
    WITH p AS (SELECT 'USD' c) SELECT SUM(CASE WHEN currency = c THEN gross_cents END) FROM revenue, p
    SELECT code, (SELECT SUM(gross_cents) FROM revenue WHERE currency = code) - (SELECT SUM(weight) FROM shipments WHERE currency = code) FROM (VALUES ('USD'), ('JPY')) c(code)
    SELECT gross_cents - (SELECT AVG(gross_cents) FROM revenue WHERE currency = r.currency) FROM revenue r
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD') / SUM(gross_cents) FILTER (WHERE currency = 'JPY') FROM revenue
    SELECT SUM(SUM(gross_cents)) OVER () FROM revenue GROUP BY currency, seller_id HAVING currency = 'USD'
    SELECT SUM(gross_cents) FROM revenue WHERE currency IN (SELECT 'USD')
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD' OR 'USD' = '') FROM revenue
    SELECT currency, SUM(r.gross_cents - h.gross_cents) FROM (SELECT * FROM revenue WHERE currency = 'JPY') r FULL JOIN shipments h USING (currency) GROUP BY 1
    SELECT currency, SUM(c.gross_cents) FROM (SELECT * FROM revenue WHERE currency = 'USD') a FULL JOIN revenue b USING (currency) JOIN revenue c USING (currency) GROUP BY 1
    WITH t AS (SELECT * FROM revenue WHERE currency = 'USD') SELECT SUM(c.gross_cents) FROM t a FULL JOIN t b USING (currency) JOIN revenue c USING (currency)
    WITH t AS (SELECT COALESCE(currency, 'USD') c, gross_cents g FROM revenue) SELECT c, SUM(a.g - b.g) FROM t a FULL JOIN t b USING (c) GROUP BY 1
    SELECT r.currency, SUM(r.gross_cents - h.gross_cents) FROM revenue r JOIN shipments h ON COALESCE(r.currency, '') = COALESCE(h.currency, '') GROUP BY 1
    SELECT SUM(gross_cents) FROM revenue WHERE COALESCE(currency, 'USD') = 'USD'
    SELECT SUM(h.gross_cents) FROM revenue r LEFT JOIN shipments h USING (currency) WHERE COALESCE(h.currency, 'USD') = 'USD'
    SELECT COALESCE(h.currency, 'none'), SUM(h.gross_cents) FROM revenue r LEFT JOIN shipments h USING (currency) GROUP BY 1
    SELECT SUM(a.gross_cents + c.gross_cents) FROM revenue a FULL JOIN revenue b USING (currency, day) FULL JOIN revenue c USING (currency, day) WHERE COALESCE(c.currency, b.currency, a.currency) = 'USD'
    WITH p AS (SELECT 'USD' c) SELECT SUM(gross_cents) FILTER (WHERE currency = COALESCE(c, currency)) FROM revenue, p
    SELECT currency, SUM(COALESCE(cents, gross_cents)) FROM revenue LEFT JOIN (VALUES ('USD', 5)) o(currency, cents) USING (currency) GROUP BY 1
    WITH t AS (SELECT currency u, SUM(gross_cents) g FROM revenue GROUP BY 1) SELECT SUM(a.g + b.g + c.g + d.g) FROM t a FULL JOIN t b ON b.u = a.u FULL JOIN t c ON c.u = COALESCE(a.u, b.u) FULL JOIN t d ON d.u = COALESCE(a.u, COALESCE(b.u, c.u)) GROUP BY COALESCE(a.u, COALESCE(b.u, COALESCE(c.u, d.u)))
    WITH t AS (SELECT currency u, SUM(gross_cents) g FROM revenue GROUP BY 1) SELECT SUM(a.g + b.g + c.g + d.g) FROM t a FULL JOIN t b ON b.u = a.u FULL JOIN t c ON c.u = COALESCE(a.u, b.u) FULL JOIN t d ON d.u = COALESCE(a.u, COALESCE(b.u, c.u)) GROUP BY COALESCE(COALESCE(a.u, b.u), COALESCE(c.u, d.u))
    WITH t AS (SELECT currency u, SUM(gross_cents) g FROM revenue GROUP BY 1) SELECT SUM(a.g + b.g + c.g + d.g) FROM t a FULL JOIN t b ON b.u = a.u FULL JOIN t c ON c.u = COALESCE(a.u, b.u) FULL JOIN t d ON d.u = COALESCE(a.u, COALESCE(b.u, c.u)) GROUP BY COALESCE(d.u, c.u, b.u, a.u, 'none')
    SELECT SUM(gross_cents - CASE WHEN currency = 'EUR' THEN gross_cents * 0.19 ELSE 0 END) FROM revenue GROUP BY currency
    SELECT SUM(gross_cents - tax) FROM (SELECT *, CASE WHEN currency = 'EUR' THEN gross_cents * 0.19 ELSE 0 END tax FROM revenue) t GROUP BY currency
    SELECT CASE WHEN currency = 'EUR' THEN gross_cents ELSE 0 END + CASE WHEN currency = 'USD' THEN refund_cents ELSE 0 END FROM revenue
    SELECT SUM(CASE WHEN (currency = 'USD' AND seller_id = 1) OR (currency = 'USD' AND seller_id = 2) THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN (currency = 'USD') IS TRUE THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency = code THEN gross_cents END) FROM revenue, (SELECT upper('usd') code) p
    SELECT refund_cents - lag(refund_cents) OVER (PARTITION BY currency ORDER BY day) FROM revenue
    SELECT json_agg(r), jsonb_object_agg(currency, gross_cents), string_agg(gross_cents || currency, ',') FROM revenue r
    SELECT SUM(CASE WHEN gross_cents > 0 THEN 1 END), SUM((refund_cents > 0)::int), COUNT(gross_cents) FROM revenue
    SELECT currency, SUM(a) FROM (SELECT currency, array_agg(gross_cents) l FROM revenue GROUP BY 1) t, unnest(l) a GROUP BY 1
    WITH RECURSIVE t(i, c, g) AS (SELECT 0::int8, code, 0.0 FROM (VALUES ('USD'), ('JPY')) c(code) UNION ALL SELECT i + 1, c, g + gross_cents FROM t JOIN revenue ON seller_id = i AND currency = c WHERE i < 2) TABLE t
    WITH RECURSIVE t(i, g) AS (SELECT 0, 0.0 UNION ALL SELECT i + 1, g + (SELECT SUM(gross_cents) FROM revenue WHERE seller_id = i AND currency = 'USD') FROM t WHERE i < 3) TABLE t
    SELECT currency, SUM(gross_cents) FROM revenue GROUP BY GROUPING SETS ((currency, day), (currency))
    SELECT SUM(CASE WHEN is_usd THEN gross_cents END) FROM (SELECT *, currency = 'USD' is_usd FROM revenue) t
    SELECT SUM(convert_unit(gross_cents, rate, 'USD')) - SUM(convert_unit(refund_cents, rate, 'USD')) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency)
    SELECT SUM(round(convert_unit(gross_cents - scale_amount(gross_cents, fee), rate, 'USD'))) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency)
    SELECT SUM(CASE WHEN currency = 'USD' THEN gross_cents ELSE convert_unit(gross_cents, rate, 'USD') END) FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency)
    SELECT SUM(gross_cents) FILTER (WHERE currency = 'USD') + convert_unit(SUM(gross_cents) FILTER (WHERE currency = 'EUR'), 1.08, 'USD') FROM revenue
    SELECT SUM(g) FROM (SELECT gross_cents g FROM revenue WHERE currency = 'USD' UNION ALL SELECT convert_unit(gross_cents, 0.65, 'USD') FROM revenue WHERE currency = 'JPY') t
    SELECT code, SUM(convert_unit(r.gross_cents, 2, r.currency) - r.refund_cents) FROM (SELECT currency code, * FROM revenue) r GROUP BY 1
    SELECT SUM(gross_cents) - SUM(scale_amount(gross_cents, CASE currency WHEN 'EUR' THEN 0.19 ELSE 0.07 END)) FROM revenue GROUP BY currency
    SELECT currency, SUM(gross_cents * fee) / 100 FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency) GROUP BY 1
    SELECT gross_cents * rate, gross_cents * refund_cents FROM revenue JOIN (VALUES ('USD', 1, 0.03), ('EUR', 1.08, 0.02), ('JPY', 0.65, 0.01)) x(currency, rate, fee) USING (currency)
    SELECT currency, SUM(gross_cents) / NULLIF(SUM(sale_count), 0) - SUM(refund_cents) / COUNT(*) - 0.19 * SUM(gross_cents) FROM revenue GROUP BY 1
    SELECT AVG(refund_cents / NULLIF(gross_cents, 0)) FROM revenue
    SELECT currency, SUM(gross_cents) - SUM(refund_cents) FILTER (WHERE currency = 'EUR') FROM revenue GROUP BY 1
    SELECT SUM(CASE WHEN currency ILIKE 'usd' THEN gross_cents END), SUM(CASE WHEN currency NOT LIKE 'EUR' THEN 0 ELSE gross_cents END) FROM revenue
    SELECT SUM(gross_cents) FROM revenue WHERE currency ILIKE 'usd'
    SELECT SUM(CASE WHEN currency::varchar(10) = 'USD' THEN gross_cents END), SUM(CASE WHEN currency::char(4) = 'USD' THEN gross_cents END), SUM(CASE currency::varchar(8) WHEN 'USD' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency::text = 'USD' THEN gross_cents END), SUM(CASE currency::varchar WHEN 'USD' THEN gross_cents END), SUM(CASE WHEN currency::bpchar = 'USD' THEN gross_cents END) FROM revenue
    SELECT SUM(CASE WHEN currency <> 'USD' THEN gross_cents * 1.08 END) FROM revenue WHERE currency IN ('USD', 'EUR')
    SELECT SUM(CASE currency WHEN 'USD' THEN 0 WHEN 'JPY' THEN 0 ELSE gross_cents END) FROM revenue WHERE currency IN ('USD', 'EUR', 'JPY')
    SELECT SUM(CASE WHEN currency NOT IN ('USD', 'JPY') THEN gross_cents END) - SUM(refund_cents) FILTER (WHERE currency = 'EUR') FROM revenue WHERE currency = 'USD' OR currency IN ('EUR', 'JPY')
    SELECT SUM(CASE WHEN currency NOT IN ('USD') THEN 0 ELSE gross_cents END) FROM revenue
    SELECT seller_id || ' ' || currency, SUM(gross_cents) FROM revenue GROUP BY 1
    SELECT 'in ' || currency || ' on ' || day, SUM(gross_cents) FROM revenue GROUP BY 1
    SELECT concat(seller_id, '-', currency), SUM(gross_cents) FROM revenue GROUP BY 1
    SELECT m, SUM(g) FROM (SELECT concat_ws(' ', day, seller_id, currency) m, gross_cents g FROM revenue) t GROUP BY 1
    SELECT d, SUM(gross_cents) FROM generate_series(0, 9) d LEFT JOIN revenue ON seller_id = d WHERE currency = 'USD' OR currency IS NULL GROUP BY 1
    SELECT upper(trim(currency)), SUM(gross_cents) FROM revenue GROUP BY 1
    SELECT SUM(gross_cents) OVER (PARTITION BY lower(currency)) FROM revenue
    SELECT SUM(gross_cents) FROM revenue WHERE currency IS NOT DISTINCT FROM upper('usd')
    SELECT SUM(a.cents - b.cents) FROM nullable_units a JOIN nullable_units b ON a.note IS NOT DISTINCT FROM b.note GROUP BY a.note
    SELECT SUM(CASE WHEN note IS DISTINCT FROM 'a' THEN 0 ELSE cents END) FROM nullable_units
    SELECT SUM(sign(gross_cents)) FROM revenue
    SELECT AVG(COALESCE(round(100.0 * COALESCE(refund_cents, 0.00) / NULLIF(abs(gross_cents), 0), 1), 1)) FROM revenue
    SELECT AVG(CASE WHEN gross_cents = 0 THEN 0 ELSE refund_cents::float8 / gross_cents END) FROM revenue
    SELECT AVG(share) FROM (SELECT COALESCE(SUM(gross_cents), 0) / NULLIF(SUM(SUM(gross_cents)) OVER (PARTITION BY currency), 0) share FROM revenue GROUP BY currency, seller_id) t
    SELECT AVG(growth) FROM (SELECT gross_cents / NULLIF(lag(gross_cents, 1, 0) OVER (PARTITION BY currency ORDER BY day), 0) - 1 growth FROM revenue) t
    SELECT AVG(r / NULLIF(g, 0)) FROM (SELECT currency, SUM(g) g, SUM(r) r FROM (SELECT currency, gross_cents g, 0 r FROM shipments UNION ALL SELECT currency, 0, refund_cents FROM revenue) u GROUP BY 1) t
    SELECT currency, 1 - SUM(refund_cents) / GREATEST(SUM(gross_cents), 1) - SUM(refund_cents) / (SUM(gross_cents) + 1) FROM revenue GROUP BY 1
    SELECT currency, SUM(gross_cents - scale_amount(gross_cents, refund_cents / GREATEST(gross_cents, 1))) FROM revenue GROUP BY 1
    SELECT key, value::numeric FROM jsonb_each_text((SELECT jsonb_object_agg(currency, gross_cents) FROM revenue))
    SELECT array_agg(gross_cents)::text[], cardinality(array_agg(gross_cents)), json_array_length(json_agg(r)) FROM revenue r
    SELECT SUM(a.cents + b.cents) FROM nullable_units a FULL JOIN nullable_units b USING (note) GROUP BY note
    SELECT SUM(cents) FROM nullable_units GROUP BY COALESCE(note, 'none')
    SELECT SUM(gross_cents) FROM revenue WHERE (currency = 'USD') IS TRUE
    SELECT SUM(g) FILTER (WHERE k = 'a'), SUM(CASE WHEN k = 'b' THEN g END) FROM (SELECT 'a' k, gross_cents g FROM revenue WHERE currency = 'USD' UNION ALL SELECT 'b', gross_cents FROM revenue WHERE currency = 'EUR') t
    SELECT currency, SUM(abs(gross_cents) * sign(refund_cents)) - SUM(floor(refund_cents)::bigint) FROM revenue GROUP BY 1
    SELECT k, SUM(g) - SUM(r) FROM (SELECT 'a' k, gross_cents g, 0 r FROM revenue WHERE currency = 'USD' UNION ALL SELECT 'a', 0, refund_cents FROM revenue WHERE currency = 'USD' UNION ALL SELECT 'b', gross_cents, refund_cents FROM revenue WHERE currency = 'EUR') t GROUP BY 1
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("listMixingStatements")
  void refusesAmountsThatMayHaveDifferentUnits(String sql) {
    assertRefused(connection, sql, "42803", "different units");
  }

  @ParameterizedTest
  @MethodSource("listSeparatingStatements")
  void addsAmountsOfOneUnit(String sql) throws SQLException {
    assertThat(query(connection, sql)).as(sql).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bpchar[]", "char(5)[]", "varchar(3)[]"})
  void anArrayOfOnePaddedValueSelectsOneUnit(String type) throws SQLException {
    String sql = "SELECT SUM(gross_cents) FROM revenue WHERE currency = ";
    Array units = connection.createArrayOf("bpchar", new String[] {"USD "});
    assertThat(query(connection, sql + "ANY(?::" + type + ")", units))
        .isEqualTo(query(connection, sql + "'USD'"));
  }

  @Test
  void comparesTheParametersOfCaseTests() throws SQLException {
    String sql =
        "SELECT SUM(CASE WHEN currency = ? THEN gross_cents END)"
            + " - SUM(CASE WHEN currency = ANY(?::text[]) THEN gross_cents END) FROM revenue";
    assertThat(query(connection, sql, "USD", "{USD}")).containsExactly("0");
    for (String units : List.of("{JPY}", "{USD,JPY}")) {
      assertThat(catchThrowable(() -> query(connection, sql, "USD", units)))
          .hasMessageContaining("different units");
    }
  }

  @ParameterizedTest
  @MethodSource("listStatementsWithUndeclaredFactors")
  void takesNoFactorForARate(String sql) {
    assertRefused(connection, sql, "42803", "convert_unit(amount, rate, 'USD')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COALESCE(NULLIF(refund_cents, 0), 1)",
        "COALESCE(NULLIF(refund_cents, 0), cos(0)::numeric)",
        "GREATEST(refund_cents, 0.5)",
        "CASE WHEN refund_cents = 0 THEN sale_count ELSE refund_cents END",
        "(refund_cents * 0 + 1)",
        "NULLIF(ceil(gross_cents / 1e18), 0)",
        "NULLIF((refund_cents / 1e3)::bigint, 0)",
        "NULLIF(gross_cents::numeric(20, -3), 0)",
        "(1.0 / NULLIF(refund_cents, 0))",
        "(ARRAY[refund_cents, 1])[2]",
        "(SELECT MAX(x) FROM (VALUES (refund_cents), (1)) t(x))"
      })
  void aQuotientKeepsItsUnitUnlessTheDivisorIsProportional(String divisor) throws SQLException {
    String sql = "SELECT SUM(gross_cents / %s) FROM revenue".formatted(divisor);
    assertRefused(connection, sql, "42803", "a / NULLIF(b, 0)");
    assertThat(query(connection, sql + " GROUP BY currency")).isNotEmpty();
  }

  @Test
  void bothFunctionsMultiplyExactly() throws SQLException {
    assertThat(
            query(connection, "SELECT convert_unit(1001, 1.08, ?), scale_amount(7, 0.19)", "USD"))
        .containsExactly("1081.08|1.33");
  }

  @Test
  void aFailedComparisonWithAParameterSelectsOneUnitUnlessItIsNull() throws SQLException {
    String sql = "SELECT SUM(CASE WHEN currency <> ? THEN 0 ELSE gross_cents END) FROM revenue";
    assertThat(query(connection, sql, "USD"))
        .isEqualTo(
            query(connection, "SELECT SUM(gross_cents) FROM revenue WHERE currency = 'USD'"));
    assertThat(catchThrowable(() -> query(connection, sql, (Object) null)))
        .hasMessageContaining("different units");
  }

  @Test
  void comparesTheValueOfATargetUnit() throws SQLException {
    String sql =
        "SELECT SUM(CASE WHEN currency = ? THEN gross_cents ELSE convert_unit(gross_cents, 2, ?)"
            + " END) FROM revenue";
    assertThat(query(connection, sql, "USD", "USD"))
        .isEqualTo(query(connection, sql.replace("?", "'USD'")));
    assertThat(catchThrowable(() -> query(connection, sql, "USD", "EUR")))
        .hasMessageContaining("different units");
  }

  @ParameterizedTest
  @ValueSource(strings = {"note", "unnest(ARRAY['USD', 'EUR'])"})
  void refusesATargetUnitThatVariesWithoutBeingAUnit(String target) {
    assertRefused(
        connection,
        "SELECT SUM(g) FROM (SELECT convert_unit(gross_cents, 2, %s) g FROM shipments) t"
            .formatted(target),
        "42803",
        "third argument of convert_unit");
  }

  @Test
  void comparesTheValuesOfParameters() throws SQLException {
    String sql =
        "SELECT (SELECT SUM(gross_cents) FROM revenue WHERE currency = ?) - (SELECT"
            + " SUM(gross_cents) FROM shipments WHERE currency = ?)";
    assertThat(query(connection, sql, "USD", "USD")).containsExactly("0");
    assertThat(catchThrowable(() -> query(connection, sql, "USD", "JPY")))
        .hasMessageContaining("different units");
  }
}
