package io.snaproll.ingest.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.snaproll.schema.ValueText;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The header row of a CSV text, found without the schema so that {@code load} and a node agree on
 * it. It is the first line of two or more column names, provided that every earlier line has fewer
 * values than it has, as a title or a {@code sep=} line does. Failing that, it is the first line
 * with several values, and the node names the column that it does not know.
 *
 * @param lineNumber from 1
 * @param line the header's bytes, ending with a line feed
 * @param titleLines the lines before the header
 */
public record CsvHeader(long lineNumber, byte[] line, char delimiter, List<String> titleLines) {
  /** The header must end within this many bytes. */
  public static final int MAX_END_OFFSET = 32 << 10;

  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final Pattern LINE = Pattern.compile("([^\r\n]*+)(?:\r\n|\r|\n|\\z)");
  private static final Pattern COLUMN_NAME = Pattern.compile("[A-Za-z_]\\w*");
  private static final CharMatcher PADDING = CharMatcher.anyOf("\" \t");

  /**
   * Consumes the UTF-8 {@code text} to the end of its header. It must allow {@link #MAX_END_OFFSET}
   * bytes to be pushed back.
   *
   * @throws IllegalArgumentException if the input is not text
   */
  public static CsvHeader read(PushbackInputStream text) throws IOException {
    byte[] prefix = text.readNBytes(MAX_END_OFFSET);
    Matcher lines = LINE.matcher(new String(prefix, ISO_8859_1));
    CsvHeader header = new CsvHeader(1, new byte[] {'\n'}, ',', List.of());
    List<String> earlierLines = new ArrayList<>();
    int endOffset = 0;
    int maxValueCount = 0;
    for (int lineNumber = 1; lines.find(); lineNumber++) {
      String line = lines.group(1);
      if (maxValueCount < 2 && line.indexOf('\0') >= 0) {
        throw new IllegalArgumentException(
            "line %d: a NUL byte indicates a workbook, or UTF-16 without a byte order mark; save the file as CSV in UTF-8"
                .formatted(lineNumber));
      }
      char delimiter = selectDelimiter(line);
      List<String> values = splitValues(line, delimiter);
      boolean hasNames =
          values.size() > 1 && values.stream().allMatch(COLUMN_NAME.asMatchPredicate());
      if (values.size() > maxValueCount && (hasNames || maxValueCount < 2)) {
        header =
            new CsvHeader(
                lineNumber,
                (line + "\n").getBytes(ISO_8859_1),
                delimiter,
                List.copyOf(earlierLines));
        endOffset = lines.end();
        if (hasNames) {
          break;
        }
      }
      earlierLines.add(new String(line.getBytes(ISO_8859_1), UTF_8));
      maxValueCount = Math.max(maxValueCount, values.size());
    }
    if (endOffset == MAX_END_OFFSET) {
      throw new IllegalArgumentException(
          "line %d: the header must end within %d bytes"
              .formatted(header.lineNumber, MAX_END_OFFSET));
    }
    text.unread(prefix, endOffset, prefix.length - endOffset);
    return header;
  }

  /** Returns a header for {@code text} that has none, as its line 0. It consumes nothing. */
  public static CsvHeader create(PushbackInputStream text, List<String> names) throws IOException {
    byte[] prefix = text.readNBytes(MAX_END_OFFSET);
    text.unread(prefix);
    String unquoted = new String(prefix, ISO_8859_1).replaceAll("\"[^\"]*+\"", "");
    String line = unquoted.lines().filter(row -> !row.isEmpty()).findFirst().orElse("");
    List<Character> candidates = new ArrayList<>(DELIMITERS);
    candidates.removeIf(candidate -> countFields(line, candidate) != names.size());
    if (candidates.size() > 1 && names.size() > 1) {
      String description = ValueText.quote(Joiner.on("").join(candidates));
      List<String> rows = unquoted.lines().filter(row -> !row.isBlank()).toList();
      // The prefix may end within its last row.
      for (int i = 0; i < rows.size() - (prefix.length == MAX_END_OFFSET ? 1 : 0); i++) {
        String row = rows.get(i);
        candidates.removeIf(candidate -> countFields(row, candidate) != names.size());
      }
      if (candidates.size() != 1) {
        throw new IllegalArgumentException(
            "each character of %s may separate the fields; add a header line instead of --columns"
                .formatted(description));
      }
    }
    char delimiter = candidates.isEmpty() ? selectDelimiter(line) : candidates.getFirst();
    return new CsvHeader(
        0, (String.join("" + delimiter, names) + "\n").getBytes(UTF_8), delimiter, List.of());
  }

  private static int countFields(String line, char delimiter) {
    return CharMatcher.is(delimiter).countIn(line) + 1;
  }

  private static char selectDelimiter(String line) {
    return DELIMITERS.stream()
        .max(Comparator.comparingInt(delimiter -> CharMatcher.is(delimiter).countIn(line)))
        .orElseThrow();
  }

  private static List<String> splitValues(String line, char delimiter) {
    return Splitter.on(delimiter).trimResults(PADDING).omitEmptyStrings().splitToList(line);
  }
}
