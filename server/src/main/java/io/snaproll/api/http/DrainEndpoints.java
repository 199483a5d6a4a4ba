package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.cluster.DrainProgress;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.schema.ValueText;
import java.util.concurrent.CompletableFuture;

/** {@code PUT} and {@code GET /v1/nodes/ID/drain}. Any node serves them for any other. */
final class DrainEndpoints {
  record DrainBody(
      String nodeId,
      boolean complete,
      int pendingBucketCount,
      int pendingShardCount,
      boolean leads) {}

  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;

  DrainEndpoints(Lake lake, LogFollower log, Proposer proposer, Peers peers) {
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
  }

  CompletableFuture<ApiResponse> startDrain(String nodeId) {
    Membership membership = log.getState().getMembership();
    for (Member missing : membership.missingMembers()) {
      if (missing.nodeId().equals(nodeId)) {
        return Proposals.propose(proposer, new Command.DrainMember(missing))
            .thenApply(
                _ ->
                    ApiResponse.ofJson(
                        HttpResponseStatus.OK, new DrainBody(nodeId, true, 0, 0, false)));
      }
    }
    Member member = requireMember(membership, nodeId);
    return Proposals.propose(proposer, new Command.DrainMember(member))
        .thenApply(_ -> describeProgress(member));
  }

  ApiResponse getProgress(String nodeId) {
    Membership membership = log.getState().getMembership();
    for (Member member : membership.drainedMembers()) {
      if (member.nodeId().equals(nodeId)) {
        return describeProgress(member);
      }
    }
    throw new RequestException(
        ErrorCode.CONFLICT,
        "node %s is not drained; a restart ends a drain"
            .formatted(requireMember(membership, nodeId).nodeId()));
  }

  private ApiResponse describeProgress(Member member) {
    DrainProgress progress = DrainProgress.measure(lake, log, peers, member);
    return ApiResponse.ofJson(
        HttpResponseStatus.OK,
        new DrainBody(
            member.nodeId(),
            progress.isComplete(),
            progress.pendingBucketCount(),
            progress.pendingShardCount(),
            progress.leads()));
  }

  private static Member requireMember(Membership membership, String nodeId) {
    Member member = membership.findMember(nodeId);
    if (member == null) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "node %s is not a member; GET /v1/status lists them".formatted(ValueText.quote(nodeId)));
    }
    return member;
  }
}
