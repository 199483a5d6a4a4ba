package io.snaproll.merge.index;

import io.snaproll.merge.index.IndexCheckpoints.FileDigest;
import io.snaproll.merge.index.RunLayout.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Chooses the runs of a checkpoint: as many of the previous checkpoint's as possible, then the
 * local ones that continue them. So a replica that takes over the checkpoints does not upload its
 * whole index, and a compaction's output is uploaded only once it saves enough files or bytes.
 */
final class CheckpointPlan {
  private static final int MAX_FILE_COUNT_PERCENT = 200;
  private static final int MAX_SIZE_PERCENT = 150;

  private CheckpointPlan() {}

  /** Both lists are oldest first. {@code storedRuns} may have gaps, where a file was lost. */
  static List<FileDigest> selectRuns(List<FileDigest> storedRuns, List<FileDigest> localRuns) {
    List<FileDigest> selected = localRuns;
    long snapshotId = 0;
    for (int count = 1; count <= storedRuns.size(); count++) {
      Range stored = Range.parseFileName(storedRuns.get(count - 1).name());
      if (stored == null || !stored.continues(snapshotId)) {
        break;
      }
      snapshotId = stored.lastSnapshotId();
      List<FileDigest> laterRuns =
          localRuns.stream()
              .filter(run -> parseRange(run).lastSnapshotId() > stored.lastSnapshotId())
              .toList();
      List<FileDigest> candidate = new ArrayList<>(storedRuns.subList(0, count));
      candidate.addAll(laterRuns);
      if (!laterRuns.isEmpty()
          && parseRange(laterRuns.getFirst()).baseSnapshotId() > stored.baseSnapshotId()
          && candidate.size() * 100 <= localRuns.size() * MAX_FILE_COUNT_PERCENT
          && sumBytes(candidate) * 100 <= sumBytes(localRuns) * MAX_SIZE_PERCENT) {
        selected = candidate;
      }
    }
    return selected;
  }

  private static Range parseRange(FileDigest localRun) {
    return Objects.requireNonNull(Range.parseFileName(localRun.name()));
  }

  private static long sumBytes(List<FileDigest> runs) {
    return runs.stream().mapToLong(FileDigest::sizeBytes).sum();
  }
}
