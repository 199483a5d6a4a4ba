package io.snaproll.acceptance.join;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** {@code valuesByColumn} omits NULLs, and has only the key if the event is a delete. */
record Event(Table table, Map<String, Object> valuesByColumn, long version, boolean isDelete) {
  /** Returns the table's name and the primary key. */
  List<Object> getRowKey() {
    return List.of(
        table.name(),
        table.key().columns().stream().map(column -> valuesByColumn.get(column.name())).toList());
  }

  /** Whether this event replaces {@code earlier}, which has its key and was committed before it. */
  boolean supersedes(Event earlier) {
    return version != earlier.version ? version > earlier.version : !earlier.isDelete;
  }

  /** Returns a line for {@code POST /v1/events}. */
  String formatLine() {
    Map<String, Object> fields = new LinkedHashMap<>(Map.of("_table", table.name()));
    valuesByColumn.forEach(
        (name, value) ->
            fields.put(name, value instanceof BigDecimal number ? number.toPlainString() : value));
    fields.put("version", version);
    if (isDelete) {
      fields.put("_deleted", true);
    }
    return JsonMapper.shared().writeValueAsString(fields) + "\n";
  }
}
