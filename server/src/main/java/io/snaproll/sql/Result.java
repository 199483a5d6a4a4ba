package io.snaproll.sql;

import static java.util.Objects.requireNonNull;

import io.snaproll.query.coordinate.Answer;
import io.snaproll.runtime.RequestContext;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.RowSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows of a statement, whose memory is accounted for until {@link #release}. */
public final class Result {
  /** Rows of which some may not have been read yet. Owned by the request's executor. */
  interface Continuation {
    /** Returns the rows so far. */
    RowSet getRows();

    boolean isComplete();

    /** Completes on the executor, once there are {@code minRowCount} rows, or all. */
    CompletableFuture<?> readRows(long minRowCount);
  }

  private record CompleteRows(RowSet getRows) implements Continuation {
    @Override
    public boolean isComplete() {
      return true;
    }

    @Override
    public CompletableFuture<?> readRows(long minRowCount) {
      return CompletableFuture.completedFuture(this);
    }
  }

  /** Bounds the buffer of a row, in any format. */
  private static final int MAX_ROW_BYTES = 4 << 20;

  private final String command;
  private final Continuation rows;
  private final List<String> warnings;
  private final @Nullable Answer answer;
  private final @Nullable RequestContext context;
  private boolean hasFailed;

  /** Creates the result of a statement other than SELECT. */
  Result(String command, RowSet rows) {
    this(command, rows, List.of());
  }

  Result(String command, RowSet rows, List<String> warnings) {
    this.warnings = warnings;
    this.command = command;
    this.rows = new CompleteRows(rows);
    answer = null;
    context = null;
  }

  Result(RowSet rows, Answer answer, RequestContext context) {
    this(new CompleteRows(rows), answer, context);
  }

  Result(Continuation rows, Answer answer, RequestContext context) {
    command = "SELECT";
    warnings = List.of();
    this.rows = rows;
    this.answer = answer;
    this.context = context;
  }

  /** Returns a result without rows. */
  public static Result ofCommand(String tag) {
    return new Result(tag, RowSet.of(List.of()));
  }

  public static void checkRowLength(long byteCount) {
    if (byteCount > MAX_ROW_BYTES) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a row has more than " + MAX_ROW_BYTES + " bytes");
    }
  }

  /** Returns PostgreSQL's command tag, after {@code sentRowCount} rows. */
  public String formatCommandTag(long sentRowCount) {
    return command.equals("SELECT") || command.equals("FETCH")
        ? command + " " + sentRowCount
        : command;
  }

  public List<String> warnings() {
    return warnings;
  }

  /** Returns all rows, unless the request was paged. */
  public RowSet rows() {
    return rows.getRows();
  }

  /** Returns whether any row may have the formats that the request has asked of the engine. */
  boolean dependsOnFormats() {
    return !(rows instanceof CompleteRows) || rows.getRows() instanceof EncodedRows;
  }

  /** Returns whether there are {@code minRowCount} rows, or all. */
  boolean hasRows(long minRowCount) {
    return rows.isComplete() || rows.getRows().rowCount() >= minRowCount;
  }

  CompletableFuture<?> readRows(long minRowCount) {
    return rows.readRows(minRowCount);
  }

  /** Returns what a SELECT has read, which names its snapshot. */
  public Answer answer() {
    return requireNonNull(answer);
  }

  /** Returns this result, released with {@code parent}, which encloses its own context. */
  Result withContext(RequestContext parent) {
    return new Result(rows, answer(), parent);
  }

  Result withAnswer(Answer otherAnswer) {
    return new Result(rows, otherAnswer, requireNonNull(context));
  }

  /** Ends a result whose further rows could not be read, and so would have a gap. */
  void markFailed() {
    hasFailed = true;
    release();
  }

  void checkNotFailed() {
    if (hasFailed) {
      throw SqlState.UNAVAILABLE.createError(
          "an earlier fetch from this cursor or portal has failed; run its query again");
    }
  }

  public void release() {
    if (context != null) {
      context.close();
    }
  }
}
