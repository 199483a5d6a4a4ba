package io.snaproll.sql;

/** A word in lower case, a name or string without its quotes, or other text as it was written. */
record Token(Kind kind, String text) {
  static final Token END = new Token(Kind.END, "");

  enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    SYMBOL,
    END
  }

  /** Returns whether this is that keyword or symbol. */
  boolean is(String expected) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(expected);
  }

  /** Returns SQL that {@link Lexer} reads as this token. */
  String toSql() {
    return switch (kind) {
      case QUOTED_NAME -> '"' + text.replace("\"", "\"\"") + '"';
      case STRING -> "'" + text.replace("'", "''") + "'";
      default -> text;
    };
  }
}
