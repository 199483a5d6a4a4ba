package io.snaproll.rollup.replica;

import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.ExpiredSegments;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.maintenance.GarbageSource;
import io.snaproll.merge.ExchangeRetention;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Orders the collections of {@link CheckpointGarbage} through the log. A paused writer's manifest
 * can appear after its segments were found unused, and a paused collector can delete them after
 * another has checked them. So a collection deletes only once the log has its segments, and the log
 * refuses it if another came after its start. No collection therefore relies on a checkpoint that
 * has lost a segment or will lose one. Calls do not overlap.
 */
public final class CheckpointExpiry implements GarbageSource {
  private final Supplier<LakeState> states;
  private final Proposer proposer;
  private final ExchangeRetention exchangeRetention;
  private final CheckpointGarbage garbage;
  private long previousSnapshotId;

  public CheckpointExpiry(
      Lake lake,
      Supplier<LakeState> states,
      Proposer proposer,
      ExchangeRetention exchangeRetention) {
    this.exchangeRetention = exchangeRetention;
    this.states = states;
    this.proposer = proposer;
    garbage = new CheckpointGarbage(lake);
  }

  @Override
  public List<String> listGarbage() throws IOException {
    // This blocks on the store, and a past tag of that time would be missing from the retention.
    long unneededId = exchangeRetention.findLastUnneededSnapshotId();
    LakeState state = states.get();
    ExpiredSegments expired = state.getExpiredSegments();
    previousSnapshotId = expired.snapshotId();
    return garbage.listExpiredKeys(state.getRetention(), Set.copyOf(expired.keys()), unneededId);
  }

  @Override
  public CompletableFuture<List<String>> confirmGarbage(List<String> keys) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(keys);
    }
    List<String> segmentKeys =
        keys.stream().filter(key -> key.startsWith(SegmentKey.PREFIX)).toList();
    CompletableFuture<List<String>> confirmed = new CompletableFuture<>();
    proposer.propose(
        new Command.ExpireSegments(previousSnapshotId, segmentKeys),
        outcome -> confirmed.complete(outcome instanceof Outcome.Applied ? keys : List.of()));
    return confirmed;
  }
}
