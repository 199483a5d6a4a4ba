package io.snaproll.acceptance.history;

import io.snaproll.acceptance.model.Tile;
import java.util.List;

/** A query, or a page of queries, as a client sent it. */
public record Read(String nodeId, long sentMillis, List<Tile> tiles, Selector selector) {
  /** Which snapshot a read asks for. */
  public sealed interface Selector {}

  /** The session token; 0 for a new session. */
  public record AtLeast(long minSnapshotId) implements Selector {}

  /**
   * One snapshot, named by {@code parameter} ({@code snapshot=S} or {@code tag=NAME}), that must
   * not expire before {@code retainedUntilMillis}.
   */
  public record Exactly(long snapshotId, String parameter, long retainedUntilMillis)
      implements Selector {
    public static Exactly ofPin(long snapshotId) {
      return ofRetention(snapshotId, Long.MAX_VALUE);
    }

    public static Exactly ofTag(long snapshotId, String tagName) {
      return new Exactly(snapshotId, "tag=" + tagName, Long.MAX_VALUE);
    }

    /** The snapshot of {@code answer}, which retention keeps from when it was last the newest. */
    public static Exactly ofAnswer(Operation.ReadAnswered answer, long retentionMillis) {
      long newestAtMillis = answer.read().sentMillis() - answer.stalenessMillis();
      return ofRetention(answer.snapshotId(), newestAtMillis + retentionMillis);
    }

    public static Exactly ofRetention(long snapshotId, long retainedUntilMillis) {
      return new Exactly(snapshotId, "snapshot=" + snapshotId, retainedUntilMillis);
    }
  }

  @Override
  public String toString() {
    return "read on node=%s with %s".formatted(nodeId, selector);
  }
}
