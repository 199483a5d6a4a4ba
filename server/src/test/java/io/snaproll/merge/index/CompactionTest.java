package io.snaproll.merge.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.merge.index.KeyIndex.Tier;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CompactionTest {
  private static final long MIB = 1L << 20;
  private static final long GIB = 1L << 30;

  @Test
  void leavesLargeMergesToTheirTier() {
    long[] sizes = {100 * MIB, 100 * MIB, 100 * MIB, 100 * MIB, 100 * MIB, MIB, MIB, MIB, MIB, MIB};
    assertThat(Compaction.countInputs(sizes, 0, Tier.SMALL, Long.MAX_VALUE)).isEqualTo(5);
    assertThat(Compaction.countInputs(sizes, 0, Tier.LARGE, Long.MAX_VALUE)).isEqualTo(10);
  }

  @Test
  void postponesMergeThatWouldFillTheDisk() {
    long[] sizes = {GIB, GIB, GIB, GIB, GIB};
    assertThat(Compaction.countInputs(sizes, 0, Tier.LARGE, 10 * GIB)).isEqualTo(5);
    assertThat(Compaction.countInputs(sizes, 0, Tier.LARGE, 6 * GIB)).isZero();
  }

  /** One of 12 buckets holds 2.3 TB after 540 days at 1.3 billion keys a day. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void boundsRunsAndRewritesOfTerabytes(int bucketId) {
    long flushBytes = 8 * MIB;
    long flushCount = 2_300_000_000_000L / flushBytes;
    LongList sizes = new LongArrayList();
    long writtenBytes = 0;
    int maxRunCount = 0;
    for (long i = 0; i < flushCount; i++) {
      sizes.add(flushBytes);
      for (Tier tier : Tier.values()) {
        int count = Compaction.countInputs(sizes.toLongArray(), bucketId, tier, Long.MAX_VALUE);
        if (count > 0) {
          LongList inputs = sizes.subList(sizes.size() - count, sizes.size());
          long outputBytes = inputs.longStream().sum();
          assertThat(outputBytes).isLessThanOrEqualTo(256 * GIB);
          inputs.clear();
          sizes.add(outputBytes);
          writtenBytes += outputBytes;
        }
      }
      maxRunCount = Math.max(maxRunCount, sizes.size());
    }
    assertThat(maxRunCount).isLessThanOrEqualTo(48);
    assertThat(sizes.longStream().filter(size -> size > 128 * GIB).count()).isGreaterThan(7);
    assertThat(writtenBytes).isLessThan(7 * flushCount * flushBytes);
  }
}
