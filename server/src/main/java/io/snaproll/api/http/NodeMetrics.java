package io.snaproll.api.http;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers.MergeProgress;
import io.snaproll.ingest.kafka.KafkaStatistics;
import io.snaproll.lake.Member;
import io.snaproll.lake.Verification;
import io.snaproll.merge.MergeService;
import io.snaproll.node.Node;
import io.snaproll.node.NodeSourceLake;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.coordinate.ShardLocator;
import io.snaproll.query.push.SubscriptionStatistics;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.View;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;

/**
 * {@code GET /metrics}. These values are read from the node's state at the time of the scrape, on a
 * thread of their own, since a scrape reads the disk and every page of the rollups.
 */
public final class NodeMetrics {
  private final PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
  private final PrometheusRegistry registry;
  private final Cluster cluster;
  private final ShardLocator shardLocator;
  private final RequestMetrics requestMetrics;
  private final SubscriptionStatistics subscriptionStatistics = new SubscriptionStatistics();
  private final Executor executor;

  public NodeMetrics(Node node, Path dataDirectory, PrometheusRegistry registry) {
    this.registry = registry;
    cluster = node.getCluster();
    shardLocator = node.getShardLocator();
    requestMetrics = new RequestMetrics(registry);
    executor = cluster.environment().createExecutor("metrics", 1);
    addGauge("ready", "1 while the node is ready", () -> node.isReady() ? 1 : 0);
    addCounter(
        "maintenance_failures",
        "Runs of any background job that failed on this node",
        cluster.environment()::getJobFailureCount);
    addGauge(
        "memory_reserved_bytes",
        "Heap that is reserved from the memory account",
        callback -> {
          for (MemoryPool pool : MemoryPool.values()) {
            callback.call((double) cluster.memory().getReservedBytes(pool), pool.wireName());
          }
        },
        "pool");
    addGauge(
        "clock_offset_seconds",
        "How far this node's wall clock is ahead of the commit time",
        () -> cluster.getClockOffsetMillis() / 1e3);
    addMembershipMetrics();
    addLakeMetrics();
    addLagMetrics();
    addVerificationMetrics();
    addKafkaMetrics(node.getKafkaStatistics());
    SourceMetrics.register(new NodeSourceLake(node), registry);
    node.findMerge().ifPresent(merge -> addMergeMetrics(merge, dataDirectory.toFile()));
    node.findServe().ifPresent(this::addServeMetrics);
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }

  public RequestMetrics getRequestMetrics() {
    return requestMetrics;
  }

  SubscriptionStatistics getSubscriptionStatistics() {
    return subscriptionStatistics;
  }

  CompletableFuture<ApiResponse> scrape(WorkLimits limits) {
    return CompletableFuture.supplyAsync(() -> formatMetrics(limits), executor);
  }

