package io.snaproll.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackfillReserveTest {
  private static final long MIB = 1 << 20;

  private long freeBytes = 300 * MIB;

  /** The least reserve of this heap is 128 MiB. */
  private final BackfillReserve reserve = new BackfillReserve(() -> freeBytes, 1024 * MIB);

  @Test
  void coversTheRecentGrowthOnlyDuringABackfill() {
    assertThat(reserve.measureMissingBytes(0, () -> false)).isZero();
    freeBytes = 200 * MIB;
    assertThat(reserve.measureMissingBytes(1_000, () -> true)).isEqualTo(28 * MIB);
    assertThat(reserve.measureMissingBytes(1_100, () -> false)).isZero();
  }

  @Test
  void coversTheFirstStepsOverLongRows() {
    reserve.recordIndexSize(400 * MIB, 10_000_000);
    assertThat(reserve.measureMissingBytes(0, () -> false)).isZero();

    reserve.recordIndexSize(400 * MIB, 10_000);
    assertThat(reserve.measureMissingBytes(0, () -> false)).isEqualTo(228 * MIB);
  }
}
