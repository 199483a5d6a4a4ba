package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.common.Json;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import tools.jackson.databind.node.ObjectNode;

/**
 * An event whose version is not assigned yet. The field names are part of the lake format.
 *
 * @param key the text of its primary key
 * @param prefix its JSON up to the value of the version, which is the last field
 */
record SourceRow(String key, boolean deleted, String prefix) {
  static SourceRow create(Table table, ObjectNode row) {
    Column column = table.columns().get(table.versionColumnIndex());
    if (!column.type().equals(ColumnType.BIGINT)) {
      throw new PartitionStoppedException(
          "version column %s of table %s must be a BIGINT to hold source positions"
              .formatted(column.name(), table));
    }
    StringBuilder key = new StringBuilder();
    for (int columnIndex : table.keyColumnIndexes()) {
      String value = row.path(table.columns().get(columnIndex).name()).asString("");
      key.append(value.length()).append(':').append(value);
    }
    row.remove(column.name());
    String json = Json.MAPPER.writeValueAsString(row.put(column.name(), 0));
    return new SourceRow(
        key.toString(),
        row.path("_deleted").booleanValue(false),
        json.substring(0, json.length() - "0}".length()));
  }

  byte[] encodeEvent(long version) {
    return (prefix + version + "}").getBytes(UTF_8);
  }
}
