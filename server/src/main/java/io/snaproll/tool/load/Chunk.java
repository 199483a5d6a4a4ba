package io.snaproll.tool.load;

import java.util.function.LongFunction;

/**
 * The body of one request: consecutive whole rows of one file.
 *
 * @param locator turns a line number of the body into the file's name and its line or row
 * @param lastLineNumber the body's line of the last row
 * @param fileOffset how much of the input, in bytes as stored, this and the earlier chunks hold
 */
record Chunk(
    byte[] body,
    String contentType,
    LongFunction<String> locator,
    long lastLineNumber,
    long fileOffset) {
  /** The chunks of a file depend on both limits, so changing one makes a rerun start over. */
  static final int MAX_BYTES = 8 << 20;

  static final int MAX_ROW_COUNT = 40_000;
  static final String CSV = "text/csv";
  static final String JSON_LINES = "application/x-ndjson";
  static final Chunk EMPTY = new Chunk(new byte[0], JSON_LINES, _ -> "", 0, 0);

  /** {@code text} must continue after a carriage return, since a line feed may follow it. */
  static boolean endsLine(byte[] text, int index) {
    return text[index] == '\n' || (text[index] == '\r' && text[index + 1] != '\n');
  }

  String locateLastRow() {
    return locator.apply(lastLineNumber);
  }
}
