package io.snaproll.ingest.parse;

import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.snaproll.common.RequestException;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV through FastCSV's callbacks, which tell a quoted empty field (an empty string) from an
 * unquoted one (NULL). It skips rows and unnamed columns that have no value, which spreadsheets
 * add. The parsing thread owns it.
 */
final class CsvRowReader extends AbstractBaseCsvCallbackHandler<RowBuilder> {
  /** Holds the longest valid field, even if every character is a doubled quote. */
  private static final int MAX_BUFFER_CHARS = 4 * EventParser.MAX_STRING_BYTES;

  private static final int UNNAMED = -1;
  private static final int DIGIT_GROUP_LENGTH = 3;

  private final RequestRows rows;
  private final RowBuilder builder;
  private final CsvHeader header;
  private final UnquotedLines lines;
  private final IntArrayList fieldIndexes = new IntArrayList();

  /** The row's leading fields of only white space, set once the row proves not to be blank. */
  private final IntArrayList blankPositions = new IntArrayList();

  private final IntArrayList blankLengths = new IntArrayList();
  private boolean headerRead;
  private boolean rowBegun;

  private CsvRowReader(RequestRows rows, Table table, CsvHeader header) {
    this.rows = rows;
    this.builder = rows.getBuilder(table.name());
    this.header = header;
    lines = new UnquotedLines(header.delimiter());
  }

  static void read(InputStream utf8, RequestRows rows, Table table) throws IOException {
    PushbackInputStream text = new PushbackInputStream(utf8, CsvHeader.MAX_END_OFFSET + 1);
    CsvHeader header;
    try {
      header = CsvHeader.read(text);
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid(String.valueOf(e.getMessage()));
    }
    text.unread(header.line());
    CsvRowReader handler = new CsvRowReader(rows, table, header);
    try (CsvReader<RowBuilder> reader =
        CsvReader.builder()
            .fieldSeparator(header.delimiter())
            .maxBufferSize(MAX_BUFFER_CHARS)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .build(handler, new StrictUtf8Reader(text))) {
      reader.forEach(_ -> {});
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      if (!(cause instanceof CsvParseException || cause instanceof IllegalArgumentException)) {
        Throwables.throwIfUnchecked(cause);
      }
      // FastCSV's own line number counts from the header.
      throw EventParser.createRowError(
          handler.getStartingLineNumber() + header.lineNumber() - 1,
          String.valueOf(cause.getMessage())
              .replaceFirst(" \\(record starting at line \\d+\\)", ""));
    }
  }

  @Override
  protected void handleField(int position, char[] text, int offset, int length, boolean quoted) {
    if (!headerRead) {
      String name = new String(text, offset, length).strip();
      fieldIndexes.add(name.isEmpty() ? UNNAMED : builder.claimFieldIgnoringCase(name));
      return;
    }
    // With commas, RFC 4180 decides what a quote means.
    if (header.delimiter() != ',') {
      lines.addField(position, text, offset, quoted ? length : 0);
    }
    if (length == 0 && !quoted) {
      return;
    }
    if (length == 2 && !quoted && text[offset] == '\\' && text[offset + 1] == 'N') {
      throw new IllegalArgumentException(
          "field %d is \\N, which may mean NULL; write NULL as an empty field, or put the text in quotes"
              .formatted(position + 1));
    }
    if (!rowBegun) {
      if (hasOnlySpaces(text, offset, length)) {
        blankPositions.add(position);
        blankLengths.add(length);
        return;
      }
      beginRow();
    }
    setField(position, text, offset, length);
  }

  private void beginRow() {
    rowBegun = true;
    rows.countRow();
    builder.beginRow();
    for (int i = 0; i < blankPositions.size(); i++) {
      char[] spaces = " ".repeat(blankLengths.getInt(i)).toCharArray();
      setField(blankPositions.getInt(i), spaces, 0, spaces.length);
    }
  }

  private void setField(int position, char[] text, int offset, int length) {
    if (position >= fieldIndexes.size()) {
      throw createFieldCountError("more");
    }
    int fieldIndex = fieldIndexes.getInt(position);
    if (fieldIndex == UNNAMED) {
      if (length > 0) {
        throw new IllegalArgumentException(
            "field %d has the value %s, but no name in the header"
                .formatted(position + 1, ValueText.quote(new String(text, offset, length))));
      }
      return;
    }
    String ambiguity = findAmbiguity(builder.getType(fieldIndex), text, offset, offset + length);
    if (ambiguity != null) {
      throw builder.createValueError(fieldIndex, new String(text, offset, length), ambiguity);
    }
    builder.setField(fieldIndex, text, offset, length);
  }

  /** Describes a number that is valid, but may not be the one that a spreadsheet held. */
  private @Nullable String findAmbiguity(ColumnType type, char[] text, int start, int end) {
    if (!type.isNumeric() || end - start <= DIGIT_GROUP_LENGTH + 1) {
      return null;
    }
    char marker = text[end - DIGIT_GROUP_LENGTH - 1];
    if (marker == 'E' && text[end - DIGIT_GROUP_LENGTH] == '+') {
      return "a spreadsheet drops digits in this notation; format the column as a number";
    }
    if (marker == '.' && header.delimiter() != ',' && type.scale() < DIGIT_GROUP_LENGTH) {
      return "the point may separate thousands; save numbers without digit grouping";
    }
    return null;
  }

  private static boolean hasOnlySpaces(char[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (text[i] != ' ') {
        return false;
      }
    }
    return true;
  }

  @Override
  protected RowBuilder buildRecord() {
    if (rowBegun) {
      if (getFieldCount() != fieldIndexes.size()) {
        throw createFieldCountError(getFieldCount() < fieldIndexes.size() ? "fewer" : "more");
      }
      if (lines.canBeRowsOf(fieldIndexes.size())) {
        throw new IllegalArgumentException(
            "a quoted field spans lines that are also whole rows if its quotes are text; save the"
                + " file with commas and quoted fields");
      }
      builder.endRow();
    }
    headerRead = true;
    rowBegun = false;
    blankPositions.clear();
    blankLengths.clear();
    return builder;
  }

  private IllegalArgumentException createFieldCountError(String comparison) {
    return new IllegalArgumentException(
        "the row has " + comparison + " fields than the header's " + fieldIndexes.size());
  }
}
