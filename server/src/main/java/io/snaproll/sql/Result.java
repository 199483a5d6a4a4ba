package io.snaproll.sql;

import static java.util.Objects.requireNonNull;

import io.snaproll.query.coordinate.Answer;
import io.snaproll.runtime.RequestContext;
import io.snaproll.sql.error.SqlState;
import org.jspecify.annotations.Nullable;

/** The rows of a statement, whose memory is accounted for until {@link #release}. */
public final class Result {
  /** Bounds the buffer of a row, in any format. */
  private static final int MAX_ROW_BYTES = 4 << 20;

  private final String command;
  private final RowSet rows;
  private final @Nullable Answer answer;
  private final @Nullable RequestContext context;

  /** Creates the result of a statement other than SELECT. */
  Result(String command, RowSet rows) {
    this.command = command;
    this.rows = rows;
    answer = null;
    context = null;
  }

  Result(RowSet rows, Answer answer, RequestContext context) {
    command = "SELECT";
    this.rows = rows;
    this.answer = answer;
    this.context = context;
  }

  public static void checkRowLength(long byteCount) {
    if (byteCount > MAX_ROW_BYTES) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a row has more than " + MAX_ROW_BYTES + " bytes");
    }
  }

  /** Returns PostgreSQL's command tag, without a row count. */
  public String command() {
    return command;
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
