package io.snaproll.bench;

import io.snaproll.bench.NormalizedRows.Amendment;
import io.snaproll.bench.RowEvent.Table;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the rows of the normalized workload. The history starts with all sellers, products and
 * rates. Of every 102 later rows, 88 are new orders with their items, 12 are amendments, one is a
 * duplicate, and one arrives after a later amendment of its order. The rows of one purchase or
 * amendment share a request, which may therefore be a few rows longer than requested; the next one
 * is shorter by as many. Thread-safe.
 */
final class NormalizedGenerator implements EventSequence {
  private static final int NEW_ROW_WEIGHT = 88;
  private static final int AMENDED_ROW_WEIGHT = 12;
  private static final int TOTAL_WEIGHT = NEW_ROW_WEIGHT + AMENDED_ROW_WEIGHT + 2;
  private static final int MEAN_ROWS_PER_ORDER = 3;
  private static final int RECENT_ORDER_COUNT = 100_000;
  private static final int DELAYED_ROW_COUNT = 128;
  private static final int PRODUCT_CHANGES_PER_SECOND = 10;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final NormalizedRows rows;
  private final SplittableRandom random;
  private final @Nullable LongSupplier nanoClock;
  private final BytePerOrder amendmentCounts = new BytePerOrder(HistorySize.EMPTY);
  private final Int2IntOpenHashMap changeCountsBySeller = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap changeCountsByProduct = new Int2IntOpenHashMap();
  private final LongArrayFIFOQueue delayedRows = new LongArrayFIFOQueue();
  private final long[] recentRows = new long[1 << 15];
  private final LongArrayList request = new LongArrayList();
  private int dimensionRowCount;
  private int orderCount;
  private long rowCount;
  private long amendedRowCount;
  private long duplicateRowCount;
  private long lateRowCount;
  private int surplusRowCount;
  private long dimensionChangeSecond = Long.MIN_VALUE;
  private boolean amendsUniformly;

  /** Without {@code nanoClock}, which times their changes, it changes no seller and no product. */
  NormalizedGenerator(
      NormalizedRows rows, SplittableRandom random, @Nullable LongSupplier nanoClock) {
    this.rows = rows;
    this.random = random;
    this.nanoClock = nanoClock;
  }

  /** The expected number of new orders among {@code eventCount} rows. */
  static int estimateOrderCount(int eventCount) {
    return (int) ((long) eventCount * NEW_ROW_WEIGHT / TOTAL_WEIGHT / MEAN_ROWS_PER_ORDER);
  }

  @Override
  public synchronized void amendUniformly() {
    amendsUniformly = true;
  }

  @Override
  public synchronized long[] generateHistoryEvents(int count) {
    while (dimensionRowCount < rows.countDimensionRows() && request.size() < count) {
      request.add(createDimensionRow(dimensionRowCount++));
    }
    return fillRequest(count);
  }

  /** The first request of each second also changes one seller and ten products. */
  @Override
  public synchronized long[] generateLiveEvents(int count) {
    long second =
        nanoClock == null
            ? dimensionChangeSecond
            : Math.floorDiv(nanoClock.getAsLong(), NANOS_PER_SECOND);
    if (second != dimensionChangeSecond) {
      dimensionChangeSecond = second;
      changeRow(Table.SELLERS, rows.marketplace.getSellerCount(), changeCountsBySeller);
      for (int index = 0; index < PRODUCT_CHANGES_PER_SECOND; index++) {
        changeRow(Table.PRODUCTS, rows.productCount, changeCountsByProduct);
      }
    }
    return fillRequest(count);
  }

  private long createDimensionRow(int rowIndex) {
    int productIndex = rowIndex - rows.marketplace.getSellerCount();
    if (productIndex < 0) {
      return RowEvent.pack(Table.SELLERS, rowIndex + 1, 1);
    }
    return productIndex < rows.productCount
        ? RowEvent.pack(Table.PRODUCTS, productIndex + 1, 1)
        : RowEvent.pack(Table.FX_RATES, productIndex - rows.productCount, 1);
  }

