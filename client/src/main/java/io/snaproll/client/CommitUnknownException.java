package io.snaproll.client;

/**
 * A write that may have been committed. Sending the same rows with {@link #idempotencyKey()} within
 * 15 minutes of the first attempt commits them at most once. A write that throws any other
 * exception has written nothing.
 */
public final class CommitUnknownException extends SnaprollException {
  private final String idempotencyKey;

  CommitUnknownException(String idempotencyKey, Exception cause) {
    super(
        cause instanceof SnaprollException refusal ? refusal.code() : "unavailable",
        "the outcome of the write with idempotency key %s is unknown: %s"
            .formatted(idempotencyKey, cause.getMessage()),
        cause);
    this.idempotencyKey = idempotencyKey;
  }

  public String idempotencyKey() {
    return idempotencyKey;
  }
}
