package io.snaproll.tool.verify;

import static java.util.Objects.requireNonNull;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Manifest;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.PackIndex.Segment;
import io.snaproll.lake.Restoration;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.Snapshot.CommittedFile;
import io.snaproll.lake.SourceGap;
import io.snaproll.lake.Sources;
import io.snaproll.schema.ColumnDefault;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.store.ConcurrentRequests;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the event files of one snapshot, past or present, for {@link TableSql}. Immutable. */
public final class SnapshotSql {
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  private final Lake lake;
  private final Manifest manifest;
  private final long snapshotId;
  private final List<Segment> segments = new ArrayList<>();
  private final Map<String, Integer> objectChecksums = new HashMap<>();

  private SnapshotSql(Lake lake, Manifest manifest, long snapshotId) throws IOException {
    this.lake = lake;
    this.manifest = manifest;
    this.snapshotId = snapshotId;
    try (var reads = new ConcurrentRequests<PackIndex>(MAX_CONCURRENT_READ_COUNT)) {
      for (Pack pack : PackIndex.listRecursively(lake.store(), manifest.packs(), snapshotId)) {
        if (pack.level() <= Pack.MAX_FILE_LEVEL) {
          pack.files().forEach(file -> objectChecksums.put(file.key(), file.checksum()));
          reads.submit(() -> PackIndex.read(lake.store(), pack));
        }
      }
      reads.awaitResults().forEach(index -> segments.addAll(index.segments()));
    }
  }

  /** Loads snapshot {@code requestedId}, or the newest one if it is null. */
  public static SnapshotSql load(Lake lake, @Nullable Long requestedId) throws IOException {
    Manifest manifest = new CommitLog(lake).loadLatestState().toManifest();
    long snapshotId = requestedId == null ? manifest.snapshotId() : requestedId;
    if (snapshotId > manifest.snapshotId()) {
      throw new IllegalArgumentException(
          "snapshot %d does not exist in %s; the newest is %d"
              .formatted(snapshotId, lake.store().locate(""), manifest.snapshotId()));
    }
    Restoration loss = lake.config().findLoss(snapshotId);
    if (loss != null) {
      throw new IllegalArgumentException(loss.describeLoss(snapshotId));
    }
    return new SnapshotSql(lake, manifest, snapshotId);
  }

  public int getFeatureLevel() {
    return manifest.rules().featureLevel();
  }

  /** Returns the schema at the snapshot. */
  public Schema getSchema() {
    return lake.catalog().getVersions().findSchema(snapshotId);
  }

  boolean isHeld() {
    return Stream.concat(manifest.pins().stream(), manifest.tags().stream())
        .anyMatch(hold -> hold.snapshotId() == snapshotId);
  }

  /** Returns the views that a cluster answers for at the snapshot. */
  List<View> listReadableViews() {
    Schema schema = lake.catalog().findReadSchema(snapshotId, isHeld());
    Sources sources = manifest.sources();
    return lake.catalog().getVersions().listReadyViews(schema, snapshotId).stream()
        .filter(view -> sources == null || sources.findGap(view, snapshotId) == null)
        .toList();
  }

  /**
   * Throws if {@code table} is purged, or if a source had written only a part of it at snapshot
   * {@code id}.
   */
  public void checkComplete(Table table, long id) {
    if (manifest.schemaHistory().purges().contains(table.id())) {
      throw new IllegalArgumentException(
          "table=" + table + " was dropped, and its events are deleted");
    }
    Sources sources = manifest.sources();
    SourceGap gap = sources == null ? null : sources.findTableGap(table.id(), id);
    if (gap != null) {
      throw new IllegalArgumentException(gap.describeRefusal("table=" + table));
    }
  }

  /** Returns one statement that defines a view with the table's name, columns and live rows. */
  public String formatCreateView(Table table) {
    checkComplete(table, snapshotId);
    return selectTable(table, lake.store()::locate).formatCreateView();
  }

  /** Reads the table's files, and fails unless each passes its checksum. */
  public void checkFiles(Table table) throws IOException {
    LocalFiles.checkObjects(lake.store(), listSources(table));
  }

  /** Returns the rows of the table's event files, an upper bound of the groups of its views. */
  long countStoredRows(Table table) {
    return listSources(table).stream().mapToLong(EventSource::rowCount).sum();
  }

  /** Returns the table's files in event order, with their keys as paths. */
  public List<EventSource> listSources(Table table) {
    return selectTable(table, key -> key).sources();
  }

  /** Returns the highest {@code _commit} of {@link #selectTable} that an earlier snapshot has. */
  long findLastCommit(Table table, long earlierId) {
    long smallFileCount =
        manifest.listUnpackedSnapshots().stream()
            .filter(snapshot -> snapshot.id() <= earlierId)
            .flatMap(snapshot -> snapshot.files().stream())
            .filter(committed -> committed.file().tableId() == table.id())
            .count();
    return smallFileCount == 0 ? earlierId : snapshotId + smallFileCount;
  }

  private static Map<Integer, Serializable> listMissingValues(Table table, EventFile file) {
    Map<Integer, Serializable> values = new HashMap<>();
    for (int i = file.columnCount(); i < table.columns().size(); i++) {
      ColumnDefault value = table.findMissingValue(i);
      if (value != null) {
        values.put(
            i,
            table.columns().get(i).type().isVarchar()
                ? value.getText()
                : Long.valueOf(value.getNumber()));
      }
    }
    return Map.copyOf(values);
  }

  /** {@code locator} turns the key of a file into the path that DuckDB reads. */
  TableSql selectTable(Table table, UnaryOperator<String> locator) {
    // A pack has the types of its writer's schema, which may be later than the snapshot's.
    Table latest = lake.schema().tables().get(table.id());
    boolean isWidened =
        IntStream.range(0, latest.columns().size()).anyMatch(i -> latest.getDetails(i).isWidened());
    List<EventSource> sources = new ArrayList<>();
    for (Segment segment : segments) {
      for (PackIndex.Slice slice : segment.slices()) {
        if (slice.file().tableId() == table.id() && segment.firstSnapshotId() <= snapshotId) {
          long lastId = Math.min(segment.lastSnapshotId(), snapshotId);
          sources.add(
              new EventSource(
                  locator.apply(slice.file().key()),
                  slice.offset(),
                  slice.file().sizeBytes(),
                  slice.file().checksum(),
                  requireNonNull(objectChecksums.get(slice.file().key())),
                  true,
                  slice.file().rowCount(),
                  slice.file().columnCount(),
                  isWidened,
                  listMissingValues(table, slice.file()),
                  segment.firstSnapshotId(),
                  lastId,
                  List.of()));
        }
      }
    }
    long commit = snapshotId;
    for (Snapshot snapshot : manifest.listUnpackedSnapshots()) {
      for (CommittedFile committed : snapshot.files()) {
        EventFile file = committed.file();
        if (file.tableId() == table.id() && snapshot.id() <= snapshotId) {
          commit++;
          sources.add(
              new EventSource(
                  locator.apply(file.key()),
                  0,
                  file.sizeBytes(),
                  file.checksum(),
                  file.checksum(),
                  false,
                  file.rowCount(),
                  file.columnCount(),
                  isWidened,
                  listMissingValues(table, file),
                  commit,
                  commit,
                  committed.rejectedRequestIndexes()));
        }
      }
    }
    return new TableSql(table, sources);
  }
}
