package io.snaproll.schema;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Arrays;

/**
 * The type that PostgreSQL gives a text expression, which decides whether trailing spaces count.
 *
 * @param length the n of a CHAR(n) column, and otherwise 0
 */
@JsonIgnoreProperties("char")
public record TextType(Kind kind, int length) {
  static final TextType LITERAL = new TextType(Kind.LITERAL, 0);
  static final TextType CHAR = new TextType(Kind.CHAR, 0);
  static final TextType VARCHAR = new TextType(Kind.VARCHAR, 0);
  static final TextType TEXT = new TextType(Kind.TEXT, 0);

  /** A type without its length. */
  public enum Kind {
    /** Takes the type of the other operand. */
    LITERAL,
    /** No value has trailing spaces. */
    CHAR,
    /** Becomes a CHAR when it is compared with one. */
    VARCHAR,
    /** Keeps its trailing spaces in a comparison. Any expression that is not text has it too. */
    TEXT
  }

  /** Returns {@code text} itself if it has no trailing spaces. */
  public static byte[] trimPadding(byte[] text) {
    int length = text.length;
    while (length > 0 && text[length - 1] == ' ') {
      length--;
    }
    return length == text.length ? text : Arrays.copyOf(text, length);
  }

  public boolean isChar() {
    return kind == Kind.CHAR;
  }
}
