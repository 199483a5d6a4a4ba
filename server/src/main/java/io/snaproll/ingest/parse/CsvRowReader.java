package io.snaproll.ingest.parse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.snaproll.schema.ValueText;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV through FastCSV's callbacks, which tell a quoted empty field (an empty string) from an
 * unquoted one (NULL). It skips rows and unnamed columns that have no value, which spreadsheets
 * add, and the row numbers of pandas. The parsing thread owns it.
 */
public final class CsvRowReader extends AbstractBaseCsvCallbackHandler<Boolean>
    implements DelimitedReader {
  /** Holds the longest valid field, even if every character is a doubled quote. */
  private static final int MAX_BUFFER_CHARS = 4 * EventParser.MAX_STRING_BYTES;

  private static final int UNNAMED = -1;
  private static final int DIGIT_GROUP_LENGTH = 3;
  private static final CharMatcher PADDING = CharMatcher.anyOf(" \t");

  private static final Pattern TOTALS_LABEL = Pattern.compile("(?i)(grand )?totals?:?");

  /** A spreadsheet writes an integer of 12 or more digits in this notation. */
  private static final Pattern ROUNDED_ID =
      Pattern.compile("\\d([.,]\\d+)?E\\+0?(1[1-9]|[2-9]\\d)");

  private static final Pattern ESCAPED = Pattern.compile("[^\\\\]*+(?:\\\\[\\\\tnr'][^\\\\]*+)++");

  private final Sink sink;
  private final Iterator<Boolean> records;
  private final char @Nullable [] nullMarker;

  /** Whether a field of over two characters may be NULL or escaped. */
  private final boolean hasMarkers;

  private final CsvHeader header;
  private final UnquotedLines lines;
  private final IntArrayList fieldIndexes = new IntArrayList();
  private final List<CsvColumn> columns = new ArrayList<>();
  private TotalsRows totals = new TotalsRows(List.of());

  /** Whether the user or a quoted name in the header has shown that quotes delimit fields. */
  private boolean usesQuoting;

  /** The row's leading fields of only white space, set once the row proves not to be blank. */
  private final IntArrayList blankPositions = new IntArrayList();

  private final IntArrayList blankLengths = new IntArrayList();
  boolean checksTotals = true;

  private boolean headerRead;

  /** The {@link #findPaddedSides} of each name of the header. */
  private final IntArrayList paddedNameSides = new IntArrayList();

  private boolean rowBegun;
  private boolean hasTotalsLabel;
  private boolean hasGrandLabel;
  private boolean hasEarlierRow;
  private boolean hasEarlierTotalsLabel;
  private int valueCount;

  /**
   * Of the last row if it has that label, unless all of its fields have values and it is the only
   * row or an earlier one has the label too, as a brand named Total does; otherwise 0.
   */
  private long totalsLineNumber;

  /**
   * @param text starts with the header's line; the caller closes it
   * @param nullMarker an unquoted field that is NULL, besides the empty one
   * @param usesQuoting whether the user has declared that the text follows RFC 4180
   */
  public CsvRowReader(
      Reader text, CsvHeader header, @Nullable String nullMarker, boolean usesQuoting, Sink sink) {
    this.usesQuoting = usesQuoting;
    this.sink = sink;
    this.header = header;
    this.nullMarker = nullMarker == null ? null : nullMarker.toCharArray();
    hasMarkers = nullMarker != null || header.delimiter() == '\t';
    lines = new UnquotedLines(header.delimiter());
    records =
        CsvReader.builder()
            .fieldSeparator(header.delimiter())
            .maxBufferSize(MAX_BUFFER_CHARS)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .build(this, text)
            .iterator();
  }

  @Override
  public boolean readRow() throws IOException {
    try {
      while (records.hasNext()) {
        if (records.next()) {
          return true;
        }
        if (!headerRead) {
          headerRead = true;
          totals = new TotalsRows(columns);
          HiddenRows.checkTitles(header, columns);
        }
      }
      if (checksTotals && totalsLineNumber > 0) {
        throw new AmbiguousInputException(
            "line %d: the last row may hold totals; remove it, or put its first field in quotes"
                .formatted(totalsLineNumber));
      }
      return false;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      if (!(cause instanceof CsvParseException || cause instanceof IllegalArgumentException)) {
        Throwables.throwIfUnchecked(cause);
      }
      String reason =
          String.valueOf(cause.getMessage())
              .replaceFirst(" \\(record starting at line \\d+\\)", "");
      throw new IllegalArgumentException("line " + getLineNumber() + ": " + reason, e);
    }
  }

  /** FastCSV's own number counts from the header. */
  @Override
  public long getLineNumber() {
    return getStartingLineNumber() + header.lineNumber() - 1;
  }

  @Override
  protected void handleField(int position, char[] text, int offset, int length, boolean quoted) {
    if (!headerRead) {
      String name = new String(text, offset, length).strip();
      fieldIndexes.add(name.isEmpty() ? UNNAMED : sink.claimField(name));
      columns.add(
          name.isEmpty() ? CsvColumn.SKIPPED : sink.describeColumn(fieldIndexes.getInt(position)));
      usesQuoting |= quoted;
      paddedNameSides.add(quoted || length == 0 ? 0 : findPaddedSides(text, offset, length));
      return;
    }
    if (header.delimiter() != ',') {
      lines.addField(position, text, offset, quoted ? length : 0);
    } else if (quoted && !usesQuoting && position < columns.size()) {
      checkNotJoined(position, text, offset, length);
    }
    if (!quoted && (length <= 2 || hasMarkers) && isNull(position, text, offset, length)) {
      return;
    }
    if (!rowBegun) {
      if (hasOnlySpaces(text, offset, length)) {
        // The first field beyond the header is enough to refuse the row.
        if (blankPositions.size() <= fieldIndexes.size()) {
          blankPositions.add(position);
          blankLengths.add(length);
        }
        return;
      }
      beginRow();
      hasTotalsLabel = !quoted && isTotalsLabel(text, offset, length);
      hasGrandLabel = hasTotalsLabel && text[offset] == 'G';
      valueCount = 0;
    }
    valueCount++;
    setField(position, text, offset, length);
    totals.addField(position, text, offset, length, quoted);
    if (!quoted
        && paddedNameSides.getInt(position) != 0
        && (paddedNameSides.getInt(position) & findPaddedSides(text, offset, length)) != 0
        && columns.get(position).content() == CsvColumn.Content.TEXT) {
      throw new IllegalArgumentException(
          "field %d starts or ends with a space or tab, as its name does, which may be padding or text; remove it from all lines, or only from the header if it is text"
              .formatted(position + 1));
    }
    if (!quoted
        && hasExponent(text, offset, offset + length)
        && ROUNDED_ID.matcher(CharBuffer.wrap(text, offset, length)).matches()
        && columns.get(position).content() == CsvColumn.Content.TEXT) {
      throw new IllegalArgumentException(
          "field %d is %s, and a spreadsheet drops digits in this notation; format the column as text, or put the field in quotes"
              .formatted(position + 1, ValueText.quote(new String(text, offset, length))));
    }
  }

  /** Returns one bit for leading and one for trailing white space. */
  private static int findPaddedSides(char[] text, int offset, int length) {
    return (PADDING.matches(text[offset]) ? 1 : 0)
        | (PADDING.matches(text[offset + length - 1]) ? 2 : 0);
  }

  /** With commas, RFC 4180 is the rule, so only lines with the shape of rows contradict it. */
  private void checkNotJoined(int position, char[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (text[i] == '\n' || text[i] == '\r') {
        if (HiddenRows.joinsRows(new String(text, offset, length), position, columns)) {
          throw new AmbiguousInputException(
              "a quoted field spans lines that are also whole rows if its quotes are text; if they"
                  + " are not, put the header's names in quotes");
        }
        return;
      }
    }
  }

  /** Excel writes an exponent of two digits, and LibreOffice one of three. */
  private static boolean hasExponent(char[] text, int start, int end) {
    return end - start > 4
        && ((text[end - 4] == 'E' && text[end - 3] == '+')
            || (text[end - 5] == 'E' && text[end - 4] == '+'));
  }

  /** Throws for an unquoted field that has two readings. */
  private boolean isNull(int position, char[] text, int offset, int length) {
    if (length == 0
        || (nullMarker != null
            && Arrays.equals(text, offset, offset + length, nullMarker, 0, nullMarker.length))) {
      return true;
    }
    if (length == 2 && text[offset] == '\\' && text[offset + 1] == 'N') {
      throw new IllegalArgumentException(
          "field %d is \\N, which may mean NULL; write NULL as an empty field, or put the text in quotes"
              .formatted(position + 1));
    }
    if (header.delimiter() == '\t') {
      checkNotEscaped(position, text, offset, length);
    }
    return false;
  }

  private static boolean isTotalsLabel(char[] text, int offset, int length) {
    return (text[offset] == 'T' || text[offset] == 'G')
        && TOTALS_LABEL.matcher(CharBuffer.wrap(text, offset, length)).matches();
  }

  private void beginRow() {
    rowBegun = true;
    sink.beginRow();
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
      boolean isRowNumber =
          position == 0
              && CharMatcher.inRange('0', '9').matchesAllOf(CharBuffer.wrap(text, offset, length));
      if (length > 0 && !isRowNumber) {
        throw new IllegalArgumentException(
            "field %d has the value %s, but no name in the header"
                .formatted(position + 1, ValueText.quote(new String(text, offset, length))));
      }
      return;
    }
    sink.setField(fieldIndex, text, offset, length);
  }

  /** PostgreSQL and ClickHouse separate fields by tabs, and escape with a backslash. */
  private static void checkNotEscaped(int position, char[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (text[i] == '\\') {
        String value = new String(text, offset, length);
        if (ESCAPED.matcher(value).matches()) {
          throw new IllegalArgumentException(
              "field %d is %s, whose backslash may be an escape; if it is text, put the field in quotes"
                  .formatted(position + 1, ValueText.quote(value)));
        }
        return;
      }
    }
  }

  /** Describes a number that is valid, but may not be the one that a spreadsheet held. */
  public static @Nullable String findAmbiguity(
      char delimiter, int scale, char[] text, int start, int paddedEnd) {
    int end = paddedEnd;
    while (end - start > DIGIT_GROUP_LENGTH + 1 && (text[end - 1] <= ' ' || text[end - 1] > '~')) {
      end--;
    }
    if (end - start <= DIGIT_GROUP_LENGTH + 1) {
      return null;
    }
    char marker = text[end - DIGIT_GROUP_LENGTH - 1];
    if (hasExponent(text, start, end)) {
      return "a spreadsheet drops digits in this notation; format the column as a number";
    }
    if (marker == '.'
        && delimiter != ','
        && scale < DIGIT_GROUP_LENGTH
        && CharMatcher.inRange('0', '9')
            .matchesAllOf(CharBuffer.wrap(text, end - DIGIT_GROUP_LENGTH, DIGIT_GROUP_LENGTH))) {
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
  protected Boolean buildRecord() {
    boolean isRow = rowBegun;
    if (rowBegun) {
      boolean isData =
          valueCount == getFieldCount()
              && (!hasEarlierRow || (hasEarlierTotalsLabel && !hasGrandLabel));
      totalsLineNumber = hasTotalsLabel && !isData ? getLineNumber() : 0;
      hasEarlierRow = true;
      hasEarlierTotalsLabel |= hasTotalsLabel;
      if (getFieldCount() != fieldIndexes.size()) {
        throw createFieldCountError(getFieldCount() < fieldIndexes.size() ? "fewer" : "more");
      }
      if (lines.canBeRowsOf(fieldIndexes.size())) {
        throw new IllegalArgumentException(
            "a quoted field spans lines that are also whole rows if its quotes are text; save the"
                + " file with commas and quoted fields");
      }
      if (checksTotals) {
        totals.endRow();
      }
    }
    rowBegun = false;
    blankPositions.clear();
    blankLengths.clear();
    return isRow;
  }

  private IllegalArgumentException createFieldCountError(String comparison) {
    return new IllegalArgumentException(
        "the row has " + comparison + " fields than the header's " + fieldIndexes.size());
  }
}
