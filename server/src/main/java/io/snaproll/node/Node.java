package io.snaproll.node;

import io.snaproll.cluster.Cluster;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.IngestService;
import io.snaproll.ingest.kafka.CursorEraser;
import io.snaproll.ingest.kafka.KafkaConsumers;
import io.snaproll.ingest.kafka.KafkaStatistics;
import io.snaproll.ingest.load.LoadService;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.iceberg.CurrentTable;
import io.snaproll.lake.maintenance.Maintenance;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.merge.ExchangeRetention;
import io.snaproll.merge.MergeService;
import io.snaproll.merge.OperatorSizes;
import io.snaproll.merge.RebuildDriver;
import io.snaproll.merge.RowLookups;
import io.snaproll.merge.index.IndexCheckpoints;
import io.snaproll.merge.index.KeyIndexFactory;
import io.snaproll.query.coordinate.BackfillDriver;
import io.snaproll.query.coordinate.SchemaRetry;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.coordinate.ShardLocator;
import io.snaproll.query.coordinate.SnapshotSelector;
import io.snaproll.query.coordinate.ViewExplainer;
import io.snaproll.rollup.replica.CheckpointExpiry;
import io.snaproll.rollup.replica.DiskReserve;
import io.snaproll.rollup.replica.ErasedRollups;
import io.snaproll.rollup.replica.RestoreAwareExpiry;
import io.snaproll.rollup.replica.RollupStorage;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The roles of one node, assembled on any environment and transport. Thread-safe. */
public final class Node {
  private final Cluster cluster;
  private final @Nullable IngestService ingest;
  private final @Nullable LoadService loads;
  private final @Nullable MergeService merge;
  private final @Nullable ServeService serve;
  private final Maintenance maintenance;
  private final RebuildDriver rebuildDriver;
  private final SchemaRetry schemaRetry;
  private final ShardLocator shardLocator;
  private final SnapshotSelector snapshotSelector;
  private final RowLookups rowLookups;
  private final ViewExplainer viewExplainer;
  private final StartupGate startupGate;
  private final KafkaStatistics kafkaStatistics = new KafkaStatistics();
  private final KafkaConsumers kafkaConsumers;
  private final Readiness readiness;
  private final Readiness requestReadiness;
  private volatile boolean warmingUp;
  private volatile boolean stopping;

  public Node(
      Cluster cluster,
      KeyIndexFactory keyIndexFactory,
      RollupStorage rollupStorage,
      MaintenanceSchedule schedule) {
    this.cluster = cluster;
    long checkpointMillis = schedule.checkpointIntervalMillis();
    ingest = hasRole(Role.INGEST) ? new IngestService(cluster) : null;
    loads =
        hasRole(Role.INGEST)
            ? new LoadService(
                cluster.environment(),
                cluster.lake(),
                cluster.log(),
                cluster.transport(),
                cluster.peers(),
                cluster.bucketOwners())
            : null;
    shardLocator = new ShardLocator(cluster.lake(), cluster.log(), cluster.peers(), cluster.self());
    snapshotSelector =
        new SnapshotSelector(
            cluster.lake(),
            cluster.log(),
            cluster.peers(),
            cluster.self(),
            cluster.health(),
            cluster.stableSnapshots());
    ChangeFeed feed =
        new ChangeFeed(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.transport(),
            cluster.peers(),
            cluster.self(),
            cluster.ownMembership(),
            cluster.bucketOwners(),
            cluster.relayLinks());
    merge =
        hasRole(Role.MERGE)
            ? new MergeService(
                cluster, feed, keyIndexFactory, checkpointMillis, schedule.maxBucketBytes())
            : null;
    OperatorSizes operatorSizes =
        new OperatorSizes(
            cluster.environment(),
            cluster.log(),
            cluster.transport(),
            cluster.peers(),
            cluster.environment().createExecutor("explain", 1));
    viewExplainer = new ViewExplainer(cluster.lake(), cluster.log(), operatorSizes, shardLocator);
    serve =
        hasRole(Role.SERVE)
            ? new ServeService(
                cluster,
                shardLocator,
                snapshotSelector,
                feed,
                rollupStorage,
                checkpointMillis,
                viewExplainer)
            : null;
    schemaRetry = new SchemaRetry(cluster.log(), cluster.lake().catalog());
    rowLookups =
        new RowLookups(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.transport(),
            cluster.peers(),
            cluster.self(),
            cluster.bucketOwners());
    kafkaConsumers =
        new KafkaConsumers(
            cluster.transport(),
            cluster.self(),
            () -> cluster.state().getMembership(),
            cluster.environment()::monotonicMillis);
    startupGate =
        new StartupGate(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.peers(),
            cluster.self(),
            cluster.ownMembership());
    readiness =
        new Readiness(
            cluster.environment(),
            cluster.log(),
            cluster.health(),
            serve,
            this::areRolesRestored,
            cluster.health()::hasLocalWriteFailure,
            Readiness.Scope.NODE);
    requestReadiness =
        new Readiness(
            cluster.environment(),
            cluster.log(),
            cluster.health(),
            serve,
            this::canAnswerRequests,
            () -> hasRole(Role.INGEST) && cluster.health().hasLocalWriteFailure(),
            Readiness.Scope.REQUESTS);
    rebuildDriver =
        new RebuildDriver(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.proposer(),
            cluster.peers(),
            cluster.ownMembership(),
            cluster.bucketOwners(),
            shardLocator::getVisibleSnapshotId);
    maintenance =
        new Maintenance(
            cluster,
            schedule.maintenanceIntervalMillis(),
            List.of(
                new RestoreAwareExpiry(
                    cluster.log(),
                    cluster.peers(),
                    new CheckpointExpiry(
                        cluster.lake(),
                        cluster::state,
                        cluster.proposer(),
                        new ExchangeRetention(cluster.lake(), cluster::state, cluster.peers()))),
                () -> IndexCheckpoints.listExpiredKeys(cluster.lake())),
            number -> IndexCheckpoints.countErasedBuckets(cluster.lake(), number),
            () ->
                new ErasedRollups(cluster.lake(), cluster.state().getRetention()).existInLake()
                    || IndexCheckpoints.hasExpiredKeyBeforeCutoff(cluster.lake())
                    || CurrentTable.hasDiscardedFiles(cluster.lake()),
            (erasure, table) ->
                CursorEraser.listUpdates(erasure, table, cluster.state()::findCursorPositions));
  }

