package io.snaproll.ingest.parse;

import io.snaproll.ingest.parse.CsvColumn.Content;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses a row that has an unquoted label such as {@code Subtotal} or {@code East Total}, and
 * whose amounts are the sums of all rows above it, or of those since the last label. One labelled
 * row with other amounts shows that such labels are data, like the name of a brand, and ends the
 * second comparison. A name such as {@code Total Wine} is data too if its row has a new text key,
 * or another new value and an amount that is not a sum. The parsing thread owns it.
 */
public final class TotalsRows {
  private static final Pattern LABEL =
      Pattern.compile("(?is)(sub[- ]?)?totals?\\b.*|.*\\b(sub)?totals?:?");
  private static final Pattern PLAIN_LABEL =
      Pattern.compile("(?i)\\W*+(grand |sub[- ]?)?totals?\\W*+");

  /** What a row of totals may have in place of a dimension's value. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?isU)\\W*+(all\\b.*|n/?a|null|none|blank)?\\W*+");

  private static final int MIN_LABEL_LENGTH = "total".length();
  private static final int MAX_COMPARED_LENGTH = 64;
  private static final double RELATIVE_TOLERANCE = 1e-9;

  /** Smaller amounts equal a sum by chance too often for one column to decide. */
  private static final double MIN_DISTINCTIVE_AMOUNT = 100;

  /** An amount is summed in both readings of its separators. */
  private static final char[] DECIMAL_SEPARATORS = {'.', ','};

  private final List<CsvColumn> columns;

  /** By decimal separator and position. */
  private final double[][] amounts;

  private final double[][] sums;
  private final double[][] grandSums;

  /** By position, the last value of a column other than an amount or a version. */
  private final CharBuffer[] lastValues;

  /** By position, the value before an empty last value: a pivot table names a group only once. */
  private final String[] lastNonemptyValues;

  private final BitSet changedPositions = new BitSet();
  private long rowCount;
  private long summedRowCount;
  private boolean hasLabel;
  private boolean hasPlainLabel;
  private boolean labelsAreData;

  public TotalsRows(List<CsvColumn> columns) {
    this.columns = columns;
    lastValues =
        columns.stream()
            .map(_ -> CharBuffer.allocate(MAX_COMPARED_LENGTH))
            .toArray(CharBuffer[]::new);
    lastNonemptyValues = new String[columns.size()];
    amounts = new double[DECIMAL_SEPARATORS.length][columns.size()];
    grandSums = new double[DECIMAL_SEPARATORS.length][columns.size()];
    sums = new double[DECIMAL_SEPARATORS.length][columns.size()];
  }

  public void addField(int position, char[] text, int offset, int length, boolean quoted) {
    Content content = columns.get(position).content();
    if (content == Content.AMOUNT) {
      for (int i = 0; i < DECIMAL_SEPARATORS.length; i++) {
        amounts[i][position] = estimateAmount(text, offset, length, DECIMAL_SEPARATORS[i]);
      }
    } else if (content == Content.TEXT && !quoted && isLabel(text, offset, length)) {
      hasLabel = true;
      // A group's total repeats the group's name, as "East Total" does below "East".
      String label = new String(text, offset, length);
      CharBuffer last = lastValues[position];
      String groupName = (last.isEmpty() ? lastNonemptyValues[position] : last.toString()) + " ";
      boolean hasGroupName = label.regionMatches(true, 0, groupName, 0, groupName.length());
      hasPlainLabel |=
          PLAIN_LABEL.matcher(label.substring(hasGroupName ? groupName.length() : 0)).matches();
    } else if (content == Content.TEXT
        || content == Content.TIME
        || columns.get(position).primaryKey()) {
      recordValue(position, text, offset, Math.min(length, MAX_COMPARED_LENGTH));
    }
  }

  private void recordValue(int position, char[] text, int offset, int length) {
    CharBuffer last = lastValues[position];
    if (!Arrays.equals(last.array(), 0, last.limit(), text, offset, offset + length)) {
      if (length == 0) {
        lastNonemptyValues[position] = last.toString();
      }
      last.clear().put(text, offset, length).flip();
      changedPositions.set(position);
    }
  }

  /** A row of totals can only repeat the values that the rows above it share. */
  private boolean hasNewValue(Predicate<CsvColumn> filter) {
    return !hasPlainLabel
        && changedPositions.stream()
            .anyMatch(
                position ->
                    filter.test(columns.get(position))
                        && !PLACEHOLDER.matcher(lastValues[position]).matches());
  }

  /** Throws {@link AmbiguousInputException} for a row of totals. */
  public void endRow() {
    hasLabel =
        hasLabel && !hasNewValue(column -> column.primaryKey() && column.content() == Content.TEXT);
    if (hasLabel) {
      boolean needsAllSums = hasNewValue(_ -> true);
      for (int i = 0; i < DECIMAL_SEPARATORS.length; i++) {
        if ((rowCount > 1 && equalsSums(amounts[i], grandSums[i], needsAllSums))
            || (summedRowCount > 1
                && !labelsAreData
                && equalsSums(amounts[i], sums[i], needsAllSums))) {
          throw new AmbiguousInputException(
              "the row may hold totals, since its amounts are the sums of the rows above; remove"
                  + " all such rows, or put their labels in quotes");
        }
      }
      labelsAreData |= summedRowCount > 1;
    }
    for (int i = 0; i < DECIMAL_SEPARATORS.length; i++) {
      for (int position = 0; position < columns.size(); position++) {
        grandSums[i][position] += amounts[i][position];
        sums[i][position] = hasLabel ? 0 : sums[i][position] + amounts[i][position];
      }
      Arrays.fill(amounts[i], 0);
    }
    summedRowCount = hasLabel ? 0 : summedRowCount + 1;
    rowCount++;
    hasLabel = false;
    hasPlainLabel = false;
    changedPositions.clear();
  }

  private static boolean equalsSums(
      double[] rowAmounts, double[] columnSums, boolean needsAllSums) {
    boolean hasMatch = false;
    boolean hasMismatch = false;
    for (int position = 0; position < rowAmounts.length; position++) {
      double magnitude = Math.abs(rowAmounts[position]);
      if (magnitude > 0) {
        boolean matches =
            Math.abs(rowAmounts[position] - columnSums[position]) <= RELATIVE_TOLERANCE * magnitude;
        if (matches
            && !needsAllSums
            && (magnitude >= MIN_DISTINCTIVE_AMOUNT || magnitude % 1 != 0)) {
          return true;
        }
        hasMatch |= matches;
        hasMismatch |= !matches;
      }
    }
    return hasMatch && !hasMismatch;
  }

  private static boolean isLabel(char[] text, int offset, int length) {
    for (int i = offset; i <= offset + length - MIN_LABEL_LENGTH; i++) {
      if ((text[i] | ' ') == 't' && (text[i + 1] | ' ') == 'o' && (text[i + 2] | ' ') == 't') {
        return LABEL.matcher(CharBuffer.wrap(text, offset, length)).matches();
      }
    }
    return false;
  }

  private static double estimateAmount(char[] text, int offset, int length, char separator) {
    double digits = 0;
    double divisor = 1;
    boolean inFraction = false;
    boolean negative = false;
    for (int i = offset; i < offset + length; i++) {
      char character = text[i];
      if (character >= '0' && character <= '9') {
        digits = digits * 10 + (character - '0');
        divisor *= inFraction ? 10 : 1;
      } else {
        inFraction |= character == separator;
        negative |= character == '-' || character == '−' || character == '(';
      }
    }
    return (negative ? -digits : digits) / divisor;
  }
}
