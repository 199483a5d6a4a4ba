package io.snaproll.sql;

import static java.util.Objects.requireNonNull;

import io.snaproll.query.coordinate.Answer;
import io.snaproll.runtime.RequestContext;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.RowSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a statement, whose memory is accounted for until {@link #release}. */
public final class Result {
  /** Bounds the buffer of a row, in any format. */
  private static final int MAX_ROW_BYTES = 4 << 20;

  private final String command;
  private final RowSet rows;
  private final List<String> warnings;
  private final @Nullable Answer answer;
  private final @Nullable RequestContext context;

  /** Creates the result of a statement other than SELECT. */
  Result(String command, RowSet rows) {
    this(command, rows, List.of());
  }

  Result(String command, RowSet rows, List<String> warnings) {
    this.warnings = warnings;
    this.command = command;
    this.rows = rows;
    answer = null;
    context = null;
  }

  Result(RowSet rows, Answer answer, RequestContext context) {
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

  public RowSet rows() {
    return rows;
  }

  /** Returns what a SELECT has read, which names its snapshot. */
  public Answer answer() {
    return requireNonNull(answer);
  }

  Result withAnswer(Answer otherAnswer) {
    return new Result(rows, otherAnswer, requireNonNull(context));
  }

  public void release() {
    if (context != null) {
      context.close();
    }
  }
}
