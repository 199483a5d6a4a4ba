package io.snaproll.schema.syntax;

/** SQL that is malformed, or outside the grammar of its parser. It has no stack trace. */
public final class SyntaxException extends RuntimeException {
  private final String remainingSql;

  /** {@code remainingSql} starts at the token at which parsing has stopped. */
  public SyntaxException(String reason, String remainingSql) {
    super(reason, null, false, false);
    this.remainingSql = remainingSql;
  }

  public String getRemainingSql() {
    return remainingSql;
  }
}
