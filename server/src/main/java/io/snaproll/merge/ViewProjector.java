package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.snaproll.change.ChangeWriter;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.SchemaHistory;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.RankRange;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns one bucket's rows into the changes of the views of one schema version. A view that is being
 * backfilled takes only the keys that its steps have covered; see {@link Backfill}. One thread at a
 * time uses it.
 */
final class ViewProjector {
  private static final RankRange ALL_KEYS = RankRange.ofParts(0, 1, 1);

  /** The entries of a bucket, those that are not flushed included. */
  interface Entries {
    /** Like {@link KeyIndex#scan}. */
    void scan(RankRange range, BiConsumer<byte[], byte[]> consumer) throws IOException;

    void put(KeyBatch key, ByteWriter value);
  }

  private static final class Target {
    final View view;
    final Contribution contribution;
    RankRange coveredKeys = ALL_KEYS;
    @Nullable String unsavedOverflow;

    /** Ingestion has validated every row that reaches a view which is ready. */
    boolean mayOverflow;

    Target(View view) {
      this.view = view;
      contribution = new Contribution(view);
    }
  }

  private final int schemaVersion;
  private final Entries entries;
  private final Target[][] targetsByTableId;
  private final List<Target> backfilledTargets = new ArrayList<>();

  ViewProjector(Schema schema, SchemaHistory history, Entries entries) {
    schemaVersion = schema.version();
    this.entries = entries;
    targetsByTableId =
        schema.tables().stream()
            .map(table -> schema.viewsOf(table).stream().map(Target::new).toArray(Target[]::new))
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

  int getSchemaVersion() {
    return schemaVersion;
  }

  /** Prepares for the events of {@code snapshotId}, which come before its steps. */
  void beginSnapshot(SchemaHistory history, long snapshotId) {
    for (Target target : backfilledTargets) {
      Backfill backfill = requireNonNull(history.backfills().get(target.view.id()));
      target.coveredKeys =
          RankRange.ofParts(0, backfill.countSteps(snapshotId - 1), backfill.stepCount());
      target.mayOverflow = snapshotId < backfill.readySnapshotId();
    }
  }

  /** Appends the addition of a row to each view that covers its key, or its retraction. */
  void appendChanges(
      RowBatch rows, int rowIndex, long keyHash, boolean retraction, ChangeWriter changes) {
    for (Target target : targetsByTableId[rows.table().id()]) {
      if (target.coveredKeys.containsHash(keyHash)) {
        appendChange(target, rows, rowIndex, retraction, changes);
      }
    }
  }

  /** Appends the additions of the backfill steps of {@code snapshotId}, and saves its overflows. */
  void finishSnapshot(
      SchemaHistory history, long snapshotId, List<RowCodec> codecsByTableId, ChangeWriter changes)
      throws IOException {
    for (Target target : backfilledTargets) {
      Backfill backfill = requireNonNull(history.backfills().get(target.view.id()));
      int stepIndex = backfill.countSteps(snapshotId - 1);
      if (backfill.countSteps(snapshotId) > stepIndex) {
        RankRange range = RankRange.ofParts(stepIndex, stepIndex + 1, backfill.stepCount());
        appendRows(target, range, codecsByTableId.get(target.view.table().id()), changes);
      }
      if (target.unsavedOverflow != null) {
        ByteWriter description = new ByteWriter();
        description.writeBytes(target.unsavedOverflow.getBytes(UTF_8));
        entries.put(createOverflowKey(target.view.id()), description);
        target.unsavedOverflow = null;
      }
    }
  }

  private void appendRows(Target target, RankRange range, RowCodec codec, ChangeWriter changes)
      throws IOException {
    KeyEncoder keyEncoder = new KeyEncoder(target.view.table());
    RowBatch keyRow = new RowBatch(target.view.table(), 1);
    keyRow.addRow();
    Set<ByteBuffer> visitedKeys = new HashSet<>();
    entries.scan(
        range,
        (key, value) -> {
          if (keyEncoder.tryDecode(key, keyRow, 0)
              && visitedKeys.add(ByteBuffer.wrap(key))
              && !RowCodec.isTombstone(value)) {
            appendChange(target, codec.decode(value, keyRow, 0), 0, false, changes);
          }
        });
  }

  /** A row that overflows is skipped when it is added and when it is retracted. */
  private void appendChange(
      Target target, RowBatch rows, int rowIndex, boolean retraction, ChangeWriter changes) {
    try {
      if (target.view.evaluate(rows, rowIndex, target.contribution)) {
        changes.append(target.view, target.contribution, retraction);
      }
    } catch (ArithmeticException e) {
      if (!target.mayOverflow) {
        throw e;
      }
      target.unsavedOverflow = e.getMessage();
    }
  }
}
