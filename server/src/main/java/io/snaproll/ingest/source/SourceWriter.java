package io.snaproll.ingest.source;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.SourceCommit;
import io.snaproll.lake.SourceCommit.ChangeDigest;
import io.snaproll.lake.SourceState;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowValidator;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the events that lead from the committed position to the next, all with one version. If
 * they exceed one commit, they are validated first and then written in parts, which opens a gap
 * that the last commit closes. Thread-safe.
 */
final class SourceWriter {
  private record TableRows(RowBatch rows, RowValidator validator) {}

  private final SourceTask task;
  private final long commitCount;
  private final long version;

  /** Continues the last commit, with a version above both its and {@code highestVersion}. */
  SourceWriter(SourceTask task, long highestVersion) {
    this.task = task;
    SourceState.Progress progress = task.checkState().progress();
    commitCount = progress.commitCount();
    version = Math.max(progress.version(), highestVersion) + 1;
    if (version < 0) {
      throw new SourceStoppedException(
          "a table has the highest possible version, so no row can replace that one; use a new"
              + " table");
    }
  }

  /**
   * Commits {@code events} and {@code position}, and returns the snapshot's id.
   *
   * @param changes those from which the events were netted, or null for a copy
   */
  long commitPosition(
      RecordBuffer events, String position, @Nullable ChangeDigest changes, ChangeStream.Lag lag) {
    if (position.length() > SourceConnector.MAX_POSITION_LENGTH) {
      throw new SourceStoppedException(
          "the position has %d characters, and the limit is %d; divide the tables among sources"
              .formatted(position.length(), SourceConnector.MAX_POSITION_LENGTH));
    }
    List<KeyedRecord> lastEvents = new ArrayList<>();
    if (task.limits().fitsCommit(events.getRecordCount(), events.getSizeBytes())) {
      events.readRecords(lastEvents::add);
    } else {
      Schema schema = task.lake().getSchemas().getLatest();
      processParts(events, part -> createBatches(schema, part));
      processParts(events, part -> commitPart(part, changes));
    }
    return commitEvents(lastEvents, createCommit(position, null, lag));
  }

  void commitPart(List<KeyedRecord> events, @Nullable ChangeDigest changes) {
    commitEvents(events, createCommit(null, changes, new ChangeStream.Lag(0, 0)));
  }

  private void processParts(RecordBuffer events, Consumer<List<KeyedRecord>> action) {
    Deque<Future<?>> runningParts = new ArrayDeque<>();
    PartCollector parts =
        new PartCollector(
            task.limits(),
            part -> {
              if (runningParts.size() == task.limits().threadCount()) {
                SourceTask.awaitResult(runningParts.remove());
              }
              runningParts.add(task.executor().submit(() -> action.accept(part)));
            });
    events.readRecords(parts::addRecord);
    parts.flushPart();
    runningParts.forEach(SourceTask::awaitResult);
  }

  private SourceCommit createCommit(
      @Nullable String position, @Nullable ChangeDigest changes, ChangeStream.Lag lag) {
    return new SourceCommit(
        task.claimedState().sourceId(),
        task.getEpoch(),
        commitCount,
        version,
        position,
        changes,
        lag.lagMillis(),
        lag.retainedLogBytes());
  }

  /** The log refuses a repeated position, and a repeated part changes no row. */
  private long commitEvents(List<KeyedRecord> events, SourceCommit commit) {
    Schema schema = task.lake().getSchemas().getLatest();
    List<RowBatch> batches = createBatches(schema, events);
    while (true) {
      try {
        return SourceTask.awaitResult(task.lake().commitRows(batches, commit));
      } catch (RequestException e) {
        SourceState.Progress progress = task.checkState().progress();
        if (progress.commitCount() > commitCount) {
          return progress.snapshotId();
        }
        if (e.code() != ErrorCode.OVERLOADED && e.code() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
      }
      task.pauseBeforeRetry();
      Schema latest = task.lake().getSchemas().getLatest();
      if (latest.version() > schema.version()) {
        schema = latest;
        batches = createBatches(schema, events);
      }
    }
  }

  private List<RowBatch> createBatches(Schema schema, List<KeyedRecord> events) {
    RecordCodec codec = task.createCodec();
    Map<Integer, TableRows> rowsByTableId = new HashMap<>();
    for (KeyedRecord event : events) {
      TableRows tableRows =
          rowsByTableId.computeIfAbsent(
              RecordCodec.decodeTableId(event),
              tableId -> {
                Table table = schema.tables().get(tableId);
                return new TableRows(new RowBatch(table), new RowValidator(schema, table));
              });
      RowBatch rows = tableRows.rows();
      int rowIndex = codec.appendRow(event, rows);
      rows.setLong(rows.table().versionColumnIndex(), rowIndex, version);
      rows.setDeleted(rowIndex, event.kind() == KeyedRecord.Kind.REMOVED_KEY);
      try {
        long rowBytes = (long) event.key().length + event.values().length;
        if (rowBytes > RowBatch.MAX_ROW_BYTES) {
          throw new IllegalArgumentException(
              "its mapped columns have %d bytes, and an event has at most %d"
                  .formatted(rowBytes, RowBatch.MAX_ROW_BYTES));
        }
        tableRows.validator().validate(rows, rowIndex);
      } catch (IllegalArgumentException e) {
        throw new SourceStoppedException(
            "table %s cannot hold the row of %s: %s; correct the row in the database"
                .formatted(rows.table(), codec.describeKey(event), e.getMessage()),
            e);
      }
    }
    return rowsByTableId.values().stream().map(TableRows::rows).toList();
  }
}
