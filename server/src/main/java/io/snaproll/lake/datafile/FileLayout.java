package io.snaproll.lake.datafile;

import io.snaproll.lake.EventFile;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;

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

  ParquetColumns listColumns(Table table, int columnCount) {
    ParquetColumns columns = new ParquetColumns(table.name());
    for (int i = 0; i < columnCount; i++) {
      Column column = table.columns().get(i);
      String name = table.getDetails(i).origin().storedName();
      columns.addColumn(name, column.type(), isRequired(table, i), FieldIds.ofColumn(i));
    }
    columns.addColumn("_deleted", ColumnType.BOOLEAN, true, FieldIds.DELETED);
    if (this == SMALL) {
      columns.addColumn("_request", ColumnType.INTEGER, true, FieldIds.REQUEST);
    } else {
      columns.addColumn("_snapshot_id", ColumnType.BIGINT, true, FieldIds.SNAPSHOT_ID);
      columns.addColumn("_ordinal", ColumnType.BIGINT, true, FieldIds.ORDINAL);
    }
    return columns;
  }
}
