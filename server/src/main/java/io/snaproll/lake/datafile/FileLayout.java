package io.snaproll.lake.datafile;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static dev.hardwood.metadata.RepetitionType.REQUIRED;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.LogicalType.TimeUnit;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import io.snaproll.lake.EventFile;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import org.jspecify.annotations.Nullable;

/**
 * The two Parquet layouts of events: the table's columns, {@code _deleted}, and then the columns
 * that say where a row came from. The first of those is the row's origin.
 */
enum FileLayout {
  /** One group of requests. The origin is {@code _request}, the index of the row's request. */
  SMALL,

  /** A range of snapshots. The origin is {@code _snapshot_id}, and {@code _ordinal} follows it. */
  PACKED;

  static final String VERSION_KEY = "snaproll.format";
  static final String VERSION = "events 1";

  static int getDeletedColumnIndex(EventFile file) {
    return file.columnCount();
  }

  static int getOriginColumnIndex(EventFile file) {
    return file.columnCount() + 1;
  }

  /** A delete has only its key and version, so every other column is optional. */
  static boolean isRequired(Table table, int columnIndex) {
    return columnIndex == table.versionColumnIndex()
        || table.keyColumnIndexes().contains(columnIndex);
  }

  private static PhysicalType getPhysicalType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> PhysicalType.BOOLEAN;
      case SMALLINT, INTEGER, DATE -> PhysicalType.INT32;
      case BIGINT, DECIMAL, TIMESTAMPTZ, TIMESTAMP -> PhysicalType.INT64;
      case VARCHAR -> PhysicalType.BYTE_ARRAY;
    };
  }

  FileSchema createSchema(Table table, int columnCount) {
    FileSchema.Builder builder = FileSchema.builder(table.name());
    for (int i = 0; i < columnCount; i++) {
      Column column = table.columns().get(i);
      PhysicalType physicalType = getPhysicalType(column.type());
      RepetitionType repetition = isRequired(table, i) ? REQUIRED : OPTIONAL;
      builder.addColumn(column.name(), physicalType, repetition, getLogicalType(column.type()));
    }
    builder.addColumn("_deleted", PhysicalType.BOOLEAN, REQUIRED);
    if (this == SMALL) {
      builder.addColumn("_request", PhysicalType.INT32, REQUIRED);
    } else {
      builder.addColumn("_snapshot_id", PhysicalType.INT64, REQUIRED);
      builder.addColumn("_ordinal", PhysicalType.INT64, REQUIRED);
    }
    return builder.build();
  }

  private static @Nullable LogicalType getLogicalType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN, INTEGER, BIGINT -> null;
      case SMALLINT -> LogicalType.intType(Short.SIZE, true);
      case DECIMAL -> LogicalType.decimal(type.precision(), type.scale());
      case DATE -> LogicalType.date();
      case TIMESTAMPTZ -> LogicalType.timestamp(true, TimeUnit.MICROS);
      case TIMESTAMP -> LogicalType.timestamp(false, TimeUnit.MICROS);
      case VARCHAR -> LogicalType.string();
    };
  }
}
