package io.snaproll.bench;

import java.awt.AWTError;
import java.awt.Desktop;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code snaproll demo}: a local cluster under a light event stream that verifies itself. */
@Command(
    name = "demo",
    description =
        "Streams marketplace events into a local cluster, opens its dashboard and verifies it.",
    showDefaultValues = true,
    sortOptions = false)
final class DemoCommand implements Callable<Integer> {
  private static final int DEMO_CLUSTER_SIZE = 3;
  private static final int HISTORY_EVENT_COUNT = 100_000;
  private static final int HISTORY_EVENTS_PER_REQUEST = 25_000;
  private static final int EVENT_RATE = 200;
  private static final int REQUEST_RATE = 4;
  private static final Duration TILE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration FIRST_VERIFY_DELAY = Duration.ofSeconds(10);
  private static final Duration VERIFY_INTERVAL = Duration.ofSeconds(30);

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(
      names = "--dir",
      description = "Keeps the lake and node data here. Default: a directory removed on exit.")
  private @Nullable Path directory;

  @Option(
      names = "--port",
      description = "HTTP port of the first node; the others follow in steps of 10.",
      converter = Main.PositiveInt.class)
  private int firstPort = 8400;

  @Option(
      names = "--duration",
      description = "Stops after streaming this long, such as 30s. Default: on Ctrl-C.")
  private @Nullable Duration duration;

  @Option(
      names = "--workload",
      description = "The schema: standard, or normalized with joins and views on views.")
  private WorkloadKind workloadKind = WorkloadKind.STANDARD;

