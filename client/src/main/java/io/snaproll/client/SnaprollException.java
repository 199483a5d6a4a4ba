package io.snaproll.client;

import org.jspecify.annotations.Nullable;

/** A request that a node refused, or that no node answered within the retry timeout. */
public sealed class SnaprollException extends RuntimeException permits CommitUnknownException {
  private final String code;

  SnaprollException(String code, String detail, @Nullable Throwable cause) {
    super(detail, cause);
    this.code = code;
  }

  /**
   * Returns the API's error code, such as {@code invalid_request} or {@code snapshot_expired}; it
   * is {@code unavailable} if no node answered.
   */
  public String code() {
    return code;
  }
}
