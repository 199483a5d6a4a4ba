package io.snaproll.export;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.snaproll.export.RowReader.TableState;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.iceberg.CurrentTable;
import io.snaproll.lake.iceberg.DayFile.Day;
import io.snaproll.lake.iceberg.Days;
import io.snaproll.schema.View;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the days of one table's tags from before an erasure, whose rows the serving nodes compute
 * from the events. That takes a pass over the table, so a new publisher takes them from the last
 * version. Their files cannot have the id of their discarded view, because an erasure deletes
 * those. They have that of the table's first view since the last erasure, which the next one
 * discards. One thread uses it.
 */
final class RecomputedTags {
  /** Odd, so that each view's id changes the digest in another way. */
  private static final long VIEW_ID_FACTOR = 0x9E37_79B9_7F4A_7C15L;

  private final SchemaCatalog catalog;
  private final RowReader reader;
  private final CurrentTable table;
  private final int fileViewId;
  private boolean hasUnknownVersion;
  private boolean isComputing;

  RecomputedTags(SchemaCatalog catalog, RowReader reader, CurrentTable table, View rows) {
    fileViewId = findFirstViewId(catalog.getVersions(), rows);
    this.catalog = catalog;
    this.reader = reader;
    this.table = table;
  }

  private static int findFirstViewId(SchemaCatalog.Versions versions, View rows) {
    int tableId = rows.tables().getFirst().id();
    return versions.schemas().stream()
        .flatMap(schema -> schema.listRowViewIds(tableId).stream())
        .filter(viewId -> viewId >= versions.getLatest().getFirstRowViewId(tableId))
        .reduce(rows.id(), Math::min);
  }

  /** {@code hasUnknownVersion} is true unless this publisher wrote the table's last version. */
  void beginRound(boolean hasUnknownVersion) {
    this.hasUnknownVersion = hasUnknownVersion;
    isComputing = false;
  }

  /** A tag's rows were refused, so this round asks for no further ones. */
  void recordRefusal() {
    isComputing = true;
  }

  /** Returns null if a later round must try again. {@code rows} is the snapshot's view. */
  @Nullable TableState findState(long snapshotId, View rows) throws IOException {
    Days published = hasUnknownVersion ? table.findPublishedDays(snapshotId) : null;
    if (published != null && Iterables.all(published, day -> day.viewId() == fileViewId)) {
      return new TableState(snapshotId, rows, published);
    }
    if (isComputing || catalog.getErasures().phase() != Erasures.Phase.COMPLETE) {
      return null;
    }
    TableState state = reader.readState(rows.name(), "snapshot=" + snapshotId);
    return new TableState(
        snapshotId,
        state.rows(),
        Days.copyOf(Streams.stream(state.days()).map(this::renameDay).toList()));
  }

  /** Two views may store equal values in other types, so they share no file. */
  private Day renameDay(Day day) {
    long digest = day.digest() + (day.viewId() + 1) * VIEW_ID_FACTOR;
    return new Day(fileViewId, day.epochDay(), day.rowCount(), digest);
  }
}
