package io.snaproll.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.query.RuleViews;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.sql.value.SessionZone;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The answers are tested elsewhere; this checks how much of the work the query path gets. */
class PlannerTest {
  private static final Schema SCHEMA =
      SchemaDefinition.capture(
              """
              CREATE TABLE t (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
                seller BIGINT NOT NULL, day DATE NOT NULL, unit VARCHAR NOT NULL,
                cents BIGINT NOT NULL, tip BIGINT) WITH (version_column = 'version');
              CREATE MATERIALIZED VIEW v WITH (unit_column = 'unit') AS
              SELECT seller, day, unit, COUNT(*) AS n, SUM(cents) AS cents, SUM(tip) AS tip
              FROM t GROUP BY 1, 2, 3;\
              """)
          .compile();

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          seller, SUM(cents) c FROM v WHERE unit = 'a&b' GROUP BY 1 ORDER BY c DESC LIMIT 10 => group_by=seller&order_by=-cents&unit=a%26b&limit=10
          * FROM v WHERE seller = 1 OR 2 = seller LIMIT 10 => group_by=seller,day,unit&seller=1,2&limit=10
          * FROM v WHERE seller = 1 AND seller = 2 LIMIT 10 => engine
          * FROM v WHERE seller >= 1.5 AND day > CURRENT_DATE - 1 => group_by=seller,day,unit&seller.gt=1&day.gt=1969-12-31
          * FROM v ORDER BY tip DESC LIMIT 10 => engine
          * FROM v ORDER BY tip DESC NULLS LAST LIMIT 10 => group_by=seller,day,unit&order_by=-tip&limit=10
          SUM(cents - 2 * n) / SUM(n) FROM v GROUP BY unit => group_by=unit
          SUM(cents - tip) FROM v GROUP BY unit => engine
          SUM(cents) FROM v GROUP BY date_trunc('month', day), unit => engine
          MAX(day) FROM v => engine
          COUNT(*) FROM v => engine
          """)
  void pushesDownWhatTheQueryPathCanDo(String sql, String expected) {
    assertPushdown(SCHEMA, sql, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          unit, SUM(total) FROM v0 GROUP BY 1 => group_by=unit&measures=n,total
          seller FROM v0 WHERE unit = 'USD' GROUP BY 1 => group_by=seller&measures=n,total&unit=USD
          mean, labels FROM v0 ORDER BY mean LIMIT 3 => group_by=seller,day,unit&order_by=mean&limit=3
          MAX(max_amount) - MIN(min_amount) FROM v0 GROUP BY unit => group_by=unit&measures=n,total,max_amount,min_amount
          unit FROM v0 GROUP BY 1 ORDER BY MAX(last_at) => group_by=unit&order_by=last_at&measures=n,total,last_at
          MAX(max_amount + 1) FROM v0 GROUP BY unit => engine
          MAX(max_amount) FILTER (WHERE seller = 1) FROM v0 GROUP BY unit => engine
          MAX(max_amount), seller FROM v0 GROUP BY unit => engine
          SUM(max_amount) FROM v0 GROUP BY unit => engine
          SUM(mean) FROM v0 GROUP BY unit => engine
          AVG(mean) FROM v0 GROUP BY unit => engine
          SUM(labels) FROM v0 GROUP BY unit => engine
          SUM(labels + n) FROM v0 GROUP BY unit => engine
          SUM(squared_count) FROM v0 GROUP BY unit => engine
          MAX(min_amount) FROM v0 GROUP BY unit => engine
          MAX(total) FROM v0 GROUP BY unit => engine
          """)
  void pushesDownOnlyAnAggregateThatIsTheRuleOfItsMeasure(String sql, String expected) {
    assertPushdown(RuleViews.compileSchema(), sql, expected);
  }

  private static void assertPushdown(Schema schema, String sql, String expected) {
    String viewName = schema.views().getFirst().name();
    Prepared prepared =
        Prepared.tryCreate(
            StatementParser.parseScript("SELECT " + sql).getFirst(),
            new Catalog(schema, schema.views()),
            List.of());
    if (expected.equals("engine")) {
      assertThat(prepared).isNull();
      return;
    }
    Plan plan = prepared.plan;
    Frame frame = new Frame(Caller.LOCAL, List.of(), 0, Settings.DEFAULT, SessionZone.UTC);
    QueryBuilder builder = new QueryParser(schema).startQuery(viewName, null);
    long endRow = Plan.evaluateCount(plan.limit(), Long.MAX_VALUE, frame);
    assertThat(plan.pushdown().buildQuery(builder, frame, endRow).text())
        .isEqualTo(viewName + "?" + expected);
  }
}
