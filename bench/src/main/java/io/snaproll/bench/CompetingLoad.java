package io.snaproll.bench;

import io.netty.handler.ssl.SslContext;
import io.snaproll.bench.AnalystLoad.Operation;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Analysts who repeat scans, exports and SQL without a pause, and one seller who floods tiles. Only
 * their outcomes are counted. Used by the main thread.
 */
final class CompetingLoad implements AutoCloseable {
  private static final int ANALYST_COUNT = 8;
  private static final int FLOOD_CONNECTION_COUNT = 512;

  private final QueryLoad flood;
  private final AnalystLoad analysts;

  /** Starts the load. The seller offers {@code floodRate} tiles a second. */
  CompetingLoad(
      ClusterEndpoints endpoints, Marketplace marketplace, int floodRate, RunMonitor monitor)
      throws InterruptedException {
    var settings =
        new SessionGroup.Settings(
            new SingleSellerServer(endpoints, marketplace.getLeastReadSellerId()),
            marketplace,
            TileMix.SELLER_SERIES,
            SessionGroup.Routing.RANDOM,
            SessionGroup.Sampling.SPARSE,
            (_, _, _) -> {},
            monitor);
    flood = new QueryLoad(settings, 1, FLOOD_CONNECTION_COUNT, new SplittableRandom());
    flood.start(floodRate, Duration.ofDays(1), 0);
    analysts =
        new AnalystLoad(
            endpoints,
            marketplace,
            ANALYST_COUNT,
            List.of(Operation.SCAN, Operation.EXPORT, Operation.SQL),
            monitor);
  }

  String formatReport() {
    QueryStats stats = flood.takeStats();
    return "%s; flood: %,d answered, %,d refused, %,d timed out or failed"
        .formatted(
            analysts.formatReport(), stats.answeredCount, stats.refusedCount, stats.failedCount);
  }

  @Override
  public void close() {
    analysts.close();
    flood.cancel();
    flood.close();
  }

  private record SingleSellerServer(ClusterEndpoints endpoints, int sellerId)
      implements TileServer {
    @Override
    public List<URI> getTileUrls() {
      return endpoints.servingUrls();
    }

    @Override
    public SslContext getTlsContext() {
      return endpoints.credentials().http1Context();
    }

    @Override
    public TileConnection createConnection(URI tileUrl, ConnectionPool pool) {
      return new SerialConnection(pool, new HttpTileCodec(tileUrl, endpoints::chooseToken));
    }

    @Override
    public Tile substituteTile(Tile tile) {
      return new Tile(
          tile.type(), new int[] {sellerId}, tile.firstDay(), tile.lastDay(), tile.currency());
    }
  }
}
