package io.snaproll.merge.index;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;

/**
 * The current runs of an index, and the replaced ones that a task may still read. Thread-safe; no
 * method blocks on the disk.
 */
final class RunSet {
  /** Runs that stay open until {@link #close}. */
  final class Lease implements AutoCloseable {
    final List<Run> runs;
    private final boolean isCompaction;

    private Lease(List<Run> runs, boolean isCompaction) {
      this.runs = runs;
      this.isCompaction = isCompaction;
      leases.add(this);
    }

    @Override
    public void close() {
      synchronized (RunSet.this) {
        leases.remove(this);
      }
    }
  }

  private final List<Lease> leases = new ArrayList<>();
  private final List<Run> replacedRuns = new ArrayList<>();

  /** Oldest first; each continues the one before, and starts after that one's start. */
  private volatile List<Run> runs = List.of();

  long getSnapshotId() {
    List<Run> current = runs;
    return current.isEmpty() ? 0 : current.getLast().range().lastSnapshotId();
  }

  synchronized Lease leaseAll() {
    return new Lease(runs, false);
  }

  /** Leases the inputs of a compaction, among the runs after those of the running ones. */
  synchronized Lease leaseCompactionInputs(int bucketId) {
    int firstIndex = 0;
    for (Lease lease : leases) {
      if (lease.isCompaction && !lease.runs.isEmpty()) {
        firstIndex = Math.max(firstIndex, runs.indexOf(lease.runs.getLast()) + 1);
      }
    }
    return new Lease(
        Compaction.selectInputs(runs.subList(firstIndex, runs.size()), bucketId), true);
  }

  /** Adds a run in place of those whose ranges it includes. */
  synchronized void add(Run added) {
    ImmutableList.Builder<Run> earlier = ImmutableList.builder();
    List<Run> later = new ArrayList<>();
    for (Run run : runs) {
      if (run.range().baseSnapshotId() < added.range().baseSnapshotId()) {
        earlier.add(run);
      } else if (run.range().lastSnapshotId() > added.range().lastSnapshotId()) {
        later.add(run);
      } else {
        replacedRuns.add(run);
      }
    }
    runs = earlier.add(added).addAll(later).build();
  }

  /** Removes and returns the replaced runs that no task reads. */
  synchronized List<Run> takeUnusedRuns() {
    List<Run> unused = new ArrayList<>(replacedRuns);
    leases.forEach(lease -> unused.removeAll(lease.runs));
    replacedRuns.removeAll(unused);
    return unused;
  }

  synchronized List<Run> listOpenRuns() {
    return ImmutableList.<Run>builder().addAll(runs).addAll(replacedRuns).build();
  }
}
