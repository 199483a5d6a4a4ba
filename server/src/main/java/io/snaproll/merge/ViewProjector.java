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
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns one bucket's rows into the changes of the views of one schema version, or of their
 * arrangements. A view that is being backfilled takes only the keys that its steps have covered;
 * see {@link Backfill}. One thread at a time uses it.
 */
final class ViewProjector {
  private static final RankRange ALL_KEYS = RankRange.ofParts(0, 1, 1);

  private static final class Target {
    final View view;
    final Projection scan;
    final Contribution contribution;
    RankRange coveredKeys = ALL_KEYS;
    @Nullable String unsavedOverflow;

    /** The rows that the step of the current snapshot has not added yet. */
    @Nullable OrderedScan stepRows;

    /** Ingestion has validated every row that reaches a view which is ready. */
    boolean mayOverflow;

    /** Ingestion has not validated the values that an erasure leaves. */
    final boolean readsErasedColumn;

    Target(View view, Projection scan, boolean readsErasedColumn) {
      this.scan = scan;
      this.view = view;
      this.readsErasedColumn = readsErasedColumn;
      contribution = new Contribution(scan);
    }
  }

  private record UnfinishedRow(
      RowBatch rows, int rowIndex, long keyHash, boolean retraction, int nextTargetIndex) {}

  private final int schemaVersion;
  private final BucketEntries entries;
  private final Target[][] targetsByTableId;
  private final List<Target> backfilledTargets = new ArrayList<>();
  private @Nullable UnfinishedRow unfinishedRow;
  private @Nullable KeyRange bucketKeys;

  ViewProjector(
      Schema schema, SchemaHistory history, ErasedViews erasedViews, BucketEntries entries) {
    schemaVersion = schema.version();
    this.entries = entries;
    targetsByTableId =
        schema.tables().stream()
            .map(
                table ->
                    schema.viewsOf(table).stream()
                        .filter(view -> !erasedViews.mustSkip(schema, view))
                        .flatMap(
                            view ->
                                view.listScans(table.id()).stream()
                                    .map(
                                        scan ->
                                            new Target(
                                                view, scan, erasedViews.contains(schema, view))))
                        .toArray(Target[]::new))
            .toArray(Target[][]::new);
    Arrays.stream(targetsByTableId)
        .flatMap(Arrays::stream)
        .filter(target -> history.backfills().containsKey(target.view.id()))
        .forEach(backfilledTargets::add);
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
    return schemaVersion;
  }

  /** Prepares for the events of {@code snapshotId}, which come before its steps. */
  void beginSnapshot(SchemaHistory history, long snapshotId, KeyRange keys) {
    bucketKeys = keys;
    for (Target target : backfilledTargets) {
      Backfill backfill = requireNonNull(history.backfills().get(target.view.id()));
      int stepIndex = backfill.countSteps(snapshotId - 1);
      target.coveredKeys = RankRange.ofParts(0, stepIndex, backfill.stepCount());
      if (backfill.countSteps(snapshotId) > stepIndex) {
        RankRange range = RankRange.ofParts(stepIndex, stepIndex + 1, backfill.stepCount());
        target.stepRows = new OrderedScan(entries, range);
      }
      target.mayOverflow = snapshotId < backfill.readySnapshotId();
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
    Target[] targets = targetsByTableId[rows.table().id()];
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
   * Appends the additions of the snapshot's backfill steps until {@link ChunkWriter#shouldYield},
   * and returns whether they are complete.
   */
  boolean resumeBackfills(RowCodecCache codecs, ChunkWriter changes) throws IOException {
    for (Target target : backfilledTargets) {
      RowCodec codec = codecs.getCodec(target.scan.input().id());
      if (target.stepRows != null && !appendRows(target, target.stepRows, codec, changes)) {
        return false;
      }
      target.stepRows = null;
    }
    return true;
  }

  /** Stores the overflows of the snapshot as entries of the bucket. */
  void saveOverflows() {
    for (Target target : backfilledTargets) {
      if (target.unsavedOverflow != null) {
        ByteWriter description = encodeOverflow(target.unsavedOverflow);
        entries.getOverlay().put(createOverflowKey(target.view.id()), 0, description);
        target.unsavedOverflow = null;
      }
    }
  }

  private boolean appendRows(Target target, OrderedScan scan, RowCodec codec, ChunkWriter changes)
      throws IOException {
    KeyEncoder keyEncoder = new KeyEncoder(target.scan.input());
    RowBatch keyRow = new RowBatch(target.scan.input(), 1);
    keyRow.addRow();
    while (!changes.shouldYield()) {
      OrderedScan.Entry entry = scan.readNextEntry();
      if (entry == null) {
        return true;
      }
      changes.recordInput(entry.value().length);
      if (requireNonNull(bucketKeys).containsHash(entry.keyHash())
          && keyEncoder.tryDecode(entry.key(), keyRow, 0)
          && !RowCodec.isTombstone(entry.value())) {
        appendChange(target, codec.decode(entry.value(), keyRow, 0), 0, false, changes);
      }
    }
    return false;
  }

  /** A row that overflows is skipped when it is added and when it is retracted. */
  private void appendChange(
      Target target, RowBatch rows, int rowIndex, boolean retraction, ChunkWriter changes) {
    try {
      if (target.scan.evaluate(rows, rowIndex, target.contribution)) {
        if (target.mayOverflow && target.view.hasGroupLimit()) {
          target.contribution.checkTextSize(target.view);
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
