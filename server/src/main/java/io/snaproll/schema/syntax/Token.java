package io.snaproll.schema.syntax;

/**
 * A word in lower case, a name or string without its quotes, or other text as it was written, and
 * its range in the script.
 */
public record Token(Kind kind, String text, int start, int end) {
  /** The lexical class of a token. */
  public enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    /** A dollar-quoted string or one with backslash escapes, which is not decoded. */
    ENCODED_STRING,
    NUMBER,
    PARAMETER,
    SYMBOL,
    END
  }

  /** Returns whether this is that keyword or symbol. */
  public boolean is(String expected) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(expected);
  }

  public boolean isIdentifier() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }
}
