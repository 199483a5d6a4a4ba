package io.snaproll.sql;

import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The cursors of one session. Owned by its executor. */
final class Cursors {
  private static final int MAX_CURSOR_COUNT = 64;

  private final Map<String, Cursor> cursorsByName = new HashMap<>(0);
  private long nextSequenceNumber;

  /** The cursors with lower numbers were declared by committed transactions. */
  private long firstUncommittedNumber;

  /** Returns the sequence number of a new cursor, or throws if there cannot be one. */
  long reserveNumber(String name) {
    if (cursorsByName.containsKey(name)) {
      throw SqlState.DUPLICATE_CURSOR.createError("cursor " + ValueText.quote(name) + " exists");
    }
    if (cursorsByName.size() == MAX_CURSOR_COUNT) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a connection can have " + MAX_CURSOR_COUNT + " cursors; close some");
    }
    return nextSequenceNumber++;
  }

  long getNextSequenceNumber() {
    return nextSequenceNumber;
  }

  void addCursor(Cursor cursor) {
    cursorsByName.put(cursor.declaration.name(), cursor);
  }

  @Nullable Cursor findCursor(String name) {
    return cursorsByName.get(name);
  }

  Cursor getCursor(String name) {
    Cursor cursor = findCursor(name);
    if (cursor == null) {
      throw SqlState.INVALID_CURSOR_NAME.createError(
          "cursor %s does not exist; one without WITH HOLD ends with its transaction"
              .formatted(ValueText.quote(name)));
    }
    return cursor;
  }

  void closeCursor(String name) {
    closeCursors(cursor -> cursor.declaration.name().equals(name));
  }

  /** Closes the cursors whose sequence number is at least {@code sequenceNumber}. */
  void closeFrom(long sequenceNumber) {
    closeCursors(cursor -> cursor.sequenceNumber >= sequenceNumber);
  }

  void handleTransactionEnd(boolean isCommit) {
    if (!cursorsByName.isEmpty()) {
      closeCursors(
          cursor ->
              !cursor.declaration.isHeld()
                  || (!isCommit && cursor.sequenceNumber >= firstUncommittedNumber));
      cursorsByName.values().forEach(Cursor::handleCommit);
    }
    firstUncommittedNumber = nextSequenceNumber;
  }

  private void closeCursors(Predicate<Cursor> isClosed) {
    cursorsByName.values().stream().filter(isClosed).forEach(Cursor::close);
    cursorsByName.values().removeIf(isClosed);
  }
}
