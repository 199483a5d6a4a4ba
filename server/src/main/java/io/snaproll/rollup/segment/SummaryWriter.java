package io.snaproll.rollup.segment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.snaproll.rollup.segment.Scratch.LongArray;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Writes the {@link PageSummary}s of a table's pages. A ranking compares the series of one unit, so
 * each of the most frequent <em>unit tags</em>, 16-bit hashes of the unit, has a partition. The
 * other tags share the last partition. One thread owns it.
 */
final class SummaryWriter {
  private static final int MAX_PARTITION_COUNT = 8;

  /** A page with fewer blocks for each partition has no summaries, which would add over a third. */
  private static final int MIN_BLOCK_COUNT = 128;

  private final LongArray unitTags;
  private final List<Integer> partitionTags;

  /** By partition and accumulator. */
  private final PageSummary.Builder[][] builders;

  private int blockCount;

  SummaryWriter(TableSource source, ToIntFunction<byte[]> unitTagsByKey, Scratch scratch) {
    unitTags = scratch.createArray(source.seriesCount());
    Multiset<Integer> tags = HashMultiset.create();
    for (int i = 0; i < unitTags.length(); i++) {
      unitTags.set(i, (char) unitTagsByKey.applyAsInt(source.getKey(i)));
      tags.add(getUnitTag(i));
    }
    int partitionCount = Math.clamp(tags.elementSet().size(), 1, MAX_PARTITION_COUNT);
    partitionTags =
        Multisets.copyHighestCountFirst(tags)
            .elementSet()
            .asList()
            .subList(0, unitTags.length() < MIN_BLOCK_COUNT ? 0 : partitionCount - 1);
    builders = new PageSummary.Builder[partitionTags.size() + 1][source.width()];
    // A page has at most one block for each series.
    boolean mayWriteSummary = hasSummaries(source.seriesCount(), builders.length);
    for (PageSummary.Builder[] partition : builders) {
      Arrays.setAll(partition, i -> new PageSummary.Builder(i, mayWriteSummary));
    }
  }

  static int findPartition(List<Integer> partitionTags, int unitTag) {
    int partition = 0;
    while (partition < partitionTags.size() && partitionTags.get(partition) != unitTag) {
      partition++;
    }
    return partition;
  }

  /** Returns the tag of each partition but the last. */
  List<Integer> getPartitionTags() {
    return partitionTags;
  }

  int getUnitTag(int seriesIndex) {
    return (int) unitTags.get(seriesIndex);
  }

  void addBlock(int seriesIndex, Block block) {
    for (PageSummary.Builder builder :
        builders[findPartition(partitionTags, getUnitTag(seriesIndex))]) {
      builder.addBlock(blockCount, block);
    }
    blockCount++;
  }

  static boolean hasSummaries(int blockCount, int partitionCount) {
    return blockCount >= MIN_BLOCK_COUNT * partitionCount;
  }

  /** Writes the summaries of the added blocks, and returns each accumulator's highest bound. */
  long[] finishPage(SegmentOutput output) throws IOException {
    long[] bounds = new long[builders[0].length];
    for (PageSummary.Builder[] partition : builders) {
      for (int i = 0; i < bounds.length; i++) {
        bounds[i] = Math.max(bounds[i], partition[i].getMaxBound());
        if (hasSummaries(blockCount, builders.length)) {
          partition[i].writeSummary(output);
        }
        partition[i].clear();
      }
    }
    blockCount = 0;
    return bounds;
  }
}
