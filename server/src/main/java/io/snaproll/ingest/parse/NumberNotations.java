package io.snaproll.ingest.parse;

import com.google.common.base.CharMatcher;

/** The notations that the numbers of one column have had. The parsing thread owns it. */
public final class NumberNotations {
  private static final CharMatcher NOT_DIGIT = CharMatcher.inRange('0', '9').negate();

  private boolean hadAmbiguousPoint;
  private boolean hadDecimalComma;

  /** Records a number that needed no normalization. */
  void addPlainNumber(char[] text, int offset, int length) {
    hadAmbiguousPoint = hadAmbiguousPoint || ValueFormat.hasAmbiguousPoint(text, offset, length);
  }

  /**
   * Records {@code text}, which was normalized to {@code value}.
   *
   * @throws IllegalArgumentException if the column has a decimal comma and a number such as 1.000
   */
  public void checkNumber(String text, String value) {
    if (ValueFormat.needsDecimalComma(text)) {
      hadDecimalComma = true;
    } else {
      addPlainNumber(value.toCharArray(), 0, value.length());
    }
    checkConsistent();
  }

  /** Like {@link #checkNumber(String, String)}, for {@code text} that a node will normalize. */
  public void checkUnparsedNumber(String text) {
    if (text.indexOf(',') >= 0 || text.indexOf('.') != text.lastIndexOf('.')) {
      hadDecimalComma = hadDecimalComma || ValueFormat.needsDecimalComma(text);
    } else if (!hadAmbiguousPoint && text.indexOf('.') >= 0) {
      char[] unsigned = NOT_DIGIT.trimFrom(text).toCharArray();
      addPlainNumber(unsigned, 0, unsigned.length);
    }
    checkConsistent();
  }

  private void checkConsistent() {
    if (hadDecimalComma && hadAmbiguousPoint) {
      throw new AmbiguousInputException(
          "the column has decimal commas, and a number whose point may separate thousands");
    }
  }
}
