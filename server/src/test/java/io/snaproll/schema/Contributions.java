package io.snaproll.schema;

/** Fills contributions without evaluating a view. */
public final class Contributions {
  private Contributions() {}

  /** Each of {@code values} is a Number, the bytes of a text, or null. */
  public static void setDimensions(Contribution contribution, Object... values) {
    for (int i = 0; i < values.length; i++) {
      if (values[i] instanceof byte[] text) {
        contribution.register.bytes = text;
      } else if (values[i] instanceof Number number) {
        contribution.register.number = number.longValue();
      }
      contribution.setDimension(i, values[i] != null);
    }
  }
}
