package io.snaproll.ingest.kafka;

import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Erasure;
import io.snaproll.schema.Column;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Applies an erasure to the Debezium rows that wait in cursors. */
public final class CursorEraser {
  private CursorEraser() {}

  /** {@code positionsByPrefix} returns the committed cursors whose names have a prefix. */
  public static List<CursorUpdate> listUpdates(
      Erasure erasure, Table table, Function<String, Map<String, String>> positionsByPrefix) {
    Map<String, String> positions =
        positionsByPrefix.apply(KafkaPosition.formatCursorPrefix(table.name()));
    if (positions.isEmpty()) {
      return List.of();
    }
    Erasure.Mask mask = erasure.createMask(table);
    List<CursorUpdate> updates = new ArrayList<>();
    positions.forEach(
        (name, stored) -> {
          KafkaPosition position = KafkaPosition.decode(stored);
          if (position.debezium != null
              && position.debezium.sequencer.replaceDeferredRows(
                  row -> eraseRow(row, table, mask))) {
            updates.add(new CursorUpdate(name, stored, position.encode()));
          }
        });
    return updates;
  }

  private static SourceRow eraseRow(SourceRow row, Table table, Erasure.Mask mask) {
    ObjectNode json = ConnectJsonReader.READER.readTree(row.encodeEvent(0)).asObject();
    List<String> key =
        RowText.listKeyNames(table).stream().map(name -> formatValue(json.path(name))).toList();
    if (!mask.matches(RowText.parseKey(table, key), 0)) {
      return row;
    }
    ObjectNode original = json.deepCopy();
    for (int columnIndex : mask.erasure().columnIndexes()) {
      Column column = table.columns().get(columnIndex);
      if (!column.nullable()) {
        json.put(
            column.name(), column.type().isVarchar() ? "" : ValueText.format(column.type(), 0));
      } else if (json.has(column.name())) {
        json.putNull(column.name());
      }
    }
    return json.equals(original)
        ? row
        : new SourceRow(row.key(), false, SourceRow.create(table, json).prefix());
  }

  private static String formatValue(JsonNode value) {
    return value.isNumber() ? value.decimalValue().toPlainString() : value.asString();
  }
}
