package io.snaproll.sql;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;

/**
 * Upper bounds of the heap that SQL takes, from its text alone. Objects are created for tokens and
 * for the elements of array literals, and no two of those meet without a separator. Stateless.
 */
public final class SqlMemory {
  private static final CharMatcher SEPARATOR =
      CharMatcher.forPredicate(unit -> unit <= Ascii.MAX && !Character.isLetterOrDigit(unit))
          .and(CharMatcher.isNot('_'))
          .precomputed();

  /** A keyword between spaces, such as AND, adds less to a plan than its characters count. */
  private static final CharMatcher PUNCTUATION =
      SEPARATOR.and(CharMatcher.whitespace().negate()).precomputed();

  /** The text of a statement and of its query, and a constant in UTF-8. */
  private static final int BYTES_PER_CHARACTER = 8;

  private static final int PLAN_BYTES_PER_SEPARATOR = 256;
  private static final int PARSE_BYTES_PER_SEPARATOR = 512;
  private static final int BYTES_PER_STATEMENT = 256;
  private static final int BYTES_PER_COLUMN = 160;
  private static final int BYTES_PER_PARAMETER = 32;

  /** An element of an array, such as {@code 1e99}, becomes up to three objects. */
  private static final int DECODED_BYTES_PER_BYTE = 32;

  private SqlMemory() {}

  /** Returns the size of the tokens, the syntax trees and the plan, while all of them exist. */
  static long estimateParseBytes(String text) {
    return estimateBytes(text, SEPARATOR, PARSE_BYTES_PER_SEPARATOR);
  }

  static long estimatePlanBytes(String text) {
    return estimateBytes(text, PUNCTUATION, PLAN_BYTES_PER_SEPARATOR);
  }

  /** Counts the columns and parameters, which {@code *} and {@code $999} give in few characters. */
  public static long estimateDescriptionBytes(int textLength, int columnCount, int parameterCount) {
    return BYTES_PER_STATEMENT
        + (long) textLength * Character.BYTES
        + (long) columnCount * BYTES_PER_COLUMN
        + (long) parameterCount * BYTES_PER_PARAMETER;
  }

  /** Returns the size of values whose text or binary form has {@code byteCount} bytes. */
  public static long estimateDecodedBytes(int byteCount) {
    return (long) byteCount * DECODED_BYTES_PER_BYTE;
  }

  private static long estimateBytes(String text, CharMatcher separator, int bytesPerSeparator) {
    return (long) text.length() * BYTES_PER_CHARACTER
        + (long) separator.countIn(text) * bytesPerSeparator;
  }
}
