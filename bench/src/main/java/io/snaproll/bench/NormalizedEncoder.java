package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.snaproll.bench.NormalizedRows.Item;
import io.snaproll.bench.NormalizedRows.Order;
import io.snaproll.bench.Orders.Refund;
import io.snaproll.bench.Orders.State;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;

/** Writes each {@link RowEvent} as one line of JSON, which starts with its table. Immutable. */
record NormalizedEncoder(NormalizedRows rows) implements EventEncoder {
  private static final int ESTIMATED_LINE_LENGTH = 180;
  private static final String DELETE_MARK = ",\"_deleted\":true";

  @Override
  public byte[] encodeEvents(long[] events) {
    StringBuilder json = new StringBuilder(events.length * ESTIMATED_LINE_LENGTH);
    for (long event : events) {
      int index = RowEvent.getIndex(event);
      int version = RowEvent.getVersion(event);
      switch (RowEvent.getTable(event)) {
        case SELLERS -> appendSeller(json, index, version);
        case PRODUCTS -> appendProduct(json, index, version);
        case FX_RATES -> appendRate(json, index);
        case ORDERS -> appendOrder(json, index, version);
        case ORDER_ITEMS -> appendItem(json, index, RowEvent.getLineNumber(event), version);
        case REFUNDS -> appendRefund(json, event);
      }
      json.append("}\n");
    }
    return json.toString().getBytes(US_ASCII);
  }

  private void appendSeller(StringBuilder json, int sellerId, int version) {
    json.append("{\"_table\":\"sellers\",\"seller_id\":").append(sellerId);
    appendNumber(json, "version", version);
    appendText(json, "region", NormalizedRows.REGIONS.get(rows.computeRegion(sellerId, version)));
    appendText(json, "tier", NormalizedRows.TIERS.get(rows.computeTier(sellerId, version)));
  }

  private void appendProduct(StringBuilder json, int productId, int version) {
    json.append("{\"_table\":\"products\",\"product_id\":").append(productId);
    appendNumber(json, "version", version);
    appendText(
        json, "category", NormalizedRows.CATEGORIES.get(rows.computeCategory(productId, version)));
  }

  private void appendRate(StringBuilder json, int rateIndex) {
    int currency = rateIndex % Marketplace.CURRENCIES.size();
    int day = rows.marketplace.getFirstDay() + rateIndex / Marketplace.CURRENCIES.size();
    json.append("{\"_table\":\"fx_rates\"");
    appendText(json, "currency", Marketplace.CURRENCIES.get(currency));
    appendText(json, "day", LocalDate.ofEpochDay(day));
    json.append(",\"version\":1,\"usd_rate\":")
        .append(
            BigDecimal.valueOf(rows.computeUnscaledRate(currency, day), NormalizedRows.RATE_SCALE));
  }

  private void appendOrder(StringBuilder json, int orderIndex, int version) {
    json.append("{\"_table\":\"orders\"");
    appendText(json, "order_id", rows.computeOrderId(orderIndex));
    appendNumber(json, "version", version);
    Order order = rows.computeOrder(orderIndex, version);
    if (order.state() == State.DELETED) {
      json.append(DELETE_MARK);
      return;
    }
    appendNumber(json, "seller_id", order.sellerId());
    appendNumber(json, "buyer_id", order.buyerId());
    appendText(json, "order_time", Instant.ofEpochSecond(order.epochSecond()));
    appendText(json, "currency", Marketplace.CURRENCIES.get(order.currency()));
    appendText(json, "status", order.state() == State.PLACED ? "placed" : "cancelled");
    appendNumber(json, "amount_cents", order.amountCents());
  }

  private void appendItem(StringBuilder json, int orderIndex, int lineNumber, int version) {
    json.append("{\"_table\":\"order_items\"");
    appendText(json, "order_id", rows.computeOrderId(orderIndex));
    appendNumber(json, "line_number", lineNumber);
    appendNumber(json, "version", version);
    if (rows.isDelete(orderIndex, version)) {
      json.append(DELETE_MARK);
      return;
    }
    Item item = rows.computeItem(orderIndex, lineNumber, version);
    appendNumber(json, "product_id", item.productId());
    appendNumber(json, "quantity", item.quantity());
    appendNumber(json, "amount_cents", item.amountCents());
  }

  private void appendRefund(StringBuilder json, long event) {
    int orderIndex = RowEvent.getIndex(event);
    Refund refund = rows.computeRefund(orderIndex, RowEvent.getVersion(event));
    json.append("{\"_table\":\"refunds\"");
    appendText(json, "refund_id", rows.computeRefundId(event));
    appendNumber(json, "version", 1);
    appendText(json, "order_id", rows.computeOrderId(orderIndex));
    appendText(json, "refund_time", Instant.ofEpochSecond(refund.epochSecond()));
    String reason = Orders.getReasonName(refund.reason());
    if (reason == null) {
      json.append(",\"reason\":null");
    } else {
      appendText(json, "reason", reason);
    }
    appendNumber(json, "amount_cents", refund.amountCents());
  }

  private static void appendNumber(StringBuilder json, String columnName, long value) {
    json.append(",\"").append(columnName).append("\":").append(value);
  }

  private static void appendText(StringBuilder json, String columnName, Object value) {
    json.append(",\"").append(columnName).append("\":\"").append(value).append('"');
  }
}
