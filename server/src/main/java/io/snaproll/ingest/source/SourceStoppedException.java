package io.snaproll.ingest.source;

import org.jspecify.annotations.Nullable;

/**
 * A cause that no retry removes. The source stops at its last commit until an operator runs {@code
 * source resync}. The message is stored in the lake, and names the cause and what to change.
 */
public final class SourceStoppedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SourceStoppedException(String message) {
    super(message);
  }

  public SourceStoppedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
