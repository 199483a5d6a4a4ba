package io.snaproll.tool.load;

import com.google.common.primitives.Bytes;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.LongFunction;

/**
 * The body of one request: consecutive whole rows of one file.
 *
 * @param rowOffsets where each row starts in the body; a CSV header precedes the first
 * @param rowHashes of each row's values, whatever other columns the table has. Load positions are
 *     computed from them, so they are a stored format.
 * @param locator turns a line number of the body into the file's name and its line or row
 * @param lastLineNumber the body's line of the last row
 * @param fileOffset how much of the input, in bytes as stored, this and the earlier chunks hold
 */
record Chunk(
    byte[] body,
    String contentType,
    IntList rowOffsets,
    LongList rowHashes,
    LongFunction<String> locator,
    long lastLineNumber,
    long fileOffset) {
  /** {@link LegacyLoads} recognizes a load only with the limits of the release that ran it. */
  static final int MAX_BYTES = 8 << 20;

  static final int MAX_ROW_COUNT = 40_000;
  static final String CSV = "text/csv";
  static final String JSON_LINES = "application/x-ndjson";
  static final Chunk EMPTY =
      new Chunk(new byte[0], JSON_LINES, IntList.of(), LongList.of(), _ -> "", 0, 0);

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

  int countRows() {
    return rowHashes.size();
  }

  String locateLastRow() {
    return locator.apply(lastLineNumber);
  }

  Chunk shiftFileOffset(long byteCount) {
    return new Chunk(
        body, contentType, rowOffsets, rowHashes, locator, lastLineNumber, fileOffset + byteCount);
  }

  /** Returns the rows from {@code startIndex} up to {@code endIndex}, behind the same header. */
  Chunk sliceRows(int startIndex, int endIndex) {
    int headerBytes = rowOffsets.getInt(0);
    int startOffset = rowOffsets.getInt(startIndex);
    boolean reachesEnd = endIndex == countRows();
    int endOffset = reachesEnd ? body.length : rowOffsets.getInt(endIndex);
    int headerLineCount = countLines(body, headerBytes);
    int droppedLineCount = countLines(body, startOffset) - headerLineCount;
    return new Chunk(
        Bytes.concat(
            Arrays.copyOf(body, headerBytes), Arrays.copyOfRange(body, startOffset, endOffset)),
        contentType,
        IntList.of(
            rowOffsets
                .subList(startIndex, endIndex)
                .intStream()
                .map(offset -> offset - startOffset + headerBytes)
                .toArray()),
        rowHashes.subList(startIndex, endIndex),
        line -> locator.apply(line <= headerLineCount ? line : line + droppedLineCount),
        (reachesEnd ? lastLineNumber : countLines(body, endOffset)) - droppedLineCount,
        fileOffset);
  }
}
