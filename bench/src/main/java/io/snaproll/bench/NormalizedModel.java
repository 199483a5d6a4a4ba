package io.snaproll.bench;

import static io.snaproll.bench.Dimension.CATEGORY;
import static io.snaproll.bench.Dimension.CURRENCY;
import static io.snaproll.bench.Dimension.DAY;
import static io.snaproll.bench.Dimension.PRODUCT;
import static io.snaproll.bench.Dimension.REASON;
import static io.snaproll.bench.Dimension.REGION;
import static io.snaproll.bench.Dimension.SELLER;
import static io.snaproll.bench.Dimension.TIER;

import io.snaproll.bench.NormalizedRows.Item;
import io.snaproll.bench.NormalizedRows.Order;
import io.snaproll.bench.Orders.Refund;
import io.snaproll.bench.Orders.State;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The model of the normalized schema. It joins nothing incrementally: when any row of an order
 * changes, it subtracts all that the order contributed and adds all that it contributes now. The
 * views of regions and categories are recomputed for each check. Rates never change, and count as
 * applied from the start. Not thread-safe.
 */
final class NormalizedModel implements AnswerModel {
  private static final long RATE_DIVISOR = Math.powExact(10L, NormalizedRows.RATE_SCALE);
  private static final long DAY_AND_CURRENCY = Dimension.combineMasks(List.of(DAY, CURRENCY));

  /** What the models of all processes of a distributed run have in common. */
  private static final class SharedState {
    final RowVersions dimensionVersions = new RowVersions();
    final ViewModel revenue = new ViewModel(View.SELLER_DAILY_REVENUE);
    final ViewModel refunds = new ViewModel(View.SELLER_DAILY_REFUNDS);
    final ViewModel usd = new ViewModel(View.SELLER_DAILY_USD);
    final ViewModel buyers = new ViewModel(View.SELLER_DAILY_BUYERS);
    final ViewModel orderValues = new ViewModel(View.SELLER_DAILY_ORDER_VALUES);
    final ViewModel productSales = new ViewModel(View.SELLER_PRODUCT_SALES);
    final Long2ObjectOpenHashMap<IntMultiset> buyersByGroup = new Long2ObjectOpenHashMap<>();
    final Long2ObjectOpenHashMap<IntMultiset> amountsByGroup = new Long2ObjectOpenHashMap<>();
  }

  private final NormalizedRows rows;
  private final List<View> views;
  private final RowVersions orderVersions = new RowVersions();
  private final SharedState shared;

  NormalizedModel(NormalizedRows rows, List<View> views) {
    this(rows, views, new SharedState());
  }

  private NormalizedModel(NormalizedRows rows, List<View> views, SharedState shared) {
    this.rows = rows;
    this.views = views;
    this.shared = shared;
  }

  /** Returns a model that applies the orders of {@code otherRows} to the same views. */
  NormalizedModel shareViews(NormalizedRows otherRows) {
    return new NormalizedModel(otherRows, views, shared);
  }

  @Override
  public void applyEvents(long[] events) {
    int index = 0;
    while (index < events.length) {
      int orderIndex = RowEvent.findOrderIndex(events[index]);
      if (orderIndex < 0) {
        shared.dimensionVersions.applyEvent(events[index++]);
        continue;
      }
      int previousState = orderVersions.getOrderState(orderIndex);
      while (index < events.length && RowEvent.findOrderIndex(events[index]) == orderIndex) {
        orderVersions.applyEvent(events[index++]);
      }
      addOrder(orderIndex, orderVersions.getOrderState(orderIndex), 1);
      addOrder(orderIndex, previousState, -1);
    }
  }

  private void addOrder(int orderIndex, int orderState, int sign) {
    int version = RowVersions.getOrderVersion(orderState);
    if (version == 0 || rows.isDelete(orderIndex, version)) {
      return;
    }
    Order order = rows.computeOrder(orderIndex, version);
    long refundCents = addRefunds(orderIndex, order, RowVersions.getRefundBits(orderState), sign);
    if (order.state() == State.CANCELLED) {
      return;
    }
    long key = Dimension.packKey(order.sellerId(), order.getDay(), order.currency());
    long cents = order.amountCents();
    shared.revenue.addToGroup(
        key, sign, sign * cents, sign * refundCents, sign * (cents - refundCents));
    addOrderValue(key, Math.toIntExact(cents), sign);

    long dayKey = Dimension.packKey(order.sellerId(), order.getDay(), 0);
    long rate = rows.computeUnscaledRate(order.currency(), order.getDay());
    shared.usd.addToGroup(dayKey, sign * ((cents * rate + RATE_DIVISOR / 2) / RATE_DIVISOR));
    IntMultiset buyerIds = shared.buyersByGroup.computeIfAbsent(dayKey, _ -> new IntMultiset());
    shared.buyers.addToGroup(dayKey, buyerIds.addValue(order.buyerId(), sign));

    for (int lineNumber = 1; lineNumber <= NormalizedRows.MAX_ITEM_COUNT; lineNumber++) {
      int itemVersion = RowVersions.getItemVersion(orderState, lineNumber);
      if (itemVersion > 0 && !rows.isDelete(orderIndex, itemVersion)) {
        Item item = rows.computeItem(orderIndex, lineNumber, itemVersion);
        shared.productSales.addToGroup(
            key | PRODUCT.pack(item.productId()),
            (long) sign * item.quantity(),
            sign * item.amountCents());
      }
    }
  }

