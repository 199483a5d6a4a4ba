package io.snaproll.merge;

import static io.snaproll.merge.IndexRows.assertValues;
import static io.snaproll.merge.IndexRows.createOverlay;
import static io.snaproll.merge.IndexRows.createRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.snaproll.lake.Command;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of bucket 0 and of bucket 3, which a split adds. */
final class SplitIndexTest {
  private static final int NEW_BUCKET_ID = MergeModel.BUCKET_COUNT;

  private final MergeFixture fixture = new MergeFixture(1);
  private final Map<String, String> rows = createRows(0, 40);
  private final Path directory;
  private final FileKeyIndexFactory factory;
  private final long splitSnapshotId;

  SplitIndexTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    fixture.propose(new Command.StartSplit(NEW_BUCKET_ID));
    fixture.propose(new Command.FinishSplit(NEW_BUCKET_ID));
    splitSnapshotId = fixture.lake.getBucketLayout().getStartSnapshotId(NEW_BUCKET_ID);
    factory = new FileKeyIndexFactory(directory, fixture.lake);
    rows.keySet().removeIf(key -> !isOwner(0, splitSnapshotId, key));
    rows.put("\0metadata", "shared");
    KeyIndex parent = factory.open(0);
    parent.write(splitSnapshotId - 1, createOverlay(rows));
    parent.write(splitSnapshotId, createOverlay(Map.of()));
    parent.compact(KeyIndex.Tier.SMALL);
    parent.checkpoint();
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @Test
  void eachBucketDropsTheKeysOfTheOther() throws IOException {
    long totalBytes = factory.open(0).estimateEntryBytes();
    for (int bucketId : List.of(0, NEW_BUCKET_ID)) {
      KeyIndex index = factory.open(bucketId);
      index.restore(Long.MAX_VALUE, Long.MAX_VALUE);
      assertValues(index, List.copyOf(rows.keySet()), rows);
      index.write(splitSnapshotId + 1, createOverlay(Map.of()));
      assertThat(index.estimateEntryBytes()).isEqualTo(totalBytes / 2);
      index.compact(KeyIndex.Tier.SMALL);
      index.checkpoint();
      assertThat(index.estimateEntryBytes()).isCloseTo(totalBytes / 2, withinPercentage(10));
      assertThat(MoreFiles.listFiles(directory.resolve("index/" + bucketId))).hasSize(1);
      assertValues(
          factory.open(bucketId),
          List.copyOf(rows.keySet()),
          Maps.filterKeys(
              rows, key -> key.startsWith("\0") || isOwner(bucketId, splitSnapshotId + 1, key)));
    }
  }

  /** A bucket that was never split filters no keys, so this takes a second split of bucket 0. */
  @Test
  void compactionKeepsExactlyTheKeysOfItsLastSnapshot() throws IOException {
    int secondChildId = 2 * NEW_BUCKET_ID;
    for (int bucketId = NEW_BUCKET_ID + 1; bucketId <= secondChildId; bucketId++) {
      fixture.propose(new Command.StartSplit(bucketId));
      fixture.propose(new Command.FinishSplit(bucketId));
    }
    long secondSplitId = fixture.lake.getBucketLayout().getStartSnapshotId(secondChildId);
    assertThat(rows.keySet()).anyMatch(key -> isOwner(secondChildId, secondSplitId + 1, key));

    KeyIndex index = factory.open(0);
    for (long snapshotId : List.of(secondSplitId, secondSplitId + 1)) {
      index.write(snapshotId, createOverlay(Map.of()));
      index.compact(KeyIndex.Tier.SMALL);
      assertThat(MoreFiles.listFiles(directory.resolve("index/0"))).hasSize(1);
      assertValues(
          index,
          List.copyOf(rows.keySet()),
          Maps.filterKeys(rows, key -> key.startsWith("\0") || isOwner(0, snapshotId, key)));
    }
  }

  @Test
  void checkpointOfTheNewBucketOutlivesThoseOfItsParent() throws IOException {
    KeyIndex index = factory.open(NEW_BUCKET_ID);
    index.restore(Long.MAX_VALUE, Long.MAX_VALUE);
    index.checkpoint();
    fixture.deleteAll("index/0/");
    factory.destroy(NEW_BUCKET_ID);
    index = factory.open(NEW_BUCKET_ID);
    index.restore(Long.MAX_VALUE, Long.MAX_VALUE);
    assertValues(index, List.copyOf(rows.keySet()), rows);
  }

  private boolean isOwner(int bucketId, long snapshotId, String key) {
    return KeyRange.ofBucket(fixture.lake.getBucketLayout(), bucketId, snapshotId)
        .containsHash(KeyBatch.of(key.getBytes(UTF_8)).getHash(0));
  }
}
