package io.snaproll.merge;

import io.snaproll.lake.Backfill;
import io.snaproll.lake.BackfillSteps;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.SnapshotEvents.BucketEvents;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.KeyRange;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns one key bucket's events into changes. A merge covers consecutive snapshots, and returns
 * their changes in ranges of bounded size. One thread at a time uses it.
 */
final class BucketMerger implements Merger {
  private static final int MAX_EXPECTED_GROUP_COUNT = 4096;
  private static final long MAX_CODEC_BYTES_OF_ALL_BUCKETS = Runtime.getRuntime().maxMemory() / 32;

  private final int bucketId;
  private final Lake lake;
  private final BucketEntries entries;
  private final BucketBackfills backfills;
  private final BackfillReports backfillReports;
  private final LongAdder staleEventCount;
  private final SchemaCatalog catalog;
  private final BucketEraser eraser;

  /** A later erasure replaces the replica before it rewrites events that are not merged yet. */
  private ErasedViews erasedViews;

  private final RowCodecCache codecs;
  private int codecSchemaVersion = -1;
  private @Nullable ViewProjector projector;
  private @Nullable Merge unfinishedMerge;

  /** The overlay must not be sealed until it is finished. */
  final class Merge {
    private final List<SnapshotEvents> snapshots;
    private SnapshotMerge.@Nullable Context context;
    private int snapshotIndex;
    private @Nullable SnapshotMerge current;

    private Merge(List<SnapshotEvents> snapshots) {
      this.snapshots = snapshots;
    }

    private SnapshotMerge.Context createContext() {
      KeyBatch keys = collectKeys(snapshots);
      int groupCount = Math.min(keys.size() / snapshots.size(), MAX_EXPECTED_GROUP_COUNT);
      return new SnapshotMerge.Context(
          entries,
          new StoredValues(entries, keys),
          new ChunkWriter(
              lake,
              bucketId,
              snapshots.getFirst().snapshotId(),
              groupCount,
              backfills::deferChanges),
          codecs,
          backfills,
          staleEventCount);
    }

    /** Returns the next changes, possibly none. After an exception the merger is invalid. */
    ChangeRange resume() throws IOException {
      if (context == null) {
        context = createContext();
      }
      for (; !isFinished(); snapshotIndex++, current = null) {
        if (current == null) {
          SnapshotEvents snapshot = snapshots.get(snapshotIndex);
          KeyRange keys = getKeyRange(snapshot);
          ViewProjector views =
              prepareProjector(catalog.getVersions(), snapshot.snapshotId(), keys);
          eraser.prepareCodecs(codecs, snapshot.snapshotId());
          context
              .chunks()
              .beginSnapshot(
                  keys.activeBucketCount(),
                  keys.activeBucketId() == bucketId,
                  lake.config().findSuccessorId(snapshot.snapshotId()),
                  erasedViews.getSecondChunkIndex(snapshot.snapshotId()));
          current = new SnapshotMerge(context, views, snapshot, keys.activeBucketId());
        }
        if (!current.resume()) {
          break;
        }
      }
      codecs.evictExcessCodecs();
      unfinishedMerge = isFinished() ? null : this;
      return context.chunks().takeRange();
    }

    boolean isFinished() {
      return snapshotIndex == snapshots.size();
    }
  }

  BucketMerger(
      Lake lake, BackfillSteps steps, int bucketId, KeyIndex index, LongAdder staleEventCount) {
    this.bucketId = bucketId;
    this.staleEventCount = staleEventCount;
    entries = new BucketEntries(index);
    backfills = new BucketBackfills(lake, steps, entries, bucketId);
    backfillReports = new BackfillReports(lake, steps::getFeatureLevel, bucketId);
    codecs =
        new RowCodecCache(
            key -> entries.get(key, 0),
            MAX_CODEC_BYTES_OF_ALL_BUCKETS / lake.getBucketLayout().countBuckets());
    this.lake = lake;
    catalog = lake.catalog();
    eraser = new BucketEraser(catalog);
    erasedViews = ErasedViews.fromCatalog(catalog);
  }

  @Override
  public BucketEntries getEntries() {
    return entries;
  }

  /** Begins to merge the next snapshots, once the previous merge is finished. */
  Merge beginMerge(List<SnapshotEvents> snapshots) {
    unfinishedMerge = new Merge(snapshots);
    return unfinishedMerge;
  }

  @Override
  public boolean hasInput() {
    return unfinishedMerge != null;
  }

  @Override
  public boolean isFinished() {
    return unfinishedMerge == null;
  }

  @Override
  public ChangeRange resume() throws IOException {
    return Objects.requireNonNull(unfinishedMerge).resume();
  }

