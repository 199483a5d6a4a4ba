package io.snaproll.common;

import java.util.Locale;

/** The stable error codes of the public API, with their HTTP status. */
public enum ErrorCode {
  INVALID_REQUEST(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  CONFLICT(409),
  SNAPSHOT_EXPIRED(410),
  TOO_LARGE(413),
  UNPROCESSABLE(422),
  OVERLOADED(429),
  INTERNAL(500),
  UNAVAILABLE(503),

  /** A row that the read covers overflowed in its view; an amendment of the row removes it. */
  VIEW_OVERFLOW(409),

  /** The view is no longer maintained, and has to be replaced. */
  VIEW_FAILED(409),

  /** The snapshot is within a restatement of the view; a later one can be read. */
  VIEW_RESTATING(409);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int httpStatus() {
    return httpStatus;
  }

  /** Returns the value of the {@code code} field in an error response. */
  public String wireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
