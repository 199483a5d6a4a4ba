package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.ChangeSink;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.TableMapping;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The last state of each key that changed while the snapshots of a copy were opened. One thread
 * fills it, and then any number read it.
 */
final class ChangeOverlay implements ChangeSink {
  private static final long MAX_SIZE_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final int ENTRY_OVERHEAD_BYTES = 128;
  private static final int DELETED = -1;

  private record TableChanges(RowBatch rows, Map<List<Object>, Integer> rowIndexesByKey) {}

  private final Map<Table, TableChanges> changesByTable = new HashMap<>();
  private long sizeBytes;
  private boolean hasCascades;

  @Override
  public void insertRow(SourceRow row) {
    TableChanges changes = getOrAddChanges(row);
    changes.rowIndexesByKey().put(extractKey(row), changes.rows().appendRow(row.getValues(), 0));
  }

  @Override
  public void updateRow(SourceRow oldRow, SourceRow newRow) {
    if (hasCascades && differsFromLastRow(oldRow)) {
      throw CopyRequiredException.ofOutdatedUpdate(oldRow.getMapping());
    }
    deleteRow(oldRow);
    insertRow(newRow);
  }

  @Override
  public void updateRow(SourceRow newRow) {
    insertRow(newRow);
  }

  @Override
  public void deleteRow(SourceRow oldRow) {
    getOrAddChanges(oldRow).rowIndexesByKey().put(extractKey(oldRow), DELETED);
  }

  @Override
  public void expectCascades() {
    hasCascades = true;
  }

  private boolean differsFromLastRow(SourceRow row) {
    TableChanges changes = changesByTable.get(row.getMapping().table());
    Integer lastIndex = changes == null ? null : changes.rowIndexesByKey().get(extractKey(row));
    if (changes == null || lastIndex == null) {
      return false;
    }
    return lastIndex == DELETED
        || IntStream.range(0, row.getMapping().table().columns().size())
            .anyMatch(
                column ->
                    !Objects.equals(
                        RowText.formatValue(changes.rows(), column, lastIndex),
                        RowText.formatValue(row.getValues(), column, 0)));
  }

  /** Returns a consumer that drops the rows whose keys changed. */
  Consumer<SourceRow> filterRows(TableMapping mapping, Consumer<SourceRow> consumer) {
    TableChanges changes = changesByTable.get(mapping.table());
    if (changes == null) {
      return consumer;
    }
    return row -> {
      if (!changes.rowIndexesByKey().containsKey(extractKey(row))) {
        consumer.accept(row);
      }
    };
  }

  /** Passes the rows that replace the dropped ones. */
  void copyRows(TableMapping mapping, Consumer<SourceRow> consumer) {
    TableChanges changes = changesByTable.get(mapping.table());
    if (changes == null) {
      return;
    }
    SourceRow row = new SourceRow(mapping);
    for (int rowIndex : changes.rowIndexesByKey().values()) {
      if (rowIndex != DELETED) {
        row.getValues().clear();
        row.getValues().appendRow(changes.rows(), rowIndex);
        consumer.accept(row);
      }
    }
  }

  private TableChanges getOrAddChanges(SourceRow row) {
    sizeBytes += ENTRY_OVERHEAD_BYTES + row.getValues().estimateSizeBytes(0, 1);
    if (sizeBytes > MAX_SIZE_BYTES) {
      throw new CopyRequiredException(
          "more than %d bytes of rows changed while the copy began".formatted(MAX_SIZE_BYTES));
    }
    return changesByTable.computeIfAbsent(
        row.getMapping().table(), table -> new TableChanges(new RowBatch(table), new HashMap<>()));
  }

  private static List<Object> extractKey(SourceRow row) {
    Table table = row.getMapping().table();
    List<Object> key = new ArrayList<>(table.keyColumnIndexes().size());
    for (int columnIndex : table.keyColumnIndexes()) {
      key.add(
          table.columns().get(columnIndex).type().isVarchar()
              ? ByteBuffer.wrap(row.getValues().getBytes(columnIndex, 0))
              : row.getValues().getLong(columnIndex, 0));
    }
    return key;
  }
}
