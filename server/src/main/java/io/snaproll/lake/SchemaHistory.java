package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The schema changes, backfills and bucket splits in the log. Nothing leaves it, because a replay
 * from snapshot 0 needs all of it. Immutable.
 *
 * @param snapshotId the last entry that modified it
 * @param changes the change at index i leads from version i to version i + 1
 * @param backfills by view id, for each view that a change created
 * @param droppedViewIds those of {@code backfills}, ascending; absent at feature level 1
 * @param splitSnapshotIds see {@link BucketLayout}; absent at feature level 1
 * @param replacedIdsById for each replacement that has not taken its name, the view that has it
 * @param operatorReports by bucket id
 */
public record SchemaHistory(
    long snapshotId,
    List<Change> changes,
    Map<Integer, Backfill> backfills,
    List<Integer> droppedViewIds,
    List<Long> splitSnapshotIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Integer> replacedIdsById,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, OperatorReport> operatorReports,
    TablePurges purges) {
  static final SchemaHistory EMPTY =
      new SchemaHistory(
          0, List.of(), Map.of(), List.of(), List.of(), Map.of(), Map.of(), TablePurges.NONE);

  public SchemaHistory {
    purges = Objects.requireNonNullElse(purges, TablePurges.NONE);
    replacedIdsById = Objects.requireNonNullElse(replacedIdsById, Map.of());
    droppedViewIds = Objects.requireNonNullElse(droppedViewIds, List.of());
    splitSnapshotIds = Objects.requireNonNullElse(splitSnapshotIds, List.of());
    operatorReports = Objects.requireNonNullElse(operatorReports, Map.of());
  }

  /** A change that is in effect from {@code snapshotId} on. */
  public record Change(
      long snapshotId,
      SchemaDefinition definition,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> fencedTableIds) {
    public Change {
      fencedTableIds = Objects.requireNonNullElse(fencedTableIds, List.of());
    }
  }

  public long getFirstSnapshotId(int version) {
    return version == 0 ? 0 : changes.get(version - 1).snapshotId();
  }

  /** Returns the version of the schema at {@code id}. */
  public int findVersion(long id) {
    int version = changes.size();
    while (version > 0 && changes.get(version - 1).snapshotId() > id) {
      version--;
    }
    return version;
  }

  /**
   * Returns the first snapshot at which {@code view} can be read, or {@link Backfill#NOT_READY}.
   */
  public long getReadySnapshotId(View view) {
    Backfill backfill = backfills.get(view.id());
    return backfill == null ? 0 : backfill.readySnapshotId();
  }

  /** Like {@link #getReadySnapshotId}, for a read by the view's name, which may be a later one. */
  public long getFirstNamedSnapshotId(View view) {
    return Math.max(getReadySnapshotId(view), getFirstSnapshotId(view.getRenameVersion()));
  }

  public OperatorReport getOperatorReport(int bucketId) {
    return operatorReports.getOrDefault(bucketId, OperatorReport.NONE);
  }

  /** Returns the views that some bucket has reported as restating, and none as failed. */
  public Set<Integer> listRestatingViewIds() {
    Set<Integer> ids = new TreeSet<>();
    operatorReports.values().forEach(report -> ids.addAll(report.restatingViewIds()));
    operatorReports.values().forEach(report -> report.failedViewIds().forEach(ids::remove));
    return ids;
  }

  public boolean hasFailedJoin(int viewId) {
    return operatorReports.values().stream()
        .anyMatch(report -> report.failedViewIds().contains(viewId));
  }

  /** Returns the length of the DDL of the changes that lead to {@code version}. */
  public long sumDdlLength(int version) {
    return changes.stream()
        .limit(version)
        .mapToLong(change -> change.definition().ddl().length())
        .sum();
  }

  /** Returns whether {@code id} is from the first to the last {@link BackfillStep} of some view. */
  boolean isWithinSteps(long id) {
    for (Backfill backfill : backfills.values()) {
      Backfill.Progress progress = backfill.progress();
      if (progress != null && progress.firstSnapshotId() <= id && id <= progress.lastSnapshotId()) {
        return true;
      }
    }
    return false;
  }

  SchemaHistory withPurges(TablePurges newPurges, long entryId) {
    return new SchemaHistory(
        entryId,
        changes,
        backfills,
        droppedViewIds,
        splitSnapshotIds,
        replacedIdsById,
        operatorReports,
        newPurges);
  }

  SchemaHistory addChange(SchemaDefinition definition, long entryId) {
    return addChange(new Change(entryId, definition, List.of()));
  }

  SchemaHistory addChange(Change change) {
    long entryId = change.snapshotId();
    return new SchemaHistory(
        entryId,
        Stream.concat(changes.stream(), Stream.of(change)).toList(),
        backfills,
        droppedViewIds,
        splitSnapshotIds,
        replacedIdsById,
        operatorReports,
        purges);
  }

  SchemaHistory dropViews(Collection<Integer> viewIds) {
    Set<Integer> allIds = new TreeSet<>(droppedViewIds);
    viewIds.stream().filter(backfills::containsKey).forEach(allIds::add);
    return new SchemaHistory(
            snapshotId,
            changes,
            backfills,
            List.copyOf(allIds),
            splitSnapshotIds,
            replacedIdsById,
            operatorReports,
            purges)
        .removeReplacements(viewIds);
  }

  SchemaHistory addReplacements(Map<Integer, Integer> addedIdsById) {
    Map<Integer, Integer> updated = new TreeMap<>(replacedIdsById);
    updated.putAll(addedIdsById);
    return new SchemaHistory(
        snapshotId,
        changes,
        backfills,
        droppedViewIds,
        splitSnapshotIds,
        updated,
        operatorReports,
        purges);
  }

  SchemaHistory removeReplacements(Collection<Integer> viewIds) {
    Map<Integer, Integer> updated = new TreeMap<>(replacedIdsById);
    updated.keySet().removeAll(viewIds);
    return new SchemaHistory(
        snapshotId,
        changes,
        backfills,
        droppedViewIds,
        splitSnapshotIds,
        updated,
        operatorReports,
        purges);
  }

  SchemaHistory putBackfill(Backfill backfill, long entryId) {
    Map<Integer, Backfill> updated = new TreeMap<>(backfills);
    updated.put(backfill.viewId(), backfill);
    return new SchemaHistory(
        entryId,
        changes,
        updated,
        droppedViewIds,
        splitSnapshotIds,
        replacedIdsById,
        operatorReports,
        purges);
  }

  SchemaHistory putOperatorReport(int bucketId, OperatorReport report, long entryId) {
    Map<Integer, OperatorReport> updated = new TreeMap<>(operatorReports);
    updated.put(bucketId, report);
    return new SchemaHistory(
        entryId,
        changes,
        backfills,
        droppedViewIds,
        splitSnapshotIds,
        replacedIdsById,
        updated,
        purges);
  }

  /** Sets the last split, which has {@code splitIndex}. */
  SchemaHistory putSplit(int splitIndex, long splitSnapshotId, long entryId) {
    List<Long> updated =
        Stream.concat(splitSnapshotIds.stream().limit(splitIndex), Stream.of(splitSnapshotId))
            .toList();
    return new SchemaHistory(
        entryId,
        changes,
        backfills,
        droppedViewIds,
        updated,
        replacedIdsById,
        operatorReports,
        purges);
  }
}
