package io.snaproll.api.http;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.ValueText;

/** {@code GET /v1/tables/TABLE}. Stateless. */
final class TableEndpoint {
  private static final long FIELD_BYTES = 40;

  private TableEndpoint() {}

  static ApiResponse describeTable(Schema schema, String tableName, WorkLimits limits) {
    TableDescription table = TableDescription.of(getTable(schema, tableName));
    return ApiResponse.ofUnboundedJson(table, table.columns().size() * FIELD_BYTES, limits);
  }

  static Table getTable(Schema schema, String tableName) {
    return schema
        .findTable(tableName)
        .orElseThrow(
            () ->
                new RequestException(
                    ErrorCode.NOT_FOUND,
                    "unknown table %s; the tables are %s"
                        .formatted(ValueText.quote(tableName), schema.namedTables())));
  }
}
