package io.snaproll.bench;

import java.util.List;
import java.util.SplittableRandom;

/**
 * What a workload sends and asks, and the model that knows the answers.
 *
 * @param requiresFreshness whether a step with tiles also fails by its visible p99
 * @param dimensionRowCount the rows of sellers, products and rates that precede the history's
 *     events
 */
record Dataset(
    Marketplace marketplace,
    String schema,
    List<View> views,
    EventEncoder encoder,
    EventSequence generator,
    int dimensionRowCount,
    int historyEventCount,
    TileDistribution tiles,
    AnswerModel model,
    boolean requiresFreshness) {

  static String readStandardSchema() {
    return ProcessGroup.readResource("/marketplace.sql");
  }

  static String readNormalizedSchema() {
    return ProcessGroup.readResource("/normalized.sql");
  }

  static Dataset createStandard(
      Marketplace marketplace, HistorySize history, SplittableRandom random) {
    Orders orders = new Orders(random.nextLong(), marketplace, history);
    return new Dataset(
        marketplace,
        readStandardSchema(),
        List.of(View.SELLER_DAILY_REVENUE, View.SELLER_DAILY_REFUNDS),
        orders,
        new EventGenerator(random.split(), history),
        0,
        history.countOrders(),
        TileMix.STANDARD,
        new Model(orders),
        false);
  }

  static Dataset createNormalized(
      Marketplace marketplace,
      int productCount,
      int historyEventCount,
      List<View> views,
      SplittableRandom random) {
    int historyOrderCount = NormalizedGenerator.estimateOrderCount(historyEventCount);
    var rows = new NormalizedRows(random.nextLong(), marketplace, productCount, historyOrderCount);
    return new Dataset(
        marketplace,
        View.removeOtherViews(readNormalizedSchema(), views),
        views,
        new NormalizedEncoder(rows),
        new NormalizedGenerator(rows, random.split(), System::nanoTime),
        rows.countDimensionRows(),
        historyEventCount,
        new NormalizedTileMix(views),
        new NormalizedModel(rows, views),
        true);
  }

  /** The query that shows a snapshot to be visible. All views share their snapshots. */
  String formatProbeTarget() {
    return formatProbeTarget(marketplace, views);
  }

  static String formatProbeTarget(Marketplace marketplace, List<View> views) {
    return views.contains(View.SELLER_DAILY_REVENUE)
        ? Tile.formatProbeTarget(marketplace)
        : "/v1/rollups/%s?seller_id=%d&limit=1"
            .formatted(views.getFirst(), marketplace.getLeastReadSellerId());
  }
}
