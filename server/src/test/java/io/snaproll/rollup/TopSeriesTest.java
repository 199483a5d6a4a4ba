package io.snaproll.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.replica.CheckpointFixture;
import io.snaproll.runtime.WorkLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a seller's top products with a sum over the live rows, while later snapshots arrive. */
final class TopSeriesTest {
  private static final String DDL =
      """
      CREATE TABLE sales (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        product_id BIGINT NOT NULL, day DATE NOT NULL, currency VARCHAR NOT NULL, cents BIGINT
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v WITH (shard_column = 'seller_id', unit_column = 'currency') AS
      SELECT seller_id, product_id, day, currency, SUM(cents) AS cents FROM sales GROUP BY 1, 2, 3, 4;
      """;
  private static final int DAY_COUNT = 70;

  private record Sale(long seller, long product, int day, String currency, Long cents) {
    Object[] toRow() {
      return new Object[] {seller, product, day, currency, cents};
    }
  }

  private final RollupFixture fixture = new RollupFixture(DDL, 2);
  private final List<Sale> sales = new ArrayList<>();

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void topProductsEqualTheModel(int seed) {
    Random random = new Random(seed);
    List<List<Sale>> salesBySnapshot = new ArrayList<>(List.of(List.of()));
    for (int id = 1; id <= 25; id++) {
      changeSales(random, seed);
      CompletableFuture<Long> apply = CompletableFuture.supplyAsync(fixture::commitSnapshot);
      for (int i = 0; i < 40; i++) {
        int readId = random.nextBoolean() ? id - 1 : random.nextInt(id);
        checkRanking(fixture, random, readId, salesBySnapshot.get(readId));
      }
      assertThat(apply.join()).isEqualTo(id);
      salesBySnapshot.add(List.copyOf(sales));
    }
  }

