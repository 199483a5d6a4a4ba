package io.snaproll.ingest.source;

import io.snaproll.ingest.source.KeyedRecord.Kind;
import io.snaproll.lake.SourceCommit.ChangeDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The changes of consecutive transactions, which it nets to at most one event for each key.
 *
 * <p>A change removes a row, adds one, or both. A removal cancels an equal row that the buffer
 * added, and otherwise removes the row that the lake has. So a key may have two rows for a while,
 * as in {@code UPDATE t SET id = id + 1}. One thread at a time uses a buffer.
 */
final class ChangeBuffer implements ChangeSink, AutoCloseable {
  /** The net change of one key. */
  private static final class KeyChange {
    final List<KeyedRecord> addedRows = new ArrayList<>(1);
    boolean removesLakeRow;

    /** The added row that the last removal cancelled, if it cancelled one. */
    @Nullable KeyedRecord cancelledRow;

    @Nullable Kind lastKind;
  }

  private final SourceTask task;
  private final RecordCodec codec;
  private final KeyPartitions records;
  private final CRC32C checksum = new CRC32C();
  private boolean hasCascades;

  ChangeBuffer(SourceTask task) {
    this.task = task;
    codec = task.createCodec();
    records = task.createPartitions();
  }

  boolean isEmpty() {
    return records.getRecordCount() == 0;
  }

  boolean isFull() {
    return task.limits().fillsPart(records.getRecordCount(), records.getSizeBytes());
  }

  ChangeDigest getDigest() {
    return new ChangeDigest(records.getRecordCount(), checksum.getValue());
  }

  @Override
  public void insertRow(SourceRow row) {
    addNewKey(codec.encodeRow(row));
  }

  @Override
  public void updateRow(SourceRow oldRow, SourceRow newRow) {
    KeyedRecord removed = codec.encodeRow(oldRow);
    KeyedRecord added = codec.encodeRow(newRow);
    if (added.kind() == Kind.PARTIAL_ROW) {
      added = codec.fillOmitted(added, removed);
    }
    addRemoval(removed);
    if (Arrays.equals(removed.key(), added.key())) {
      addRecord(added);
    } else {
      addNewKey(added);
    }
  }

  @Override
  public void updateRow(SourceRow newRow) {
    KeyedRecord added = codec.encodeRow(newRow);
    addRecord(added.replaceRow(Kind.REMOVED_KEY, KeyedRecord.NO_VALUES));
    addRecord(added);
  }

  @Override
  public void deleteRow(SourceRow oldRow) {
    addRemoval(codec.encodeRow(oldRow));
  }

  @Override
  public void expectCascades() {
    hasCascades = true;
  }

  /**
   * Passes on the net events, once: a {@link Kind#ROW}, a {@link Kind#REMOVED_KEY}, or a {@link
   * Kind#PARTIAL_ROW} whose omitted values are in the lake.
   */
  void drainEvents(Consumer<KeyedRecord> consumer) {
    records.drainPartitions(
        partition -> {
          Map<KeyedRecord, KeyChange> changes = KeyedRecord.createKeyMap();
          partition.readRecords(
              record -> applyRecord(changes.computeIfAbsent(record, _ -> new KeyChange()), record));
          changes.forEach((key, change) -> emitEvent(key, change, consumer));
        });
  }

  @Override
  public void close() {
    records.close();
  }

  private void applyRecord(KeyChange change, KeyedRecord record) {
    Kind previousKind = change.lastKind;
    change.lastKind = record.kind();
    if (record.kind() == Kind.ROW || record.kind() == Kind.PARTIAL_ROW) {
      KeyedRecord previous = record.kind() == Kind.ROW ? null : change.cancelledRow;
      change.addedRows.add(previous == null ? record : codec.fillOmitted(record, previous));
      return;
    }
    int index = change.addedRows.size() - 1;
    while (index >= 0 && !cancelsRow(record, change.addedRows.get(index))) {
      index--;
    }
    if (hasCascades && index < 0 && previousKind != null) {
      if (previousKind == Kind.REMOVED_KEY && record.kind() == Kind.REMOVED_KEY) {
        return;
      }
      throw CopyRequiredException.ofOutdatedUpdate(codec.getMapping(record));
    }
    if (index < 0 && change.removesLakeRow) {
      throw new SourceStoppedException(
          "the log removes a row of %s that it does not have, so it lacks an earlier change"
              .formatted(codec.describeKey(record)));
    }
    change.removesLakeRow |= index < 0;
    change.cancelledRow = index < 0 ? null : change.addedRows.remove(index);
  }

  /** A partial row comes from a log without old values, whose keys are unique at all times. */
  private static boolean cancelsRow(KeyedRecord removal, KeyedRecord row) {
    return removal.kind() == Kind.REMOVED_KEY
        || row.kind() == Kind.PARTIAL_ROW
        || Arrays.equals(removal.values(), row.values());
  }

  private void emitEvent(KeyedRecord key, KeyChange change, Consumer<KeyedRecord> consumer) {
    if (change.addedRows.size() > 1) {
      throw TableComparison.createDuplicateError(codec, key);
    } else if (!change.addedRows.isEmpty()) {
      consumer.accept(change.addedRows.getFirst());
    } else if (change.removesLakeRow) {
      consumer.accept(key.replaceRow(Kind.REMOVED_KEY, KeyedRecord.NO_VALUES));
    }
  }

  private void addNewKey(KeyedRecord row) {
    if (row.kind() == Kind.PARTIAL_ROW) {
      throw new CopyRequiredException(
          "the log omits a value of %s, whose key is new; REPLICA IDENTITY FULL avoids this copy"
              .formatted(codec.describeKey(row)));
    }
    addRecord(row);
  }

  private void addRemoval(KeyedRecord oldRow) {
    addRecord(
        oldRow.kind() == Kind.ROW
            ? oldRow.replaceRow(Kind.REMOVED_ROW, oldRow.values())
            : oldRow.replaceRow(Kind.REMOVED_KEY, KeyedRecord.NO_VALUES));
  }

  private void addRecord(KeyedRecord record) {
    checksum.update(record.kind().getCode());
    checksum.update(record.key());
    checksum.update(record.values());
    records.addRecord(record);
    task.countRows(record.kind() == Kind.ROW ? 1 : 0);
  }
}