  public void start() {
    cluster.start();
    findMerge().ifPresent(MergeService::start);
    findServe().ifPresent(ServeService::start);
    startupGate.start();
    maintenance.start();
    rebuildDriver.start();
    new BackfillDriver(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.proposer(),
            cluster.peers(),
            cluster.ownMembership(),
            shardLocator)
        .start();
  }

  public Cluster getCluster() {
    return cluster;
  }

  public KafkaConsumers getKafkaConsumers() {
    return kafkaConsumers;
  }

  public KafkaStatistics getKafkaStatistics() {
    return kafkaStatistics;
  }

  public SchemaRetry getSchemaRetry() {
    return schemaRetry;
  }

  public ShardLocator getShardLocator() {
    return shardLocator;
  }

  public SnapshotSelector getSnapshotSelector() {
    return snapshotSelector;
  }

  public ViewExplainer getViewExplainer() {
    return viewExplainer;
  }

  public RowLookups getRowLookups() {
    return rowLookups;
  }

  public RebuildDriver getRebuildDriver() {
    return rebuildDriver;
  }

  public Maintenance getMaintenance() {
    return maintenance;
  }

  public Optional<MergeService> findMerge() {
    return Optional.ofNullable(merge);
  }

  public Optional<ServeService> findServe() {
    return Optional.ofNullable(serve);
  }

  /** Returns the ingest role, or throws the refusal that a client should get. */
  public IngestService getIngest() {
    if (stopping) {
      throw RequestException.unavailable("node " + cluster.self().nodeId() + " is shutting down");
    }
    IngestService service = requireRole(ingest, Role.INGEST);
    startupGate.checkOpen();
    String shortage = DiskReserve.findShortage(cluster.state().getMembership(), cluster.peers());
    if (shortage != null) {
      throw RequestException.unavailable(shortage);
    }
    return service;
  }

  LoadService getLoads() {
    return requireRole(loads, Role.INGEST);
  }

  /** Returns the serve role, or throws the refusal that a client should get. */
  public ServeService getServe() {
    ServeService service = requireRole(serve, Role.SERVE);
    if (service.isRestoring()) {
      throw RequestException.unavailable(
          "node " + cluster.self().nodeId() + " is restoring its shards");
    }
    return service;
  }

  public boolean isReady() {
    return isCurrent() && !warmingUp;
  }

  /**
   * Like {@link #isReady}, for a load balancer. The key buckets may lag, because their other
   * replicas merge, and the answers may be stale if those of the other nodes are too.
   */
  public boolean isReadyForRequests() {
    return requestReadiness.updateState(isActiveMember()) && !warmingUp;
  }

  /**
   * Returns whether the node has its shards and takes events. All begin together after an outage.
   */
  public boolean isServing() {
    return cluster.ownMembership().isActingMember()
        && !startupGate.isClosed()
        && serve != null
        && serve.isCaughtUp();
  }

  /** Returns whether the other nodes could not answer all reads while this one restored. */
  public boolean hasRestoredInOutage() {
    return startupGate.hasRestoredInOutage();
  }

  public boolean isWarmingUp() {
    return warmingUp;
  }

  public void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  /** Returns whether the node is ready, apart from its warm-up. */
  public boolean isCurrent() {
    return readiness.updateState(isActiveMember());
  }

  /** Refuses new events and lets the other nodes take over. */
  public void beginShutdown() {
    stopping = true;
    cluster.beginShutdown();
  }

  /** Returns whether the node is drained or shutting down. */
  public boolean isLeaving() {
    return stopping || cluster.ownMembership().isDrained();
  }

  private boolean isActiveMember() {
    return !stopping
        && cluster.ownMembership().isActingMember()
        && !cluster.ownMembership().isDrained();
  }

  private boolean areRolesRestored() {
    return canAnswerRequests() && (merge == null || merge.isCaughtUp());
  }

  private boolean canAnswerRequests() {
    return (ingest == null || !startupGate.isClosed()) && (serve == null || serve.isCaughtUp());
  }

  private boolean hasRole(Role role) {
    return cluster.self().hasRole(role);
  }

  private <T> T requireRole(@Nullable T service, Role role) {
    if (service == null) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "node %s lacks the %s role; GET /v1/status lists the nodes that have it"
              .formatted(cluster.self().nodeId(), role.name().toLowerCase(Locale.ROOT)));
    }
    return service;
  }
}