  /** Snapshot 12 retracts most rows, so that the tables on the heap are compacted. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void topProductsEqualTheModelInEveryStorage(int seed, @TempDir Path directory)
      throws IOException {
    Random random = new Random(seed);
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    List<List<Sale>> salesBySnapshot = new ArrayList<>(List.of(List.of()));
    int oldestId = 0;
    for (int id = 1; id <= 16; id++) {
      for (int i = id == 12 ? sales.size() * 9 / 10 : 0; i > 0; i--) {
        fixture.retractRow(sales.remove(random.nextInt(sales.size())).toRow());
      }
      changeSales(random, seed);
      assertThat(fixture.commitSnapshot()).isEqualTo(id);
      salesBySnapshot.add(List.copyOf(sales));
      if (id % 3 == 0) {
        int storage = random.nextInt(3);
        oldestId = storage == 0 ? id : id - 1;
        checkpoints.writeCheckpoints(oldestId, 0);
        switch (storage) {
          case 0 -> checkpoints.restoreShards(oldestId, Long.MAX_VALUE);
          case 1 -> checkpoints.evictShards(oldestId, 0);
          default -> fixture.release(oldestId);
        }
        int archivedId = random.nextInt(1, oldestId + 1);
        RollupFixture archived = checkpoints.openArchived(archivedId);
        for (int i = 0; i < 10; i++) {
          checkRanking(archived, random, archivedId, salesBySnapshot.get(archivedId));
        }
      }
      for (int i = 0; i < 10; i++) {
        int readId = random.nextInt(oldestId, id + 1);
        checkRanking(fixture, random, readId, salesBySnapshot.get(readId));
      }
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("snaproll.test.seeds", 8));
  }

  @Test
  void sellerWithMoreProductsThanAPointQueryExaminesNeedsNoScan() {
    for (long product = 1; product <= 50_000; product++) {
      fixture.addRow(1, product, 0, "USD", 1_000_000 / product);
    }
    long snapshotId = fixture.commitSnapshot();
    String text = "v?seller_id=1&currency=USD&group_by=product_id&order_by=-cents&limit=2";

    assertThat(PointQuery.plan(fixture.parser.parse(text), fixture.getShardSet(), snapshotId))
        .isNotNull();
    assertThat(fixture.readRows(text, snapshotId)).isEqualTo("[[1,1000000],[2,500000]]");
  }

  private void changeSales(Random random, int seed) {
    for (int i = random.nextInt(1_500); i > 0; i--) {
      if (!sales.isEmpty() && random.nextInt(4) == 0) {
        fixture.retractRow(sales.remove(random.nextInt(sales.size())).toRow());
        continue;
      }
      long cents =
          switch (seed % 4) {
            case 0 -> random.nextInt(1, 1_000);
            case 1 -> random.nextInt(2);
            case 2 -> random.nextInt(-1_000, 1_000);
            default -> random.nextInt(50) == 0 ? random.nextInt(1_000) : -random.nextInt(10);
          };
      sales.add(
          new Sale(
              drawZipf(random, 30),
              seed % 8 < 4 ? drawZipf(random, 2_000) : random.nextInt(400),
              random.nextInt(DAY_COUNT),
              random.nextInt(10) == 0 ? "EUR" : "USD",
              random.nextInt(10) == 0 ? null : cents));
      fixture.addRow(sales.getLast().toRow());
    }
  }

  private static long drawZipf(Random random, int count) {
    return (long) Math.pow(count + 1, random.nextDouble());
  }

  private static void checkRanking(
      RollupFixture source, Random random, long snapshotId, List<Sale> liveSales) {
    long seller = drawZipf(random, 30);
    String currency = random.nextInt(5) == 0 ? "EUR" : "USD";
    int firstDay = random.nextBoolean() ? 0 : random.nextInt(DAY_COUNT);
    int lastDay = random.nextBoolean() ? DAY_COUNT : random.nextInt(firstDay, DAY_COUNT);
    int limit = 1 + random.nextInt(random.nextBoolean() ? 5 : 40);
    Map<Long, Long> centsByProduct = new HashMap<>();
    for (Sale sale : liveSales) {
      if (sale.seller == seller
          && sale.currency.equals(currency)
          && sale.day >= firstDay
          && sale.day <= lastDay) {
        centsByProduct.putIfAbsent(sale.product, null);
        if (sale.cents != null) {
          centsByProduct.merge(sale.product, sale.cents, Long::sum);
        }
      }
    }
    Comparator<Map.Entry<Long, Long>> order =
        Map.Entry.comparingByValue(Comparator.nullsLast(Comparator.<Long>reverseOrder()));
    String expected =
        centsByProduct.entrySet().stream()
            .sorted(order.thenComparing(Map.Entry.comparingByKey()))
            .limit(limit)
            .map(entry -> "[" + entry.getKey() + "," + entry.getValue() + "]")
            .collect(Collectors.joining(",", "[", "]"));
    String text =
        "v?seller_id=%d&currency=%s&day.gte=%s&day.lte=%s&group_by=product_id&order_by=-cents&limit=%d"
            .formatted(
                seller,
                currency,
                LocalDate.ofEpochDay(firstDay),
                LocalDate.ofEpochDay(lastDay),
                limit);
    assertThat(source.readRows(text, snapshotId))
        .as("%s at snapshot %d", text, snapshotId)
        .isEqualTo(expected);
    checkScan(source, text, snapshotId);
    if (random.nextInt(4) == 0) {
      checkScan(source, text.replace("-cents", "cents"), snapshotId);
    }
    // Each row of several sellers is a series too, and a filter may reject the leaders.
    String sellers = seller + "," + (seller + 1 + random.nextInt(3));
    checkScan(
        source,
        text.replace(
                "seller_id=" + seller,
                "seller_id=" + sellers + "&product_id.gte=" + random.nextInt(20))
            .replace("group_by=", "group_by=seller_id,"),
        snapshotId);
  }

  /** Compares a ranking in the scan pool with the first of all rows, which no bound prunes. */
  private static void checkScan(RollupFixture source, String text, long snapshotId) {
    Query query = source.parser.parse(text);
    PartialResult ranked = source.getShardSet().execute(query, snapshotId, WorkLimits.NONE);
    String json =
        RollupFixture.formatJson(QueryResult.merge(query, List.of(ranked), WorkLimits.NONE));
    Query unlimited = source.parser.parse(text.replaceAll("&limit=.*", ""));
    PartialResult all = source.getShardSet().execute(unlimited, snapshotId, WorkLimits.NONE);
    PartialResult copy = PartialResult.decode(query, all.encode(WorkLimits.NONE), WorkLimits.NONE);
    assertThat(json)
        .as("%s at snapshot %d", text, snapshotId)
        .isEqualTo(
            RollupFixture.formatJson(QueryResult.merge(query, List.of(copy), WorkLimits.NONE)));
  }
}
