package io.snaproll.bench;

import static io.snaproll.bench.Orders.SECONDS_PER_DAY;

import io.snaproll.bench.Orders.Refund;
import io.snaproll.bench.Orders.State;
import io.snaproll.bench.RowEvent.Table;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Defines every version of every row of the normalized schema as a pure function of the seed and a
 * {@link RowEvent}, as {@link Orders} does for the marketplace schema. An order, its items and its
 * refunds share one sequence of versions: 1 is the purchase, and each later one an {@link
 * Amendment}. Immutable.
 */
final class NormalizedRows {
  static final int MAX_ITEM_COUNT = 3;
  static final int BUYER_COUNT = 20_000_000;
  static final int RATE_SCALE = 6;

  // The three lists are in byte order, so that sorting by index sorts by name.
  static final List<String> REGIONS =
      List.of(
          "africa",
          "benelux",
          "britain",
          "canada",
          "france",
          "germany",
          "india",
          "japan",
          "latin-america",
          "nordics",
          "oceania",
          "united-states");
  static final List<String> TIERS = List.of("basic", "plus", "premium");
  static final List<String> CATEGORIES =
      IntStream.rangeClosed(1, 50).mapToObj("category-%02d"::formatted).toList();

  private static final double REPEAT_BUYER_SHARE = 0.3;
  private static final int MAX_REFUND_DELAY_DAYS = 30;

  /** By currency index. Every order is worth at least one cent after rounding. */
  private static final double[] MEAN_USD_RATES = {1.08, 1.27, 0.0067, 1};

  enum Amendment {
    REFUND,
    PRICE_FIX,
    CANCELLATION,
    SELLER_MOVE,
    DAY_MOVE,
    DELETE
  }

  record Order(
      int sellerId, int buyerId, long epochSecond, int currency, State state, long amountCents) {
    /** The UTC day, in days since 1970-01-01. */
    int getDay() {
      return (int) (epochSecond / SECONDS_PER_DAY);
    }
  }

  record Item(int productId, int quantity, long amountCents) {}

  private record Parties(int sellerId, int buyerId) {}

  /** Separates the random numbers of one row. */
  private enum Purpose {
    VALUES,
    PARTIES,
    SHAPE,
    PRICE
  }

  final Marketplace marketplace;
  final int productCount;
  private final long seed;
  private final long dimensionSeed;
  private final IntToLongFunction dayByOrderIndex;

  /** The first {@code historyOrderCount} orders spread over all days; later ones are today's. */
  NormalizedRows(long seed, Marketplace marketplace, int productCount, int historyOrderCount) {
    this(seed, seed, marketplace, productCount, historyOrderCount);
  }

  /** Instances with one {@code dimensionSeed} have the same sellers, products and rates. */
  NormalizedRows(
      long seed,
      long dimensionSeed,
      Marketplace marketplace,
      int productCount,
      int historyOrderCount) {
    this(
        seed,
        dimensionSeed,
        marketplace,
        productCount,
        orderIndex ->
            orderIndex < historyOrderCount
                ? marketplace.getFirstDay()
                    + (long) orderIndex * marketplace.getDayCount() / historyOrderCount
                : marketplace.getLastDay());
  }

  /** {@code dayByOrderIndex} is a pure function that gives each purchase's day. */
  NormalizedRows(
      long seed, Marketplace marketplace, int productCount, IntToLongFunction dayByOrderIndex) {
    this(seed, seed, marketplace, productCount, dayByOrderIndex);
  }

  private NormalizedRows(
      long seed,
      long dimensionSeed,
      Marketplace marketplace,
      int productCount,
      IntToLongFunction dayByOrderIndex) {
    this.dimensionSeed = HashCommon.murmurHash3(dimensionSeed);
    this.seed = HashCommon.murmurHash3(seed);
    this.marketplace = marketplace;
    this.productCount = productCount;
    this.dayByOrderIndex = dayByOrderIndex;
  }

  /** The rows of sellers, products and rates. */
  int countDimensionRows() {
    return marketplace.getSellerCount()
        + productCount
        + marketplace.getDayCount() * Marketplace.CURRENCIES.size();
  }

  /** Successive versions of a seller change its region and its tier in turn. */
  int computeRegion(int sellerId, int version) {
    int offset = createRandom(Table.SELLERS, sellerId, 0, Purpose.VALUES).nextInt(REGIONS.size());
    return (offset + (version + sellerId) / 2) % REGIONS.size();
  }

  int computeTier(int sellerId, int version) {
    int offset = createRandom(Table.SELLERS, sellerId, 0, Purpose.SHAPE).nextInt(TIERS.size());
    return (offset + (version + sellerId + 1) / 2) % TIERS.size();
  }

  int computeCategory(int productId, int version) {
    return Math.floorMod(
        HashCommon.mix(dimensionSeed + productId) / 2 + version, CATEGORIES.size());
  }

  /** The rate, multiplied by 10 to the power of {@link #RATE_SCALE}. */
  long computeUnscaledRate(int currency, int day) {
    double mean = MEAN_USD_RATES[currency];
    double factor =
        mean == 1
            ? 1
            : createRandom(Table.FX_RATES, day, currency, Purpose.VALUES).nextDouble(0.95, 1.05);
    return Math.round(mean * factor * 1e6);
  }

  int countItems(int orderIndex) {
    return 1 + createRandom(Table.ORDERS, orderIndex, 1, Purpose.SHAPE).nextInt(MAX_ITEM_COUNT);
  }

