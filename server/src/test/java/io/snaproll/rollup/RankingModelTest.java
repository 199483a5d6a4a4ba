package io.snaproll.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.rollup.replica.CheckpointFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares rankings with a sum over the live rows, on enough sellers that leaders are evicted and
 * coarse columns are created, rescaled and outgrown.
 */
final class RankingModelTest {
  private static final int DAY_COUNT = 70;

  private enum Amounts {
    SKEWED,
    EQUAL,
    TIED,
    SIGNED,
    NEGATIVE,
    GROWING
  }

  private record Sale(long seller, int day, String currency, long cents) {}

  private record Total(long seller, long count, long cents) {}

  private RollupFixture fixture = new RollupFixture(RollupFixture.SALES_DDL, 2);
  private final List<Sale> sales = new ArrayList<>();
  private final NavigableMap<Long, List<Sale>> salesBySnapshot = new TreeMap<>();
  private Random random;
  private Amounts amounts;
  private int currencyCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("snaproll.test.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rankingsEqualTheModel(int seed, @TempDir Path directory) throws IOException {
    chooseShape(seed);
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    long pinnedId = 5;
    boolean hadColumns = false;
    for (long id = 1; id <= 50; id++) {
      applyRandomChanges(id);
      fixture.release(id - 3, pinnedId);
      salesBySnapshot.headMap(id - 3).keySet().removeIf(oldId -> oldId != pinnedId);
      if (id == 40 && random.nextBoolean()) {
        checkpoints.writeCheckpoints(id, id);
        checkpoints.restoreShards(id, Long.MAX_VALUE);
        salesBySnapshot.headMap(id).clear();
      }
      List<Long> readableIds = List.copyOf(salesBySnapshot.keySet());
      for (int i = 0; i < 10; i++) {
        checkRanking(fixture, i < 5 ? id : readableIds.get(random.nextInt(readableIds.size())));
      }
      hadColumns |= hasColumns();
    }
    assertThat(hadColumns).isTrue();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rankingsOfSegmentsEqualTheModel(int seed, @TempDir Path directory) throws IOException {
    chooseShape(seed);
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    for (long id = 1; id <= 30; id++) {
      applyRandomChanges(id);
      if (id % 5 == 0) {
        checkpoints.writeCheckpoints(id - 2, 0);
        checkpoints.evictShards(id - 2, 0);
        long archivedId = random.nextLong(1, id - 1);
        RollupFixture archived = checkpoints.openArchived(archivedId);
        for (int i = 0; i < 50; i++) {
          checkRanking(fixture, id - random.nextInt(3));
          checkRanking(archived, archivedId);
          checkRanking(archived, archived.shards[0].snapshotId());
        }
      }
    }
  }

  /** The base and the overlay both get columns for the pin, which is the base's last snapshot. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void rankingsAtThePinOfACheckpointEqualTheModel(int seed, @TempDir Path directory)
      throws IOException {
    chooseShape(seed);
    for (int i = 0; i < 10_000; i++) {
      addSale(1 + random.nextInt(1_000), 1);
    }
    applyRandomChanges(1);
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    checkpoints.writeCheckpoints(1, 0);
    checkpoints.evictShards(1, 0);
    for (long id = 2; id <= 4; id++) {
      for (int i = 0; i < 1_500; i++) {
        addSale(1 + random.nextInt(1_000), id);
      }
      applyRandomChanges(id);
      fixture.release(id, 1);
      for (int i = 0; i < 100; i++) {
        checkRanking(fixture, i % 4 == 0 ? id : 1);
      }
    }
  }

  /** With this many series there are no columns, and with 8 shards the threshold is guessed. */
  @ParameterizedTest
  @CsvSource({"0, 1, 70000", "3, 1, 70000", "6, 8, 6000", "9, 8, 6000"})
  void rankingsOfLargeSegmentsEqualTheModel(
      int seed, int shardCount, int sellerCount, @TempDir Path directory) throws IOException {
    chooseShape(seed);
    fixture = new RollupFixture(RollupFixture.SALES_DDL, shardCount);
    for (int seller = 1; seller <= sellerCount; seller++) {
      addSale(seller, 1);
    }
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    for (long id = 1; id <= 12; id++) {
      applyRandomChanges(id);
      if (id % 4 == 0) {
        checkpoints.writeCheckpoints(id - 1, 0);
        checkpoints.evictShards(id - 1, 0);
        RollupFixture archived = checkpoints.openArchived(id - 2);
        for (int i = 0; i < 20; i++) {
          checkRanking(fixture, id);
          checkRanking(archived, id - 2);
        }
      }
    }
  }

  @Test
  void columnsExistOnlyWhileRankingsReadThem() {
    for (int seller = 0; seller < 200; seller++) {
      fixture.addRow(seller, 0, "USD", 1_000 + seller);
    }
    long id = fixture.commitSnapshot();
    String text = "daily?currency=USD&group_by=seller_id&order_by=net_cents&limit=1";
    for (int i = 0; i < 1_000; i++) {
      assertThat(hasColumns()).isEqualTo(i > 0);
      assertThat(fixture.readRows(text, id)).isEqualTo("[[0,1,1000]]");
      fixture.release(id);
    }
    for (int i = 0; i < 1_000; i++) {
      fixture.release(id);
    }
    assertThat(hasColumns()).isFalse();
  }

  private void chooseShape(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    amounts = Amounts.values()[seed % Amounts.values().length];
    currencyCount = seed % 5 == 4 ? 300 : 2;
  }

  /** Snapshot 25 retracts most rows, so that the tables are compacted. */
  private void applyRandomChanges(long snapshotId) {
    for (int i = snapshotId == 25 ? sales.size() * 19 / 20 : sales.size() / 100; i > 0; i--) {
      Sale sale = sales.remove(random.nextInt(sales.size()));
      fixture.retractRow(sale.seller, sale.day, sale.currency, sale.cents);
    }
    for (int i = random.nextInt(3) == 0 ? 1_500 : 20; i > 0; i--) {
      addSale(1 + random.nextInt(100 + 16 * (int) snapshotId), snapshotId);
    }
    salesBySnapshot.put(fixture.commitSnapshot(), List.copyOf(sales));
  }

  private void addSale(int seller, long snapshotId) {
    String currency = "C" + (random.nextInt(4) > 0 ? 0 : random.nextInt(currencyCount));
    Sale sale =
        new Sale(seller, random.nextInt(DAY_COUNT), currency, drawCents(seller, snapshotId));
    sales.add(sale);
    fixture.addRow(sale.seller, sale.day, sale.currency, sale.cents);
  }

  private long drawCents(int seller, long snapshotId) {
    return switch (amounts) {
      case SKEWED -> random.nextLong(1L << 40) / seller / seller;
      case EQUAL -> (1L << 30) + random.nextInt(1 << 20);
      case TIED -> random.nextInt(2);
      case SIGNED -> random.nextLong(-1L << 30, 1L << 30) / seller;
      case NEGATIVE -> -random.nextLong(1L << 30);
      case GROWING -> random.nextLong(1L << snapshotId);
    };
  }

  private void checkRanking(RollupFixture source, long snapshotId) {
    int firstDay = random.nextInt(DAY_COUNT);
    int lastDay = firstDay + random.nextInt(1 << random.nextInt(7));
    String currency = "C" + (random.nextBoolean() ? 0 : random.nextInt(currencyCount + 1));
    int limit = 1 + random.nextInt(1 << random.nextInt(7));
    boolean descending = random.nextInt(4) > 0;
    boolean byCount = random.nextInt(5) == 0;
    Map<Long, Total> totals = new TreeMap<>();
    for (Sale sale : salesBySnapshot.get(snapshotId)) {
      if (sale.day >= firstDay && sale.day <= lastDay && sale.currency.equals(currency)) {
        totals.merge(
            sale.seller,
            new Total(sale.seller, 1, sale.cents),
            (left, right) -> new Total(left.seller, left.count + 1, left.cents + right.cents));
      }
    }
    Comparator<Total> order = Comparator.comparingLong(byCount ? Total::count : Total::cents);
    String expected =
        totals.values().stream()
            .sorted(descending ? order.reversed() : order)
            .limit(limit)
            .map(total -> "[%d,%d,%d]".formatted(total.seller, total.count, total.cents))
            .collect(Collectors.joining(",", "[", "]"));
    String text =
        "daily?currency=%s&day.gte=%s&day.lte=%s&group_by=seller_id&order_by=%s%s&limit=%d"
            .formatted(
                currency,
                LocalDate.ofEpochDay(firstDay),
                LocalDate.ofEpochDay(lastDay),
                descending ? "-" : "",
                byCount ? "sale_count" : "net_cents",
                limit);
    assertThat(source.readRows(text, snapshotId))
        .as("%s at snapshot %d", text, snapshotId)
        .isEqualTo(expected);
  }

  private boolean hasColumns() {
    Table table = fixture.shards[0].getTable(fixture.schema.views().getFirst(), false);
    return table.cells().pages().listPages().stream()
        .anyMatch(page -> page.listColumns().length > 0);
  }
}
