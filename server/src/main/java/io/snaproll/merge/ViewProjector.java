package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.SchemaHistory;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyRange;
import io.snaproll.merge.index.RankRange;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Projection;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SharedFlow;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns one bucket's rows into the changes of the views of one schema version, or of their
 * arrangements. A view that is being backfilled takes only the keys that its steps have covered;
 * see {@link Backfill}. One thread at a time uses it.
 */
final class ViewProjector {
  private static final class Target {
    /** Views that share a flow are of one schema change, and so cover the same keys. */
    final List<View> views;

    final View view;
    final Projection scan;
    final Contribution contribution;
    RankRange coveredKeys = RankRange.ALL;
    @Nullable String unsavedOverflow;

    /** Ingestion has validated every row that reaches a view which is ready. */
    boolean mayOverflow;

    /** Ingestion has not validated the values that an erasure leaves. */
    final boolean readsErasedColumn;

    Target(SharedFlow flow, boolean readsErasedColumn) {
      scan = flow.projection();
      views = flow.views();
      view = views.getFirst();
      this.readsErasedColumn = readsErasedColumn;
      contribution = new Contribution(scan);
    }
  }

  private record UnfinishedRow(
      RowBatch rows, int rowIndex, long keyHash, boolean retraction, int nextTargetIndex) {}

  private final Schema schema;
  private final BucketEntries entries;
  private final Target[][] targetsByTableId;
  private final List<Target> backfilledTargets = new ArrayList<>();
  private final Deque<BucketBackfills.Scan> scans = new ArrayDeque<>();

  /** During a scan, only the targets of its views. */
  private Target[][] activeTargetsByTableId;

  private @Nullable RowScan rowScan;
  private @Nullable UnfinishedRow unfinishedRow;
  private @Nullable KeyRange bucketKeys;

  ViewProjector(
      Schema schema, SchemaHistory history, ErasedViews erasedViews, BucketEntries entries) {
    this.schema = schema;
    this.entries = entries;
    targetsByTableId =
        schema.tables().stream()
            .map(table -> createTargets(schema, table, erasedViews))
            .toArray(Target[][]::new);
    activeTargetsByTableId = targetsByTableId;
    Arrays.stream(targetsByTableId)
        .flatMap(Arrays::stream)
        .filter(target -> history.backfills().containsKey(target.view.id()))
        .forEach(backfilledTargets::add);
  }

  private static Target[] createTargets(Schema schema, Table table, ErasedViews erasedViews) {
    List<View> views =
        schema.viewsOf(table).stream().filter(view -> !erasedViews.mustSkip(schema, view)).toList();
    return SharedFlow.listDistinct(views, view -> view.listScans(table.id())).stream()
        .map(
            flow ->
                new Target(
                    flow,
                    flow.views().stream().allMatch(view -> erasedViews.contains(schema, view))))
        .toArray(Target[]::new);
  }

  /** Returns the key of the entry that describes an overflow of a view, if the bucket had one. */
  static KeyBatch createOverflowKey(int viewId) {
    ByteWriter writer = new ByteWriter();
    // The key of a row never starts with a zero byte, and that of a dictionary has two numbers.
    writer.writeByte(0);
    writer.writeUnsigned(viewId);
    return KeyBatch.of(writer.toByteArray());
  }

  static ByteWriter encodeOverflow(String description) {
    ByteWriter writer = new ByteWriter();
    writer.writeBytes(description.getBytes(UTF_8));
    return writer;
  }

  static String decodeOverflow(byte[] value) {
    return new String(new ByteReader(value).readBytes(), UTF_8);
  }

  static boolean isOverflowKey(byte[] key) {
    ByteReader reader = new ByteReader(key);
    if (reader.readByte() != 0 || !reader.hasRemaining()) {
      return false;
    }
    var _ = reader.readUnsigned();
    return !reader.hasRemaining();
  }

  int getSchemaVersion() {
    return schema.version();
  }

  /** Prepares for the events of {@code snapshotId}, which come before its scans. */
  void beginSnapshot(
      SchemaHistory history, BucketBackfills backfills, long snapshotId, KeyRange keys) {
    bucketKeys = keys;
    scans.addAll(backfills.listScans());
    for (Target target : backfilledTargets) {
      target.coveredKeys = backfills.getCoveredKeys(target.view.id());
      target.mayOverflow = false;
      for (View view : target.views) {
        target.mayOverflow |= snapshotId < history.getReadySnapshotId(view);
      }
    }
  }