  /** {@code version} is at least 2. No amendment follows a delete. */
  Amendment computeAmendment(int orderIndex, int version) {
    int percentile = createRandom(Table.ORDERS, orderIndex, version, Purpose.SHAPE).nextInt(100);
    if (percentile < 40) {
      return Amendment.REFUND;
    } else if (percentile < 65) {
      return Amendment.PRICE_FIX;
    } else if (percentile < 85) {
      return Amendment.CANCELLATION;
    } else if (percentile < 90) {
      return Amendment.SELLER_MOVE;
    }
    return percentile < 95 ? Amendment.DAY_MOVE : Amendment.DELETE;
  }

  /** Whether {@code version} deletes the order and its items. */
  boolean isDelete(int orderIndex, int version) {
    return version > 1 && computeAmendment(orderIndex, version) == Amendment.DELETE;
  }

  /** The item whose price the {@link Amendment#PRICE_FIX} of {@code version} changes. */
  int computeFixedLineNumber(int orderIndex, int version) {
    return 1
        + createRandom(Table.ORDERS, orderIndex, version, Purpose.PRICE)
            .nextInt(countItems(orderIndex));
  }

  Order computeOrder(int orderIndex, int version) {
    Parties parties = computeParties(orderIndex);
    SplittableRandom random = createRandom(Table.ORDERS, orderIndex, 1, Purpose.VALUES);
    int sellerId = parties.sellerId();
    int currency = Marketplace.drawCurrency(random, sellerId);
    long epochSecond = Orders.drawTime(random, dayByOrderIndex.applyAsLong(orderIndex));
    State state = State.PLACED;
    long[] itemCents = new long[countItems(orderIndex)];
    for (int index = 0; index < itemCents.length; index++) {
      itemCents[index] = computeItemCents(orderIndex, index + 1, 1);
    }
    for (int amended = 2; amended <= version; amended++) {
      random = createRandom(Table.ORDERS, orderIndex, amended, Purpose.VALUES);
      switch (computeAmendment(orderIndex, amended)) {
        case REFUND -> {}
        case PRICE_FIX -> {
          int lineNumber = computeFixedLineNumber(orderIndex, amended);
          itemCents[lineNumber - 1] = computeItemCents(orderIndex, lineNumber, amended);
        }
        case CANCELLATION -> state = State.CANCELLED;
        case SELLER_MOVE -> {
          sellerId = marketplace.drawOrderSellerId(random);
          currency = Marketplace.drawCurrency(random, sellerId);
        }
        case DAY_MOVE ->
            epochSecond =
                Orders.drawTime(
                    random, marketplace.getLastDay() - random.nextLong(marketplace.getDayCount()));
        case DELETE -> state = State.DELETED;
      }
    }
    long amountCents = 0;
    for (long cents : itemCents) {
      amountCents += cents;
    }
    return new Order(sellerId, parties.buyerId(), epochSecond, currency, state, amountCents);
  }

  /**
   * The products are dealt to the sellers in turn, and an item draws from the catalog of the
   * order's first seller with a probability that is about inverse to the product's rank in it.
   */
  Item computeItem(int orderIndex, int lineNumber, int version) {
    int sellerId = computeParties(orderIndex).sellerId();
    int sellerCount = marketplace.getSellerCount();
    int catalogSize = (productCount - sellerId) / sellerCount + 1;
    SplittableRandom random =
        createRandom(RowEvent.packItem(orderIndex, lineNumber, 1), Purpose.VALUES);
    int rank = Math.min(catalogSize, (int) Math.pow(catalogSize + 1, random.nextDouble())) - 1;
    return new Item(
        sellerId + rank * sellerCount,
        1 + random.nextInt(3),
        computeItemCents(orderIndex, lineNumber, version));
  }

  /** The refund that the {@link Amendment#REFUND} of {@code version} adds. */
  Refund computeRefund(int orderIndex, int version) {
    SplittableRandom random = createRandom(Table.REFUNDS, orderIndex, version, Purpose.VALUES);
    long day = dayByOrderIndex.applyAsLong(orderIndex) + random.nextInt(MAX_REFUND_DELAY_DAYS + 1);
    return new Refund(
        Orders.drawTime(random, Math.min(day, marketplace.getLastDay())),
        random.nextInt(Orders.REFUND_REASONS.size() + 1),
        1 + random.nextLong(computeItemCents(orderIndex, 1, 1)));
  }

  UUID computeOrderId(int orderIndex) {
    return Orders.computeId(seed, orderIndex);
  }

  UUID computeRefundId(long event) {
    return Orders.computeId(seed, event);
  }

  /** A repeated buyer has the seller and the buyer of an earlier order, which keeps Zipf(1). */
  private Parties computeParties(int orderIndex) {
    int index = orderIndex;
    while (true) {
      SplittableRandom random = createRandom(Table.ORDERS, index, 1, Purpose.PARTIES);
      if (index == 0 || random.nextDouble() >= REPEAT_BUYER_SHARE) {
        return new Parties(marketplace.drawOrderSellerId(random), 1 + random.nextInt(BUYER_COUNT));
      }
      index = random.nextInt(index);
    }
  }

  private long computeItemCents(int orderIndex, int lineNumber, int version) {
    return Orders.drawAmount(
        createRandom(RowEvent.packItem(orderIndex, lineNumber, version), Purpose.PRICE));
  }

  private SplittableRandom createRandom(Table table, int index, int version, Purpose purpose) {
    return createRandom(RowEvent.pack(table, index, version), purpose);
  }

  @SuppressWarnings("EnumOrdinal") // Any distinct numbers do.
  private SplittableRandom createRandom(long event, Purpose purpose) {
    long tableSeed = RowEvent.findOrderIndex(event) < 0 ? dimensionSeed : seed;
    return new SplittableRandom(HashCommon.murmurHash3(tableSeed + event) + purpose.ordinal());
  }
}
