package io.snaproll.ingest.parse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds lines that a reader would take for a title or for a part of a field, although they have the
 * shape of rows: each value fits its column, and one is a number or a time. Stateless.
 */
public final class HiddenRows {
  private static final CharMatcher QUOTE = CharMatcher.is('"');

  private HiddenRows() {}

  /** A row before the header comes from a sorted or a concatenated file. */
  public static void checkTitles(CsvHeader header, List<CsvColumn> columns) {
    for (int i = 0; i < header.titleLines().size(); i++) {
      List<String> values = splitTitle(header.titleLines().get(i), header.delimiter());
      if (values.stream().filter(value -> !value.isEmpty()).count() > 1
          && values.size() <= columns.size()) {
        while (values.size() < columns.size()) {
          values.add("");
        }
        if (fitsColumns(values, columns)) {
          throw new AmbiguousInputException(
              "line %d: it precedes the header in line %d, but may be a row; move it below the header, or remove it"
                  .formatted(i + 1, header.lineNumber()));
        }
      }
    }
  }

  /**
   * Returns whether the lines of a comma-separated field would be whole rows if its quotes were
   * text, as an exporter that never quotes writes them.
   */
  static boolean joinsRows(String field, int position, List<CsvColumn> columns) {
    List<String> lines = ('"' + field + '"').lines().filter(line -> !line.isEmpty()).toList();
    List<String> values = new ArrayList<>();
    List<CsvColumn> valueColumns = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      values.addAll(Splitter.on(',').splitToList(lines.get(i)));
      valueColumns.addAll(
          columns.subList(
              i == 0 ? position : 0, i == lines.size() - 1 ? position + 1 : columns.size()));
      if (values.size() != valueColumns.size()) {
        return false;
      }
    }
    return lines.size() > 1 && fitsColumns(values, valueColumns);
  }

  private static List<String> splitTitle(String line, char delimiter) {
    List<String> values = new ArrayList<>();
    boolean quoted = false;
    for (String part : Splitter.on(delimiter).split(line)) {
      values.add(quoted ? values.removeLast() + delimiter + part : part);
      quoted = values.getLast().startsWith("\"") && QUOTE.countIn(values.getLast()) % 2 == 1;
    }
    values.replaceAll(QUOTE::trimFrom);
    return values;
  }

  private static boolean fitsColumns(List<String> values, List<CsvColumn> columns) {
    boolean hasTypedValue = false;
    for (int i = 0; i < values.size(); i++) {
      if (!columns.get(i).canHold(values.get(i))) {
        return false;
      }
      hasTypedValue |= columns.get(i).isTyped() && !values.get(i).isEmpty();
    }
    return hasTypedValue;
  }
}
