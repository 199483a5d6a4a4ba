package io.snaproll.ingest.source;

import io.snaproll.lake.FeatureLevel;
import io.snaproll.lake.SourceStep;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The columns that {@code ALTER TABLE} added to the lake's tables, and that a snapshot of the
 * database lacks. A copy writes NULL there, unless the database has renamed or dropped the column:
 * an earlier copy has found it, or the lake has a value in it. One thread uses it.
 */
final class AbsentColumns {
  private final RecordCodec codec;
  private final Map<Integer, List<Integer>> indexesByTableId = new HashMap<>();

  /**
   * Records the added columns that {@code snapshot} has. The connectors copy again whenever the
   * database gains one.
   *
   * @throws SourceStoppedException if it lacks one that is recorded
   */
  AbsentColumns(SourceTask task, SourceSnapshot snapshot) {
    codec = task.createCodec();
    Map<Integer, List<Integer>> recorded = task.claimedState().mappedColumnIndexes();
    Map<Integer, List<Integer>> found = new TreeMap<>();
    for (TableMapping mapping : task.settings().tables()) {
      Table table = mapping.table();
      List<Integer> mappedIndexes = snapshot.listMappedColumnIndexes(mapping);
      for (int index : table.listVisibleColumnIndexes()) {
        if (index < table.initialColumnCount()) {
          continue;
        }
        boolean isMapped = mappedIndexes.contains(index);
        if (!isMapped && recorded.getOrDefault(table.id(), List.of()).contains(index)) {
          throw mapping.createMissingColumnError(index);
        }
        (isMapped ? found : indexesByTableId)
            .computeIfAbsent(table.id(), _ -> new ArrayList<>())
            .add(index);
      }
    }
    if (!found.equals(recorded)
        && task.lake().getState().getFeatureLevel() >= FeatureLevel.RELEASE_5) {
      task.applyStep(new SourceStep.RecordColumns(task.getEpoch(), found));
    }
  }

  /** Throws {@link SourceStoppedException} if {@code lakeRow} has a value in such a column. */
  void requireNull(KeyedRecord lakeRow) {
    List<Integer> indexes =
        indexesByTableId.getOrDefault(RecordCodec.decodeTableId(lakeRow), List.of());
    if (indexes.isEmpty()) {
      return;
    }
    RowBatch row = codec.decodeRow(lakeRow);
    for (int index : indexes) {
      if (!row.isNull(index, 0)) {
        throw codec.getMapping(lakeRow).createMissingColumnError(index);
      }
    }
  }
}
