package io.snaproll.bench;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DenseHistoryTest {
  private static final int SELLER_COUNT = 6000;
  private static final int DAY_COUNT = 45;

  @Test
  void modelEqualsARecomputeFromTheLastVersionOfEachOrder() {
    Marketplace marketplace = new Marketplace(1, SELLER_COUNT, DAY_COUNT, LocalDate.of(2027, 1, 5));
    HistorySize history = new HistorySize(SELLER_COUNT * DAY_COUNT, 10_000);
    Orders orders = new Orders(2, marketplace, history);
    SplittableRandom random = new SplittableRandom(3);
    EventGenerator generator = new EventGenerator(random.split(), history);
    Model model = new Model(orders);
    Map<Integer, Integer> versionsByOrderIndex = new HashMap<>();
    for (long[] events :
        List.of(
            generator.generateHistoryEvents(history.countOrders()),
            generator.generateLiveEvents(100_000))) {
      for (long event : events) {
        model.applyEvent(event);
        versionsByOrderIndex.merge(
            Orders.getOrderIndex(event), Orders.getVersion(event), Math::max);
      }
    }
    List<Orders.Order> placedOrders =
        versionsByOrderIndex.entrySet().stream()
            .map(entry -> orders.computeOrder(entry.getKey(), entry.getValue()))
            .filter(order -> order.state() == Orders.State.PLACED)
            .toList();

    for (TileType type : TileType.STANDARD) {
      for (int index = 0; index < 5; index++) {
        Tile tile =
            Tile.draw(
                marketplace, random, type, random.nextInt(1, 31), random.nextInt(SELLER_COUNT) + 1);
        assertThat(model.computeRows(tile))
            .as(tile.formatTarget())
            .isEqualTo(recomputeRows(placedOrders, tile));
      }
    }
  }

  private static List<List<@Nullable Object>> recomputeRows(List<Orders.Order> orders, Tile tile) {
    List<Dimension> groupBy = tile.type().getGroupBy();
    boolean isTopSellers = tile.type() == TileType.TOP_SELLERS;
    List<Integer> sellerIds = Arrays.stream(tile.sellerIds()).boxed().toList();
    long keyMask = Dimension.combineMasks(groupBy);
    Map<Long, List<Orders.Order>> ordersByKey = new TreeMap<>();
    for (Orders.Order order : orders) {
      if (order.getDay() >= tile.firstDay()
          && order.getDay() <= tile.lastDay()
          && (sellerIds.isEmpty() || sellerIds.contains(order.sellerId()))
          && (!isTopSellers || order.currency() == tile.currency())) {
        long key = Dimension.packKey(order.sellerId(), order.getDay(), order.currency()) & keyMask;
        ordersByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(order);
      }
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    ordersByKey.forEach(
        (key, group) -> {
          List<@Nullable Object> row = new ArrayList<>();
          groupBy.forEach(dimension -> row.add(dimension.getValue(key)));
          long grossCents = group.stream().mapToLong(Orders.Order::amountCents).sum();
          long refundCents = group.stream().mapToLong(Orders.Order::refundCents).sum();
          row.addAll(
              List.of((long) group.size(), grossCents, refundCents, grossCents - refundCents));
          rows.add(row);
        });
    if (isTopSellers) {
      rows.sort(Comparator.comparingLong(row -> -(Long) requireNonNull(row.getLast())));
      return rows.subList(0, Tile.TOP_SELLER_COUNT);
    }
    return rows;
  }
}
