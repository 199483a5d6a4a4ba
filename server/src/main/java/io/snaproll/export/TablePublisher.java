package io.snaproll.export;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.export.RowReader.TableState;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.RowFileWriter;
import io.snaproll.lake.iceberg.CurrentTable;
import io.snaproll.lake.iceberg.CurrentTable.SnapshotDays;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one table's current rows: the newest snapshot in each interval, and a tag at once. An
 * instance serves one view, and only caches what the shards and the store can tell again. One
 * thread uses it.
 */
final class TablePublisher {
  /** What the publishers of all tables share. */
  record Context(
      Environment environment,
      Lake lake,
      Supplier<LakeState> states,
      Proposer proposer,
      RowReader reader,
      long intervalMillis) {}

  private final Context context;
  private final View rows;
  private final CurrentTable table;
  private final RecomputedTags recomputedTags;
  private final Map<Long, TableState> taggedStates = new HashMap<>();
  private List<Hold> publishedTags = List.of();
  private @Nullable TableState newest;

  /** The events of the lake up to {@link #newest}, or fewer. */
  private long newestEventCount;

  private long nextRefreshMillis = Long.MIN_VALUE;

  TablePublisher(Context context, View rows) {
    this.context = context;
    this.rows = rows;
    table = new CurrentTable(context.lake, rows.name(), context.environment::monotonicMillis);
    recomputedTags = new RecomputedTags(context.lake.catalog(), context.reader, table, rows);
  }

  /** A new tag does not wait for the export of the newest snapshot, which may take longer. */
  void publishIfDue() throws IOException {
    List<Hold> tags = context.states.get().getRetention().tags();
    if (newest != null && !tags.equals(publishedTags)) {
      publishVersion(tags, false);
    }
    long nowMillis = context.environment.monotonicMillis();
    if (newest == null || nowMillis >= nextRefreshMillis) {
      publishVersion(tags, true);
      nextRefreshMillis = nowMillis + context.intervalMillis;
    }
  }

  private void publishVersion(List<Hold> tags, boolean refreshes) throws IOException {
    // Another node may have published a later snapshot. After a failure, this one may have expired.
    TableState previous = table.beginRound() ? newest : null;
    newest = null;
    recomputedTags.beginRound(previous == null);
    NavigableMap<Long, SnapshotDays> daysBySnapshotId = new TreeMap<>();
    boolean hasAllTags = true;
    for (Hold tag : tags) {
      hasAllTags &= tryExportTag(tag.snapshotId(), daysBySnapshotId);
    }
    taggedStates.keySet().retainAll(daysBySnapshotId.keySet());
    List<Hold> exportedTags =
        tags.stream().filter(tag -> daysBySnapshotId.containsKey(tag.snapshotId())).toList();
    TableState current = refreshes || previous == null ? readNewest(previous) : previous;
    if (!daysBySnapshotId.isEmpty() && daysBySnapshotId.lastKey() >= current.snapshotId()) {
      current = requireNonNull(taggedStates.get(daysBySnapshotId.lastKey()));
    }
    try (var pin = new ExportPin(context.environment, context.proposer, current.snapshotId())) {
      daysBySnapshotId.put(current.snapshotId(), exportDays(current, pin));
    }
    table.finishRound(new CurrentTable.Content(daysBySnapshotId, exportedTags));
    newest = current;
    publishedTags = hasAllTags ? tags : exportedTags;
  }

  /** Without new events it keeps {@code previous}, so that an idle lake gets no new version. */
  private TableState readNewest(@Nullable TableState previous) throws IOException {
    Snapshot latest = context.states.get().getLatest();
    TableState state = context.reader.readState(rows.name(), "min_snapshot=" + latest.id());
    if (state.rows().id() != rows.id()) {
      throw RequestException.unavailable("the current rows of " + rows + " were replaced");
    }
    boolean isUnchanged =
        previous != null
            && latest.totalRowCount() == newestEventCount
            && previous.days().equals(state.days())
            && Iterables.all(previous.days(), day -> table.findFiles(day) != null);
    newestEventCount = latest.totalRowCount();
    return isUnchanged ? requireNonNull(previous) : state;
  }

  /**
   * Leaves out a snapshot that has no current rows, or has them by another time column. Returns
   * false if it cannot be read yet, as while it is rebuilt.
   */
  private boolean tryExportTag(long snapshotId, Map<Long, SnapshotDays> daysBySnapshotId)
      throws IOException {
    View discarded = findDiscardedRows(snapshotId);
    if (snapshotId == 0 || (discarded != null && !hasSamePartitions(discarded))) {
      return true;
    }
    try {
      TableState state = taggedStates.get(snapshotId);
      if (state == null) {
        state =
            discarded == null
                ? context.reader.readState(rows.name(), "snapshot=" + snapshotId)
                : recomputedTags.findState(snapshotId, discarded);
      }
      if (state != null && hasSamePartitions(state.rows())) {
        daysBySnapshotId.put(snapshotId, exportDays(state, () -> {}));
        taggedStates.put(snapshotId, state);
      }
      return state != null;
    } catch (RequestException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return true;
      }
      if (discarded != null) {
        recomputedTags.recordRefusal();
      } else if (context.states.get().getRebuilds().findRebuild(snapshotId) == null) {
        // A tag that is in the table must not vanish because of a transient refusal.
        throw e;
      }
      return false;
    }
  }

  private @Nullable View findDiscardedRows(long snapshotId) {
    SchemaCatalog.Versions versions = context.lake.catalog().getVersions();
    return versions
        .findSchema(snapshotId)
        .findView(rows.name())
        .filter(view -> versions.isDiscarded(view, snapshotId))
        .orElse(null);
  }

  private boolean hasSamePartitions(View other) {
    return findTimeFieldId(other) == findTimeFieldId(rows)
        && other.tables().getFirst().id() == rows.tables().getFirst().id();
  }

  private static int findTimeFieldId(View view) {
    return RowFileWriter.listFields(view).get(requireNonNull(view.findRowKey()).timeIndex()).id();
  }

  private SnapshotDays exportDays(TableState state, DayExporter.SnapshotLease lease)
      throws IOException {
    new DayExporter(context.reader, table, state, context.environment.nextRandomLong(), lease)
        .writeMissingDays();
    return new SnapshotDays(state.rows(), state.days());
  }
}
