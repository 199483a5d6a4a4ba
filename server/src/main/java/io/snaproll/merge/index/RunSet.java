package io.snaproll.merge.index;

import com.google.common.collect.ImmutableList;
import io.snaproll.merge.index.KeyIndex.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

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

  long getMissingBytes() {
    long missingBytes = 0;
    for (Run run : runs) {
      RunDownload download = run.getDownload();
      missingBytes += download == null ? 0 : download.getMissingBytes();
    }
    return missingBytes;
  }

  synchronized Lease leaseAll() {
    return new Lease(runs, false);
  }

  /**
   * Leases the inputs of a compaction: a small one's come after those of the running ones, and a
   * large one's before them. All come after the partial runs.
   */
  synchronized Lease leaseCompactionInputs(
      int bucketId, Tier tier, long freeDiskBytes, ToIntFunction<Run> depthFunction) {
    List<Run> free = listFreeRuns(tier);
    long[] sizes = free.stream().mapToLong(Run::sizeBytes).toArray();
    int[] depths = free.stream().mapToInt(depthFunction).toArray();
    int inputCount =
        Math.max(
            Compaction.countInputs(sizes, bucketId, tier, freeDiskBytes),
            Compaction.countInputsAfterSplit(sizes, depths, tier, freeDiskBytes));
    return new Lease(free.subList(free.size() - inputCount, free.size()), true);
  }

  /** Leases the runs that a large compaction could take now, only to read them. */
  synchronized Lease leaseFreeRuns() {
    return new Lease(listFreeRuns(Tier.LARGE), false);
  }

  /** Returns null if a compaction has taken one of {@code inputs} meanwhile. */
  synchronized @Nullable Lease tryLeaseInputs(List<Run> inputs) {
    return runs.containsAll(inputs) && inputs.stream().allMatch(this::isFree)
        ? new Lease(inputs, true)
        : null;
  }

  private List<Run> listFreeRuns(Tier tier) {
    Predicate<Run> isFree = this::isFree;
    List<Run> complete =
        runs.reversed().stream().takeWhile(run -> run.getDownload() == null).toList().reversed();
    return tier == Tier.LARGE
        ? complete.stream().takeWhile(isFree).toList()
        : complete.reversed().stream().takeWhile(isFree).toList().reversed();
  }

  /**
   * Leases two or more runs from the first to {@code minSnapshotId} or beyond, if all are free.
   * Runs of different replicas overlap, so the next one must not start before it.
   */
  synchronized @Nullable Lease tryLeaseFirstRuns(Tier tier, long minSnapshotId) {
    List<Run> free =
        runs.stream().takeWhile(run -> run.getDownload() == null && isFree(run)).toList();
    return free.size() > 1
            && free.getLast().range().lastSnapshotId() >= minSnapshotId
            && (free.size() == runs.size()
                || runs.get(free.size()).range().baseSnapshotId() >= minSnapshotId)
            && Compaction.getTier(free.stream().mapToLong(Run::sizeBytes).sum()) == tier
        ? new Lease(free, true)
        : null;
  }

  @Nullable Run findFirstRun() {
    List<Run> current = runs;
    return current.isEmpty() ? null : current.getFirst();
  }

  private boolean isFree(Run run) {
    return leases.stream().noneMatch(lease -> lease.isCompaction && lease.runs.contains(run));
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
