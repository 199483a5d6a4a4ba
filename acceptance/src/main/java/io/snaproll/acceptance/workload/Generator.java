package io.snaproll.acceptance.workload;

import static io.snaproll.acceptance.model.Marketplace.CURRENCIES;
import static io.snaproll.acceptance.model.Marketplace.DAY_COUNT;

import io.snaproll.acceptance.model.Event;
import io.snaproll.acceptance.model.Marketplace;
import io.snaproll.acceptance.model.Marketplace.Table;
import io.snaproll.acceptance.model.Tile;
import io.snaproll.acceptance.model.Tile.Grouping;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Seeded random events and tiles for one client thread. */
public final class Generator {
  /** Keys below this get events from all writers; keys from here on are free for tests. */
  public static final int SHARED_KEY_COUNT = 500_000;

  public static final int HOT_SELLER_ID = 0;
  static final int WRITER_COUNT = 20;

  private final RandomGenerator random;
  private final int sellerCount;
  private long writeOnceKeyCount;
  private long requestCount;

  public Generator(RandomGenerator random, int sellerCount) {
    this.random = random;
    this.sellerCount = sellerCount;
  }

  /**
   * Returns one request: 80% new rows, and 20% events on shared keys, which amend, move, cancel,
   * delete, tie with or lose to earlier ones. Shared keys follow Zipf(1), so some are contended and
   * others are amended long after their last event.
   *
   * <p>The order of requests within a snapshot is not observable, so only events of one writer may
   * tie: each version is congruent to {@code writerIndex}.
   */
  public List<Event> generateRequest(int writerIndex, int rowCount) {
    long currentRound = requestCount++ / 8;
    List<Event> events = new ArrayList<>(rowCount);
    for (int index = 0; index < rowCount; index++) {
      Table table = chooseTable();
      if (random.nextInt(5) > 0) {
        long key = Event.FIRST_WRITE_ONCE_KEY + writeOnceKeyCount++ * WRITER_COUNT + writerIndex;
        events.add(new Event(table, key, 1, generateRow(table)));
      } else {
        long round =
            random.nextInt(10) == 0
                ? random.nextLong(currentRound + 1)
                : currentRound + random.nextInt(3);
        long version = (round + 1) * WRITER_COUNT + writerIndex;
        Event.Row row = random.nextInt(8) == 0 ? null : generateRow(table);
        events.add(new Event(table, chooseZipfIndex(SHARED_KEY_COUNT), version, row));
      }
    }
    return events;
  }

  public Event.Row generateRow(Table table) {
    boolean isOrder = table == Table.ORDERS;
    long amountCents = random.nextLong(1, 100_000);
    return new Event.Row(
        chooseSeller(),
        random.nextLong(Marketplace.FIRST_EPOCH_SECOND, Marketplace.END_EPOCH_SECOND),
        random.nextInt(CURRENCIES.size()),
        isOrder ? 0 : random.nextInt(Marketplace.REASONS.size()),
        isOrder && random.nextInt(20) == 0,
        amountCents,
        isOrder && random.nextInt(4) == 0 ? random.nextLong(amountCents + 1) : 0);
  }

  /** Returns 55% seller series, 20% seller totals, 4% ten sellers, 20% marketplace, 1% top ten. */
  public Tile generateTile() {
    Table table = chooseTable();
    int firstDay = random.nextInt(DAY_COUNT);
    int lastDay = random.nextInt(firstDay, DAY_COUNT);
    int currency = random.nextInt(CURRENCIES.size());
    int percentile = random.nextInt(100);
    if (percentile < 55) {
      return new Tile(table, List.of(chooseSeller()), 0, DAY_COUNT - 1, currency, Grouping.DAY);
    }
    if (percentile < 75) {
      return new Tile(
          table, List.of(chooseSeller()), firstDay, lastDay, Tile.ALL_CURRENCIES, Grouping.TOTAL);
    }
    if (percentile < 79) {
      return new Tile(table, chooseSellers(), firstDay, lastDay, currency, Grouping.SELLER);
    }
    if (percentile < 89) {
      return new Tile(table, List.of(), firstDay, lastDay, currency, Grouping.DAY);
    }
    if (percentile < 99) {
      return Tile.ofAllDays(table, List.of(), Grouping.TOTAL);
    }
    return new Tile(
        table,
        List.of(),
        firstDay,
        Math.min(lastDay, firstDay + 2),
        currency,
        Grouping.TOP_SELLERS);
  }

  /**
   * Returns a tile with both bounds on the day, which a node can answer on its event loop: 50%
   * seller series, 15% seller totals, 4% ten sellers, 25% marketplace and 6% rankings, of which one
   * in a hundred is ascending. Half of the tiles share two ranges, so that popular ones repeat.
   */
  Tile generateDashboardTile() {
    Table table = chooseTable();
    int firstDay = random.nextInt(1, DAY_COUNT - 1);
    int lastDay = random.nextInt(firstDay, DAY_COUNT - 1);
    if (random.nextBoolean()) {
      lastDay = DAY_COUNT - 2;
      firstDay = random.nextBoolean() ? 1 : lastDay - 6;
    }
    int currency = random.nextInt(CURRENCIES.size());
    int currencyFilter = random.nextBoolean() ? currency : Tile.ALL_CURRENCIES;
    int percentile = random.nextInt(100);
    if (percentile < 65) {
      Grouping grouping = percentile < 50 ? Grouping.DAY : Grouping.TOTAL;
      return new Tile(table, List.of(chooseSeller()), firstDay, lastDay, currencyFilter, grouping);
    }
    if (percentile < 69) {
      return new Tile(table, chooseSellers(), firstDay, lastDay, currencyFilter, Grouping.SELLER);
    }
    if (percentile < 94) {
      Grouping grouping = random.nextBoolean() ? Grouping.DAY : Grouping.TOTAL;
      return new Tile(table, List.of(), firstDay, lastDay, currencyFilter, grouping);
    }
    if (random.nextInt(100) > 0) {
      return new Tile(table, List.of(), firstDay, lastDay, currency, Grouping.TOP_SELLERS);
    }
    // The model reads every seller for this tile, so its range is short.
    lastDay = Math.min(lastDay, firstDay + 1);
    return new Tile(table, List.of(), firstDay, lastDay, currency, Grouping.BOTTOM_SELLERS);
  }

  private List<Integer> chooseSellers() {
    return Stream.generate(this::chooseSeller).limit(10).distinct().sorted().toList();
  }

  private Table chooseTable() {
    return random.nextInt(10) == 0 ? Table.REFUNDS : Table.ORDERS;
  }

  /** One seller draws 30%; the others follow Zipf(1). */
  private int chooseSeller() {
    return random.nextInt(10) < 3 ? HOT_SELLER_ID : 1 + chooseZipfIndex(sellerCount - 1);
  }

  private int chooseZipfIndex(int count) {
    return Math.min(count, (int) Math.pow(count + 1, random.nextDouble())) - 1;
  }
}
