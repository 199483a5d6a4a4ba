package io.snaproll.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.change.ChangeReader;
import io.snaproll.change.ChangeWriter;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SizeThresholds;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.RankRange;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Projection;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tree in a real index, whose entries are spread over runs, overlays and temporary runs. */
final class DeferredSumsTest {
  private static final int SELLER_INDEX = 3;
  private static final int AMOUNT_INDEX = 5;
  private static final int BATCH_COUNT = 200;
  private static final int BATCH_SIZE = 300;
  private static final int RANGE_COUNT = 7;

  private final Random random = new Random(1);
  @TempDir private Path directory;

  /** No two of the large amounts have a sum of 64 bits, so their nodes reach the last level. */
  @ParameterizedTest
  @CsvSource({
    "1048576, 50, 100, 50",
    "8192, 2000, 100, 16000",
    "256, 300, 100, 10000",
    "4096, 3, 9223372036854775807, 60000"
  })
  void returnsTheSumOfEachGroupInItsRangeAlone(
      long nodeBytes, int groupCount, long maxAmount, int maxRecordCount) throws IOException {
    Lake lake = createLake(nodeBytes);
    View view = lake.schema().findView("refunded").orElseThrow();
    try (FileKeyIndexFactory factory = new FileKeyIndexFactory(directory, lake)) {
      BucketEntries entries = new BucketEntries(factory.open(0));
      Map<String, List<Long>> expected = new HashMap<>();
      for (int snapshotId = 1; snapshotId <= BATCH_COUNT; snapshotId++) {
        byte[] changes = createChanges(view, groupCount, maxAmount);
        accumulate(lake, changes, expected);
        ByteWriter part = new ByteWriter();
        part.writeRaw(changes, 0, changes.length);
        new DeferredSums(lake, entries, view, 0).addChanges(part);
        if (snapshotId % 23 == 0) {
          entries.limitBackfillEntries(0, directory.resolve("temporary"));
        } else if (snapshotId % 60 == 0) {
          entries.sealOverlay(new Snapshot(snapshotId, 0, 0, 0, List.of()), Long.MAX_VALUE);
          entries.writeSealedOverlay(snapshotId);
        }
      }

      DeferredSums sums = new DeferredSums(lake, entries, view, 0);
      Map<String, List<Long>> actual = new HashMap<>();
      int recordCount = 0;
      for (int i = 0; i < RANGE_COUNT; i++) {
        RankRange range = IndexScans.selectParts(i, i + 1, RANGE_COUNT);
        DeferredSums.Reader reader = sums.openReader(range);
        for (byte[] changes; (changes = reader.readNextSums()) != null; ) {
          accumulate(lake, changes, actual);
          for (ChangeReader change = new ChangeReader(changes);
              change.nextRecord();
              recordCount++) {
            assertThat(range.containsRank(sums.readRank(change, change.readSeriesKey()))).isTrue();
          }
        }
      }
      assertThat(actual).isNotEmpty().isEqualTo(expected);
      assertThat(recordCount).isLessThanOrEqualTo(maxRecordCount);
      assertThat(new DeferredSums(lake, entries, view, 1).openReader(RankRange.ALL).readNextSums())
          .as("the sums of another bucket")
          .isEmpty();
      entries.close();
    }
  }

  /** The compactions of an operator bucket remove the entries whose value is empty. */
  @Test
  void changesThatCancelLeaveNoEmptyPart() throws IOException {
    Lake lake = createLake(256);
    View view = lake.schema().findView("refunded").orElseThrow();
    int bucketId = BucketLayout.MAX_BUCKET_COUNT;
    try (FileKeyIndexFactory factory = new FileKeyIndexFactory(directory, lake)) {
      KeyIndex index = factory.open(bucketId);
      BucketEntries entries = new BucketEntries(index);
      DeferredSums sums = new DeferredSums(lake, entries, view, bucketId);
      ByteWriter changes = new ByteWriter();
      for (int i = 0; i < 100; i++) {
        ChangeWriter writer = new ChangeWriter(MergeModel.SHARD_COUNT);
        var _ = writer.append(view, computeContribution(view, 1, 1), i % 2 == 0);
        byte[] record = writer.finish();
        changes.writeRaw(record, 0, record.length);
      }
      for (int snapshotId = 1; snapshotId <= 2; snapshotId++) {
        sums.addChanges(changes);
        entries.sealOverlay(new Snapshot(snapshotId, 0, 0, 0, List.of()), 0);
        entries.writeSealedOverlay(snapshotId);
      }
      index.compact(KeyIndex.Tier.SMALL);

      assertThat(sums.openReader(RankRange.ALL).readNextSums()).isEmpty();
    }
  }

  private static Contribution computeContribution(View view, long sellerId, long amount) {
    Projection scan = view.scans().getFirst();
    RowBatch row = new RowBatch(scan.input(), 1);
    row.setLong(SELLER_INDEX, row.addRow(), sellerId);
    row.setLong(AMOUNT_INDEX, 0, amount);
    Contribution contribution = new Contribution(scan);
    assertThat(scan.evaluate(row, 0, contribution)).isTrue();
    return contribution;
  }

  private byte[] createChanges(View view, int groupCount, long maxAmount) {
    ChangeWriter changes = new ChangeWriter(MergeModel.SHARD_COUNT);
    for (int i = 0; i < BATCH_SIZE; i++) {
      Contribution contribution =
          computeContribution(view, random.nextInt(groupCount), maxAmount - random.nextInt(100));
      var _ = changes.append(view, contribution, random.nextInt(5) == 0);
    }
    return changes.finish();
  }

  private static void accumulate(Lake lake, byte[] changes, Map<String, List<Long>> groups) {
    BitSet shardIds = new BitSet();
    shardIds.set(0, MergeModel.SHARD_COUNT);
    MergeModel.accumulate(lake.schema(), changes, shardIds, groups);
  }

  private static Lake createLake(long nodeBytes) throws IOException {
    Lake lake = MergeModel.createLake(new HeapStore());
    SizeThresholds usual = SizeThresholds.DEFAULT;
    return new Lake(
        lake.store(),
        lake.config(),
        lake.catalog(),
        lake.smallFileCache(),
        new SizeThresholds(
            nodeBytes,
            usual.batchBytes(),
            usual.pageBytes(),
            usual.yieldBytes(),
            usual.replicaBytes(),
            usual.subscriptionBytes()));
  }
}
