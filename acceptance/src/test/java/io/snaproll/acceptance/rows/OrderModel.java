package io.snaproll.acceptance.rows;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;

import io.snaproll.acceptance.harness.ApiClient;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Sends random amendments, moves, deletes and stale events, and computes the current orders. */
final class OrderModel {
  static final int SELLER_COUNT = 5;
  static final Instant FIRST_DAY = Instant.parse("2027-01-04T00:00:00Z");

  /** The default order of a query. */
  static final Comparator<Order> ORDER =
      Comparator.comparingLong(Order::sellerId)
          .thenComparing(Order::time)
          .thenComparing(Order::orderId);

  record Order(
      String orderId, long version, long sellerId, Instant time, long cents, boolean isDeleted) {
    /** Returns the values of {@code order_id, version, seller_id, order_time, amount_cents}. */
    String formatLine() {
      return "%s,%d,%d,%s,%d".formatted(orderId, version, sellerId, time, cents);
    }
  }

  private final SplittableRandom random = new SplittableRandom(3);
  private final Map<String, Order> ordersById = new HashMap<>();

  /** Returns the snapshot. Times are whole minutes of three days, so many are equal. */
  long commitEvents(ApiClient client, int eventCount) {
    return commitOrders(
        client, Stream.generate(this::generateEvent).limit(eventCount).toArray(String[]::new));
  }

  private String generateEvent() {
    Order order =
        new Order(
            "o-" + random.nextInt(12_000),
            random.nextInt(6),
            random.nextBoolean() ? 0 : random.nextInt(SELLER_COUNT),
            FIRST_DAY.plusSeconds(60L * random.nextInt(3 * 24 * 60)),
            random.nextInt(10_000),
            random.nextInt(8) == 0);
    ordersById.merge(
        order.orderId,
        order,
        (old, _) ->
            order.version < old.version || (order.version == old.version && old.isDeleted)
                ? old
                : order);
    return order.isDeleted
        ? formatDelete(order.orderId, order.version)
        : formatOrder(
            order.orderId,
            order.version,
            order.sellerId,
            order.time.toString(),
            "USD",
            order.cents,
            0);
  }

  List<Order> listOrders() {
    return ordersById.values().stream().filter(order -> !order.isDeleted).sorted(ORDER).toList();
  }
}
