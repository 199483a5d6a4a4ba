package io.snaproll.sql;

import io.snaproll.common.RequestException;
import java.util.concurrent.CompletionException;

/** A refusal that is reported to a SQL client. It has no stack trace. */
public final class SqlException extends RuntimeException {
  private final SqlState state;

  SqlException(SqlState state, String message) {
    super(message, null, false, false);
    this.state = state;
  }

  public static SqlException unsupported(String feature) {
    return SqlState.FEATURE_NOT_SUPPORTED.createError(feature + " is not supported");
  }

  /** Returns the refusal in {@code failure}; any other exception is a defect, and is logged. */
  public static SqlException from(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof SqlException refusal) {
      return refusal;
    }
    RequestException refusal = RequestException.from(failure);
    return SqlState.of(refusal.code()).createError(refusal.detail());
  }

  public SqlState state() {
    return state;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }
}
