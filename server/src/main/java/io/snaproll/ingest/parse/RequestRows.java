package io.snaproll.ingest.parse;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** The rows of one request, by table. The parsing thread owns it. */
final class RequestRows {
  private final Schema schema;
  private final WorkLimits limits;
  private final ParseOptions options;
  private final LongConsumer lineListener;
  private final Map<String, RowBuilder> buildersByTableName = new LinkedHashMap<>();
  private int rowCount;

  RequestRows(Schema schema, WorkLimits limits, ParseOptions options, LongConsumer lineListener) {
    this.lineListener = lineListener;
    this.options = options;
    this.limits = limits;
    this.schema = schema;
  }

  /** Returns the table's builder; throws IllegalArgumentException if there is no such table. */
  RowBuilder getBuilder(String tableName) {
    return buildersByTableName.computeIfAbsent(tableName, this::createBuilder);
  }

  private RowBuilder createBuilder(String tableName) {
    Table table =
        schema
            .findTable(tableName)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "_table "
                            + ValueText.quote(tableName)
                            + " is not one of "
                            + schema.namedTables()));
    return new RowBuilder(schema, table, limits, options);
  }

  void countRow() {
    if (++rowCount > EventParser.MAX_ROW_COUNT) {
      throw new RequestException(
          ErrorCode.TOO_LARGE,
          "a request holds at most " + EventParser.MAX_ROW_COUNT + " rows; split it");
    }
  }

  void endRow(RowBuilder builder, long lineNumber) {
    builder.endRow();
    lineListener.accept(lineNumber);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the most fields that a valid row of any table has, {@code _deleted} included. */
  int findMaxFieldCount() {
    return schema.tables().stream().mapToInt(table -> table.columns().size()).max().orElse(0) + 1;
  }

  List<RowBatch> finishBatches() {
    return buildersByTableName.values().stream()
        .map(RowBuilder::finishBatch)
        .filter(batch -> batch.rowCount() > 0)
        .toList();
  }
}
