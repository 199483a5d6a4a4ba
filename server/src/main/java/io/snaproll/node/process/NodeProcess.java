package io.snaproll.node.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import io.netty.util.ResourceLeakDetector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.api.http.ApiRouter;
import io.snaproll.api.http.HttpServer;
import io.snaproll.api.http.NodeMetrics;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.TcpTransport;
import io.snaproll.export.CurrentRowsPublisher;
import io.snaproll.ingest.kafka.KafkaIngest;
import io.snaproll.ingest.kafka.KafkaSettings;
import io.snaproll.ingest.source.SourceService;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.iceberg.IcebergPublisher;
import io.snaproll.merge.MergeService;
import io.snaproll.merge.index.DownloadSettings;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.node.IngestPath;
import io.snaproll.node.MaintenanceSchedule;
import io.snaproll.node.Node;
import io.snaproll.node.SourceConnectors;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.rollup.replica.RollupStorage;
import io.snaproll.runtime.Logging;
import io.snaproll.runtime.ShutdownHook;
import io.snaproll.runtime.SystemEnvironment;
import io.snaproll.store.BoundStore;
import io.snaproll.store.ObjectStores;
import io.snaproll.store.UnsupportedStoreException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Node} on real clocks, sockets and disks until the process is told to stop. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private NodeProcess() {}

  /** Configures the process, and opens its lake while the caller loads its other settings. */
  public static Future<Lake> openLake(String nodeId, String lakeUri) {
    Logging.configureForNode(nodeId);
    // Sampling buffers for leaks takes 2% of a tile's time. In-process tests keep it on.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    Future<Lake> lake = Preloader.startTask(() -> Lake.open(ObjectStores.open(lakeUri)));
    Preloader.loadLibraries();
    return lake;
  }

  /** Blocks until SIGTERM or SIGINT, then finishes the requests in flight. */
  public static void run(NodeOptions options, Future<Lake> openedLake)
      throws IOException, InterruptedException {
    Preloader.loadCompressionLibrary();
    PrometheusRegistry registry = new PrometheusRegistry();
    Lake unbound = Preloader.awaitResult(openedLake);
    BoundStore store = ObjectStores.bind(unbound.store(), Lake.CONFIG_KEY);
    store.startRenewals();
    Lake lake =
        new Lake(
            MeteredStore.wrap(store, registry),
            unbound.config(),
            unbound.catalog(),
            ObjectStores.createCache(options.lakeUri()));

    MaintenanceSchedule schedule = MaintenanceSchedule.load();
    Files.createDirectories(options.dataDirectory());
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    try (FileChannel lock =
        FileChannel.open(options.dataDirectory().resolve("lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new IOException("--data-dir " + options.dataDirectory() + " is in use by a node");
      }
      serve(options, lake, store, registry, schedule, stopped);
    } catch (Throwable e) {
      stopped.completeExceptionally(e);
      throw e;
    }
    stopped.complete(true);
  }

  private static void serve(
      NodeOptions options,
      Lake lake,
      BoundStore store,
      PrometheusRegistry registry,
      MaintenanceSchedule schedule,
      CompletableFuture<?> stopped)
      throws IOException, InterruptedException {
    SystemEnvironment environment =
        new SystemEnvironment(NodeProcess::halt, options.dataDirectory());
    Future<?> writeCheck =
        Preloader.startTask(
            () -> {
              lake.store().checkConditionalWrites();
              return true;
            });
    ListenerSettings listener = options.listener();
    ListenerSecurity security =
        ListenerSecurity.create(listener, lake.config().lakeId(), environment);
    Member self =
        new Member(
            options.nodeId(),
            environment.nextRandomLong(),
            listener.advertiseHost(),
            options.port(),
            options.roles(),
            security.clientTls() != null,
            options.region());
    int transportThreadCount = Math.clamp(environment.processorCount() / 2, 1, 4);
    Node node;
    try (TcpTransport transport =
            new TcpTransport(
                lake.config().lakeId(),
                self,
                listener.address(),
                security.peerTls(),
                transportThreadCount);
        environment) {
      FileKeyIndexFactory indexFactory =
          new FileKeyIndexFactory(
              options.dataDirectory(), lake, DownloadSettings.create(environment));
      RollupStorage rollupStorage =
          RollupStorage.create(options.dataDirectory(), environment.heapBytes());
      Cluster cluster = new Cluster(environment, transport, lake, self, listener.grantLease());
      // No erasure would reach the files of a role that this node no longer has.
      indexFactory.deleteUnusedIndexes(self.hasRole(Member.Role.MERGE));
      if (!self.hasRole(Member.Role.SERVE)) {
        rollupStorage.deleteSegments();
      }
      node = new Node(cluster, indexFactory, rollupStorage, schedule);
      checkLakeIsWritable(node.getCluster(), writeCheck);
      node.getCluster().shareSentinels(store);
      NodeMetrics metrics = new NodeMetrics(node, options.dataDirectory(), registry);
      ApiRouter router = new ApiRouter(node, metrics, security.authenticator());
      router.setCorsPolicy(listener.corsPolicy());
      startWarmUp(node, options, security, schedule);
      InetSocketAddress address = new InetSocketAddress(listener.address(), options.port());
      try (HttpServer server = new HttpServer(router, address, security.clientTls(), environment)) {
        PostgresListener.start(
            server,
            router.getSqlService(),
            metrics.getRequestMetrics(),
            new InetSocketAddress(
                listener.address(), options.port() + PostgresListener.PORT_OFFSET),
            security.tokens(),
            security.clientTls(),
            PostgresListener.TIMEOUT);
        KafkaIngest kafka = startKafkaIngest(node, options.kafka());
        node.start();
        HeapPrefaulter.start(environment);
        SourceService sources = SourceConnectors.createService(node, options.connections());
        sources.start();
        node.getMaintenance()
            .startTask(
                "iceberg",
                new IcebergPublisher(
                        node.getCluster().environment(),
                        node.getCluster().lake(),
                        node.getCluster().log())
                    ::publishIfDue);
        node.findServe().ifPresent(serve -> startCurrentRows(node, serve, schedule));
        LOG.atInfo()
            .addKeyValue("url", self.formatUrl())
            .addKeyValue("roles", self.roles())
            .addKeyValue("version", NodeProcess.class.getPackage().getImplementationVersion())
            .log("Listening");
        ShutdownHook.awaitSignal(stopped, DRAIN_TIMEOUT.plus(CLOSE_TIMEOUT));
        LOG.info("Shutting down");
        if (kafka != null) {
          kafka.close();
        }
        sources.close();
        node.beginShutdown();
        server.drain(DRAIN_TIMEOUT);
      }
    }
    node.findMerge().ifPresent(MergeService::close);
  }

  /** The log names the publisher: its first serving member, and a reader only if all are. */
  private static void startCurrentRows(
      Node node, ServeService serve, MaintenanceSchedule schedule) {
    Cluster cluster = node.getCluster();
    CurrentRowsPublisher publisher =
        new CurrentRowsPublisher(
            cluster.environment(),
            cluster.lake(),
            cluster::state,
            cluster.proposer(),
            cluster.memory(),
            serve,
            schedule.maintenanceIntervalMillis());
    node.getMaintenance()
        .startTask(
            "iceberg-current",
            () ->
                cluster.state().getMembership().listMembers(Member.Role.SERVE).stream()
                        .min(Comparator.comparing(Member::isReader))
                        .filter(cluster.self()::equals)
                        .isPresent()
                    && serve.isCaughtUp(),
            publisher::publishIfDue);
  }

  private static void startWarmUp(
      Node node, NodeOptions options, ListenerSecurity security, MaintenanceSchedule schedule) {
    Supplier<ApiRouter> routerFactory =
        () ->
            new ApiRouter(
                node,
                new NodeMetrics(node, options.dataDirectory(), new PrometheusRegistry()),
                security.authenticator());
    WarmUp.start(
        node,
        new WarmUp.Listener(routerFactory, security.tokenIssuer(), security.clientTls()),
        WarmUp.MIN_ROW_COUNT);
    ClassArchive.start(
        node.getCluster().environment(),
        schedule.checkpointIntervalMillis(),
        () ->
            node.getCluster().state().getLatest().totalRowCount() >= WarmUp.MIN_ROW_COUNT
                && node.isReady());
  }

  /** A lake that has had members can be read while it is full. */
  private static void checkLakeIsWritable(Cluster cluster, Future<?> writeCheck)
      throws IOException, InterruptedException {
    try {
      Preloader.awaitResult(writeCheck);
    } catch (IOException e) {
      if (e instanceof UnsupportedStoreException
          || cluster.state().getMembership().members().isEmpty()) {
        throw e;
      }
      LOG.atWarn()
          .addKeyValue("error", e.toString())
          .log("Serving only reads until the lake accepts writes");
      cluster.ownMembership().markLakeUnwritable();
    }
  }

  private static @Nullable KafkaIngest startKafkaIngest(
      Node node, @Nullable KafkaSettings settings) {
    if (settings == null) {
      return null;
    }
    KafkaIngest kafka =
        new KafkaIngest(
            node.getCluster().environment(),
            node.getCluster().lake(),
            node.getCluster().log(),
            node.getCluster().self(),
            settings,
            (batches, updates) -> IngestPath.submitFromKafka(node, batches, updates),
            node.getKafkaConsumers(),
            node.getKafkaStatistics());
    kafka.start(node::isReady);
    return kafka;
  }

  /** A node whose invariants may be broken must not answer another query. */
  private static void halt(Throwable failure) {
    LOG.error(
        "Stopping the node: {}",
        requireNonNullElse(failure.getMessage(), failure.toString()),
        failure);
    Runtime.getRuntime().halt(1);
  }
}
