package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.LakeState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * {@code POST /v1/upgrade}: raises the feature level to the highest that any member supports. The
 * log refuses that unless all do, so a node of either release gives the same answer.
 */
final class UpgradeEndpoint {
  record UpgradeBody(int previousFeatureLevel, int featureLevel) {}

  private final Proposer proposer;
  private final Supplier<LakeState> states;

  UpgradeEndpoint(Proposer proposer, Supplier<LakeState> states) {
    this.proposer = proposer;
    this.states = states;
  }

  /** The barrier makes the state include every node that joined before the request. */
  CompletableFuture<ApiResponse> raiseFeatureLevel() {
    return Proposals.propose(proposer, new Command.Barrier())
        .thenCompose(_ -> proposeRaise(states.get()));
  }

  private CompletableFuture<ApiResponse> proposeRaise(LakeState state) {
    int previousLevel = state.getFeatureLevel();
    int level =
        state.getMembership().members().stream()
            .mapToInt(member -> member.featureLevels().max())
            .reduce(previousLevel, Math::max);
    return Proposals.propose(proposer, new Command.RaiseFeatureLevel(level))
        .thenApply(
            _ -> ApiResponse.ofJson(HttpResponseStatus.OK, new UpgradeBody(previousLevel, level)));
  }
}
