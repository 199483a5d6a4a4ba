package io.snaproll.ingest.parse;

import io.snaproll.ingest.parse.CsvColumn.Content;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses a row that has an unquoted label such as {@code Subtotal} or {@code East Total}, and
 * whose amounts are the sums of all rows above it, or of those since the last label. One labelled
 * row with other amounts shows that such labels are data, like the name of a brand, and ends the
 * second comparison. The parsing thread owns it.
 */
public final class TotalsRows {
  private static final Pattern LABEL =
      Pattern.compile("(?is)(sub[- ]?)?totals?\\b.*|.*\\b(sub)?totals?:?");
  private static final int MIN_LABEL_LENGTH = "total".length();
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
  private long rowCount;
  private long summedRowCount;
  private boolean hasLabel;
  private boolean labelsAreData;

  public TotalsRows(List<CsvColumn> columns) {
    this.columns = columns;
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
    } else if (content == Content.TEXT && !quoted && length >= MIN_LABEL_LENGTH) {
      hasLabel = hasLabel || isLabel(text, offset, length);
    }
  }

  /** Throws {@link AmbiguousInputException} for a row of totals. */
  public void endRow() {
    if (hasLabel) {
      for (int i = 0; i < DECIMAL_SEPARATORS.length; i++) {
        if ((rowCount > 1 && equalsSums(amounts[i], grandSums[i]))
            || (summedRowCount > 1 && !labelsAreData && equalsSums(amounts[i], sums[i]))) {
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
  }

  private static boolean equalsSums(double[] rowAmounts, double[] columnSums) {
    boolean hasMatch = false;
    boolean hasMismatch = false;
    for (int position = 0; position < rowAmounts.length; position++) {
      double magnitude = Math.abs(rowAmounts[position]);
      if (magnitude > 0) {
        boolean matches =
            Math.abs(rowAmounts[position] - columnSums[position]) <= RELATIVE_TOLERANCE * magnitude;
        if (matches && (magnitude >= MIN_DISTINCTIVE_AMOUNT || magnitude % 1 != 0)) {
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
