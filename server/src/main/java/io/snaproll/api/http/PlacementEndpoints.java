package io.snaproll.api.http;

import com.google.common.collect.Lists;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Column;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** {@code GET} and {@code PUT /v1/placement}: where the shards are, and how many copies exist. */
final class PlacementEndpoints {
  record ViewBody(String name, String shardColumn, String shardColumnType) {}

  /**
   * @param shardIds the shards that the node is assigned and serves
   */
  record NodeBody(String nodeId, String url, int[] shardIds) {}

  /**
   * @param pendingCopyCount the copies that nodes have yet to restore or to drop
   */
  record PlacementBody(
      String replicas,
      int shardCount,
      int pendingCopyCount,
      List<ViewBody> views,
      List<NodeBody> nodes) {}

  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;

  PlacementEndpoints(Lake lake, LogFollower log, Proposer proposer, Peers peers) {
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
  }

  CompletableFuture<ApiResponse> setReplicas(ApiRequest request) {
    JsonNode replicas = request.readObject(Set.of("replicas")).path("replicas");
    Integer replicaCount =
        replicas.isString() || replicas.isIntegralNumber()
            ? LakeConfig.tryParseReplicas(replicas.asString())
            : null;
    if (replicaCount == null) {
      throw RequestException.invalid(
          "replicas=" + replicas + " must be a positive integer or \"all\"");
    }
    ApiResponse.reserveStream(request.context().get());
    return Proposals.propose(proposer, new Command.SetReplicas(replicaCount))
        .thenApply(_ -> getPlacement(WorkLimits.NONE));
  }

  ApiResponse getPlacement(WorkLimits limits) {
    Membership membership = log.getState().getMembership();
    List<NodeBody> nodes = new ArrayList<>();
    int pendingCopyCount = 0;
    for (Member member : membership.listMembers(Member.Role.SERVE)) {
      if (!membership.isDrained(member)) {
        BitSet assignedIds = membership.getShardIds(member.nodeId());
        BitSet servedIds = BitSet.valueOf(peers.getServeProgress(member).shardIds());
        int[] shardIds = assignedIds.stream().filter(servedIds::get).toArray();
        nodes.add(new NodeBody(member.nodeId(), member.formatUrl(), shardIds));
        servedIds.xor(assignedIds);
        pendingCopyCount += servedIds.cardinality();
      }
    }
    LakeConfig config = lake.config();
    return ApiResponse.ofUnboundedJson(
        new PlacementBody(
            LakeConfig.formatReplicas(membership.resolveReplicaCount(config)),
            config.shardCount(),
            pendingCopyCount,
            Lists.transform(
                lake.schema().namedViews().stream()
                    .filter(view -> !view.dimensions().isEmpty())
                    .toList(),
                PlacementEndpoints::describeView),
            nodes),
        (long) nodes.size() * config.shardCount() * Integer.BYTES,
        limits);
  }

  private static ViewBody describeView(View view) {
    Column column = view.dimensions().get(view.shardDimensionIndex());
    return new ViewBody(view.name(), column.name(), column.type().kind().name());
  }
}