  /**
   * Appends the addition of a row to each view that covers its key, or its retraction. After {@link
   * ChunkWriter#shouldYield} it leaves the rest to {@link #resumeRow}, until which the row must not
   * change.
   */
  void appendChanges(
      RowBatch rows, int rowIndex, long keyHash, boolean retraction, ChunkWriter changes) {
    appendChanges(rows, rowIndex, keyHash, retraction, 0, changes);
  }

  private void appendChanges(
      RowBatch rows,
      int rowIndex,
      long keyHash,
      boolean retraction,
      int firstTargetIndex,
      ChunkWriter changes) {
    Target[] targets = activeTargetsByTableId[rows.table().id()];
    for (int i = firstTargetIndex; i < targets.length; i++) {
      if (changes.shouldYield()) {
        unfinishedRow = new UnfinishedRow(rows, rowIndex, keyHash, retraction, i);
        return;
      }
      if (targets[i].coveredKeys.containsHash(keyHash)) {
        appendChange(targets[i], rows, rowIndex, retraction, changes);
      }
    }
  }

  /**
   * Continues the row at which {@link #appendChanges} yielded, and returns whether none is left.
   */
  boolean resumeRow(ChunkWriter changes) {
    UnfinishedRow row = unfinishedRow;
    unfinishedRow = null;
    if (row != null) {
      appendChanges(
          row.rows(),
          row.rowIndex(),
          row.keyHash(),
          row.retraction(),
          row.nextTargetIndex(),
          changes);
    }
    return unfinishedRow == null;
  }

  /**
   * Appends the additions of the snapshot's scans until {@link ChunkWriter#shouldYield}, and
   * returns whether they are complete.
   */
  boolean resumeScans(RowCodecCache codecs, ChunkWriter changes) throws IOException {
    while (rowScan != null || !scans.isEmpty()) {
      RowScan rows = rowScan != null ? rowScan : beginScan(scans.removeFirst(), codecs);
      if (!resumeRow(changes) || !appendRows(rows, changes)) {
        return false;
      }
      rowScan = null;
      activeTargetsByTableId = targetsByTableId;
    }
    return true;
  }

  /** Stores the overflows of the snapshot as entries of the bucket. */
  void saveOverflows() {
    for (Target target : backfilledTargets) {
      if (target.unsavedOverflow != null) {
        ByteWriter description = encodeOverflow(target.unsavedOverflow);
        for (View view : target.views) {
          entries.getOverlay().put(createOverflowKey(view.id()), 0, description);
        }
        target.unsavedOverflow = null;
      }
    }
  }

  private RowScan beginScan(BucketBackfills.Scan scan, RowCodecCache codecs) throws IOException {
    Set<View> views = Set.copyOf(scan.views());
    activeTargetsByTableId =
        Arrays.stream(targetsByTableId)
            .map(
                targets ->
                    Arrays.stream(targets)
                        .filter(target -> views.contains(target.view))
                        .toArray(Target[]::new))
            .toArray(Target[][]::new);
    Arrays.stream(activeTargetsByTableId)
        .flatMap(Arrays::stream)
        .forEach(target -> target.coveredKeys = RankRange.ALL);
    rowScan = new RowScan(entries, codecs, schema, requireNonNull(bucketKeys), scan);
    return rowScan;
  }

  private boolean appendRows(RowScan rows, ChunkWriter changes) throws IOException {
    while (!changes.shouldYield()) {
      RowBatch row = rows.readNextRow();
      if (row == null) {
        return true;
      }
      changes.recordInput(rows.getEntryBytes());
      appendChanges(row, 0, rows.getKeyHash(), false, changes);
    }
    return false;
  }

  /** A row that overflows is skipped when it is added and when it is retracted. */
  private void appendChange(
      Target target, RowBatch rows, int rowIndex, boolean retraction, ChunkWriter changes) {
    try {
      if (target.scan.evaluate(rows, rowIndex, target.contribution)) {
        if (target.mayOverflow && target.view.hasGroupLimit()) {
          for (int i = 0; i < target.views.size(); i++) {
            target.contribution.checkTextSize(target.views.get(i));
          }
        }
        changes.append(target.view, target.scan, target.contribution, retraction ? -1 : 1);
      }
    } catch (ArithmeticException e) {
      if (target.mayOverflow) {
        target.unsavedOverflow = e.getMessage();
      } else if (!target.readsErasedColumn) {
        throw e;
      }
    } finally {
      target.contribution.releaseTexts();
    }
  }
}
