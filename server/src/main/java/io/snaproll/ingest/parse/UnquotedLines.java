package io.snaproll.ingest.parse;

/**
 * The field counts of a CSV record's lines if its quotes were text. Many exporters of tab-separated
 * files never quote, so a value that starts with a quote can join their rows into one valid record.
 * The parsing thread owns it.
 */
final class UnquotedLines {
  private final char delimiter;
  private int delimiterCount;
  private int minDelimiterCount = Integer.MAX_VALUE;

  UnquotedLines(char delimiter) {
    this.delimiter = delimiter;
  }

  /** Position 0 starts a record. {@code quotedLength} is 0 for a field without quotes. */
  void addField(int position, char[] text, int offset, int quotedLength) {
    if (position == 0) {
      delimiterCount = 0;
      minDelimiterCount = Integer.MAX_VALUE;
    } else {
      delimiterCount++;
    }
    for (int i = offset; i < offset + quotedLength; i++) {
      if (text[i] == delimiter) {
        delimiterCount++;
      } else if (isLineBreak(text[i]) && (i == offset || !isLineBreak(text[i - 1]))) {
        minDelimiterCount = Math.min(minDelimiterCount, delimiterCount);
        delimiterCount = 0;
      }
    }
  }

  /** Returns whether the record has several lines, each empty or with enough fields for a row. */
  boolean canBeRowsOf(int fieldCount) {
    return minDelimiterCount < Integer.MAX_VALUE
        && Math.min(minDelimiterCount, delimiterCount) + 1 >= fieldCount;
  }

  private static boolean isLineBreak(char character) {
    return character == '\n' || character == '\r';
  }
}
