package io.snaproll.rollup;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Prototypes of competing layouts for 60,000 dense sellers, 384 days and four accumulators, reduced
 * to their memory accesses: no versions, no sparse series, no dictionary. Prints the median time of
 * each operation over random sellers and ranges, on data that is far larger than the caches.
 */
final class LayoutComparison {
  private static final int SELLER_COUNT = 60_000;
  private static final int DAY_COUNT = 384;
  private static final int WIDTH = 4;
  private static final int RANKED = 3;
  private static final int TOP_COUNT = 10;

  private interface Layout {
    void add(int seller, int day, long addend);

    void readCell(int seller, int day, long[] cells, int offset);

    /** Adds the cells from {@code fromDay} up to {@code toDay}. */
    void sumCells(int seller, int fromDay, int toDay, long[] sums);

    void sumRanked(int fromDay, int toDay, long[] totals);
  }

  /** One array for each day and accumulator, of cells or of running totals. */
  private record ByDay(long[][] columns, boolean running) implements Layout {
    @Override
    public void add(int seller, int day, long addend) {
      for (int i = day * WIDTH; i < (running ? DAY_COUNT : day + 1) * WIDTH; i++) {
        columns[i][seller] += addend;
      }
    }

    @Override
    public void readCell(int seller, int day, long[] cells, int offset) {
      for (int i = day * WIDTH; i < (day + 1) * WIDTH; i++) {
        cells[offset++] = columns[i][seller] - (running ? columns[i - WIDTH][seller] : 0);
      }
    }

    @Override
    public void sumCells(int seller, int fromDay, int toDay, long[] sums) {
      for (int i = 0; i < WIDTH && running; i++) {
        sums[i] +=
            columns[(toDay - 1) * WIDTH + i][seller] - columns[(fromDay - 1) * WIDTH + i][seller];
      }
      for (int i = fromDay * WIDTH; i < toDay * WIDTH && !running; i++) {
        sums[i % WIDTH] += columns[i][seller];
      }
    }

    @Override
    public void sumRanked(int fromDay, int toDay, long[] totals) {
      if (running) {
        addColumn(toDay - 1, 1, totals);
        addColumn(fromDay - 1, -1, totals);
      }
      for (int day = fromDay; day < toDay && !running; day++) {
        addColumn(day, 1, totals);
      }
    }

    private void addColumn(int day, int sign, long[] totals) {
      long[] column = columns[day * WIDTH + RANKED];
      for (int seller = 0; seller < SELLER_COUNT; seller++) {
        totals[seller] += sign * column[seller];
      }
    }
  }

  /** One array for each seller, of cells or of running totals that restart every 32 days. */
  private record BySeller(long[][] rows, boolean running) implements Layout {
    @Override
    public void add(int seller, int day, long addend) {
      for (int i = day * WIDTH; i < ((running ? day | 31 : day) + 1) * WIDTH; i++) {
        rows[seller][i] += addend;
      }
    }

    @Override
    public void readCell(int seller, int day, long[] cells, int offset) {
      for (int i = day * WIDTH; i < (day + 1) * WIDTH; i++) {
        cells[offset++] = rows[seller][i] - (running && day % 32 > 0 ? rows[seller][i - WIDTH] : 0);
      }
    }

    @Override
    public void sumCells(int seller, int fromDay, int toDay, long[] sums) {
      for (int i = 0; i < WIDTH; i++) {
        sums[i] += sumAccumulator(rows[seller], fromDay, toDay, i);
      }
    }

    @Override
    public void sumRanked(int fromDay, int toDay, long[] totals) {
      for (int seller = 0; seller < SELLER_COUNT; seller++) {
        totals[seller] += sumAccumulator(rows[seller], fromDay, toDay, RANKED);
      }
    }

    private long sumAccumulator(long[] row, int fromDay, int toDay, int index) {
      long sum = running && fromDay % 32 > 0 ? -row[(fromDay - 1) * WIDTH + index] : 0;
      for (int day = fromDay; day < toDay; day++) {
        day = running ? Math.min(day | 31, toDay - 1) : day;
        sum += row[day * WIDTH + index];
      }
      return sum;
    }
  }

  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final long[] CELLS = new long[30 * WIDTH];
  private static final long[] TOTALS = new long[SELLER_COUNT];
  private static final long[] TOP = new long[TOP_COUNT];

  private LayoutComparison() {}

  /** The arguments are {@code day} or {@code seller}, and whether there are running totals. */
  public static void main(String[] arguments) {
    boolean running = Boolean.parseBoolean(arguments[1]);
    Layout layout =
        arguments[0].equals("day")
            ? new ByDay(fill(new long[DAY_COUNT * WIDTH][SELLER_COUNT]), running)
            : new BySeller(fill(new long[SELLER_COUNT][DAY_COUNT * WIDTH]), running);
    System.out.printf(
        "by %s, running=%b: series %d, total %d, top 7 days %d, top 30 days %d, today %d, old day"
            + " %d ns%n",
        arguments[0],
        running,
        measureNanos(500, () -> readSeries(layout)),
        measureNanos(200, () -> layout.sumCells(drawSeller(), 10, 375, CELLS)),
        measureNanos(2, () -> rankSellers(layout, 7)),
        measureNanos(2, () -> rankSellers(layout, 30)),
        measureNanos(1_000, () -> layout.add(drawSeller(), DAY_COUNT - 1, 1)),
        measureNanos(200, () -> layout.add(drawSeller(), RANDOM.nextInt(DAY_COUNT), 1)));
  }

  private static void readSeries(Layout layout) {
    int seller = drawSeller();
    int fromDay = RANDOM.nextInt(1, DAY_COUNT - 30);
    for (int i = 0; i < 30; i++) {
      layout.readCell(seller, fromDay + i, CELLS, i * WIDTH);
    }
  }

  private static void rankSellers(Layout layout, int dayCount) {
    int fromDay = RANDOM.nextInt(1, DAY_COUNT - dayCount);
    Arrays.fill(TOTALS, 0);
    Arrays.fill(TOP, Long.MIN_VALUE);
    layout.sumRanked(fromDay, fromDay + dayCount, TOTALS);
    for (long total : TOTALS) {
      if (total > TOP[0]) {
        TOP[0] = total;
        Arrays.sort(TOP);
      }
    }
  }

  private static long measureNanos(int batchSize, Runnable operation) {
    long[] nanos = new long[101];
    for (int i = -50; i < nanos.length; i++) {
      long start = System.nanoTime();
      for (int j = 0; j < batchSize; j++) {
        operation.run();
      }
      nanos[Math.max(0, i)] = (System.nanoTime() - start) / batchSize;
    }
    Arrays.sort(nanos);
    return nanos[nanos.length / 2];
  }

  private static long[][] fill(long[][] arrays) {
    for (long[] array : arrays) {
      Arrays.setAll(array, _ -> RANDOM.nextInt(100_000));
    }
    return arrays;
  }

  private static int drawSeller() {
    return RANDOM.nextInt(SELLER_COUNT);
  }
}
