package io.snaproll.tool.load;

import io.snaproll.ingest.parse.CsvColumn;
import io.snaproll.ingest.parse.CsvHeader;
import io.snaproll.ingest.parse.DelimitedReader;
import io.snaproll.ingest.parse.HiddenRows;
import io.snaproll.ingest.parse.TotalsRows;
import io.snaproll.tool.load.LoadOptions.Dialect;
import io.snaproll.tool.load.LoadOptions.Layout;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the dialects that escape with a backslash or not at all. One thread uses it. */
final class DialectReader implements DelimitedReader {
  private static final String ESCAPE_LETTERS = "\\'0bfnrtv";
  private static final String ESCAPED_CHARACTERS = "\\'\0\b\f\n\r\t\u000B";
  private static final int END = -1;

  private final Reader text;
  private final Layout layout;
  private final char delimiter;
  private final Sink sink;
  private final CharBuffer buffer = CharBuffer.allocate(4096).flip();
  private final StringBuilder field = new StringBuilder();
  private final List<@Nullable String> fields = new ArrayList<>();
  private final List<Integer> fieldIndexes = new ArrayList<>();
  private final BitSet quotedPositions = new BitSet();
  private final CsvHeader header;
  private @Nullable TotalsRows totals;
  private long lineNumber;
  private long nextLineNumber;
  private int rowLength;

  /** {@code text} starts with the header's line. */
  DialectReader(Reader text, CsvHeader header, Layout layout, Sink sink) {
    this.text = text;
    this.layout = layout;
    this.sink = sink;
    this.header = header;
    delimiter = header.delimiter();
    nextLineNumber = header.lineNumber();
  }

  @Override
  public boolean readRow() throws IOException {
    for (lineNumber = nextLineNumber; ; lineNumber = nextLineNumber) {
      try {
        if (peekCharacter() == END) {
          return false;
        }
        readFields();
        if (totals == null) {
          fields.forEach(name -> fieldIndexes.add(sink.claimField(name == null ? "" : name)));
        } else if (fields.size() > 1 || fields.getFirst() != null) {
          sendRow(totals);
          return true;
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("line " + lineNumber + ": " + e.getMessage(), e);
      }
      if (totals == null) {
        List<CsvColumn> columns = fieldIndexes.stream().map(sink::describeColumn).toList();
        totals = new TotalsRows(columns);
        HiddenRows.checkTitles(header, columns);
      }
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  private void sendRow(TotalsRows totalsRows) {
    if (fields.size() != fieldIndexes.size()) {
      throw new IllegalArgumentException(
          "the row has %d fields, not %d".formatted(fields.size(), fieldIndexes.size()));
    }
    sink.beginRow();
    for (int i = 0; i < fields.size(); i++) {
      String value = fields.get(i);
      if (value != null) {
        char[] characters = value.toCharArray();
        sink.setField(fieldIndexes.get(i), characters, 0, characters.length);
        totalsRows.addField(i, characters, 0, characters.length, quotedPositions.get(i));
      }
    }
    totalsRows.endRow();
  }

  private void readFields() throws IOException {
    fields.clear();
    rowLength = 0;
    int separator;
    do {
      field.setLength(0);
      boolean quoted = layout.dialect() == Dialect.SPARK && peekCharacter() == '"';
      quotedPositions.set(fields.size(), quoted);
      fields.add(quoted ? readQuotedField() : readUnquotedField());
      separator = readCharacter();
    } while (separator == delimiter);
    if (separator == '\r' && peekCharacter() == '\n') {
      readCharacter();
    }
  }

  private String readQuotedField() throws IOException {
    readCharacter();
    for (int character = readCharacter(); character != '"'; character = readCharacter()) {
      if (character == END) {
        throw new IllegalArgumentException("a closing quote is missing");
      }
      boolean escapes = character == '\\' && (peekCharacter() == '"' || peekCharacter() == '\\');
      field.append((char) (escapes ? readCharacter() : character));
    }
    if (!isAtFieldEnd()) {
      throw new IllegalArgumentException("text follows a closing quote");
    }
    return field.toString();
  }

  private @Nullable String readUnquotedField() throws IOException {
    boolean escaped = layout.dialect() == Dialect.ESCAPED;
    while (!isAtFieldEnd()) {
      int character = readCharacter();
      if (escaped && character == '\\') {
        int letter = readCharacter();
        if (letter == 'N' && field.isEmpty() && isAtFieldEnd()) {
          return null;
        }
        int index = ESCAPE_LETTERS.indexOf(letter);
        if (index < 0) {
          throw new IllegalArgumentException(
              "field " + (fields.size() + 1) + " has a backslash that starts no known escape");
        }
        character = ESCAPED_CHARACTERS.charAt(index);
      }
      field.append((char) character);
    }
    String value = field.toString();
    if (!escaped && layout.nullMarker() == null && value.equals("\\N")) {
      throw new IllegalArgumentException(
          "field " + (fields.size() + 1) + " is \\N, which may mean NULL");
    }
    return (value.isEmpty() && !escaped) || value.equals(layout.nullMarker()) ? null : value;
  }

  private boolean isAtFieldEnd() throws IOException {
    int next = peekCharacter();
    return next == delimiter || next == '\n' || next == '\r' || next == END;
  }

  private int readCharacter() throws IOException {
    if (peekCharacter() == END) {
      return END;
    }
    if (++rowLength > Chunk.MAX_BYTES) {
      throw new IllegalArgumentException("the row has over " + Chunk.MAX_BYTES + " characters");
    }
    char character = buffer.get();
    if (character == '\n' || (character == '\r' && peekCharacter() != '\n')) {
      nextLineNumber++;
    }
    return character;
  }

  private int peekCharacter() throws IOException {
    if (!buffer.hasRemaining()) {
      text.read(buffer.clear());
      buffer.flip();
    }
    return buffer.hasRemaining() ? buffer.get(buffer.position()) : END;
  }
}
