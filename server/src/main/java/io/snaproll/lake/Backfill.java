package io.snaproll.lake;

import io.snaproll.lake.migration.ListedSteps;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a view that a schema change created. Its <em>position</em> moves from 0 to {@link
 * #END_POSITION} in {@link BackfillStep}s, through two phases:
 *
 * <ol>
 *   <li>The <em>scan</em> covers the ranks of the keys. Each key bucket sends its current rows of a
 *       step's ranks through the view's operators, and from then on the events of those keys too.
 *       Every bucket <em>defers</em> the resulting changes of groups: it sums them in its index.
 *   <li>The <em>publication</em> covers the ranks of the groups. Each bucket sends its sums of a
 *       step's ranks to the shards, and from then on the changes of those groups too.
 * </ol>
 *
 * So the view's changes are a function of the log, like all others, and the work of the shards
 * follows the groups, not the rows. The views of one change take every step together.
 *
 * @param schemaVersion the version that created the view
 * @param stepCount a phase has at most this many steps
 * @param stepSnapshotIds see {@link ListedSteps}
 * @param progress null before the first {@link BackfillStep}
 * @param confirmedBucketIds the buckets that merged every step without a failure; from feature
 *     level 5 also operator buckets
 * @param readySnapshotId the first snapshot at which the view can be read, or {@link #NOT_READY}
 * @param failure the overflow for which the view was dropped
 */
public record Backfill(
    int viewId,
    String viewName,
    int schemaVersion,
    int stepCount,
    List<Long> stepSnapshotIds,
    @Nullable Progress progress,
    List<Integer> confirmedBucketIds,
    long readySnapshotId,
    @Nullable String failure) {
  public static final long NOT_READY = Long.MAX_VALUE;

  /** The positions of one phase, each of which is a rank. */
  public static final long PHASE_LENGTH = 1L << Integer.SIZE;

  public static final long END_POSITION = 2 * PHASE_LENGTH;

  private static final int MIN_STEP_ROW_COUNT = 20_000;

  /** The longer a backfill, the more rows a group has, and the shorter is the publication. */
  private static final double SCAN_SHARE = 0.85;

  /** The first and the last step so far, and the position after the last. */
  public record Progress(
      long firstSnapshotId,
      long firstLogTimeMillis,
      long lastSnapshotId,
      long lastLogTimeMillis,
      long position) {}

  /** Returns {@link #stepCount} for a lake that has {@code totalRowCount} events. */
  public static int computeStepCount(long totalRowCount) {
    return Math.toIntExact(totalRowCount / MIN_STEP_ROW_COUNT + 1);
  }

  /** Returns the description of a failure up to the row's values, such as {@code for a=1}. */
  public static String removeValues(String failure) {
    return failure.replaceFirst("(?s) for \\S+=.*", "");
  }

  static Backfill create(int viewId, String viewName, int schemaVersion, int stepCount) {
    return new Backfill(
        viewId, viewName, schemaVersion, stepCount, List.of(), null, List.of(), NOT_READY, null);
  }

  public ListedSteps getListedSteps() {
    return new ListedSteps(stepCount, stepSnapshotIds);
  }

  /** Returns the position after the last step so far. */
  public long getPosition() {
    if (progress != null) {
      return progress.position();
    }
    return hasAllSteps(Long.MAX_VALUE)
        ? END_POSITION
        : getListedSteps().computeEndRank(Long.MAX_VALUE);
  }

  /** Returns whether the last step is at or before {@code snapshotId}. */
  public boolean hasAllSteps(long snapshotId) {
    return progress == null
        ? getListedSteps().isComplete(snapshotId)
        : progress.position() == END_POSITION && progress.lastSnapshotId() <= snapshotId;
  }

  public boolean isScanning() {
    return getPosition() < PHASE_LENGTH;
  }

  public boolean isReady() {
    return readySnapshotId != NOT_READY;
  }

  public int computePercent() {
    return isReady() ? 100 : (int) (99 * computeShare(getPosition()));
  }

  /** Extrapolates the time of the steps so far. Returns null before the second, and at the end. */
  public @Nullable Long estimateRemainingMillis() {
    if (progress == null
        || isReady()
        || failure != null
        || progress.lastSnapshotId() == progress.firstSnapshotId()) {
      return null;
    }
    long elapsedMillis = progress.lastLogTimeMillis() - progress.firstLogTimeMillis();
    double share = computeShare(progress.position());
    double initialShare = computeShare(getListedSteps().computeEndRank(Long.MAX_VALUE));
    return Math.round(elapsedMillis * (1 - share) / (share - initialShare));
  }

  private static double computeShare(long position) {
    double phases = (double) position / PHASE_LENGTH;
    return phases <= 1 ? SCAN_SHARE * phases : 1 - (1 - SCAN_SHARE) * (2 - phases);
  }

  Backfill addStep(long endPosition, LogEntry entry) {
    Progress advanced =
        new Progress(
            progress == null ? entry.snapshotId() : progress.firstSnapshotId(),
            progress == null ? entry.logTimeMillis() : progress.firstLogTimeMillis(),
            entry.snapshotId(),
            entry.logTimeMillis(),
            endPosition);
    return withSteps(stepSnapshotIds, advanced);
  }

  Backfill addListedStep(int stepIndex, long entryId) {
    return withSteps(getListedSteps().addStep(stepIndex, entryId).snapshotIds(), null);
  }

  /**
   * The view is ready once all key buckets have confirmed, and all operator buckets of its {@code
   * stageCount} stages. It then needs no list of buckets.
   */
  Backfill confirm(int bucketId, BucketLayout layout, int stageCount, long snapshotId) {
    List<Integer> bucketIds =
        Stream.concat(confirmedBucketIds.stream(), Stream.of(bucketId)).distinct().toList();
    long confirmedCount =
        bucketIds.stream().filter(id -> layout.getStage(id) <= stageCount).count();
    return confirmedCount == layout.countBuckets() + (long) stageCount * layout.initialCount()
        ? withOutcome(List.of(), snapshotId, null)
        : withOutcome(bucketIds, NOT_READY, null);
  }

  Backfill withReadySnapshotId(long snapshotId) {
    return withOutcome(List.of(), snapshotId, null);
  }

  Backfill fail(String reason) {
    return withOutcome(List.of(), NOT_READY, reason);
  }

  private Backfill withSteps(List<Long> snapshotIds, @Nullable Progress newProgress) {
    return new Backfill(
        viewId,
        viewName,
        schemaVersion,
        stepCount,
        snapshotIds,
        newProgress,
        confirmedBucketIds,
        NOT_READY,
        null);
  }

  private Backfill withOutcome(List<Integer> bucketIds, long readyId, @Nullable String reason) {
    return new Backfill(
        viewId,
        viewName,
        schemaVersion,
        stepCount,
        stepSnapshotIds,
        progress,
        bucketIds,
        readyId,
        reason);
  }
}
