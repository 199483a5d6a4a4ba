package io.snaproll.bench;

import static io.snaproll.bench.Dimension.REASON;

import io.snaproll.bench.Orders.Order;
import io.snaproll.bench.Orders.Refund;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The model of the marketplace schema. The state of an order is one byte: a bit for each version
 * that has arrived. A {@link DenseHistory} counts as applied from the start. Not thread-safe.
 */
final class Model implements AnswerModel {

  private final Orders orders;
  private final BytePerOrder appliedVersions;
  private final ViewModel revenue;
  private final ViewModel refunds;

  Model(Orders orders) {
    this(
        orders, new ViewModel(View.SELLER_DAILY_REVENUE), new ViewModel(View.SELLER_DAILY_REFUNDS));
  }

  private Model(Orders orders, ViewModel revenue, ViewModel refunds) {
    this.orders = orders;
    this.revenue = revenue;
    this.refunds = refunds;
    appliedVersions = new BytePerOrder(orders.getHistorySize());
    orders.createDenseHistory().ifPresent(revenue::addDenseHistory);
  }

  /** Returns a model that applies the events of {@code otherOrders} to the same views. */
  Model shareViews(Orders otherOrders) {
    return new Model(otherOrders, revenue, refunds);
  }

  /** Encodes a reference's rows of the revenue view as the HTTP API would. */
  static byte[] encodeAnswer(long snapshotId, List<Dimension> groupBy, List<?> rows) {
    List<String> columns =
        ViewModel.listColumnNames(groupBy, View.SELLER_DAILY_REVENUE.measureNames);
    return ApiClient.JSON.writeValueAsBytes(
        Map.of("snapshot_id", snapshotId, "columns", columns, "rows", rows));
  }

  @Override
  public List<ViewModel> getViews() {
    return List.of(revenue, refunds);
  }

  @Override
  public void applyEvents(long[] events) {
    for (long event : events) {
      applyEvent(event);
    }
  }

  void applyEvent(long event) {
    int orderIndex = Orders.getOrderIndex(event);
    int version = Orders.getVersion(event);
    int initialBits = orderIndex < orders.getHistorySize().denseOrderCount() ? 1 : 0;
    int versionBits = appliedVersions.get(orderIndex) | initialBits;
    int versionBit = 1 << (version - 1);
    if ((versionBits & versionBit) != 0) {
      return;
    }
    appliedVersions.set(orderIndex, versionBits | versionBit);
    Order order = orders.computeOrder(orderIndex, version);
    int currentVersion = Integer.SIZE - Integer.numberOfLeadingZeros(versionBits);
    if (version > currentVersion) {
      if (currentVersion > 0) {
        addRevenue(orders.computeOrder(orderIndex, currentVersion), -1);
      }
      addRevenue(order, 1);
    }
    Refund refund = order.refund();
    if (refund != null) {
      long key = Dimension.packKey(order.sellerId(), refund.getDay(), order.currency());
      refunds.addToGroup(key | REASON.pack(refund.reason()), 1, refund.amountCents());
    }
  }

  private void addRevenue(Order order, long sign) {
    if (order.state() == Orders.State.PLACED) {
      revenue.addToGroup(
          Dimension.packKey(order.sellerId(), order.getDay(), order.currency()),
          sign,
          sign * order.amountCents(),
          sign * order.refundCents(),
          sign * (order.amountCents() - order.refundCents()));
    }
  }

  @Override
  public List<List<@Nullable Object>> computeRows(Tile tile) {
    return revenue.computeRows(tile);
  }
}