  private ApiResponse formatMetrics(WorkLimits limits) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      writer.write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ApiResponse.ofUnboundedBytes(writer.getContentType(), text.toByteArray(), limits);
  }

  private void addMembershipMetrics() {
    addGauge(
        "leader",
        "1 while the node is the sequencer",
        () -> cluster.ownMembership().isLeader() ? 1 : 0);
    addGauge(
        "has_leader",
        "1 while the node reaches a working sequencer",
        () -> StatusEndpoints.findLeaderId(cluster.log(), cluster.peers()) == null ? 0 : 1);
    addGauge(
        "members",
        "Members of the cluster, by whether this node reaches them",
        callback -> {
          List<Member> members = cluster.state().getMembership().members();
          long liveCount = members.stream().filter(cluster.peers()::isLive).count();
          callback.call((double) liveCount, "live");
          callback.call((double) (members.size() - liveCount), "unreachable");
        },
        "state");
  }

  private void addLakeMetrics() {
    addGauge(
        "committed_snapshot_id",
        "Newest snapshot",
        () -> (double) cluster.state().getLatest().id());
    addGauge(
        "visible_snapshot_id",
        "Newest snapshot at which every shard can be read, or -1",
        () -> (double) shardLocator.getVisibleSnapshotId());
    addGauge("pins", "Live pins", () -> cluster.state().getRetention().pins().size());
    addGauge("tags", "Tags", () -> cluster.state().getRetention().tags().size());
    addCounter("events", "Events in the lake", () -> cluster.state().getLatest().totalRowCount());
  }

  private void addLagMetrics() {
    addGauge(
        "lag_snapshots",
        "Snapshots that this node knows and the stage has not reached",
        callback ->
            getSnapshotIdsByStage()
                .forEach(
                    (stage, snapshotId) ->
                        callback.call(
                            (double) (cluster.state().getLatest().id() - snapshotId), stage)),
        "stage");
    addGauge(
        "lag_seconds",
        "Upper bound of the time since the stage's snapshot was the lake's newest",
        callback -> {
          callback.call(computeLagSeconds(Long.MAX_VALUE), "log");
          getSnapshotIdsByStage()
              .forEach((stage, snapshotId) -> callback.call(computeLagSeconds(snapshotId), stage));
        },
        "stage");
  }

  /** Omits a stage in which this node has no bucket or shard. -1 means that one is not loaded. */
  private Map<String, Long> getSnapshotIdsByStage() {
    Member self = cluster.self();
    Map<String, Long> snapshotIds = new HashMap<>();
    MergeProgress merge = cluster.peers().getMergeProgress(self);
    cluster.state().getMembership().getBucketIds(self.nodeId()).stream()
        .filter(bucketId -> !cluster.lake().getBucketLayout().isPending(bucketId))
        .flatMap(cluster.lake().getBucketLayout()::streamColocatedIds)
        .mapToLong(merge::getSnapshotId)
        .min()
        .ifPresent(snapshotId -> snapshotIds.put("merge", snapshotId));
    if (!cluster.state().getMembership().getShardIds(self.nodeId()).isEmpty()) {
      snapshotIds.put("serve", cluster.peers().getServeProgress(self).snapshotId());
    }
    snapshotIds.put("visible", shardLocator.getVisibleSnapshotId());
    return snapshotIds;
  }

  private double computeLagSeconds(long snapshotId) {
    long millis = cluster.log().getStalenessMillis(snapshotId);
    return millis == LogFollower.UNBOUNDED_STALENESS_MILLIS
        ? Double.POSITIVE_INFINITY
        : millis / 1e3;
  }

  private void addVerificationMetrics() {
    addVerificationGauge(
        "verify_last_success",
        "1 if the last verify found every group equal, else 0",
        verification -> verification.differenceCount() == 0 ? 1 : 0);
    addVerificationGauge(
        "verify_last_snapshot_id",
        "Snapshot that the last verify compared",
        verification -> (double) verification.snapshotId());
    addVerificationGauge(
        "verify_last_timestamp_seconds",
        "Unix time at which the last verify reported its result",
        verification -> verification.reportTimeMillis() / 1e3);
    addCounter(
        "verify_mismatches",
        "Runs of verify that found a difference, in the life of the lake",
        () -> {
          Verification verification = cluster.state().getLastVerification();
          return verification == null ? 0 : verification.totalMismatchCount();
        });
  }

  private void addKafkaMetrics(KafkaStatistics kafka) {
    addGauge(
        "kafka_assigned_partitions",
        "Kafka partitions of this node",
        kafka.assignedPartitionCount::doubleValue);
    addGauge(
        "kafka_stopped_partitions",
        "Kafka partitions of this node that an error has stopped",
        kafka.stoppedPartitionCount::doubleValue);
    addGauge(
        "kafka_lag_offsets",
        "Unread offsets of this node's running Kafka partitions",
        kafka.lagOffsetCount::doubleValue);
    addCounter(
        "kafka_dead_letters",
        "Records copied to the dead-letter topic",
        kafka.deadLetterCount::get);
    addCounter(
        "kafka_failures",
        "Failed Kafka requests and commits, which are repeated",
        kafka.failureCount::get);
  }

  private void addMergeMetrics(MergeService merge, File dataDirectory) {
    addCounter(
        "stale_events",
        "Events that this process ignored for their version",
        merge::getStaleEventCount);
    addGauge(
        "key_buckets",
        "Key buckets of the lake, without that of an unfinished split",
        () -> cluster.lake().getBucketLayout().countActiveBuckets(Long.MAX_VALUE));
    addGauge(
        "key_index_missing_bytes",
        "Part of the key index that this node reads from the lake until it is downloaded",
        merge::getMissingIndexBytes);
    addGauge(
        "key_index_bytes",
        "Size of the key index on this node's disk",
        () -> (double) sumFileSizes(new File(dataDirectory, "index")));
    addGauge(
        "data_directory_free_bytes",
        "Free space on the disk of --data-dir",
        () -> (double) dataDirectory.getUsableSpace());
  }

  private void addServeMetrics(ServeService serve) {
    addGauge(
        "rollup_slices",
        "Totals and sellers that this node copies from other nodes' shards",
        serve::countSlices);
    addGauge(
        "subscriptions",
        "Open subscriptions",
        () -> (double) subscriptionStatistics.getSubscriptionCount());
    addCounter(
        "subscription_reads", "Reads of subscribed pages", subscriptionStatistics::getReadCount);
    addCounter(
        "subscription_versions",
        "Changed answers that were offered to subscribers",
        subscriptionStatistics::getVersionCount);
    addCounter("remote_reads", "Requests for other nodes' shards", serve::getRemoteReadCount);
    addGauge(
        "rollup_bytes", "Heap of this node's shards", () -> (double) serve.estimateSizeBytes());
    addGauge(
        "rollup_segment_bytes",
        "Size of the newest checkpoints of this node's shards",
        () -> (double) serve.getDiskReserve().getSegmentBytes());
    addGauge(
        "rollup_missing_disk_bytes",
        "Free space that the disk lacks for the rollups to grow",
        () -> (double) serve.getDiskReserve().getMissingBytes());
    addGauge(
        "rollup_groups",
        "Groups in this node's shards",
        callback -> {
          for (View view : cluster.lake().schema().namedViews()) {
            callback.call((double) serve.countGroups(view), view.name());
          }
        },
        "view");
  }

  /** Unlike {@code Files.walk}, this counts a file that a compaction has just deleted as empty. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(NodeMetrics::sumFileSizes).sum();
  }

  /** Adds a gauge that has no sample before the first report. */
  private void addVerificationGauge(
      String name, String help, ToDoubleFunction<Verification> value) {
    addGauge(
        name,
        help,
        callback -> {
          Verification verification = cluster.state().getLastVerification();
          if (verification != null) {
            callback.call(value.applyAsDouble(verification));
          }
        });
  }

  private void addGauge(String name, String help, DoubleSupplier value) {
    addGauge(name, help, callback -> callback.call(value.getAsDouble()));
  }

  private void addGauge(
      String name,
      String help,
      Consumer<GaugeWithCallback.Callback> samples,
      String... labelNames) {
    GaugeWithCallback.builder()
        .name("snaproll_" + name)
        .help(help)
        .labelNames(labelNames)
        .callback(samples)
        .register(registry);
  }

  private void addCounter(String name, String help, LongSupplier value) {
    CounterWithCallback.builder()
        .name("snaproll_" + name + "_total")
        .help(help)
        .callback(callback -> callback.call((double) value.getAsLong()))
        .register(registry);
  }
}
