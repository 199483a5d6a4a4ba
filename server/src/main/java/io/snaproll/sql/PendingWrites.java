package io.snaproll.sql;

import io.snaproll.ingest.parse.EventParser;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Table;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;

/**
 * What a transaction will commit: either events, as one request, or schema statements, as one
 * change. Owned by the session's executor.
 */
final class PendingWrites {
  private static final int OVERHEAD_BYTES = 64;

  /** The effect of one statement. */
  sealed interface Write {
    int getByteCount();
  }

  /** JSON lines that name {@code table}, and its columns as the statement saw them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Events(Table table, byte[] lines, int rowCount) implements Write {
    @Override
    public int getByteCount() {
      return OVERHEAD_BYTES + lines.length;
    }
  }

  record Definition(String ddl) implements Write {
    @Override
    public int getByteCount() {
      return OVERHEAD_BYTES + Character.BYTES * ddl.length();
    }
  }

  private final List<Write> writes = new ArrayList<>(0);
  private final WorkLimits memory;
  private long rowCount;

  PendingWrites(WorkLimits memory) {
    this.memory = memory;
  }

  static void checkRowCount(long rowCount) {
    if (rowCount > EventParser.MAX_ROW_COUNT) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a transaction writes at most %d rows; commit more often, or use snaproll load"
              .formatted(EventParser.MAX_ROW_COUNT));
    }
  }

  void addWrite(Write write) {
    if (!writes.isEmpty() && writes.getFirst().getClass() != write.getClass()) {
      throw SqlException.unsupported("a transaction that both changes the schema and writes rows");
    }
    int addedRowCount = write instanceof Events events ? events.rowCount() : 0;
    checkRowCount(rowCount + addedRowCount);
    memory.reserve(write.getByteCount());
    rowCount += addedRowCount;
    writes.add(write);
  }

  int size() {
    return writes.size();
  }

  List<Write> copyWrites() {
    return List.copyOf(writes);
  }

  /** Discards all but the first {@code size} writes. */
  void truncate(int size) {
    while (writes.size() > size) {
      Write write = writes.removeLast();
      rowCount -= write instanceof Events events ? events.rowCount() : 0;
      memory.release(write.getByteCount());
    }
  }
}
