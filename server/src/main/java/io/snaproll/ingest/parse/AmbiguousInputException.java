package io.snaproll.ingest.parse;

/** Valid input that has a second reading, which other rows of the same file may reveal. */
public final class AmbiguousInputException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public AmbiguousInputException(String reason) {
    super(reason);
  }
}
