package io.snaproll.sql.error;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** A refusal that is reported to a SQL client. It has no stack trace. */
public final class SqlException extends RuntimeException {
  private final SqlState state;

  private final String code;
  private final int position;

  SqlException(SqlState state, String code, String message, int position) {
    super(message, null, false, false);
    this.state = state;
    this.code = code;
    this.position = position;
  }

  /** Returns PostgreSQL's own error; {@code position} counts characters from 1, or is 0. */
  public static SqlException ofEngine(String code, String message, int position) {
    if (code.startsWith("53")) {
      // The engine's memory and disk limits are per statement, so a retry would not help.
      return SqlState.PROGRAM_LIMIT_EXCEEDED.createError(message);
    }
    SqlState state =
        Stream.of(SqlState.values())
            .filter(known -> known.code().equals(code))
            .findFirst()
            .orElse(SqlState.INVALID_PARAMETER_VALUE);
    return new SqlException(state, code, message, position);
  }

  /** Returns the SQLSTATE, which {@link SqlState} may not list. */
  public String code() {
    return code;
  }

  /** Returns whether a value is invalid or out of range. */
  public boolean isDataException() {
    return code.startsWith("22");
  }

  /** Returns whether a statement that got this error when it was parsed may suit other views. */
  public boolean mayDependOnSchema() {
    return (code.startsWith("42") && state != SqlState.SYNTAX_ERROR) || isDataException();
  }

  public int position() {
    return position;
  }

  public static SqlException unsupported(String feature) {
    return SqlState.FEATURE_NOT_SUPPORTED.createError(feature + " is not supported");
  }

  /** Clients recognize PostgreSQL's wording. */
  public static SqlException createResultTypeError() {
    return SqlState.RESULT_TYPE_CHANGED.createError(
        "cached plan must not change result type: the statement's view has other columns now;"
            + " prepare it again");
  }

  /** Returns the refusal in {@code failure}; any other exception is a defect, and is logged. */
  public static SqlException from(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof SqlException refusal) {
      return refusal;
    }
    RequestException refusal = RequestException.from(failure);
    if (refusal.code() == ErrorCode.NOT_FOUND && refusal.detail().startsWith("view=")) {
      return SqlState.UNDEFINED_TABLE.createError(refusal.detail());
    }
    return SqlState.of(refusal.code()).createError(refusal.detail());
  }

  public SqlState state() {
    return state;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }
}
