package io.snaproll.bench;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The highest version so far of every row of the normalized schema; 0 stands for no row. An order's
 * rows share one {@code int}: four bits for the order and for each item, then a bit for each
 * refund. Not thread-safe.
 */
final class RowVersions {
  private static final int VERSION_BITS = 4;
  private static final int VERSION_MASK = (1 << VERSION_BITS) - 1;
  private static final int REFUND_SHIFT = VERSION_BITS * (1 + NormalizedRows.MAX_ITEM_COUNT);

  private final IntArrayList sellerVersions = new IntArrayList();
  private final IntArrayList productVersions = new IntArrayList();
  private final IntArrayList rateVersions = new IntArrayList();
  private final IntArrayList orderStates = new IntArrayList();

  /** Returns false if the row already has this version or a higher one. */
  boolean applyEvent(long event) {
    int index = RowEvent.getIndex(event);
    int version = RowEvent.getVersion(event);
    return switch (RowEvent.getTable(event)) {
      case SELLERS -> raiseValue(sellerVersions, index, version);
      case PRODUCTS -> raiseValue(productVersions, index, version);
      case FX_RATES -> raiseValue(rateVersions, index, version);
      case ORDERS, ORDER_ITEMS -> {
        int shift = VERSION_BITS * RowEvent.getLineNumber(event);
        int otherBits = getOrderState(index) & ~(VERSION_MASK << shift);
        yield raiseValue(orderStates, index, otherBits | version << shift);
      }
      case REFUNDS ->
          raiseValue(orderStates, index, getOrderState(index) | 1 << (REFUND_SHIFT + version));
    };
  }

  int getSellerVersion(int sellerId) {
    return getValue(sellerVersions, sellerId);
  }

  int getProductVersion(int productId) {
    return getValue(productVersions, productId);
  }

  int getOrderState(int orderIndex) {
    return getValue(orderStates, orderIndex);
  }

  static int getOrderVersion(int orderState) {
    return orderState & VERSION_MASK;
  }

  static int getItemVersion(int orderState, int lineNumber) {
    return orderState >>> (VERSION_BITS * lineNumber) & VERSION_MASK;
  }

  /** Bit n is set if the refund of amendment n has arrived. */
  static int getRefundBits(int orderState) {
    return orderState >>> REFUND_SHIFT;
  }

  private static int getValue(IntArrayList values, int index) {
    return index < values.size() ? values.getInt(index) : 0;
  }

  private static boolean raiseValue(IntArrayList values, int index, int value) {
    if (value <= getValue(values, index)) {
      return false;
    }
    while (values.size() <= index) {
      values.add(0);
    }
    values.set(index, value);
    return true;
  }
}
