package io.snaproll.merge;

import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.lake.datafile.EventRange;
import io.snaproll.lake.datafile.TableScan;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.Overlay;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of the rows of indexes that are built in bulk at one snapshot. The threads of a
 * build cannot share a growing {@link TextDictionary}, so all buckets get the dictionaries of each
 * table's first events. Those depend on the log alone, so every build at that snapshot has the same
 * codes. Thread-safe once it is created.
 */
final class BulkCodecs {
  private static final int SAMPLE_ROW_COUNT = 10_000;

  private final Lake lake;
  private final List<Table> tables;

  /** The entries of every bucket that are not rows. Its lock guards it. */
  private final Overlay commonEntries = new Overlay();

  /** Blocks on the store. {@code ranges} are those up to {@code snapshotId}. */
  BulkCodecs(Lake lake, Supplier<LakeState> states, long snapshotId, List<EventRange> ranges)
      throws IOException {
    this.lake = lake;
    tables = lake.catalog().getVersions().findSchema(snapshotId).tables();
    HistoryAnchor.write(
        snapshotId,
        SnapshotTimeline.readRecordedTime(lake, states.get(), snapshotId),
        commonEntries);
    for (Table table : tables) {
      if (!table.isDropped() && RowCodec.hasDictionary(table)) {
        sampleTable(table, new TableScan(lake, states, List.of(table.id())), ranges);
      }
    }
  }

  List<Table> listTables() {
    return tables.stream().filter(table -> !table.isDropped()).toList();
  }

  Overlay getCommonEntries() {
    return commonEntries;
  }

  /** Returns a codec for one thread, which adds no entry. */
  RowCodec createCodec(int tableId) throws IOException {
    RowCodec codec = loadCodec(tables.get(tableId));
    codec.freezeDictionaries();
    return codec;
  }

  private RowCodec loadCodec(Table table) throws IOException {
    RowCodec codec = new RowCodec(table, this::findEntry);
    codec.disableDictionaries(
        lake.catalog().getErasures().columnIndexesByTableId().getOrDefault(table.id(), List.of()));
    return codec;
  }

  byte @Nullable [] findEntry(KeyBatch key) {
    synchronized (commonEntries) {
      int offset = commonEntries.findOffset(key, 0);
      return offset == 0 ? null : commonEntries.getValue(offset);
    }
  }

  private void sampleTable(Table table, TableScan scan, List<EventRange> ranges)
      throws IOException {
    RowCodec codec = loadCodec(table);
    int[] remainingCount = {SAMPLE_ROW_COUNT};
    for (EventRange range : ranges) {
      if (remainingCount[0] > 0 && range.mayHaveTable(table.id())) {
        scan.readEvents(
            range.firstSnapshotId(),
            range.lastSnapshotId(),
            rows -> {
              for (int i = 0;
                  i < rows.rowCount() && remainingCount[0] > 0;
                  i++, remainingCount[0]--) {
                var _ = codec.encode(rows, i, commonEntries);
              }
            });
      }
    }
  }
}
