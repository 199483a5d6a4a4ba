package io.snaproll.sql;

import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SessionZone;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of a DECLARE, and a position in it: 0 before the first row, and one more than the
 * number of rows after the last. Owned by the session's executor.
 */
final class Cursor {
  /** With FORWARD, a negative count goes backward. */
  enum Direction {
    FORWARD,
    ABSOLUTE,
    RELATIVE
  }

  final Statement.ToCursor declaration;
  final List<ResultColumn> columns;

  /** Orders it among the savepoints of its transaction. */
  final long sequenceNumber;

  private final SessionZone zone;
  private Result result;
  private boolean[] isBinary;

  /** Runs the query again for other formats. Is null once a row was passed, or after a commit. */
  private @Nullable Function<boolean[], CompletableFuture<Result>> query;

  private long position;

  Cursor(
      Statement.ToCursor declaration,
      List<ResultColumn> columns,
      long sequenceNumber,
      SessionZone zone,
      Result result,
      Function<boolean[], CompletableFuture<Result>> query) {
    this.declaration = declaration;
    this.columns = columns;
    this.sequenceNumber = sequenceNumber;
    this.zone = zone;
    this.result = result;
    this.query = query;
    isBinary = createFormats(declaration, columns.size());
  }

  static boolean[] createFormats(Statement.ToCursor declaration, int columnCount) {
    boolean[] isBinary = new boolean[columnCount];
    Arrays.fill(isBinary, declaration.isBinary());
    return isBinary;
  }

  /** {@code formats} and {@code sessionZone} are those in which the rows will be sent. */
  CompletableFuture<Result> fetchRows(
      Statement.Fetch fetch,
      boolean[] formats,
      SessionZone sessionZone,
      BiFunction<Result, Long, CompletableFuture<Result>> reader) {
    if (!sessionZone.name().equals(zone.name())) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "the cursor was declared in TimeZone=%s, and the session now has TimeZone=%s"
              .formatted(zone.name(), sessionZone.name()));
    }
    boolean needsOtherRows =
        !fetch.isMove()
            && !Arrays.equals(formats, isBinary)
            && (result.dependsOnFormats() || (declaration.isBinary() && !zone.isUtc()));
    if (!needsOtherRows) {
      return reader.apply(result, countNeededRows(fetch)).thenApply(_ -> move(fetch));
    }
    if (query == null) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "only the first FETCH in a cursor's transaction can choose other formats of its columns");
    }
    return query
        .apply(formats)
        .thenCompose(
            other -> {
              result.release();
              result = other;
              isBinary = formats;
              return fetchRows(fetch, formats, sessionZone, reader);
            });
  }

  long getSnapshotId() {
    return result.answer().snapshotId();
  }

  void handleCommit() {
    query = null;
  }

  void close() {
    result.release();
  }

  private long countNeededRows(Statement.Fetch fetch) {
    if (fetch.direction() != Direction.ABSOLUTE) {
      return position + fetch.count();
    }
    return fetch.count() < 0 ? Long.MAX_VALUE : fetch.count();
  }

  private Result move(Statement.Fetch fetch) {
    query = null;
    int rowCount = result.rows().rowCount();
    long count = fetch.count();
    boolean isRange = fetch.direction() == Direction.FORWARD && count != 0;
    long target =
        fetch.direction() != Direction.ABSOLUTE
            ? position + count
            : count < 0 ? rowCount + 1 + count : count;
    long first = !isRange ? target : count > 0 ? position + 1 : target;
    long last = !isRange || count > 0 ? target : position - 1;
    position = Math.clamp(target, 0, rowCount + 1L);
    int startRow = Math.clamp(first - 1, 0, rowCount);
    int endRow = Math.clamp(last, startRow, rowCount);
    return fetch.isMove()
        ? Result.ofCommand("MOVE " + (endRow - startRow))
        : new Result("FETCH", result.rows().slice(startRow, endRow, count < 0));
  }
}