  private void changeRow(Table table, int maxId, Int2IntOpenHashMap changeCounts) {
    int id = 1 + random.nextInt(maxId);
    request.add(RowEvent.pack(table, id, changeCounts.addTo(id, 1) + 2));
  }

  private long[] fillRequest(int count) {
    int targetCount = Math.max(1, count - surplusRowCount);
    while (request.size() < targetCount) {
      addNextRows();
    }
    surplusRowCount = request.size() - targetCount;
    long[] events = request.toLongArray();
    request.clear();
    return events;
  }

  /** Adds rows of the first kind that is behind its share. */
  private void addNextRows() {
    if ((duplicateRowCount + 1) * TOTAL_WEIGHT <= rowCount) {
      duplicateRowCount++;
      addRow(recentRows[(int) random.nextLong(Math.min(rowCount, recentRows.length))]);
    } else if ((lateRowCount + 1) * TOTAL_WEIGHT <= rowCount && !delayedRows.isEmpty()) {
      lateRowCount++;
      addRow(delayedRows.dequeueLong());
    } else if (amendedRowCount * TOTAL_WEIGHT >= rowCount * AMENDED_ROW_WEIGHT || !amendOrder()) {
      int orderIndex = orderCount;
      orderCount = Math.incrementExact(orderCount);
      listOrderAndItems(orderIndex, 1, this::addRow);
    }
  }

  /** Returns false if the order that it drew can have no further amendment. */
  private boolean amendOrder() {
    int candidateCount =
        amendsUniformly || random.nextBoolean()
            ? orderCount
            : Math.min(orderCount, RECENT_ORDER_COUNT);
    int orderIndex = orderCount - 1 - random.nextInt(candidateCount);
    int version = amendmentCounts.get(orderIndex) + 2;
    if (version > Orders.MAX_VERSION || rows.isDelete(orderIndex, version - 1)) {
      return false;
    }
    if (delayedRows.size() < DELAYED_ROW_COUNT && isSupersededByNext(orderIndex, version)) {
      listAmendedRows(orderIndex, version++, delayedRows::enqueue);
    }
    amendmentCounts.set(orderIndex, version - 1);
    long initialRowCount = rowCount;
    listAmendedRows(orderIndex, version, this::addRow);
    amendedRowCount += rowCount - initialRowCount;
    return true;
  }

  private boolean isSupersededByNext(int orderIndex, int version) {
    return version < Orders.MAX_VERSION
        && !rows.isDelete(orderIndex, version)
        && rows.computeAmendment(orderIndex, version) != Amendment.REFUND
        && rows.computeAmendment(orderIndex, version + 1) != Amendment.REFUND;
  }

  private void listAmendedRows(int orderIndex, int version, LongConsumer consumer) {
    switch (rows.computeAmendment(orderIndex, version)) {
      case REFUND -> consumer.accept(RowEvent.pack(Table.REFUNDS, orderIndex, version));
      case PRICE_FIX -> {
        consumer.accept(RowEvent.pack(Table.ORDERS, orderIndex, version));
        int lineNumber = rows.computeFixedLineNumber(orderIndex, version);
        consumer.accept(RowEvent.packItem(orderIndex, lineNumber, version));
      }
      case CANCELLATION, SELLER_MOVE, DAY_MOVE ->
          consumer.accept(RowEvent.pack(Table.ORDERS, orderIndex, version));
      case DELETE -> listOrderAndItems(orderIndex, version, consumer);
    }
  }

  private void listOrderAndItems(int orderIndex, int version, LongConsumer consumer) {
    consumer.accept(RowEvent.pack(Table.ORDERS, orderIndex, version));
    int itemCount = rows.countItems(orderIndex);
    for (int lineNumber = 1; lineNumber <= itemCount; lineNumber++) {
      consumer.accept(RowEvent.packItem(orderIndex, lineNumber, version));
    }
  }

  private void addRow(long event) {
    recentRows[(int) (rowCount++ % recentRows.length)] = event;
    request.add(event);
  }
}
