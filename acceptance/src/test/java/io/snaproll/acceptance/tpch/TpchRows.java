package io.snaproll.acceptance.tpch;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;

/**
 * Draws rows of the TPC-H tables, with their columns in order and without the version. It is not
 * the specification's generator: the values crowd around the queries' parameters, so that a few
 * thousand rows give every query an answer, and names repeat, so that rows of Q20 do.
 */
final class TpchRows {
  /** A table has at most {@code rowCount} rows, at scale 1 if it is scaled. */
  enum Table {
    REGION(9, false),
    NATION(25, false),
    PART(200, true),
    SUPPLIER(60, true),
    PARTSUPP(200 * SUPPLIERS_PER_PART, true),
    CUSTOMER(150, true),
    ORDERS(1_500, true),
    LINEITEM(1_500 * LINES_PER_ORDER, true);

    private final int rowCount;
    private final boolean isScaled;

    Table(int rowCount, boolean isScaled) {
      this.rowCount = rowCount;
      this.isScaled = isScaled;
    }
  }

  private static final int SUPPLIERS_PER_PART = 4;
  private static final int LINES_PER_ORDER = 5;
  private static final LocalDate FIRST_DAY = LocalDate.of(1993, 6, 1);
  private static final LocalDate LATE_DAY = LocalDate.of(1998, 8, 20);

  private final Random random;
  private final int scale;

  TpchRows(Random random, int scale) {
    this.random = random;
    this.scale = scale;
  }

  int countKeys(Table table) {
    return table.rowCount * (table.isScaled ? scale : 1);
  }

  /** The primary key depends on {@code index} alone. */
  List<Object> drawRow(Table table, int index) {
    return switch (table) {
      case REGION -> List.of(index, drawItem("EUROPE", "ASIA", "AMERICA"), drawComment());
      case NATION ->
          List.of(
              index,
              drawItem("FRANCE", "GERMANY", "BRAZIL", "CANADA", "SAUDI ARABIA"),
              drawKey(Table.REGION),
              drawComment());
      case PART ->
          List.of(
              index,
              drawItem("forest green", "forest red", "dark green lace", "blue forest"),
              "Manufacturer#" + random.nextInt(5),
              drawItem("Brand#12", "Brand#23", "Brand#34", "Brand#45"),
              drawItem(
                  "ECONOMY ANODIZED STEEL",
                  "PROMO PLATED BRASS",
                  "MEDIUM POLISHED BRASS",
                  "SMALL TIN"),
              drawItem(1, 3, 5, 9, 14, 15, 15, 49, 50),
              drawItem("SM CASE", "MED BOX", "LG PKG", "JUMBO JAR"),
              drawCents(90_000, 210_000),
              "plain");
      case SUPPLIER ->
          List.of(
              index,
              "Supplier#" + random.nextInt(countKeys(table) / 10),
              drawItem("1 Dock Road", "2 Mill Lane"),
              drawKey(Table.NATION),
              drawPhone(),
              drawCents(-99_999, 999_999),
              drawComment());
      case PARTSUPP ->
          List.of(
              index / SUPPLIERS_PER_PART,
              getSupplierKey(index),
              drawItem(1, random.nextInt(1, 100), random.nextInt(1, 10_000)),
              drawItem(BigDecimal.TEN, drawCents(100, 100_000)),
              drawComment());
      case CUSTOMER ->
          List.of(
              index,
              "Customer#" + index,
              random.nextInt(100) + " Hill Street",
              drawKey(Table.NATION),
              drawPhone(),
              drawCents(-99_999, 999_999),
              drawItem("BUILDING", "MACHINERY", "FURNITURE"),
              drawComment());
      case ORDERS ->
          List.of(
              index,
              drawKey(Table.CUSTOMER) / 3 * 3 + random.nextInt(2),
              drawItem("F", "O", "P"),
              drawCents(100_000, 50_000_000),
              drawDay().toString(),
              drawItem("1-URGENT", "2-HIGH", "3-MEDIUM", "5-LOW"),
              "Clerk#" + random.nextInt(10),
              random.nextInt(2),
              drawComment());
      case LINEITEM -> drawLine(index);
    };
  }

  private List<Object> drawLine(int index) {
    int supplyIndex = drawKey(Table.PARTSUPP);
    LocalDate shipDay = drawDay();
    return List.of(
        index / LINES_PER_ORDER,
        supplyIndex / SUPPLIERS_PER_PART,
        getSupplierKey(supplyIndex),
        index % LINES_PER_ORDER,
        random.nextInt(1, random.nextInt(30) == 0 ? 300 : 51),
        drawCents(90_000, 10_500_000),
        drawCents(0, 11),
        drawCents(0, 9),
        drawItem("R", "A", "N"),
        drawItem("F", "O"),
        shipDay.toString(),
        shipDay.plusDays(random.nextInt(-15, 45)).toString(),
        shipDay.plusDays(random.nextInt(1, 31)).toString(),
        drawItem("DELIVER IN PERSON", "NONE"),
        drawItem("AIR", "AIR REG", "MAIL", "SHIP", "RAIL"),
        "plain");
  }

  private int getSupplierKey(int supplyIndex) {
    return (supplyIndex / SUPPLIERS_PER_PART + supplyIndex % SUPPLIERS_PER_PART * 7)
        % countKeys(Table.SUPPLIER);
  }

  private int drawKey(Table table) {
    return random.nextInt(countKeys(table));
  }

  private LocalDate drawDay() {
    return random.nextInt(20) == 0
        ? LATE_DAY.plusDays(random.nextInt(30))
        : FIRST_DAY.plusDays(random.nextInt(1_400));
  }

  private String drawPhone() {
    return random.nextInt(10, 35) + "-555-" + random.nextInt(1_000, 10_000);
  }

  private Object drawComment() {
    return drawItem(
        "plain", "requests are special", "special new requests", "Customer has Complaints");
  }

  private BigDecimal drawCents(int minCents, int endCents) {
    return BigDecimal.valueOf(random.nextInt(minCents, endCents), 2);
  }

  private Object drawItem(Object... items) {
    return items[random.nextInt(items.length)];
  }
}
