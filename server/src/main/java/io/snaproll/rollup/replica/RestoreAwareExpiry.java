package io.snaproll.rollup.replica;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Member;
import io.snaproll.lake.maintenance.GarbageSource;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Postpones the expiry of checkpoints, segments and change logs while a node downloads its shards,
 * and for as long again, in which it replays the changes since. A download that outlasts the
 * retention would otherwise lose its files, and begin again each time. A slower replay is better
 * replaced by a newer checkpoint. Calls do not overlap.
 */
public final class RestoreAwareExpiry implements GarbageSource {
  /** Bounds the garbage while a restore never ends: 30 minutes at the default interval. */
  private static final int MAX_POSTPONED_COUNT = 180;

  private final LogFollower log;
  private final Peers peers;
  private final GarbageSource source;
  private int postponedCount;
  private int replayIntervalCount;

  public RestoreAwareExpiry(LogFollower log, Peers peers, GarbageSource source) {
    this.log = log;
    this.peers = peers;
    this.source = source;
  }

  @Override
  public List<String> listGarbage() throws IOException {
    boolean isLoading =
        log.getState().getMembership().listMembers(Member.Role.SERVE).stream()
            .anyMatch(peers::isLoadingShards);
    boolean isNeeded = isLoading || replayIntervalCount > 0;
    postponedCount = isNeeded ? postponedCount + 1 : 0;
    boolean postpones =
        isNeeded
            && postponedCount <= MAX_POSTPONED_COUNT
            && log.getState().getErasures().phase() == Erasures.Phase.COMPLETE;
    replayIntervalCount = postpones ? replayIntervalCount + (isLoading ? 1 : -1) : 0;
    return postpones ? List.of() : source.listGarbage();
  }

  @Override
  public CompletableFuture<List<String>> confirmGarbage(List<String> keys) {
    return source.confirmGarbage(keys);
  }
}
