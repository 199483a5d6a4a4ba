package io.snaproll.lake.iceberg;

import static java.util.Objects.requireNonNull;

import io.snaproll.lake.EventFile;
import io.snaproll.schema.ColumnDefault;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;

/**
 * Gives a column that was added with a DEFAULT that value in the files that lack it. Iceberg 2 has
 * no initial default, but a reader takes a missing column from the file's identity partition.
 * Immutable.
 */
final class MissingValuePartitions {
  private final Table table;

  /** Descending, so that a file lacks a prefix, and a column has one partition field id. */
  private final List<Integer> columnIndexes;

  /** The one at index i has the first i of {@link #columnIndexes}. */
  private final List<PartitionSpec> specs = new ArrayList<>();

  MissingValuePartitions(Table table, Schema schema) {
    this.table = table;
    columnIndexes =
        table.listVisibleColumnIndexes().reversed().stream()
            .filter(index -> table.findMissingValue(index) != null)
            .toList();
    for (int count = 0; count <= columnIndexes.size(); count++) {
      PartitionSpec.Builder spec = PartitionSpec.builderFor(schema).withSpecId(count);
      columnIndexes.subList(0, count).forEach(i -> spec.identity(table.columns().get(i).name()));
      specs.add(spec.build());
    }
  }

  /** The first is unpartitioned. */
  List<PartitionSpec> listSpecs() {
    return specs;
  }

  DataFiles.Builder startFile(EventFile file) {
    int count = (int) columnIndexes.stream().filter(index -> index >= file.columnCount()).count();
    PartitionSpec spec = specs.get(count);
    if (count == 0) {
      return DataFiles.builder(spec);
    }
    PartitionData partition = new PartitionData(spec.partitionType());
    for (int i = 0; i < count; i++) {
      partition.set(i, convertValue(columnIndexes.get(i)));
    }
    return DataFiles.builder(spec).withPartition(partition);
  }

  private Object convertValue(int columnIndex) {
    ColumnDefault value = requireNonNull(table.findMissingValue(columnIndex));
    ColumnType type = table.columns().get(columnIndex).type();
    return switch (type.kind()) {
      case BOOLEAN -> value.getNumber() != 0;
      case SMALLINT, INTEGER, DATE -> Integer.valueOf((int) value.getNumber());
      case BIGINT, TIMESTAMPTZ, TIMESTAMP -> Long.valueOf(value.getNumber());
      case DECIMAL -> BigDecimal.valueOf(value.getNumber(), type.scale());
      case VARCHAR -> value.getText();
    };
  }
}
