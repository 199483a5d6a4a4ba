package io.snaproll.change;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.ViewPlan.SortOrder;

/**
 * The encoding of an arrangement's sort fields, whose bytes have the order of an ORDER BY. They are
 * compared and never decoded. A field is 0 for a NULL that sorts first, 2 for one that sorts last,
 * or 1 and the value:
 *
 * <ul>
 *   <li>a number as in {@link ArrangedValues}, and its complement if it descends;
 *   <li>each byte of UTF-8 plus 1, which cannot exceed 0xFF, and then 0; all are inverted if it
 *       descends.
 * </ul>
 */
public final class SortValues {
  private static final int FIRST_NULL_TAG = 0;
  private static final int VALUE_TAG = 1;
  private static final int LAST_NULL_TAG = 2;

  private SortValues() {}

  static void writeValue(Contribution row, int index, SortOrder order, ByteWriter target) {
    if (row.isNull(index)) {
      target.writeByte(order.nullsFirst() ? FIRST_NULL_TAG : LAST_NULL_TAG);
      return;
    }
    target.writeByte(VALUE_TAG);
    if (row.isVarchar(index)) {
      int mask = getTerminator(order);
      for (byte textByte : row.getBytes(index)) {
        target.writeByte(((textByte & 0xFF) + 1) ^ mask);
      }
      target.writeByte(mask);
    } else {
      long number = row.getLong(index);
      ArrangedValues.writeNumber(order.descends() ? ~number : number, target);
    }
  }

  public static void skipValue(ByteReader reader, boolean isText, SortOrder order) {
    if (reader.readByte() != VALUE_TAG) {
      return;
    }
    if (isText) {
      int terminator = getTerminator(order);
      while (reader.readByte() != terminator) {
        // Only the position matters.
      }
    } else {
      var _ = ArrangedValues.skipValue(reader, false);
    }
  }

  private static int getTerminator(SortOrder order) {
    return order.descends() ? 0xFF : 0;
  }
}
