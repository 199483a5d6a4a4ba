package io.snaproll.tool.load;

import io.snaproll.ingest.IngestService;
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
    int rowCount,
    LongFunction<String> locator,
    long lastLineNumber,
    long fileOffset) {
  static final int MAX_BYTES = 8 << 20;
  static final int MAX_ROW_COUNT = IngestService.MAX_SMALL_CHUNK_ROW_COUNT;
  static final String CSV = "text/csv";
  static final String JSON_LINES = "application/x-ndjson";
  static final Chunk EMPTY = new Chunk(new byte[0], JSON_LINES, 0, _ -> "", 0, 0);

  /** {@code text} must continue after a carriage return, since a line feed may follow it. */
  static boolean endsLine(byte[] text, int index) {
    return text[index] == '\n' || (text[index] == '\r' && text[index + 1] != '\n');
  }

  static int countLines(byte[] text, int size) {
    int lineCount = 0;
    for (int i = 0; i < size; i++) {
      if (text[i] <= '\r' && endsLine(text, i)) {
        lineCount++;
      }
    }
    return lineCount;
  }

  String locateLastRow() {
    return locator.apply(lastLineNumber);
  }

  Chunk shiftFileOffset(long byteCount) {
    return new Chunk(body, contentType, rowCount, locator, lastLineNumber, fileOffset + byteCount);
  }
}
