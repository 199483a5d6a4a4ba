package io.snaproll.ingest.parse;

/** The notations that the numbers of one column have had. The parsing thread owns it. */
public final class NumberNotations {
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
    if (hadDecimalComma && hadAmbiguousPoint) {
      throw new IllegalArgumentException(
          "the column has decimal commas, and a number whose point may separate thousands");
    }
  }
}
