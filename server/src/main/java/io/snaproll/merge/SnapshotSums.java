package io.snaproll.merge;

import io.snaproll.change.ChangeWriter;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.index.IndexScan;
import io.snaproll.merge.index.KeyRange;
import io.snaproll.merge.index.RankRange;
import io.snaproll.merge.index.SortedEntries;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Projection;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The changes that take empty shards to a past snapshot in one step: each key bucket's sums over
 * its rows at that snapshot, which a {@link BulkBuild} finds. So no earlier commit and no dropped
 * view costs anything. They are a function of the log, and pass through the lake as the {@link
 * ChangeLog} of a bucket id that no bucket has, which expires like any other. Stateless; every
 * method that throws IOException blocks.
 */
public record SnapshotSums(Lake lake, long snapshotId) {
  private static final int BUCKET_ID_OFFSET = 1_000_000;

  /** A larger chunk sums more rows of a group, and misses the cache more often. */
  private static final int CHUNK_SIZE_FACTOR = 4;

  private static final long MAX_CODEC_BYTES = 8 << 20;

  /** Takes the chunks of one bucket in their order. */
  interface ChunkConsumer {
    void accept(int chunkIndex, boolean isLast, byte[] changes) throws IOException;
  }

  private record Target(View view, Projection projection, Contribution contribution) {}

  /**
   * Returns whether the snapshot's shards are such sums. Those of a view with operators or in its
   * backfill, or that an erasure has changed, depend on the commits.
   */
  public boolean isPossible() {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    Schema schema = versions.findShardSchema(snapshotId);
    return schema.dataflow().arrangementIds().isEmpty()
        && ErasedViews.fromCatalog(lake.catalog()).getSecondChunkIndex(snapshotId) == 1
        && schema.views().stream()
            .allMatch(view -> versions.history().getReadySnapshotId(view) <= snapshotId);
  }

  /** Asks the merge nodes for the buckets that the lake lacks. Repeat it until it is complete. */
  public void requestBuild(Transport transport, Membership membership) {
    for (Member member : membership.listMembers(Member.Role.MERGE)) {
      transport.send(member, new ChangeMessages.BuildSums(snapshotId));
    }
  }

  public boolean isComplete() throws IOException {
    for (int bucketId = 0; bucketId < countBuckets(); bucketId++) {
      if (!hasBucket(bucketId)) {
        return false;
      }
    }
    return true;
  }

  /** Passes every change array. It fails if one has been lost since {@link #isComplete}. */
  public void readChanges(Consumer<byte[]> consumer) throws IOException {
    for (int bucketId = 0; bucketId < countBuckets(); bucketId++) {
      ChangeLog changeLog = openChangeLog(bucketId);
      ChangePosition position = ChangePosition.startOf(snapshotId);
      while (position.snapshotId() == snapshotId) {
        ChangeRange range = changeLog.read(position);
        if (range == null) {
          throw new IOException(
              "the sums of bucket_id=%d at snapshot=%d are lost".formatted(bucketId, snapshotId));
        }
        range.chunks().forEach(chunk -> consumer.accept(chunk.changes()));
        position = range.end();
      }
    }
  }

  int countBuckets() {
    return lake.getBucketLayout().countActiveBuckets(snapshotId);
  }

  boolean hasBucket(int bucketId) throws IOException {
    return openChangeLog(bucketId).hasSnapshot(snapshotId);
  }

  /** The cuts depend on the rows alone, so another builder continues what one has left. */
  void writeBucket(int bucketId, SortedEntries entries, BulkCodecs codecs) throws IOException {
    sumBucket(
        bucketId,
        entries,
        codecs,
        lake.catalog().getVersions().findShardSchema(snapshotId).views(),
        (chunkIndex, isLast, changes) -> writeChunk(bucketId, chunkIndex, isLast, changes));
  }

  void sumBucket(
      int bucketId,
      SortedEntries entries,
      BulkCodecs codecs,
      List<View> views,
      ChunkConsumer output)
      throws IOException {
    Schema schema = lake.catalog().getVersions().findSchema(snapshotId);
    Target[][] targetsByTableId = new Target[schema.tables().size()][];
    schema
        .tables()
        .forEach(table -> targetsByTableId[table.id()] = createTargets(views, table.id()));
    RowScan rows = openScan(bucketId, entries, codecs, schema, views);
    ChangeWriter changes = new ChangeWriter(lake.config().shardCount());
    long maxChunkBytes = CHUNK_SIZE_FACTOR * lake.thresholds().chunkBytes();
    int chunkIndex = 0;
    for (RowBatch row = rows.readNextRow(); row != null; row = rows.readNextRow()) {
      for (Target target : targetsByTableId[row.table().id()]) {
        if (target.projection().evaluate(row, 0, target.contribution())) {
          changes.append(target.view(), target.contribution(), false);
        }
        target.contribution().releaseTexts();
        if (changes.getSumBytes() + changes.getKeyBytes() >= maxChunkBytes) {
          output.accept(chunkIndex++, false, changes.finish());
        }
      }
    }
    output.accept(chunkIndex, true, changes.finish());
  }

  private static Target[] createTargets(List<View> views, int tableId) {
    List<Target> targets = new ArrayList<>();
    for (View view : views) {
      view.listScans(tableId)
          .forEach(scan -> targets.add(new Target(view, scan, new Contribution(scan))));
    }
    return targets.toArray(Target[]::new);
  }

  private RowScan openScan(
      int bucketId, SortedEntries entries, BulkCodecs codecs, Schema schema, List<View> views)
      throws IOException {
    RowCodecCache codecCache = new RowCodecCache(codecs::findEntry, MAX_CODEC_BYTES);
    codecCache.setTables(schema.tables());
    return new RowScan(
        (range, keyTags) -> {
          IndexScan scan = new IndexScan(range, keyTags);
          scan.addEntries(entries);
          return scan;
        },
        codecCache,
        schema,
        KeyRange.ofBucket(lake.getBucketLayout(), bucketId, snapshotId),
        new BucketBackfills.Scan(views, RankRange.ALL));
  }

  private void writeChunk(int bucketId, int chunkIndex, boolean isLast, byte[] changes)
      throws IOException {
    ChangePosition start = new ChangePosition(snapshotId, chunkIndex);
    List<ChangeChunk> chunks = List.of(new ChangeChunk(start, isLast, changes));
    openChangeLog(bucketId)
        .write(new ChangeRange(BUCKET_ID_OFFSET + bucketId, start, start.advance(isLast), chunks));
  }

  private ChangeLog openChangeLog(int bucketId) {
    return new ChangeLog(lake, BUCKET_ID_OFFSET + bucketId);
  }
}
