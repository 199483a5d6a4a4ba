package io.snaproll.query.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.RowFilter;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.Shard;
import io.snaproll.runtime.WorkLimits;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever the caches hold, a tile equals the scan of the same snapshot for the same caller. */
final class TileReaderTest {
  private static final String[] CURRENCIES = {
    "USD", "USD", "EUR", "a\"longer than a cached text", null
  };
  private static final String[] SHAPES = {
    "group_by=day,currency",
    "group_by=day,currency",
    "group_by=day,currency",
    "group_by=currency,day&order_by=day,-currency",
    "group_by=currency,day",
    "group_by=day,currency&order_by=-day",
    "group_by=day,currency&order_by=day,-net_cents",
    "group_by=day,currency&limit=7",
    "group_by=day&currency=USD",
    "group_by=currency",
    "group_by=seller_id&currency=USD&order_by=-net_cents&limit=2"
  };

  private final RollupFixture fixture =
      new RollupFixture(RollupFixture.SALES_DDL + ";GRANT SELECT ON daily TO seller", 2);

  @ParameterizedTest
  @CsvSource({"1, 16000000", "2, 16000000", "3, 40000", "4, 0"})
  void cachedTilesEqualScansAtTheirSnapshots(long seed, long maxCacheBytes) {
    Random random = new Random(seed);
    TileReader reader = new TileReader(maxCacheBytes);
    List<Object[]> liveRows = new ArrayList<>();
    fixture.combineTotals();
    for (int round = 0; round < 12; round++) {
      for (int i = 0; i < 100; i++) {
        if (!liveRows.isEmpty() && random.nextInt(3) == 0) {
          fixture.retractRow(liveRows.remove(random.nextInt(liveRows.size())));
        }
        long cents =
            seed == 2 && random.nextInt(100) == 0 ? Long.MAX_VALUE : random.nextInt(-50, 5_000);
        liveRows.add(
            new Object[] {
              random.nextInt(4),
              random.nextInt(-70, 70),
              CURRENCIES[random.nextInt(CURRENCIES.length)],
              cents
            });
        fixture.addRow(liveRows.getLast());
      }
      long newestId = fixture.commitSnapshot();
      fixture.release(newestId - 5, 1);
      for (int page = 0; page < 300; page++) {
        long snapshotId =
            switch (random.nextInt(8)) {
              case 0 -> 1;
              case 1 -> Math.max(1, newestId - random.nextInt(6));
              default -> newestId;
            };
        RowFilter filter =
            random.nextBoolean() ? null : RowFilter.parse("seller_id=" + random.nextInt(2));
        List<Query> queries =
            Stream.generate(() -> fixture.parser.parse(drawText(random), filter)).limit(4).toList();
        assertThat(reader.tryRead(queries, fixture.getShardSet(), snapshotId, 4))
            .as("%s at snapshot %d", queries.stream().map(Query::text).toList(), snapshotId)
            .map(TileReaderTest::describe)
            .isEqualTo(queries.stream().map(query -> describe(scan(query, snapshotId))).toList());
      }
    }
  }

  /** Without shards, only a cache can answer. */
  @Test
  void popularSeriesAnswerNewRangesOnlyAtTheirSnapshotAndWithinTheBudget() {
    fixture.addRow(1, 5, "USD", 7);
    long id = fixture.commitSnapshot();
    ShardSet noShards = new ShardSet(new Shard[2], null);
    TileReader reader = new TileReader(1 << 20);
    TileReader fullReader = new TileReader(100);
    for (int lastDay = 0; lastDay < 20; lastDay++) {
      reader.tryRead(parseSeries(1, lastDay), fixture.getShardSet(), id, 0);
      fullReader.tryRead(parseSeries(1, lastDay), fixture.getShardSet(), id, 0);
    }

    assertThat(describe(reader.tryRead(parseSeries(1, 25), noShards, id, 0).getFirst()))
        .endsWith("[[\"1970-01-06\",\"USD\",1,7]]");
    assertThat(reader.tryRead(parseSeries(2, 25), noShards, id, 0)).isNull();
    assertThat(reader.tryRead(parseSeries(1, 25), noShards, id + 4, 0)).isNull();
    assertThat(fullReader.tryRead(parseSeries(1, 25), noShards, id, 0)).isNull();
  }

  @Test
  void leavesARankingThatNeedsEverySeriesToTheScanPool() {
    for (int sellerId = 1; sellerId <= 20_000; sellerId++) {
      fixture.addRow(sellerId, 0, "USD", 100);
      fixture.addRow(sellerId, 0, "EUR", 1_000_000 / sellerId);
    }
    long id = fixture.commitSnapshot();
    String text = "daily?group_by=seller_id&order_by=-net_cents&limit=2&currency=";
    TileReader reader = new TileReader(0);

    assertThat(
            describe(
                reader
                    .tryRead(
                        List.of(fixture.parser.parse(text + "EUR")), fixture.getShardSet(), id, 1)
                    .getFirst()))
        .endsWith("[[1,1,1000000],[2,1,500000]]");
    assertThat(
            reader.tryRead(
                List.of(fixture.parser.parse(text + "USD")), fixture.getShardSet(), id, 1))
        .isNull();
  }

  private List<Query> parseSeries(int sellerId, int lastDay) {
    return List.of(
        fixture.parser.parse(
            "daily?group_by=day,currency&day.gte=1970-01-01&day.lte="
                + LocalDate.ofEpochDay(lastDay),
            RowFilter.parse("seller_id=" + sellerId)));
  }

  private static String drawText(Random random) {
    int lastDay = random.nextBoolean() ? 64 : random.nextInt(-70, 70);
    int dayCount = random.nextBoolean() ? 32 : random.nextInt(-1, 90);
    return "daily?%s&day.%s=%s&day.%s=%s"
        .formatted(
            SHAPES[random.nextInt(SHAPES.length)],
            random.nextBoolean() ? "gt" : "gte",
            LocalDate.ofEpochDay(lastDay - dayCount),
            random.nextBoolean() ? "lt" : "lte",
            LocalDate.ofEpochDay(lastDay));
  }

  private QueryResult scan(Query query, long snapshotId) {
    return QueryResult.merge(
        query,
        List.of(fixture.getShardSet().execute(query, snapshotId, WorkLimits.NONE)),
        WorkLimits.NONE);
  }

  private static String describe(QueryResult result) {
    return result.rowCount() + " rows: " + RollupFixture.formatJson(result);
  }
}
