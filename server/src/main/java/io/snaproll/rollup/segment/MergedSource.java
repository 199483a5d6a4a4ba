package io.snaproll.rollup.segment;

import static com.google.common.base.Preconditions.checkArgument;
import static io.snaproll.rollup.segment.Block.CELL_BITS;

import io.snaproll.rollup.segment.Scratch.LongArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The sum of some sources, without history. It streams their blocks, and keeps its numbering of the
 * series in a {@link Scratch}. A sum that outgrows a cell carries into the excess.
 */
public final class MergedSource implements TableSource {
  /** The terms of this many sources add up within a long. */
  public static final int MAX_SOURCE_COUNT = 63;

  /** A carry is a start time, a series, a slot, an accumulator index and a value. */
  private static final int CARRY_LENGTH = 5;

  /**
   * @param mapping by series of the cursor, its index in the merged source; null if they are equal
   */
  private record Input(Cursor cursor, @Nullable LongArray mapping) {
    int seriesIndex() {
      return mapping == null ? cursor.seriesIndex() : (int) mapping.get(cursor.seriesIndex());
    }
  }

  private final List<TableSource> sources;
  private final LongArray[] mappings;

  /** By merged series, the index of a source that has it, above its index in that source. */
  private final LongArray keyLocations;

  /** In the order of their blocks. */
  private final LongArray carries;

  public MergedSource(List<TableSource> sources, Scratch scratch) {
    checkArgument(sources.size() <= MAX_SOURCE_COUNT, "source_count=%s", sources.size());
    this.sources = sources;
    mappings =
        sources.stream()
            .map(source -> scratch.createArray(source.seriesCount()))
            .toArray(LongArray[]::new);
    keyLocations = scratch.createArray(0);
    carries = scratch.createArray(0);
    mergeKeys();
  }

  @Override
  public int width() {
    return sources.getFirst().width();
  }

  @Override
  public int seriesCount() {
    return (int) keyLocations.length();
  }

  @Override
  public byte[] getKey(int seriesIndex) {
    long location = keyLocations.get(seriesIndex);
    return sources.get((int) (location >>> Integer.SIZE)).getKey((int) location);
  }

  @Override
  public Cursor openCursor(boolean excess) {
    List<Input> inputs = new ArrayList<>();
    for (int i = 0; i < mappings.length; i++) {
      inputs.add(new Input(sources.get(i).openCursor(excess), mappings[i]));
    }
    if (excess) {
      inputs.add(new Input(new CarryCursor(), null));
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
      keyLocations.add(((long) lowest << Integer.SIZE) | positions[lowest]);
      for (int i = lowest; i < keys.length; i++) {
        if (Arrays.equals(keys[i], lowestKey)) {
          mappings[i].set(positions[i]++, keyLocations.length() - 1);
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

  private final class CarryCursor implements Cursor {
    private final long endOffset = carries.length();
    private long fromOffset;
    private long toOffset;

    @Override
    public boolean nextBlock() {
      fromOffset = toOffset;
      while (toOffset < endOffset
          && carries.get(toOffset) == startTime()
          && carries.get(toOffset + 1) == seriesIndex()) {
        toOffset += CARRY_LENGTH;
      }
      return fromOffset < toOffset;
    }

    @Override
    public long startTime() {
      return carries.get(fromOffset);
    }

    @Override
    public int seriesIndex() {
      return (int) carries.get(fromOffset + 1);
    }

    @Override
    public void addTo(Block target) {
      for (long offset = fromOffset; offset < toOffset; offset += CARRY_LENGTH) {
        target.addValue(
            (int) carries.get(offset + 2), (int) carries.get(offset + 3), carries.get(offset + 4));
      }
    }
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
            LongStream.of(startTime, seriesIndex, slot, i, carry).forEach(carries::add);
          }
        }
      }
    }
  }
}
