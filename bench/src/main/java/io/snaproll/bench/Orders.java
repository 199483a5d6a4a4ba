package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Defines every version of every order as a pure function of the seed, the order's index and the
 * version. An event is therefore one {@code long}, no row is ever stored, and two events with the
 * same key and version are always identical. Immutable.
 */
final class Orders implements EventEncoder {
  /** One bit for each version fits a byte. */
  static final int MAX_VERSION = Byte.SIZE;

  /** In byte order. The index after the last one stands for NULL, which sorts last. */
  static final List<String> REFUND_REASONS = List.of("damaged", "late", "returned");

  static final int SECONDS_PER_DAY = 86_400;
  private static final ZoneId REFUND_ZONE = ZoneId.of("America/New_York");
  private static final long REFUND_ID_BIT = 1L << 62;

  /** One version of an order, with the refund payment that it adds, if any. */
  record Order(
      int sellerId,
      long epochSecond,
      int currency,
      State state,
      long amountCents,
      long refundCents,
      @Nullable Refund refund) {
    /** The day of the revenue view, in days since 1970-01-01. */
    int getDay() {
      return (int) (epochSecond / SECONDS_PER_DAY);
    }
  }

  /** The columns of a refund that are not copied from its order. */
  record Refund(long epochSecond, int reason, long amountCents) {
    /** The day of the refunds view, in days since 1970-01-01. */
    int getDay() {
      return (int)
          LocalDate.ofInstant(Instant.ofEpochSecond(epochSecond), REFUND_ZONE).toEpochDay();
    }
  }

  enum State {
    PLACED,
    CANCELLED,
    DELETED
  }

  private final long seed;
  private final Marketplace marketplace;
  private final HistorySize history;

  /** The orders of {@code history} spread over all days; later ones are today's. */
  Orders(long seed, Marketplace marketplace, HistorySize history) {
    this.seed = HashCommon.murmurHash3(seed);
    this.marketplace = marketplace;
    this.history = history;
  }

  HistorySize getHistorySize() {
    return history;
  }

  Optional<DenseHistory> createDenseHistory() {
    return history.denseOrderCount() == 0
        ? Optional.empty()
        : Optional.of(new DenseHistory(this, marketplace));
  }

  static long packEvent(int orderIndex, int version) {
    return (long) orderIndex << Byte.SIZE | version;
  }

  static int getOrderIndex(long event) {
    return (int) (event >>> Byte.SIZE);
  }

  static int getVersion(long event) {
    return (int) (event & 0xff);
  }

  Order computeOrder(int orderIndex, int version) {
    return version == 1
        ? createOrder(orderIndex)
        : amendOrder(computeOrder(orderIndex, version - 1), createRandom(orderIndex, version));
  }

  /** The first version of the dense history's order of {@code sellerId} on {@code day}. */
  Order computeDenseOrder(int sellerId, int day) {
    int orderIndex =
        (day - marketplace.getFirstDay()) * marketplace.getSellerCount() + sellerId - 1;
    return drawOrder(createRandom(orderIndex, 1), sellerId, day);
  }

  private SplittableRandom createRandom(int orderIndex, int version) {
    return new SplittableRandom(HashCommon.murmurHash3(seed + packEvent(orderIndex, version)));
  }

  private Order createOrder(int orderIndex) {
    long skewedIndex = (long) orderIndex - history.denseOrderCount();
    if (skewedIndex < 0) {
      int sellerCount = marketplace.getSellerCount();
      return computeDenseOrder(
          orderIndex % sellerCount + 1, marketplace.getFirstDay() + orderIndex / sellerCount);
    }
    long day =
        skewedIndex < history.skewedOrderCount()
            ? marketplace.getFirstDay()
                + skewedIndex * marketplace.getDayCount() / history.skewedOrderCount()
            : marketplace.getLastDay();
    SplittableRandom random = createRandom(orderIndex, 1);
    return drawOrder(random, marketplace.drawOrderSellerId(random), day);
  }

  private static Order drawOrder(SplittableRandom random, int sellerId, long day) {
    int currency = Marketplace.drawCurrency(random, sellerId);
    return new Order(
        sellerId, drawTime(random, day), currency, State.PLACED, drawAmount(random), 0, null);
  }

