package io.snaproll.bench;

import java.util.List;

/**
 * Packs one version of one row of the normalized schema into a {@code long}. The index is the id of
 * a seller or product, the number of a rate, or the index of the order that the row belongs to. A
 * refund has the number of the amendment that made it in place of a version.
 */
@SuppressWarnings("EnumOrdinal") // No packed event outlives the process.
final class RowEvent {
  /** The tables of the normalized schema. */
  enum Table {
    SELLERS,
    PRODUCTS,
    FX_RATES,
    ORDERS,
    ORDER_ITEMS,
    REFUNDS;

    private static final List<Table> ALL = List.of(values());
  }

  private static final int LINE_SHIFT = 26;
  private static final int INDEX_SHIFT = 28;
  private static final int TABLE_SHIFT = 60;

  private RowEvent() {}

  static long pack(Table table, int index, int version) {
    return (long) table.ordinal() << TABLE_SHIFT | (long) index << INDEX_SHIFT | version;
  }

  static long packItem(int orderIndex, int lineNumber, int version) {
    return pack(Table.ORDER_ITEMS, orderIndex, version) | (long) lineNumber << LINE_SHIFT;
  }

  static Table getTable(long event) {
    return Table.ALL.get((int) (event >>> TABLE_SHIFT));
  }

  static int getIndex(long event) {
    return (int) (event >>> INDEX_SHIFT);
  }

  static int getLineNumber(long event) {
    return (int) (event >>> LINE_SHIFT) & 3;
  }

  static int getVersion(long event) {
    return (int) event & ((1 << LINE_SHIFT) - 1);
  }

  /** The index of the order of an order, item or refund, and -1 for any other row. */
  static int findOrderIndex(long event) {
    return getTable(event).compareTo(Table.ORDERS) >= 0 ? getIndex(event) : -1;
  }
}