  /** Returns the sum of the refunds. */
  private long addRefunds(int orderIndex, Order order, int refundBits, int sign) {
    long totalCents = 0;
    for (int bits = refundBits; bits != 0; bits &= bits - 1) {
      Refund refund = rows.computeRefund(orderIndex, Integer.numberOfTrailingZeros(bits));
      long key = Dimension.packKey(order.sellerId(), refund.getDay(), order.currency());
      shared.refunds.addToGroup(
          key | REASON.pack(refund.reason()), sign, sign * refund.amountCents());
      totalCents += refund.amountCents();
    }
    return totalCents;
  }

  private void addOrderValue(long key, int cents, int sign) {
    IntMultiset amounts = shared.amountsByGroup.computeIfAbsent(key, _ -> new IntMultiset());
    long previousMaximum = shared.orderValues.getStoredValue(key, 2);
    boolean isRemoved = amounts.addValue(cents, sign) < 0;
    long maximum =
        isRemoved && cents == previousMaximum
            ? amounts.findMaximum()
            : Math.max(previousMaximum, cents);
    shared.orderValues.addToGroup(key, sign, (long) sign * cents, maximum - previousMaximum);
  }

  @Override
  public List<ViewModel> getViews() {
    Marketplace marketplace = rows.marketplace;
    return views.stream()
        .map(
            view ->
                computeView(view, marketplace.getFirstDay(), marketplace.getLastDay(), _ -> true))
        .toList();
  }

  @Override
  public List<List<@Nullable Object>> computeRows(Tile tile) {
    return computeView(
            tile.type().view,
            tile.firstDay(),
            tile.lastDay(),
            category -> category == tile.category())
        .computeRows(tile);
  }

  /** The result may lack the groups of other days and categories. */
  private ViewModel computeView(View view, int firstDay, int lastDay, IntPredicate categories) {
    return switch (view) {
      case SELLER_DAILY_REVENUE -> shared.revenue;
      case SELLER_DAILY_REFUNDS -> shared.refunds;
      case SELLER_DAILY_USD -> shared.usd;
      case SELLER_DAILY_BUYERS -> shared.buyers;
      case SELLER_DAILY_ORDER_VALUES -> shared.orderValues;
      case SELLER_PRODUCT_SALES -> shared.productSales;
      case REGION_DAILY_REVENUE -> computeRegions(firstDay, lastDay);
      case CATEGORY_DAILY_SALES -> computeCategories(firstDay, lastDay, categories);
    };
  }

  private ViewModel computeRegions(int firstDay, int lastDay) {
    ViewModel regions = new ViewModel(View.REGION_DAILY_REVENUE);
    shared.revenue.readStoredGroups(
        firstDay,
        lastDay,
        (key, measures) -> {
          int sellerId = SELLER.unpack(key);
          int version = shared.dimensionVersions.getSellerVersion(sellerId);
          if (version > 0) {
            long sellerBits =
                REGION.pack(rows.computeRegion(sellerId, version))
                    | TIER.pack(rows.computeTier(sellerId, version));
            regions.addToGroup(sellerBits | (key & DAY_AND_CURRENCY), measures[0], measures[3]);
          }
        });
    return regions;
  }

  private ViewModel computeCategories(int firstDay, int lastDay, IntPredicate filter) {
    ViewModel categories = new ViewModel(View.CATEGORY_DAILY_SALES);
    shared.productSales.readStoredGroups(
        firstDay,
        lastDay,
        (key, measures) -> {
          int productId = PRODUCT.unpack(key);
          int version = shared.dimensionVersions.getProductVersion(productId);
          int category = rows.computeCategory(productId, version);
          if (version > 0 && filter.test(category)) {
            categories.addToGroup(CATEGORY.pack(category) | (key & DAY_AND_CURRENCY), measures);
          }
        });
    return categories;
  }
}
