package io.snaproll.query.execute;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.coordinate.ManualEnvironment;
import io.snaproll.query.format.CsvWriter;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.Shard;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class QueryResultTest {
  private final RollupFixture fixture = new RollupFixture(RollupFixture.SALES_DDL, 4);

  @Test
  void defaultsToAllDimensionsAndSplitsOnlyIntegerAndDateLists() {
    fixture.addRow(2, 1, "a,b", 5);
    fixture.addRow(1, 0, "a,b", -5);
    fixture.addRow(1, 0, "a", 9);
    long id = fixture.commitSnapshot();
    QueryResult result =
        fixture.runQuery("daily?seller_id=1,2&day=1970-01-01,1970-01-02&currency=a,b", id);
    assertThat(RollupFixture.formatJson(result))
        .isEqualTo(
            """
            "columns":["seller_id","day","currency","sale_count","net_cents"],\
            "rows":[[1,"1970-01-01","a,b",1,-5],[2,"1970-01-02","a,b",1,5]]\
            """);
    assertThat(fixture.readRows("daily?currency=a,b&group_by=", id)).isEqualTo("[[2,0]]");
    assertThat(fixture.readRows("daily?currency=b&group_by=", id)).isEqualTo("[]");
  }

  @Test
  void csvDistinguishesNullAndNeutralizesFormulas() {
    for (String currency : new String[] {null, "", "=1+1", "'=1", "'a", "-a,\"b\"", "x\ny"}) {
      fixture.addRow(1, 0, currency, -5);
    }
    ByteBuf buffer = Unpooled.buffer();
    QueryResult result =
        fixture.runQuery("daily?group_by=currency&format=csv", fixture.commitSnapshot());
    assertThat(result.createCsvWriter().writeChunk(buffer)).isFalse();
    assertThat(buffer.toString(UTF_8))
        .isEqualTo(
            """
            currency,sale_count,net_cents
            "",1,-5
            ''=1,1,-5
            'a,1,-5
            "'-a,""b\"\"",1,-5
            '=1+1,1,-5
            "x
            y",1,-5
            ,1,-5
            """);
  }

  @Test
  void transientResultIsNeverConfusedWithALaterOne() {
    fixture.addRow(1, 0, "USD", 5);
    fixture.addRow(2, 0, "USD", 7);
    long id = fixture.commitSnapshot();
    String text = "daily?day=1970-01-01&group_by=currency&seller_id=";
    QueryResult retained = fixture.runQuery(text + 1, id);
    retained.retainJson();
    QueryResult overwritten = fixture.runQuery(text + 1, id);

    assertThat(fixture.readRows(text + 2, id)).isEqualTo("[[\"USD\",1,7]]");

    assertThat(RollupFixture.formatJson(retained)).endsWith("[[\"USD\",1,5]]");
    assertThat(
            catchThrowableOfType(
                IllegalStateException.class, () -> RollupFixture.formatJson(overwritten)))
        .hasMessageContaining("transient");
  }

  @Test
  void streamedExportKeepsItsSnapshotOrFails() {
    for (int group = 0; group < 5_000; group++) {
      fixture.addRow(group / 10, group % 10, "USD", group);
    }
    long id = fixture.commitSnapshot();
    Query query = fixture.parser.parse("daily?format=csv");
    String expected = RollupFixture.formatCsv(fixture.runQuery(query, id));
    Supplier<QueryResult> opener =
        () ->
            QueryResult.merge(
                query,
                List.of(
                    QueryExecutor.execute(query, List.of(fixture.shards), id, WorkLimits.NONE, 0)),
                WorkLimits.NONE);
    QueryResult streamed = opener.get();
    QueryResult expiring = opener.get();

    for (int seller = 0; seller < 600; seller++) {
      fixture.addRow(seller, seller % 40, "USD", 1);
    }
    long newestId = fixture.commitSnapshot();
    fixture.release(newestId, id);
    assertThat(RollupFixture.formatCsv(streamed)).isEqualTo(expected);

    fixture.release(newestId);
    RequestException error =
        catchThrowableOfType(RequestException.class, () -> RollupFixture.formatCsv(expiring));
    assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void mergeOfAStreamThatLostItsSnapshotDividesTheExport() {
    fixture.addRow(1, 0, "USD", 1);
    long id = fixture.commitSnapshot();
    Query query = fixture.parser.parse("daily?format=csv");
    PartialResult streamed =
        QueryExecutor.execute(query, List.of(fixture.shards), id, WorkLimits.NONE, 0);
    fixture.addRow(1, 0, "USD", 1);
    fixture.release(fixture.commitSnapshot());

    RequestException error =
        catchThrowableOfType(
            RequestException.class,
            () -> QueryResult.merge(query, List.of(streamed, streamed), WorkLimits.NONE));

    assertThat(error.code()).isEqualTo(ErrorCode.UNPROCESSABLE);
  }

  @Test
  void streamedExportRetainsNoReplacedShard() {
    for (int seller = 0; seller < 500; seller++) {
      fixture.addRow(seller, 0, "USD", seller);
    }
    long id = fixture.commitSnapshot();
    Query query = fixture.parser.parse("daily?format=csv");
    PartialResult streamed =
        QueryExecutor.execute(query, List.of(fixture.shards), id, WorkLimits.NONE, 0);
    WeakReference<Shard> replaced = new WeakReference<>(fixture.shards[0]);

    fixture.shards[0] = fixture.shards[1];
    System.gc();

    assertThat(replaced.get()).isNull();
    assertThatThrownBy(() -> streamed.readRows(WorkLimits.NONE)).hasMessageContaining("replaced");
  }

  @Test
  void refusesRowsThatWouldFillTheHeap() {
    RequestContext context =
        new RequestContext(
            new ManualEnvironment(), new MemoryAccount(1 << 20), MemoryPool.QUERIES, "owner");
    Rows rows = new Rows(fixture.parser.parse("daily"), context);

    RequestException error =
        catchThrowableOfType(RequestException.class, () -> rows.reserve(100_000));

    assertThat(error.code()).isEqualTo(ErrorCode.UNPROCESSABLE);
  }

  @Test
  void jsonHasARowLimitAndCsvHasNone() {
    for (int group = 0; group <= 1_000_000; group++) {
      fixture.addRow(group / 1000, group % 1000, "USD", group);
    }
    long id = fixture.commitSnapshot();
    RequestException error =
        catchThrowableOfType(RequestException.class, () -> fixture.runQuery("daily", id));
    assertThat(error.code()).isEqualTo(ErrorCode.UNPROCESSABLE);
    assertThat(error.detail()).contains("format=csv");
    assertThat(fixture.runQuery("daily?limit=1000000", id).rowCount()).isEqualTo(1_000_000);

    CsvWriter writer = fixture.runQuery("daily?format=csv", id).createCsvWriter();
    ByteBuf buffer = Unpooled.buffer();
    long lineCount = 0;
    for (boolean hasMore = true; hasMore; lineCount += buffer.toString(UTF_8).lines().count()) {
      hasMore = writer.writeChunk(buffer.clear());
      assertThat(buffer.readableBytes()).isLessThan(65_536);
    }
    assertThat(lineCount).isEqualTo(1_000_002);
    assertThat(buffer.toString(UTF_8)).endsWith("\n1000,1970-01-01,USD,1,1000000\n");
  }
}
