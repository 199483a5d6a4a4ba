package io.snaproll.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.query.execute.PointQuery;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        checkRanking(random, readId, salesBySnapshot.get(readId));
      }
      assertThat(apply.join()).isEqualTo(id);
      salesBySnapshot.add(List.copyOf(sales));
    }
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
              seed < 4 ? drawZipf(random, 2_000) : random.nextInt(400),
              random.nextInt(DAY_COUNT),
              random.nextInt(10) == 0 ? "EUR" : "USD",
              random.nextInt(10) == 0 ? null : cents));
      fixture.addRow(sales.getLast().toRow());
    }
  }

  private static long drawZipf(Random random, int count) {
    return (long) Math.pow(count + 1, random.nextDouble());
  }

  private void checkRanking(Random random, long snapshotId, List<Sale> liveSales) {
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
    assertThat(fixture.readRows(text, snapshotId))
        .as("%s at snapshot %d", text, snapshotId)
        .isEqualTo(expected);
  }
}
