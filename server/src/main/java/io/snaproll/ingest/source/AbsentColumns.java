package io.snaproll.ingest.source;

import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns that {@code ALTER TABLE} added to the lake's tables, and that a snapshot of the
 * database lacks. A copy writes NULL there, which must not replace a value: the database has then
 * renamed or dropped the column. One thread uses it.
 */
final class AbsentColumns {
  private final RecordCodec codec;
  private final Map<Integer, List<Integer>> indexesByTableId = new HashMap<>();

  AbsentColumns(SourceTask task, SourceSnapshot snapshot) {
    codec = task.createCodec();
    for (TableMapping mapping : task.settings().tables()) {
      Table table = mapping.table();
      List<Integer> mappedIndexes = snapshot.listMappedColumnIndexes(mapping);
      indexesByTableId.put(
          table.id(),
          table.listVisibleColumnIndexes().stream()
              .filter(
                  index -> index != table.versionColumnIndex() && !mappedIndexes.contains(index))
              .toList());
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
