package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BucketLayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 12, 200})
  void eachSplitMovesHalfOfItsParentAndNoOtherKey(int initialCount) {
    long[] hashes = new Random(1).longs(200_000).toArray();
    for (int newId = initialCount; newId < BucketLayout.MAX_BUCKET_COUNT; newId++) {
      BucketLayout layout =
          new BucketLayout(initialCount, Collections.nCopies(newId + 1 - initialCount, 0L));
      int parentId = layout.getParentId(newId);
      int movedCount = 0;
      int misplacedCount = 0;
      for (long hash : hashes) {
        int before = layout.computeBucketId(hash, newId);
        int after = layout.computeBucketId(hash, newId + 1);
        if (before == parentId && after == newId) {
          movedCount++;
        } else if (before != after) {
          misplacedCount++;
        }
      }
      assertThat(misplacedCount).isZero();
      assertThat(layout.computeDepth(parentId, 1)).isEqualTo(layout.computeDepth(newId, 1));
      assertThat(movedCount)
          .isCloseTo(
              (hashes.length / initialCount) >> layout.computeDepth(newId, 1),
              withinPercentage(20));
    }
  }

  @Test
  void aBucketCopiesItsAncestorsUpToTheirSplits() {
    BucketLayout layout = new BucketLayout(1, List.of(10L, 20L, 30L, BucketLayout.UNFINISHED));
    assertThat(LongStream.of(10, 11, 30, 31).map(id -> layout.findActiveBucketId(3, id)))
        .containsExactly(0L, 1L, 1L, 3L);
    assertThat(layout.findActiveBucketId(4, Long.MAX_VALUE)).isZero();
    assertThat(layout.canStartSplit()).isFalse();
  }

  @Test
  void keepsTheMappingOfStoredLakes() {
    BucketLayout layout = new BucketLayout(3, List.of());
    // 0x90 / 0x100 * 3 is 1.1011 in binary.
    assertThat(
            IntStream.of(3, 6, 12, 24, 48).map(count -> layout.computeBucketId(0x90L << 56, count)))
        .containsExactly(1, 4, 4, 16, 40);
  }
}
