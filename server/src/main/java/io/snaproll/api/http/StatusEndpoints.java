package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.NodeHealth;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.cluster.RelayLinks;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.KafkaConsumers.StoppedPartition;
import io.snaproll.ingest.source.SourceStatus;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Verification;
import io.snaproll.node.Node;
import io.snaproll.node.NodeSourceLake;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/status} and the health checks. */
final class StatusEndpoints {
  private static final long SHARD_STATUS_BYTES = 40;

  record NodeStatus(
      String nodeId,
      String url,
      List<String> roles,
      String region,
      boolean live,
      boolean drained,
      int maxFeatureLevel) {}

  record ShardStatus(int shardId, String nodeId, long snapshotId) {}

  record VerificationStatus(
      String outcome, long snapshotId, long differenceCount, String reportedAt) {
    VerificationStatus(Verification verification) {
      this(
          verification.differenceCount() == 0 ? "equal" : "mismatch",
          verification.snapshotId(),
          verification.differenceCount(),
          AnswerEncoder.formatTime(verification.reportTimeMillis()));
    }
  }

  /** Without the error, which may quote a row that the caller must not read. */
  record SourceSummary(String name, String state, long lagMs, long retainedLogBytes) {
    SourceSummary(SourceStatus source) {
      this(source.name(), source.state(), source.lagMs(), source.retainedLogBytes());
    }
  }

  record Status(
      String lakeId,
      String nodeId,
      @Nullable String leaderId,
      boolean lakeAvailable,
      int featureLevel,
      @Nullable String upstreamId,
      long committedSnapshotId,
      @Nullable Long visibleSnapshotId,
      long oldestRetainedSnapshotId,
      @Nullable VerificationStatus lastVerification,
      List<SourceSummary> sources,
      List<NodeStatus> nodes,
      List<String> missingNodeIds,
      List<StoppedPartition> stoppedKafkaPartitions,
      List<ShardStatus> shards) {}

  private final Node node;
  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;
  private final NodeHealth health;
  private final RelayLinks relayLinks;

  StatusEndpoints(
      Node node,
      Lake lake,
      LogFollower log,
      Peers peers,
      Member self,
      NodeHealth health,
      RelayLinks relayLinks) {
    this.node = node;
    this.lake = lake;
    this.log = log;
    this.peers = peers;
    this.self = self;
    this.health = health;
    this.relayLinks = relayLinks;
  }

  /** Returns the node id of the sequencer, or null during a failover. */
  static @Nullable String findLeaderId(LogFollower log, Peers peers) {
    Member leader = log.getState().getLeader();
    return leader != null && peers.canLead(leader) ? leader.nodeId() : null;
  }

  ApiResponse getStatus(WorkLimits limits) {
    List<Member> members = log.getState().getMembership().members();
    List<ShardStatus> shards = new ArrayList<>();
    for (Member member : members) {
      ServeProgress progress = peers.getReportedServeProgress(member);
      for (int shardId = 0; shardId < lake.config().shardCount(); shardId++) {
        if (progress.hasShard(shardId)) {
          shards.add(new ShardStatus(shardId, member.nodeId(), progress.snapshotId()));
        }
      }
    }
    long visibleId = node.getShardLocator().getVisibleSnapshotId();
    long committedId = log.getState().getLatest().id();
    Member upstream = relayLinks.findUpstream();
    Verification verification = log.getState().getLastVerification();
    return ApiResponse.ofUnboundedJson(
        new Status(
            lake.config().lakeId(),
            self.nodeId(),
            findLeaderId(log, peers),
            !health.isLakeDown(),
            log.getState().getFeatureLevel(),
            upstream == null ? null : upstream.nodeId(),
            committedId,
            visibleId < 0 ? null : visibleId,
            log.getState().getOldestRetainedSnapshotId(),
            verification == null ? null : new VerificationStatus(verification),
            new NodeSourceLake(node).listStatuses().stream().map(SourceSummary::new).toList(),
            members.stream().map(this::describe).toList(),
            log.getState().getMembership().missingMembers().stream().map(Member::nodeId).toList(),
            node.getKafkaConsumers().listStoppedPartitions(),
            shards),
        shards.size() * SHARD_STATUS_BYTES,
        limits);
  }

  ApiResponse getReadiness(HttpRequest head) {
    String query = new QueryStringDecoder(head.uri()).rawQuery();
    boolean isForRequests = query.equals("scope=requests");
    if (!isForRequests && query.contains("scope=")) {
      throw RequestException.invalid(
          "the query string " + ValueText.quote(query) + " must be scope=requests");
    }
    if (!(isForRequests ? node.isReadyForRequests() : node.isReady())) {
      throw RequestException.unavailable(
          "node "
              + self.nodeId()
              + (health.hasLocalWriteFailure()
                  ? " cannot write to the lake; its log has the error"
                  : " is catching up, stale, partitioned, drained or shutting down"));
    }
    return ApiResponse.ofJson(HttpResponseStatus.OK, Map.of("status", "ready"));
  }

  ApiResponse getLiveness() {
    Map<String, String> body = new LinkedHashMap<>(Map.of("status", "live"));
    if (node.findServe().filter(ServeService::isRestoring).isPresent()) {
      body.put("phase", "restoring");
    } else if (node.findServe().filter(ServeService::isCatchingUp).isPresent()) {
      body.put("phase", "catching_up");
    } else if (node.isWarmingUp()) {
      body.put("phase", node.isServing() ? "warming_up" : "restoring");
    }
    return ApiResponse.ofJson(HttpResponseStatus.OK, body);
  }

  private NodeStatus describe(Member member) {
    return new NodeStatus(
        member.nodeId(),
        member.formatUrl(),
        member.roles().stream().map(role -> role.name().toLowerCase(Locale.ROOT)).toList(),
        member.region(),
        peers.isLive(member),
        log.getState().getMembership().isDrained(member),
        member.featureLevels().max());
  }
}