  @Mixin private final Launcher launcher = new Launcher();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Main.requireOption(
        spec,
        workloadKind != WorkloadKind.PRODUCTION,
        "--workload=production must be standard or normalized");
    boolean isNormalized = workloadKind == WorkloadKind.NORMALIZED;
    DemoEvents events =
        isNormalized ? new NormalizedDemoEvents(HISTORY_EVENT_COUNT) : new StandardDemoEvents();
    PrintWriter out = spec.commandLine().getOut();
    List<URI> nodeUrls = ProcessGroup.listFreeNodeUrls(firstPort, DEMO_CLUSTER_SIZE);
    RunMonitor monitor = new RunMonitor();
    Marketplace marketplace = DemoEvents.createMarketplace(1, events.getToday());
    try (ProcessGroup processes = new ProcessGroup(monitor);
        ClusterClient cluster =
            new ClusterClient(
                ClusterEndpoints.createForLocalCluster(nodeUrls),
                Tile.formatProbeTarget(marketplace))) {
      Path clusterDirectory = directory == null ? processes.getDirectory() : directory;
      out.printf("Starting %d nodes in %s...%n", DEMO_CLUSTER_SIZE, clusterDirectory);
      processes.startServer(
          "cluster",
          new ProcessBuilder(
              launcher.getPath().toString(),
              "cluster",
              "--dir=" + clusterDirectory,
              "--port=" + firstPort,
              "--schema=" + processes.writeSchemaFile(events.readSchema())));
      cluster.awaitReadiness(monitor);
      ApiClient client = cluster.servingClient;
      out.printf(
          "Loading %,d events of %d sellers over %d days...%n",
          HISTORY_EVENT_COUNT, DemoEvents.SELLER_COUNT, DemoEvents.DAY_COUNT);
      long historyId = -1;
      for (int index = 0; index < HISTORY_EVENT_COUNT / HISTORY_EVENTS_PER_REQUEST; index++) {
        historyId =
            commitEvents(client, index, events.encodeHistoryEvents(HISTORY_EVENTS_PER_REQUEST));
      }
      client.callJson(
          0, "PUT", "/v1/tags/demo-history-" + historyId, "{\"snapshot_id\":" + historyId + "}");
      cluster.awaitVisibility(0, historyId);
      printExamples(marketplace, nodeUrls, isNormalized, out);
      openBrowser(nodeUrls.getFirst(), out);
      Thread stream =
          Thread.startVirtualThread(monitor.supervise(() -> streamEvents(client, events)));
      try {
        watchCluster(
            client, events, monitor, processes, clusterDirectory.resolve("lake").toString(), out);
      } finally {
        stream.interrupt();
      }
    }
    out.println("Stopped.");
    return 0;
  }

  private static void streamEvents(ApiClient client, DemoEvents events)
      throws InterruptedException {
    for (long index = 0; true; index++) {
      commitEvents(client, index, events.encodeLiveEvents(EVENT_RATE / REQUEST_RATE));
      Thread.sleep(1_000 / REQUEST_RATE);
    }
  }

  /** Returns the commit's snapshot. */
  private static long commitEvents(ApiClient client, long nodeIndex, byte[] body)
      throws InterruptedException {
    return client.postEvents(nodeIndex, UUID.randomUUID().toString(), body).snapshotId();
  }

  /** Does nothing without a terminal and a desktop. */
  private static void openBrowser(URI url, PrintWriter out) {
    try {
      if (Stream.ofNullable(System.console()).anyMatch(Console::isTerminal)
          && Desktop.isDesktopSupported()
          && Desktop.getDesktop().isSupported(Desktop.Action.BROWSE)) {
        Desktop.getDesktop().browse(url);
      }
    } catch (IOException | AWTError | UnsatisfiedLinkError e) {
      out.printf("Could not open %s in a browser: %s%n", url, e.getMessage());
    }
  }

  private static void printExamples(
      Marketplace marketplace, List<URI> nodeUrls, boolean isNormalized, PrintWriter out) {
    String rollup = "/v1/rollups/" + Tile.VIEW_NAME;
    LocalDate today = LocalDate.ofEpochDay(marketplace.getLastDay());
    String lastWeek = "day.gte=" + today.minusDays(6);
    out.printf(
        """

        Dashboard: %s

        Streaming about %d events/s: orders, price fixes, refunds, cancellations and deletes.
        Any node answers any query. In another terminal, try:

          # One seller's last 7 days
          curl '%s%s?seller_id=%d&%s&group_by=day,currency'
          # The top 10 sellers
          curl '%s%s?currency=USD&%s&group_by=seller_id&order_by=-net_cents&limit=10'
          # Refunds by reason
          curl '%s/v1/rollups/seller_daily_refunds?group_by=currency,reason&format=csv'
        %s
        Below is today's USD revenue. `verify` recomputes every view from the lake's events
        and compares it with the cluster's answers. Press Ctrl-C to stop.

        """,
        nodeUrls.get(0).resolve("/"),
        EVENT_RATE,
        nodeUrls.get(0),
        rollup,
        marketplace.getHotSellerId(),
        lastWeek,
        nodeUrls.get(1),
        rollup,
        lastWeek,
        nodeUrls.get(2),
        isNormalized ? formatJoinExamples(marketplace, nodeUrls.getFirst(), lastWeek) : "");
  }

  private static String formatJoinExamples(Marketplace marketplace, URI nodeUrl, String lastWeek) {
    int sellerId = marketplace.getHotSellerId();
    return """

      # A seller's top 5 products: items joined to orders
      curl '%1$s/seller_product_sales?seller_id=%2$d&currency=%3$s&group_by=product_id&order_by=-sales_cents&limit=5'
      # Its distinct buyers on each day
      curl '%1$s/seller_daily_buyers?seller_id=%2$d&%4$s'
      # Revenue by region. Each second a seller's new region or tier restates its history.
      curl '%1$s/region_daily_revenue?currency=USD&group_by=region&format=csv'
    """
        .formatted(
            nodeUrl + "/v1/rollups",
            sellerId,
            Marketplace.CURRENCIES.get(Marketplace.getMainCurrency(sellerId)),
            lastWeek);
  }

  /** Prints tiles and verifies until the duration ends. The last action is always a verify. */
  private void watchCluster(
      ApiClient client,
      DemoEvents events,
      RunMonitor monitor,
      ProcessGroup processes,
      String lake,
      PrintWriter out)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration nextVerify = FIRST_VERIFY_DELAY;
    long snapshotId = -1;
    boolean isOver = false;
    for (int tileIndex = 0; !isOver; tileIndex++) {
      snapshotId = printTile(client, events.getToday(), tileIndex, snapshotId, out);
      monitor.sleep(TILE_INTERVAL);
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      isOver = duration != null && elapsed.compareTo(duration) >= 0;
      if (isOver || elapsed.compareTo(nextVerify) >= 0) {
        URI nodeUrl = client.getNodeUrls().getFirst();
        out.println("verify: " + launcher.runVerify(processes, lake, nodeUrl));
        nextVerify = Duration.ofNanos(System.nanoTime() - startNanos).plus(VERIFY_INTERVAL);
      }
    }
  }

  private static long printTile(
      ApiClient client, LocalDate today, int tileIndex, long minSnapshotId, PrintWriter out)
      throws InterruptedException {
    String target =
        "/v1/rollups/%s?currency=USD&day=%s&group_by=currency".formatted(Tile.VIEW_NAME, today);
    long startNanos = System.nanoTime();
    ApiClient.Reply reply = client.query(tileIndex, target, minSnapshotId);
    double latencyMillis = (System.nanoTime() - startNanos) / 1e6;
    JsonNode row = ApiClient.JSON.readTree(reply.body()).required("rows").path(0);
    out.printf(
        "snapshot %-6d %,8d orders  %,14.2f USD net  answered in %5.1f ms%n",
        reply.snapshotId(),
        row.path(1).asLong(0),
        BigDecimal.valueOf(row.path(4).asLong(0), 2),
        latencyMillis);
    return reply.snapshotId();
  }
}
