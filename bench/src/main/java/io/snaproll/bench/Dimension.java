package io.snaproll.bench;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A field of a packed group key. Numeric order of keys is the API's default order of rows. Fields
 * that no view has together share their bits.
 */
enum Dimension {
  SELLER("seller_id", 41, 22),
  REGION("region", 41, 22),
  CATEGORY("category", 41, 22),
  PRODUCT("product_id", 19, 22),
  TIER("tier", 19, 22),
  DAY("day", 4, 15),
  CURRENCY("currency", 2, 2),
  REASON("reason", 0, 2);

  /** The highest id of a seller or a product. */
  static final int MAX_ID = 4_000_000;

  private final String columnName;
  private final int shift;
  private final long mask;

  Dimension(String columnName, int shift, int bitCount) {
    this.columnName = columnName;
    this.shift = shift;
    mask = ((1L << bitCount) - 1) << shift;
  }

  static long packKey(int sellerId, int day, int currency) {
    return SELLER.pack(sellerId) | DAY.pack(day) | CURRENCY.pack(currency);
  }

  static long combineMasks(List<Dimension> dimensions) {
    return dimensions.stream().mapToLong(dimension -> dimension.mask).sum();
  }

  /** Converts a row of dimension values, as they are packed, and measures to the API's values. */
  static List<@Nullable Object> decodeRow(List<Dimension> dimensions, long[] values) {
    List<@Nullable Object> row = new ArrayList<>();
    for (Dimension dimension : dimensions) {
      row.add(dimension.getValue(dimension.pack((int) values[row.size()])));
    }
    Arrays.stream(values, row.size(), values.length).forEach(row::add);
    return row;
  }

  String getColumnName() {
    return columnName;
  }

  long pack(int value) {
    return (long) value << shift;
  }

  int unpack(long key) {
    return (int) ((key & mask) >>> shift);
  }

  /** Returns this dimension of {@code key} as a JSON parser would: a Long, a String or null. */
  @Nullable Object getValue(long key) {
    int value = unpack(key);
    return switch (this) {
      case SELLER, PRODUCT -> Long.valueOf(value);
      case REGION -> NormalizedRows.REGIONS.get(value);
      case CATEGORY -> NormalizedRows.CATEGORIES.get(value);
      case TIER -> NormalizedRows.TIERS.get(value);
      case DAY -> LocalDate.ofEpochDay(value).toString();
      case CURRENCY -> Marketplace.CURRENCIES.get(value);
      case REASON -> Orders.getReasonName(value);
    };
  }
}
