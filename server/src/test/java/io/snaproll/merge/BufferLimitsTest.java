package io.snaproll.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.cluster.Cluster;
import io.snaproll.runtime.MemoryPool;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BufferLimitsTest {
  private static final long MIB = 1 << 20;

  /** The lake has no operator buckets, so its limits are those of a single one. */
  @ParameterizedTest
  @CsvSource({"512, 0, 16", "1280, 64, 104", "8192, 1792, 384"})
  void operatorsCachePagesInTheHeapThatNoRollupsTake(long heapMib, long spareMib, long bucketMib)
      throws IOException {
    MergeFixture fixture = new MergeFixture(1);
    fixture.cluster.heapBytesByNodeId.put("a", heapMib * MIB);
    Cluster merger = fixture.start("a").cluster;
    Cluster server = fixture.client.cluster;

    long spareBytes = BufferLimits.computeSpareCacheBytes(merger.environment(), merger.self());

    assertThat(spareBytes).isEqualTo(spareMib * MIB);
    assertThat(BufferLimits.of(merger.environment(), merger.lake(), 1, spareBytes).cacheBytes())
        .isEqualTo(bucketMib * MIB);
    assertThat(merger.memory().getReservedBytes(MemoryPool.CACHES)).isEqualTo(spareBytes);
    assertThat(merger.memory().getLimitBytes(MemoryPool.WRITES)).isEqualTo(heapMib * MIB * 2 / 7);
    assertThat(BufferLimits.computeSpareCacheBytes(server.environment(), server.self())).isZero();
  }
}
