package io.snaproll.rollup.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.rollup.segment.Scratch.LongArray;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sums each accumulator of each cell, times an odd hash of its key, time and index, modulo 2^64.
 * Stored checkpoints depend on these hashes. One thread owns it.
 */
final class TableDigest {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final int width;
  private final LongArray keyHashes;
  private final long[] @Nullable [] weightsBySlot = new long[Block.SLOT_COUNT][];
  private long digest;

  TableDigest(TableSource source, Scratch scratch) {
    width = source.width();
    keyHashes = scratch.createArray(source.seriesCount());
    for (int i = 0; i < source.seriesCount(); i++) {
      keyHashes.set(i, HASHER.hashBytesToLong(source.getKey(i)));
    }
  }

  void addBlock(long startTime, int seriesIndex, Block block, boolean excess) {
    long sum = 0;
    for (int slots = block.slotMask(); slots != 0; slots &= slots - 1) {
      int slot = Integer.numberOfTrailingZeros(slots);
      long[] weights = getWeights(slot);
      for (int i = 0; i < width; i++) {
        sum += block.getValue(slot, i) * weights[i];
      }
    }
    sum *= HASHER.hashLongLongToLong(keyHashes.get(seriesIndex), startTime) | 1;
    digest += excess ? sum << Block.CELL_BITS : sum;
  }

  private long[] getWeights(int slot) {
    long[] weights = weightsBySlot[slot];
    if (weights == null) {
      weights = new long[width];
      Arrays.setAll(weights, i -> HASHER.hashLongLongToLong(width, (long) slot * width + i) | 1);
      weightsBySlot[slot] = weights;
    }
    return weights;
  }

  long getDigest() {
    return digest;
  }
}