  /** An amendment of a deleted order brings the row back, as its higher version requires. */
  private Order amendOrder(Order previous, SplittableRandom random) {
    int sellerId = previous.sellerId();
    long epochSecond = previous.epochSecond();
    int currency = previous.currency();
    State state = previous.state() == State.DELETED ? State.PLACED : previous.state();
    long amountCents = previous.amountCents();
    long refundCents = previous.refundCents();
    Refund refund = null;
    int percentile = random.nextInt(100);
    if (percentile < 30) {
      amountCents = refundCents + drawAmount(random);
    } else if (percentile < 65) {
      refund = drawRefund(previous, random);
      refundCents += refund.amountCents();
    } else if (percentile < 80) {
      state = State.CANCELLED;
    } else if (percentile < 87) {
      sellerId = marketplace.drawOrderSellerId(random);
      currency = Marketplace.drawCurrency(random, sellerId);
    } else if (percentile < 94) {
      epochSecond = drawTime(random, drawDaySince(random, marketplace.getFirstDay()));
    } else {
      state = State.DELETED;
    }
    return new Order(sellerId, epochSecond, currency, state, amountCents, refundCents, refund);
  }

  private Refund drawRefund(Order order, SplittableRandom random) {
    long day =
        random.nextInt(10) == 0 ? drawDaySince(random, order.getDay()) : marketplace.getLastDay();
    long remainingCents = order.amountCents() - order.refundCents();
    return new Refund(
        drawTime(random, day),
        random.nextInt(REFUND_REASONS.size() + 1),
        random.nextBoolean() ? remainingCents : random.nextLong(remainingCents + 1));
  }

  private long drawDaySince(SplittableRandom random, long firstDay) {
    return random.nextLong(firstDay, marketplace.getLastDay() + 1L);
  }

  static long drawTime(SplittableRandom random, long day) {
    return day * SECONDS_PER_DAY + random.nextInt(SECONDS_PER_DAY);
  }

  static long drawAmount(SplittableRandom random) {
    return 100 + random.nextLong(500L << random.nextInt(8));
  }

  @Override
  public byte[] encodeEvents(long[] events) {
    StringBuilder json = new StringBuilder(events.length * 230);
    for (long event : events) {
      Order order = computeOrder(getOrderIndex(event), getVersion(event));
      String orderId = computeOrderId(event).toString();
      json.append("{\"_table\":\"orders\",\"order_id\":\"").append(orderId);
      json.append("\",\"version\":").append(getVersion(event));
      if (order.state() == State.DELETED) {
        json.append(",\"_deleted\":true}\n");
        continue;
      }
      appendDimensions(json, order, "order_time", order.epochSecond());
      json.append(",\"status\":")
          .append(order.state() == State.PLACED ? "\"placed\"" : "\"cancelled\"");
      json.append(",\"amount_cents\":").append(order.amountCents());
      json.append(",\"refund_cents\":").append(order.refundCents()).append("}\n");
      Refund refund = order.refund();
      if (refund != null) {
        json.append("{\"_table\":\"refunds\",\"refund_id\":\"");
        json.append(computeRefundId(event));
        json.append("\",\"version\":1,\"order_id\":\"").append(orderId).append('"');
        appendDimensions(json, order, "refund_time", refund.epochSecond());
        String reason = getReasonName(refund.reason());
        json.append(",\"reason\":").append(reason == null ? "null" : '"' + reason + '"');
        json.append(",\"amount_cents\":").append(refund.amountCents()).append("}\n");
      }
    }
    return json.toString().getBytes(US_ASCII);
  }

  static @Nullable String getReasonName(int reason) {
    return reason < REFUND_REASONS.size() ? REFUND_REASONS.get(reason) : null;
  }

  private static void appendDimensions(
      StringBuilder json, Order order, String timeColumn, long epochSecond) {
    json.append(",\"seller_id\":").append(order.sellerId());
    json.append(",\"").append(timeColumn).append("\":\"");
    json.append(Instant.ofEpochSecond(epochSecond));
    json.append("\",\"currency\":\"").append(Marketplace.CURRENCIES.get(order.currency()));
    json.append('"');
  }

  UUID computeOrderId(long event) {
    return computeId(seed, getOrderIndex(event));
  }

  UUID computeRefundId(long event) {
    return computeId(seed, event | REFUND_ID_BIT);
  }

  /** The MurmurHash3 finalizer is a bijection, so distinct indexes get distinct random ids. */
  static UUID computeId(long seed, long index) {
    long highBits = HashCommon.murmurHash3(~seed + index);
    return new UUID(highBits, HashCommon.murmurHash3(highBits ^ seed));
  }
}
