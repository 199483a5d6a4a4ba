package io.snaproll.query;

import io.snaproll.rollup.Shard;
import io.snaproll.schema.View;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** The 64 shards of a marketplace for {@link RollupBenchmark}, and a source of further changes. */
public final class BenchmarkData {
  public static final long TODAY = LocalDate.of(2027, 1, 8).toEpochDay();
  public static final int COMMITS_PER_SECOND = 50;
  public static final int COMMIT_EVENT_COUNT = 87_000 / COMMITS_PER_SECOND;

  private static final String DDL =
      """
      CREATE TABLE orders (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        day DATE NOT NULL, currency VARCHAR NOT NULL, amount BIGINT NOT NULL, refund BIGINT NOT NULL
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW revenue WITH (shard_column = 'seller_id', unit_column = 'currency') AS
      SELECT seller_id, day, currency, COUNT(*) AS order_count, SUM(amount) AS gross_cents,
             SUM(refund) AS refund_cents, SUM(amount - refund) AS net_cents
      FROM orders GROUP BY 1, 2, 3;
      """;
  private static final int[] CURRENCY_BY_DECILE = {0, 0, 0, 0, 0, 1, 1, 1, 2, 3};

  /** How the history is distributed. */
  public enum Distribution {
    /** Orders of Zipf(1) sellers, one for every four sellers a day; 5% in any currency. */
    SPARSE_ZIPF,
    /** Orders of uniformly drawn sellers, one for every 50 sellers a day. */
    SPARSE_EQUAL,
    /** A group for each seller and day, with revenue in inverse proportion to the seller's rank. */
    DENSE_ZIPF,
    /** A group for each seller and day, all in one currency and with the same mean revenue. */
    DENSE_EQUAL,
    /** One order of each seller on each day, beside {@link #SPARSE_ZIPF} with twice the orders. */
    DENSE_AND_ZIPF
  }

  /** The id of the seller of rank r is r times {@code idStride}. */
  public record Shape(
      Distribution distribution, int sellerCount, int dayCount, int currencyCount, long idStride) {}

  public final Shape shape;
  public final RollupFixture fixture = new RollupFixture(DDL, 64);
  public final SplittableRandom random = new SplittableRandom(1);
  public long snapshotId;

  public BenchmarkData(Shape shape) {
    this.shape = shape;
    for (long day = TODAY - shape.dayCount + 1; day <= TODAY; day++) {
      addHistory(day);
      applyChanges(List.of(fixture.takeChanges()));
      fixture.release(snapshotId);
    }
    fixture.combineTotals();
  }

  /** Returns the changes of one commit: 4% are on any day of the history, the rest are today. */
  public List<byte[]> drawChanges(int eventCount) {
    for (int i = 0; i < eventCount; i++) {
      addOrder(random.nextInt(100) < 4 ? TODAY - random.nextInt(shape.dayCount) : TODAY);
    }
    return List.of(fixture.takeChanges());
  }

  public void applyChanges(List<byte[]> changes) {
    Shard.apply(fixture.shards, fixture.combinedTotals, ++snapshotId, changes);
  }

  public long drawSellerId() {
    return drawRank() * shape.idStride;
  }

  public long countGroups() {
    View view = fixture.schema.views().getFirst();
    return Arrays.stream(fixture.shards).mapToLong(shard -> shard.countGroups(view)).sum();
  }

  /** 80% of the ranges end today, and the others on any day that the history allows. */
  public String drawRange(int minDayCount, int maxDayCount) {
    int dayCount = random.nextInt(minDayCount, maxDayCount + 1);
    int maxAge = Math.max(0, shape.dayCount() - dayCount);
    return formatRange(dayCount, random.nextInt(5) == 0 ? random.nextInt(maxAge + 1) : 0);
  }

  static String formatRange(int dayCount, int age) {
    LocalDate last = LocalDate.ofEpochDay(TODAY - age);
    return "&day.gte=" + last.minusDays(dayCount - 1L) + "&day.lte=" + last;
  }

  private void addHistory(long day) {
    boolean equal = hasEqualSellers();
    switch (shape.distribution) {
      case SPARSE_ZIPF, SPARSE_EQUAL -> {
        for (int i = shape.sellerCount / (equal ? 50 : 4); i > 0; i--) {
          addOrder(day);
        }
      }
      case DENSE_AND_ZIPF -> {
        for (int i = 1; i <= shape.sellerCount * 3 / 2; i++) {
          addOrder(i <= shape.sellerCount ? i : drawRank(), day);
        }
      }
      case DENSE_ZIPF, DENSE_EQUAL -> {
        for (int rank = 1; rank <= shape.sellerCount; rank++) {
          double meanCents = 50_000.0 * (equal ? 1 : (double) shape.sellerCount / rank);
          addRow(rank, day, getCurrency(rank), (long) (meanCents * random.nextDouble(0.2, 1.8)));
        }
      }
    }
  }

  private void addOrder(long day) {
    addOrder(drawRank(), day);
  }

  private void addOrder(int rank, long day) {
    boolean anyCurrency =
        (shape.distribution == Distribution.SPARSE_ZIPF
                || shape.distribution == Distribution.DENSE_AND_ZIPF)
            && random.nextInt(20) == 0;
    int currency = anyCurrency ? random.nextInt(shape.currencyCount) : getCurrency(rank);
    addRow(rank, day, currency, 100 + random.nextLong(500L << random.nextInt(8)));
  }

  private void addRow(int rank, long day, int currency, long cents) {
    fixture.addRow(rank * shape.idStride, day, "C" + currency, cents, cents / 20);
  }

  private int getCurrency(int rank) {
    return shape.currencyCount == 4 ? CURRENCY_BY_DECILE[rank % 10] : rank % shape.currencyCount;
  }

  private boolean hasEqualSellers() {
    return shape.distribution == Distribution.SPARSE_EQUAL
        || shape.distribution == Distribution.DENSE_EQUAL;
  }

  /** The Zipf(1) distribution is approximated. */
  private int drawRank() {
    return hasEqualSellers()
        ? 1 + random.nextInt(shape.sellerCount)
        : (int) Math.pow(shape.sellerCount + 1, random.nextDouble());
  }
}
