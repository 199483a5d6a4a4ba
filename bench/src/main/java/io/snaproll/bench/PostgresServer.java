package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The reference database: PostgreSQL with rollup tables that each commit maintains. It pays only
 * for what a run needs. The standard mix gets precomputed top sellers of the last week, whatever
 * range a tile drew; {@link TileMix#WEEKLY_TOP_SELLERS} gets an index by day; ingest alone gets
 * neither.
 */
final class PostgresServer implements Server, TileServer {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);
  private static final int HISTORY_REQUEST_COUNT = 4;
  private static final int READ_ONLY_CONNECTION_COUNT = 36;
  private static final int WRITER_COUNT = 4;

  /** More readers leave the writers too small a share of the cores. */
  private static final int CONNECTION_COUNT = 12;

  /**
   * A writer that waits for a row lock keeps dead rows from being pruned, which slows the tiles.
   */
  private static final int SCHEDULED_WRITER_COUNT = 2;

  private static final String DAY_INDEX =
      "CREATE INDEX ON seller_daily_revenue (currency, day, seller_id)"
          + " INCLUDE (order_count, gross_cents, refund_cents)";

  private final PostgresProcess process;
  private final PostgresClient client;
  private final boolean isTopPrecomputed;
  private final boolean hasDayIndex;
  private final int lastDay;
  private final int weekFirstDay;

  PostgresServer(
      PostgresProcess process, Marketplace marketplace, TileMix tileMix, boolean hasTiles) {
    this.process = process;
    client =
        new PostgresClient(process.url(), hasTiles ? SCHEDULED_WRITER_COUNT : Integer.MAX_VALUE);
    isTopPrecomputed = hasTiles && tileMix == TileMix.STANDARD;
    hasDayIndex = hasTiles && tileMix == TileMix.WEEKLY_TOP_SELLERS;
    lastDay = marketplace.getLastDay();
    weekFirstDay = isTopPrecomputed ? lastDay - TileMix.DAYS_PER_WEEK + 1 : Integer.MAX_VALUE;
  }

  @Override
  public EventSink getEventSink() {
    return client;
  }

  @Override
  public void loadHistory(Workload workload, PrintWriter out)
      throws IOException, InterruptedException {
    workload.monitor.requireWithin(READY_TIMEOUT, "PostgreSQL is ready", client::isReady);
    client.executeScript(ProcessGroup.readResource("/postgres/history.sql"));
    out.println(workload.loadHistory(HISTORY_REQUEST_COUNT, out));
    long startNanos = System.nanoTime();
    client.executeScript(
        ProcessGroup.readResource("/postgres/rollups.sql")
            .replace(":week_first_day", Integer.toString(weekFirstDay)));
    if (hasDayIndex) {
      client.executeScript(DAY_INDEX);
    }
    client.executeScript("VACUUM (FREEZE, ANALYZE)");
    client.executeScript("CHECKPOINT");
    out.printf("indexes and rollups built in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
  }

  @Override
  public List<URI> getTileUrls() {
    return List.of(process.url());
  }

  @Override
  public TileServer getTileServer() {
    return this;
  }

  @Override
  public TileConnection createConnection(URI tileUrl, ConnectionPool pool) {
    return new SerialConnection(pool, new PostgresTileCodec(isTopPrecomputed));
  }

  @Override
  public Tile substituteTile(Tile tile) {
    return isTopPrecomputed && tile.type() == TileType.TOP_SELLERS
        ? new Tile(tile.type(), tile.sellerIds(), weekFirstDay, lastDay, tile.currency())
        : tile;
  }

  @Override
  public int getDefaultConnectionCount(int eventRate) {
    return eventRate == 0 ? READ_ONLY_CONNECTION_COUNT : CONNECTION_COUNT;
  }

  @Override
  public int getDefaultWriterCount(int eventsPerRequest) {
    return WRITER_COUNT;
  }

  @Override
  public Map<String, Long> readCpuNanos() {
    return Map.of("postgres", process.readCpuNanos());
  }

  @Override
  public void checkFinalState(Workload workload, PrintWriter out) throws InterruptedException {
    out.println(workload.checkFinalState(this::exportSlice));
  }

  private List<String> exportSlice(FinalStateCheck.Slice slice) throws InterruptedException {
    ViewModel view = slice.view();
    List<String> columnNames = view.getColumnNames(view.getDimensions());
    String sql =
        "SELECT %s FROM %s WHERE seller_id BETWEEN ? AND ? AND %s > 0 ORDER BY 1, 2, 3, 4"
            .formatted(
                String.join(", ", columnNames).replace("net_cents", "gross_cents - refund_cents"),
                view.getName(),
                columnNames.get(view.getDimensions().size()));
    return FinalStateCheck.formatCsvLines(
        view,
        client.queryRows(sql, slice.minSellerId(), slice.maxSellerId()).stream()
            .map(row -> Dimension.decodeRow(view.getDimensions(), row))
            .iterator());
  }

  @Override
  public void close() {
    client.close();
  }
}
