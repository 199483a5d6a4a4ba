package io.snaproll.tool.load;

import io.snaproll.ingest.parse.CsvHeader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Splits UTF-8 text between rows, and repeats a CSV header in each chunk. It parses no value: the
 * node does, so a file and a request accept the same input.
 */
final class TextChunkReader implements ChunkReader {
  private final SourceFile file;
  private final PushbackInputStream text;
  private final @Nullable CsvHeader header;
  private final LongSupplier storedBytes;
  private final byte[] buffer = new byte[Chunk.MAX_BYTES];
  private boolean started;
  private int size;
  private long lineNumber;

  TextChunkReader(SourceFile file, InputStream utf8, boolean json, LongSupplier storedBytes)
      throws IOException {
    this.file = file;
    this.storedBytes = storedBytes;
    text = new PushbackInputStream(utf8, CsvHeader.MAX_END_OFFSET);
    header = json ? null : CsvHeader.read(text);
    lineNumber = header == null ? 1 : header.lineNumber() + 1;
  }

  @Override
  public @Nullable Chunk readChunk() throws IOException {
    size += text.readNBytes(buffer, size, buffer.length - size);
    // A header without rows is sent too, in case it is a row without a header.
    if (size == 0 && started) {
      return null;
    }
    started = true;
    long firstLineNumber = lineNumber;
    IntArrayList rowEnds = new IntArrayList();
    int end = skipRows(rowEnds);
    long lineCount = lineNumber - firstLineNumber;
    byte[] rows = copyRows(end);
    int rowCount = 0;
    for (int i = 0; i < rowEnds.size(); i++) {
      rowCount += isBlank(i == 0 ? 0 : rowEnds.getInt(i - 1), rowEnds.getInt(i)) ? 0 : 1;
    }
    size -= end;
    System.arraycopy(buffer, end, buffer, 0, size);
    long fileOffset = Math.max(0, storedBytes.getAsLong() - size);
    if (header == null) {
      return new Chunk(
          rows,
          Chunk.JSON_LINES,
          rowCount,
          line -> formatLine(firstLineNumber + line - 1),
          lineCount,
          fileOffset);
    }
    long headerLineNumber = header.lineNumber();
    return new Chunk(
        rows,
        Chunk.CSV,
        rowCount,
        line -> formatLine(line == 1 ? headerLineNumber : firstLineNumber + line - 2),
        lineCount + 1,
        fileOffset);
  }

  /** The node skips such a row. */
  private boolean isBlank(int start, int end) {
    for (int i = start; i < end; i++) {
      byte character = buffer[i];
      if (character != '\n'
          && character != '\r'
          && character != ' '
          && (header == null || character != header.delimiter())) {
        return false;
      }
    }
    return true;
  }

  private byte[] copyRows(int end) {
    byte[] headerLine = header == null ? new byte[0] : header.line();
    byte[] body = Arrays.copyOf(headerLine, headerLine.length + end);
    System.arraycopy(buffer, 0, body, headerLine.length, end);
    return body;
  }

  /** Returns the end of the chunk's last row, and advances the line number to the next row. */
  private int skipRows(IntArrayList rowEnds) {
    int end = 0;
    int rowCount = 0;
    int lineCount = 0;
    boolean quoted = false;
    int closingQuoteIndex = -1;
    // The last byte is left for the next chunk, since a line feed may follow a carriage return.
    for (int i = 0; i < size - 1 && rowCount < Chunk.MAX_ROW_COUNT; i++) {
      byte character = buffer[i];
      if (character <= '\r') {
        if (Chunk.endsLine(buffer, i)) {
          lineCount++;
          if (!quoted) {
            end = i + 1;
            rowCount++;
            rowEnds.add(end);
            lineNumber += lineCount;
            lineCount = 0;
          }
        }
      } else if (header != null && character == '"') {
        if (quoted) {
          quoted = false;
          closingQuoteIndex = i;
        } else {
          // A quote within an unquoted field is text.
          quoted = i == end || i == closingQuoteIndex + 1 || buffer[i - 1] == header.delimiter();
        }
      }
    }
    if (size < buffer.length && rowCount < Chunk.MAX_ROW_COUNT) {
      lineNumber += size == 0 ? 0 : lineCount + 1;
      if (size > end) {
        rowEnds.add(size);
      }
      return size;
    }
    if (end == 0) {
      throw new IllegalArgumentException(
          "line %d: the row is longer than %d bytes; a closing quote or a line break is missing"
              .formatted(lineNumber, buffer.length));
    }
    return end;
  }

  private String formatLine(long number) {
    return file + ": line " + number;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
