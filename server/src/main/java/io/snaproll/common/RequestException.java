package io.snaproll.common;

import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;

/** A refusal that is reported to the caller. It has no stack trace, so overload stays cheap. */
public final class RequestException extends RuntimeException {
  /** A detail may list all tables or views, and is sent without a memory reservation. */
  private static final int MAX_DETAIL_LENGTH = 16_000;

  private final ErrorCode code;
  private final boolean isOutcomeUnknown;

  public RequestException(ErrorCode code, String detail) {
    this(code, detail, false);
  }

  private RequestException(ErrorCode code, String detail, boolean isOutcomeUnknown) {
    super(truncateDetail(detail), null, false, false);
    this.code = code;
    this.isOutcomeUnknown = isOutcomeUnknown;
  }

  public static RequestException invalid(String detail) {
    return new RequestException(ErrorCode.INVALID_REQUEST, detail);
  }

  public static RequestException unauthenticated(String detail) {
    return new RequestException(ErrorCode.UNAUTHENTICATED, detail);
  }

  public static RequestException forbidden(String detail) {
    return new RequestException(ErrorCode.FORBIDDEN, detail);
  }

  public static RequestException unavailable(String detail) {
    return new RequestException(ErrorCode.UNAVAILABLE, detail);
  }

  /** For a request that may have taken effect, or may do so later. */
  public static RequestException unknownOutcome(String detail) {
    return new RequestException(ErrorCode.UNAVAILABLE, "the outcome is unknown: " + detail, true);
  }

  /** Returns the refusal in {@code failure}; any other exception is a defect, and is logged. */
  public static RequestException from(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof RequestException refusal) {
      return refusal;
    }
    LoggerFactory.getLogger(RequestException.class).error("A request failed", failure);
    return new RequestException(ErrorCode.INTERNAL, "the request failed; see the node's log");
  }

  public ErrorCode code() {
    return code;
  }

  public boolean isOutcomeUnknown() {
    return isOutcomeUnknown;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }

  private static String truncateDetail(String detail) {
    return detail.codePointCount(0, detail.length()) <= MAX_DETAIL_LENGTH
        ? detail
        : detail.substring(0, detail.offsetByCodePoints(0, MAX_DETAIL_LENGTH)) + "...";
  }
}
