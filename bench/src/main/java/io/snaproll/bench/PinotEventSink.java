package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.snaproll.bench.Orders.Order;
import io.snaproll.bench.Orders.Refund;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Appends orders and refunds to the Kafka topic of Pinot's table, with their days already computed.
 * Pinot has no snapshots: the number of rows acknowledged so far stands in for the id, and is
 * visible once the table has consumed as many. Thread-safe.
 */
final class PinotEventSink implements EventSink {
  static final String REFUND_STATE = "REFUND";

  /** Each poll is a query that competes with the tiles. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final ApiClient gateway;
  private final VisibilityPoller poller;
  private final AtomicLong acknowledgedRowCount = new AtomicLong();

  PinotEventSink(ApiClient gateway, ApiClient broker) {
    this.gateway = gateway;
    poller =
        new VisibilityPoller(
            POLL_INTERVAL,
            () ->
                broker
                    .callJson(0, "POST", "/query/sql", PinotQueries.ROW_COUNT_REQUEST)
                    .at("/resultTable/rows/0/0")
                    .asLong(0));
  }

  @Override
  public Request encodeEvents(EventEncoder encoder, long[] events) {
    Orders orders = (Orders) encoder;
    StringBuilder lines = new StringBuilder();
    int refundCount = 0;
    for (long event : events) {
      int version = Orders.getVersion(event);
      Order order = orders.computeOrder(Orders.getOrderIndex(event), version);
      startLine(lines, orders.computeOrderId(event), order.state().name(), order, order.getDay());
      lines.append(",\"version\":").append(version);
      lines.append(",\"gross_cents\":").append(order.amountCents());
      lines.append(",\"refund_cents\":").append(order.refundCents());
      lines
          .append(",\"net_cents\":")
          .append(order.amountCents() - order.refundCents())
          .append("}\n");
      Refund refund = order.refund();
      if (refund != null) {
        refundCount++;
        startLine(lines, orders.computeRefundId(event), REFUND_STATE, order, refund.getDay());
        lines.append(",\"version\":1,\"reason\":").append(refund.reason());
        lines.append(",\"refund_cents\":").append(refund.amountCents()).append("}\n");
      }
    }
    byte[] body = lines.toString().getBytes(US_ASCII);
    int rowCount = events.length + refundCount;
    return requestId -> {
      int retryCount = gateway.postEvents(0, Long.toString(requestId), body).retryCount();
      return new Commit(acknowledgedRowCount.addAndGet(rowCount), retryCount);
    };
  }

  private static void startLine(StringBuilder lines, UUID id, String state, Order order, int day) {
    lines.append(id).append("\t{\"id\":\"").append(id).append("\",\"state\":\"").append(state);
    lines.append("\",\"seller_id\":").append(order.sellerId());
    lines.append(",\"currency\":").append(order.currency()).append(",\"day\":").append(day);
  }

  @Override
  public void awaitVisibility(long requestId, long snapshotId) throws InterruptedException {
    poller.awaitVisibility(snapshotId);
  }
}
