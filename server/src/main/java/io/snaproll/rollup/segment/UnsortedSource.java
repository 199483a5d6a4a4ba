package io.snaproll.rollup.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sorts terms that the caller holds in any order and encoding. */
public final class UnsortedSource implements TableSource {
  /** Decodes the term at a position that was passed to {@link Terms#add}. */
  @FunctionalInterface
  public interface TermReader {
    void addTo(int position, Block target);
  }

  /** The terms of the cells, or of their excess. Those of one block are read last to first. */
  public static final class Terms {
    private final TermReader reader;
    private final LongArrayList startTimes = new LongArrayList();
    private final IntArrayList series = new IntArrayList();
    private final IntArrayList positions = new IntArrayList();

    public Terms(TermReader reader) {
      this.reader = reader;
    }

    public void add(long startTime, int seriesIndex, int position) {
      startTimes.add(startTime);
      series.add(seriesIndex);
      positions.add(position);
    }

    /** {@code ranks} has the index in the cursor of each series. */
    Cursor openCursor(int[] ranks) {
      long[] times = startTimes.elements();
      int[] termRanks = series.intStream().map(index -> ranks[index]).toArray();
      int[] order = IntStream.range(0, termRanks.length).toArray();
      IntArrays.quickSort(
          order,
          (left, right) ->
              times[left] != times[right]
                  ? Long.compare(times[left], times[right])
                  : termRanks[left] != termRanks[right]
                      ? termRanks[left] - termRanks[right]
                      : right - left);
      return new Cursor() {
        private int from;
        private int to;

        @Override
        public boolean nextBlock() {
          from = to;
          while (to < order.length
              && times[order[to]] == startTime()
              && termRanks[order[to]] == seriesIndex()) {
            to++;
          }
          return from < to;
        }

        @Override
        public long startTime() {
          return times[order[from]];
        }

        @Override
        public int seriesIndex() {
          return termRanks[order[from]];
        }

        @Override
        public void addTo(Block target) {
          for (int i = from; i < to; i++) {
            reader.addTo(positions.getInt(order[i]), target);
          }
        }
      };
    }
  }

  private final int width;
  private final Terms cells;
  private final Terms excess;
  private final byte[][] sortedKeys;
  private final int[] ranks;

  /** {@code keys} returns the key of each series that has a term. */
  public UnsortedSource(int width, IntFunction<byte[]> keys, Terms cells, Terms excess) {
    this.width = width;
    this.cells = cells;
    this.excess = excess;
    BitSet used = new BitSet();
    IntStream.concat(cells.series.intStream(), excess.series.intStream()).forEach(used::set);
    byte[][] keysBySeries = new byte[used.length()][];
    used.stream().forEach(index -> keysBySeries[index] = keys.apply(index));
    int[] order = used.stream().toArray();
    IntArrays.quickSort(
        order, (left, right) -> Arrays.compareUnsigned(keysBySeries[left], keysBySeries[right]));
    sortedKeys = new byte[order.length][];
    ranks = new int[keysBySeries.length];
    for (int rank = 0; rank < order.length; rank++) {
      sortedKeys[rank] = keysBySeries[order[rank]];
      ranks[order[rank]] = rank;
    }
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public int seriesCount() {
    return sortedKeys.length;
  }

  @Override
  public byte[] getKey(int seriesIndex) {
    return sortedKeys[seriesIndex];
  }

  @Override
  public Cursor openCursor(boolean isExcess) {
    return (isExcess ? excess : cells).openCursor(ranks);
  }
}
