package io.snaproll.tool.load;

import java.io.IOException;
import java.io.InputStream;

/** What one pass over the bytes of a text file finds, without parsing rows. One thread uses it. */
final class TextScan {
  /** The letters after the first of "total", as {@link #recentBytes} has them in lower case. */
  private static final int TOTAL_SUFFIX = ('o' << 24) | ('t' << 16) | ('a' << 8) | 'l';

  private static final int LOWER_CASE_BITS = 0x20202020;

  /** Outside quotes and four bytes after a point, no other byte changes a result. */
  private static final boolean[] SIGNIFICANT_BYTES = new boolean[1 << Byte.SIZE];

  static {
    ".\"\r\nlL".chars().forEach(value -> SIGNIFICANT_BYTES[value] = true);
  }

  private enum State {
    UNQUOTED,
    QUOTED,
    AFTER_BACKSLASH,
    AFTER_QUOTE,
    /** The file has quoting that Spark's default options never write. */
    NOT_SPARK
  }

  /** The last eight bytes; the lowest is the newest. */
  private long recentBytes = '\n';

  private long lineNumber = 1;
  private boolean hasAmbiguousPoint;
  private boolean hasTotalsLabel;
  private State state = State.UNQUOTED;
  private boolean fieldHasDoubledBackslash;
  private boolean fieldNeedsQuotes;
  private long doubledBackslashLineNumber;

  private TextScan() {}

  static TextScan scanText(InputStream utf8) throws IOException {
    TextScan scan = new TextScan();
    byte[] buffer = new byte[ChunkReader.BUFFER_BYTES];
    for (int count = utf8.read(buffer); count >= 0; count = utf8.read(buffer)) {
      scan.addBytes(buffer, count);
    }
    scan.addByte('\n');
    return scan;
  }

  /** Returns whether a number may have the shape of 1.000. */
  boolean hasAmbiguousPoint() {
    return hasAmbiguousPoint;
  }

  /** Returns whether a line after the first has the word "total". */
  boolean hasTotalsLabel() {
    return hasTotalsLabel;
  }

  /**
   * Returns the first line with a field that Spark and RFC 4180 read differently, or 0 if there is
   * none or if Spark cannot have written the file.
   */
  long findSparkAmbiguity() {
    return state == State.NOT_SPARK ? 0 : doubledBackslashLineNumber;
  }

  private void addBytes(byte[] buffer, int count) {
    for (int i = 0; i < count; i++) {
      if ((state == State.UNQUOTED || state == State.NOT_SPARK) && !hasRecentPoint()) {
        i = skipInertBytes(buffer, i, count - 1);
      }
      addByte(buffer[i] & 0xff);
    }
  }

  /** Returns the index of the first byte that needs {@link #addByte}, or else {@code maxIndex}. */
  private int skipInertBytes(byte[] buffer, int startIndex, int maxIndex) {
    int index = startIndex;
    while (index < maxIndex && !SIGNIFICANT_BYTES[buffer[index] & 0xff]) {
      index++;
    }
    for (int i = Math.max(startIndex, index - Long.BYTES); i < index; i++) {
      recentBytes = (recentBytes << Byte.SIZE) | (buffer[i] & 0xff);
    }
    return index;
  }

  private void addByte(int value) {
    if (getRecentByte(3) == '.' && !isDigit(value)) {
      // The seconds of a time follow a colon.
      hasAmbiguousPoint |=
          isDigit(getRecentByte(0))
              && isDigit(getRecentByte(1))
              && isDigit(getRecentByte(2))
              && isDigit(getRecentByte(4))
              && !(getRecentByte(6) == ':' && isDigit(getRecentByte(7)));
    }
    if (state != State.UNQUOTED || value == '"') {
      state = advanceState(value);
    }
    if (value == '\n' ? getRecentByte(0) != '\r' : value == '\r') {
      lineNumber++;
    }
    recentBytes = (recentBytes << Byte.SIZE) | value;
    if (((int) recentBytes | LOWER_CASE_BITS) == TOTAL_SUFFIX && lineNumber > 1) {
      hasTotalsLabel = true;
    }
  }

  /** Spark quotes only a field that needs it, and there escapes each backslash and quote. */
  private State advanceState(int value) {
    return switch (state) {
      case UNQUOTED -> {
        fieldHasDoubledBackslash = false;
        fieldNeedsQuotes = false;
        yield isSeparator(getRecentByte(0)) ? State.QUOTED : State.NOT_SPARK;
      }
      case QUOTED -> {
        fieldNeedsQuotes |= isSeparator(value);
        yield value == '"'
            ? State.AFTER_QUOTE
            : value == '\\' ? State.AFTER_BACKSLASH : State.QUOTED;
      }
      case AFTER_BACKSLASH -> {
        fieldHasDoubledBackslash |= value == '\\';
        yield value == '\\' || value == '"' ? State.QUOTED : State.NOT_SPARK;
      }
      case AFTER_QUOTE -> {
        if (fieldHasDoubledBackslash && fieldNeedsQuotes && doubledBackslashLineNumber == 0) {
          doubledBackslashLineNumber = lineNumber;
        }
        yield isSeparator(value) ? State.UNQUOTED : State.NOT_SPARK;
      }
      case NOT_SPARK -> State.NOT_SPARK;
    };
  }

  private boolean hasRecentPoint() {
    return getRecentByte(0) == '.'
        || getRecentByte(1) == '.'
        || getRecentByte(2) == '.'
        || getRecentByte(3) == '.';
  }

  private int getRecentByte(int age) {
    return (int) (recentBytes >>> (Byte.SIZE * age)) & 0xff;
  }

  private static boolean isDigit(int value) {
    return value >= '0' && value <= '9';
  }

  private static boolean isSeparator(int value) {
    return ",;\t|\r\n".indexOf(value) >= 0;
  }
}
