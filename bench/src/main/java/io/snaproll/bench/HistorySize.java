package io.snaproll.bench;

/**
 * The orders that precede the live events, in the order of their indexes.
 *
 * @param denseOrderCount 0, or one order for each seller on each day
 * @param skewedOrderCount orders that spread over all days, and whose sellers follow Zipf(1)
 */
record HistorySize(int denseOrderCount, int skewedOrderCount) {
  static final HistorySize EMPTY = new HistorySize(0, 0);

  int countOrders() {
    return denseOrderCount + skewedOrderCount;
  }
}
