package io.snaproll.ingest.source;

import io.snaproll.ingest.source.KeyedRecord.Kind;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Joins the rows of a database's snapshot with the current rows of the lake, which it derives from
 * the lake's events. Both may exceed the heap.
 */
final class TableComparison implements AutoCloseable {
  /** Receives a key whose rows differ. At most one of them is null. */
  interface DifferenceConsumer {
    void accept(KeyedRecord key, @Nullable KeyedRecord databaseRow, @Nullable KeyedRecord lakeRow);
  }

  private static final class KeyRows {
    @Nullable KeyedRecord databaseRow;
    @Nullable KeyedRecord lakeEvent;
  }

  private final SourceTask task;
  private final RecordCodec codec;
  private final KeyPartitions records;
  private long highestVersion;
  private long databaseRowCount;

  TableComparison(SourceTask task) {
    this.task = task;
    codec = task.createCodec();
    records = task.createPartitions();
  }

  static SourceStoppedException createDuplicateError(RecordCodec codec, KeyedRecord key) {
    return new SourceStoppedException(
        "the database has several rows of %s; the lake's primary key must be unique there too"
            .formatted(codec.describeKey(key)));
  }

  /**
   * Adds the events up to {@code snapshotId}, while no other thread adds rows, and returns whether
   * it has any record.
   */
  boolean readLake(long snapshotId) throws IOException {
    task.lake()
        .scanTables(
            task.claimedState().tables().tableIds(),
            snapshotId,
            rows -> {
              for (int i = 0; i < rows.rowCount(); i++) {
                KeyedRecord event = codec.encodeEvent(rows, i);
                highestVersion = Math.max(highestVersion, event.version());
                records.addRecord(event);
              }
              task.countRows(rows.rowCount());
            });
    return records.getRecordCount() > 0;
  }

  /** Any thread may call it. */
  synchronized void addDatabaseRows(List<KeyedRecord> rows) {
    rows.forEach(records::addRecord);
    databaseRowCount += rows.size();
  }

  synchronized long getDatabaseRowCount() {
    return databaseRowCount;
  }

  long getHighestVersion() {
    return highestVersion;
  }

  void drainDifferences(DifferenceConsumer consumer) {
    records.drainPartitions(
        partition -> {
          Map<KeyedRecord, KeyRows> rowsByKey = KeyedRecord.createKeyMap();
          partition.readRecords(
              record -> applyRecord(rowsByKey.computeIfAbsent(record, _ -> new KeyRows()), record));
          rowsByKey.forEach((key, rows) -> compareRows(key, rows, consumer));
        });
  }

  @Override
  public synchronized void close() {
    records.close();
  }

  /** As in the merge, the highest version wins, then a delete, and then the later event. */
  private void applyRecord(KeyRows rows, KeyedRecord record) {
    KeyedRecord last = rows.lakeEvent;
    if (record.kind() == Kind.ROW) {
      if (rows.databaseRow != null) {
        throw createDuplicateError(codec, record);
      }
      rows.databaseRow = record;
    } else if (last == null
        || record.version() > last.version()
        || (record.version() == last.version() && last.kind() == Kind.LAKE_ROW)) {
      rows.lakeEvent = record;
    }
  }

  private static void compareRows(KeyedRecord key, KeyRows rows, DifferenceConsumer consumer) {
    KeyedRecord databaseRow = rows.databaseRow;
    KeyedRecord lakeRow =
        rows.lakeEvent != null && rows.lakeEvent.kind() == Kind.LAKE_ROW ? rows.lakeEvent : null;
    if (!Arrays.equals(
        databaseRow == null ? null : databaseRow.values(),
        lakeRow == null ? null : lakeRow.values())) {
      consumer.accept(key, databaseRow, lakeRow);
    }
  }
}
