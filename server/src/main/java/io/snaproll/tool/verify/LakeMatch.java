package io.snaproll.tool.verify;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;

/** Tells a node's lake from a copy, which has its lake id but other commit times. */
public final class LakeMatch {
  private record Reply(long snapshotId, String committedAt) {}

  private LakeMatch() {}

  /** Throws unless {@code lake} has every snapshot of the node, and no snapshot of its own. */
  public static void checkHistory(Lake lake, NodeClient client)
      throws IOException, InterruptedException {
    if (!client.fetchStatus().lakeId().equals(lake.config().lakeId())) {
      throw new IOException(client + " does not serve the lake " + lake.store().locate(""));
    }
    LakeState state = new CommitLog(lake).loadLatestState();
    checkSnapshot(lake, state, client, state.getLatest().id());
    // The node has answered only after a later commit, which even a copy of an idle lake lacks.
    long committedId = client.fetchStatus().committedSnapshotId();
    if (new CommitLog(lake).loadLatestState().getLatest().id() < committedId) {
      throw createMismatch(lake, client, committedId);
    }
  }

  /** Throws unless the node has the same snapshot {@code snapshotId} as {@code lake}. */
  static void checkSnapshot(Lake lake, LakeState state, NodeClient client, long snapshotId)
      throws IOException, InterruptedException {
    long recordedMillis = SnapshotTimeline.readRecordedTime(lake, state, snapshotId);
    Instant time =
        Instant.ofEpochMilli(state.getCommitTimes().correctTime(snapshotId, recordedMillis));
    Reply reply = client.callJson("GET", "/v1/snapshots?as_of=" + time, Map.of(), Reply.class);
    if (reply.snapshotId() < snapshotId || !Instant.parse(reply.committedAt()).equals(time)) {
      throw createMismatch(lake, client, snapshotId);
    }
  }

  private static IOException createMismatch(Lake lake, NodeClient client, long snapshotId) {
    return new IOException(
        "%s serves another copy of the lake %s: snapshot %d is missing or has another commit time"
            .formatted(client, lake.store().locate(""), snapshotId));
  }
}