  /** An overflow is an entry of the index, so a restored replica reports it too. */
  @Override
  public List<Command> listReports(long snapshotId) throws IOException {
    List<Command.ReportBackfill> reports =
        new ArrayList<>(backfillReports.listConfirmations(snapshotId));
    for (Backfill backfill : catalog.getVersions().listActiveBackfills()) {
      byte[] overflow = entries.get(ViewProjector.createOverflowKey(backfill.viewId()), 0);
      if (overflow != null) {
        String failure = ViewProjector.decodeOverflow(overflow);
        reports.removeIf(confirmation -> confirmation.viewId() == backfill.viewId());
        reports.add(new Command.ReportBackfill(backfill.viewId(), bucketId, failure));
      }
    }
    return List.copyOf(reports);
  }

  /**
   * Returns the texts of a row at the last merged snapshot, none if the key has no row, or null if
   * that snapshot lacks the table.
   */
  @Nullable List<@Nullable String> readRow(int tableId, byte[] key, long snapshotId)
      throws IOException {
    Schema schema = catalog.getVersions().findSchema(snapshotId);
    if (tableId >= schema.tables().size()) {
      return null;
    }
    prepareCodecs(schema);
    // Loaded before the value is read, because an erasure may delete a dictionary in between.
    RowCodec codec = codecs.getCodec(tableId);
    codecs.evictExcessCodecs();
    List<@Nullable String> texts = new ArrayList<>();
    byte[] value = entries.get(KeyBatch.of(key), 0);
    if (value != null && !RowCodec.isTombstone(value)) {
      Table table = schema.tables().get(tableId);
      RowBatch keyRows = new RowBatch(table, 1);
      var _ = new KeyEncoder(table).tryDecode(key, keyRows, keyRows.addRow());
      RowBatch row = codec.decode(value, keyRows, 0);
      for (int i = 0; i < table.columns().size(); i++) {
        texts.add(RowText.formatValue(row, i, 0));
      }
    }
    return texts;
  }

  /** Passes the version of each key at the last merged snapshot, or null if it has had no event. */
  void readVersions(
      int tableId, KeyBatch keys, long snapshotId, Consumer<@Nullable RowVersion> consumer)
      throws IOException {
    Schema schema = catalog.getVersions().findSchema(snapshotId);
    if (tableId >= schema.tables().size()) {
      Collections.<@Nullable RowVersion>nCopies(keys.size(), null).forEach(consumer);
      return;
    }
    prepareCodecs(schema);
    RowCodec codec = codecs.getCodec(tableId);
    codecs.evictExcessCodecs();
    RowBatch emptyKey = new RowBatch(schema.tables().get(tableId), 1);
    emptyKey.addRow();
    StoredValues values = new StoredValues(entries, keys);
    for (int i = 0; i < keys.size(); i++) {
      values.moveToNextKey();
      byte[] value = values.getValue();
      if (value == null) {
        consumer.accept(null);
      } else if (RowCodec.isTombstone(value)) {
        consumer.accept(new RowVersion(RowCodec.getVersion(value), true, 0));
      } else {
        consumer.accept(RowVersion.of(codec.decode(value, emptyKey, 0), 0));
      }
    }
  }

  /** Each snapshot is merged under its own schema, so that all replicas agree on its changes. */
  private ViewProjector prepareProjector(
      SchemaCatalog.Versions versions, long snapshotId, KeyRange keys) throws IOException {
    Schema schema = versions.findSchema(snapshotId);
    ErasedViews previous = erasedViews;
    erasedViews = previous.withCurrentPurges();
    if (projector == null
        || projector.getSchemaVersion() != schema.version()
        || !erasedViews.equals(previous)) {
      prepareCodecs(schema);
      projector = new ViewProjector(schema, versions.history(), erasedViews, entries);
    }
    backfills.beginSnapshot(snapshotId);
    projector.beginSnapshot(versions.history(), backfills, snapshotId, keys);
    return projector;
  }

  private void prepareCodecs(Schema schema) throws IOException {
    if (codecSchemaVersion != schema.version()) {
      codecs.setTables(schema.tables());
      codecSchemaVersion = schema.version();
    }
  }

  private KeyRange getKeyRange(SnapshotEvents snapshot) {
    return KeyRange.ofBucket(lake.getBucketLayout(), bucketId, snapshot.snapshotId());
  }

  private KeyBatch collectKeys(List<SnapshotEvents> snapshots) {
    List<KeyBatch> keys = new ArrayList<>();
    for (SnapshotEvents snapshot : snapshots) {
      for (BucketEvents events : snapshot.listEvents(getKeyRange(snapshot).activeBucketId())) {
        keys.add(events.keys());
      }
    }
    return KeyBatch.concatenate(keys);
  }
}
