package io.snaproll.rollup.segment;

import static com.google.common.base.Preconditions.checkArgument;
import static io.snaproll.rollup.segment.Block.CELL_BITS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sum of some sources, without history. It streams their blocks, and holds 12 bytes for each
 * series. A sum that outgrows a cell carries into the excess.
 */
public final class MergedSource implements TableSource {
  /** The terms of this many sources add up within a long. */
  public static final int MAX_SOURCE_COUNT = 63;

  private record Carry(int slot, int accumulatorIndex, long value) {}

  /**
   * @param mapping by series of the cursor, its index in the merged source
   */
  private record Input(Cursor cursor, int[] mapping) {
    int seriesIndex() {
      return mapping[cursor.seriesIndex()];
    }
  }

  private final List<TableSource> sources;
  private final int[][] mappings;

  // By merged series, a source that has it and its index there.
  private final IntArrayList keySources = new IntArrayList();
  private final IntArrayList keyIndexes = new IntArrayList();

  private final List<Carry> carries = new ArrayList<>();
  private final UnsortedSource.Terms carryTerms = new UnsortedSource.Terms(this::addCarry);

  public MergedSource(List<TableSource> sources) {
    checkArgument(sources.size() <= MAX_SOURCE_COUNT, "source_count=%s", sources.size());
    this.sources = sources;
    mappings = sources.stream().map(source -> new int[source.seriesCount()]).toArray(int[][]::new);
    mergeKeys();
  }

  @Override
  public int width() {
    return sources.getFirst().width();
  }

  @Override
  public int seriesCount() {
    return keyIndexes.size();
  }

  @Override
  public byte[] getKey(int seriesIndex) {
    return sources.get(keySources.getInt(seriesIndex)).getKey(keyIndexes.getInt(seriesIndex));
  }

  @Override
  public Cursor openCursor(boolean excess) {
    List<Input> inputs = new ArrayList<>();
    for (int i = 0; i < mappings.length; i++) {
      inputs.add(new Input(sources.get(i).openCursor(excess), mappings[i]));
    }
    if (excess && !carries.isEmpty()) {
      int[] identity = IntStream.range(0, seriesCount()).toArray();
      inputs.add(new Input(carryTerms.openCursor(identity), identity));
    }
    inputs.removeIf(input -> !input.cursor.nextBlock());
    return new MergedCursor(inputs);
  }

  private void mergeKeys() {
    int[] positions = new int[mappings.length];
    byte[] @Nullable [] keys = new byte[mappings.length][];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = readNextKey(i, positions);
    }
    while (true) {
      byte[] lowestKey = null;
      int lowest = -1;
      for (int i = 0; i < keys.length; i++) {
        if (keys[i] != null && (lowest < 0 || Arrays.compareUnsigned(keys[i], lowestKey) < 0)) {
          lowestKey = keys[i];
          lowest = i;
        }
      }
      if (lowest < 0) {
        return;
      }
      keySources.add(lowest);
      keyIndexes.add(positions[lowest]);
      for (int i = lowest; i < keys.length; i++) {
        if (Arrays.equals(keys[i], lowestKey)) {
          mappings[i][positions[i]++] = keyIndexes.size() - 1;
          keys[i] = readNextKey(i, positions);
        }
      }
    }
  }

  /** Skips the series whose terms cancelled out in an earlier merge. */
  private byte @Nullable [] readNextKey(int sourceIndex, int[] positions) {
    TableSource source = sources.get(sourceIndex);
    for (; positions[sourceIndex] < source.seriesCount(); positions[sourceIndex]++) {
      if (source.mayHaveBlocks(positions[sourceIndex])) {
        return source.getKey(positions[sourceIndex]);
      }
    }
    return null;
  }

  private void addCarry(int position, Block target) {
    Carry carry = carries.get(position);
    target.addValue(carry.slot, carry.accumulatorIndex, carry.value);
  }

  private final class MergedCursor implements Cursor {
    /** Each is at a block that has not been merged. */
    private final List<Input> inputs;

    private final int width = width();
    private final Block sum = new Block(width);
    private long startTime;
    private int seriesIndex;

    MergedCursor(List<Input> inputs) {
      this.inputs = inputs;
    }

    @Override
    public boolean nextBlock() {
      if (inputs.isEmpty()) {
        return false;
      }
      startTime = Long.MAX_VALUE;
      seriesIndex = Integer.MAX_VALUE;
      for (Input input : inputs) {
        long time = input.cursor.startTime();
        if (time < startTime || (time == startTime && input.seriesIndex() < seriesIndex)) {
          startTime = time;
          seriesIndex = input.seriesIndex();
        }
      }
      sum.clear();
      for (int i = inputs.size() - 1; i >= 0; i--) {
        Input input = inputs.get(i);
        if (input.cursor.startTime() == startTime && input.seriesIndex() == seriesIndex) {
          input.cursor.addTo(sum);
          if (!input.cursor.nextBlock()) {
            inputs.remove(i);
          }
        }
      }
      return true;
    }

    @Override
    public long startTime() {
      return startTime;
    }

    @Override
    public int seriesIndex() {
      return seriesIndex;
    }

    /** An excess is at most 2^7 for each row of the group, so it never carries. */
    @Override
    public void addTo(Block target) {
      if (!target.addBlock(sum)) {
        return;
      }
      for (int slots = sum.slotMask(); slots != 0; slots &= slots - 1) {
        int slot = Integer.numberOfTrailingZeros(slots);
        for (int i = 0; i < width; i++) {
          long carry = sum.getValue(slot, i) / (1L << CELL_BITS);
          if (carry != 0) {
            target.addValue(slot, i, -(carry << CELL_BITS));
            carryTerms.add(startTime, seriesIndex, carries.size());
            carries.add(new Carry(slot, i, carry));
          }
        }
      }
    }
  }
}
