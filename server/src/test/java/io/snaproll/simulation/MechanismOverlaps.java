package io.snaproll.simulation;

import com.google.common.collect.Sets;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.LakeState;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Records which pairs of mechanisms are active at once in one run, because most defects need two.
 * The log tells when a mechanism of the cluster starts and ends. One of a node is active for {@link
 * #TASK_WINDOW_MICROS} after each of its tasks. It only observes, so it changes no seed's trace.
 */
final class MechanismOverlaps {
  private static final long TASK_WINDOW_MICROS = 20 * Scheduler.MILLISECOND;

  enum Mechanism {
    /** A snapshot is applied through the local disk. */
    SPILL,
    /** A restore passes its shards to the thread that serves them. */
    HANDOVER,
    /** Shards are replayed from their checkpoints. */
    RESTORE,
    SPLIT,
    BACKFILL,
    /** An expired snapshot is rebuilt for a tag. */
    TAG_REBUILD,
    /** The key index or the event files are rewritten. */
    ERASURE
  }

  private final LongSupplier nowMicros;
  private final Map<Mechanism, Long> endMicrosByMechanism = new EnumMap<>(Mechanism.class);
  private final Set<Set<Mechanism>> pairs = new HashSet<>();

  MechanismOverlaps(LongSupplier nowMicros) {
    this.nowMicros = nowMicros;
  }

  static Set<Set<Mechanism>> listAllPairs() {
    return Sets.combinations(EnumSet.allOf(Mechanism.class), 2);
  }

  Set<Set<Mechanism>> getPairs() {
    return pairs;
  }

  void recordTask(String executorName) {
    if (executorName.equals("snapshot-spill")) {
      recordActivity(Mechanism.SPILL, TASK_WINDOW_MICROS);
    } else if (executorName.startsWith("restore")) {
      recordActivity(Mechanism.RESTORE, TASK_WINDOW_MICROS);
    }
  }

  void recordSubmission(String sourceExecutorName, String targetExecutorName) {
    if (sourceExecutorName.equals("restore") && targetExecutorName.equals("apply")) {
      recordActivity(Mechanism.HANDOVER, TASK_WINDOW_MICROS);
    }
  }

  void recordState(LakeState state, BucketLayout layout, boolean hasActiveBackfill) {
    Map<Mechanism, Boolean> states =
        Map.of(
            Mechanism.SPLIT, layout.isPending(layout.countBuckets() - 1),
            Mechanism.BACKFILL, hasActiveBackfill,
            Mechanism.TAG_REBUILD, !state.getRebuilds().isEmpty(),
            Mechanism.ERASURE, state.getErasures().rewritesData());
    // One mechanism may end in the entry that starts another, which is no overlap.
    endMicrosByMechanism.keySet().removeAll(states.keySet());
    states.forEach(
        (mechanism, isActive) -> {
          if (isActive) {
            recordActivity(mechanism, Long.MAX_VALUE - nowMicros.getAsLong());
          }
        });
  }

  private void recordActivity(Mechanism mechanism, long durationMicros) {
    endMicrosByMechanism.put(mechanism, nowMicros.getAsLong() + durationMicros);
    endMicrosByMechanism.forEach(
        (other, endMicros) -> {
          if (other != mechanism && endMicros > nowMicros.getAsLong()) {
            pairs.add(EnumSet.of(mechanism, other));
          }
        });
  }
}
