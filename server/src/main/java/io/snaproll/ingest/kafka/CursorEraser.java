package io.snaproll.ingest.kafka;

import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Erasure;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Applies an erasure to the Debezium rows that an earlier release has left in cursors. */
public final class CursorEraser {
  private CursorEraser() {}

  /** {@code positionsByPrefix} returns the committed cursors whose names have a prefix. */
  public static List<CursorUpdate> listUpdates(
      Erasure erasure, Table table, Function<String, Map<String, String>> positionsByPrefix) {
    List<CursorUpdate> updates = new ArrayList<>();
    positionsByPrefix
        .apply(KafkaPosition.formatCursorPrefix(table.name()))
        .forEach(
            (name, stored) -> {
              KafkaPosition position = KafkaPosition.decode(stored);
              if (position.legacyDebezium != null) {
                position.legacyDebezium = position.legacyDebezium.applyErasure(erasure, table);
                if (!position.encode().equals(stored)) {
                  updates.add(new CursorUpdate(name, stored, position.encode()));
                }
              }
            });
    return updates;
  }
}
