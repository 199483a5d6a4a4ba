package io.snaproll.ingest.kafka.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.common.Json;
import io.snaproll.lake.Erasure;
import io.snaproll.schema.Column;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What still matters of a Debezium cursor of formats 1 to 3, whose releases derived versions from
 * source positions. It stays in the cursor until the topic is read with offsets as versions. The
 * field names are part of the lake format.
 *
 * @param highestVersion no row of the partition has a higher one
 * @param completeMillis no tombstone after the cursor can have begun to expire earlier
 * @param waitingRows the rows that were read but not written, each the last of its key, as JSON up
 *     to the value of the version
 */
public record LegacyDebeziumState(
    long highestVersion, long completeMillis, List<String> waitingRows) {

  /** Returns null for a cursor of JSON rows, or one that has read no record. */
  public static @Nullable LegacyDebeziumState find(JsonNode cursor) {
    JsonNode debezium = cursor.path("debezium");
    JsonNode sequencer = debezium.path("sequencer");
    long highestVersion =
        LongStream.of(
                cursor.at("/versions/highest").longValue(0),
                sequencer.at("/versions/next_version").longValue(0),
                sequencer.at("/versions/snapshot/version").longValue(0))
            .max()
            .orElseThrow();
    if (highestVersion == 0 && !debezium.isObject()) {
      return null;
    }
    long completeMillis =
        LongStream.of(
                cursor.path("read_start_millis").longValue(0),
                debezium.path("max_timestamp_millis").longValue(0),
                sequencer.at("/order/latest_time_micros").longValue(0) / 1000)
            .max()
            .orElseThrow();
    return new LegacyDebeziumState(
        highestVersion,
        completeMillis,
        sequencer
            .at("/deferred/entries")
            .valueStream()
            .filter(entry -> !entry.path("kind").stringValue().equals("WRITTEN"))
            .map(entry -> entry.at("/row/prefix").stringValue())
            .toList());
  }

  public static byte[] encodeEvent(String waitingRow, long version) {
    return (waitingRow + version + "}").getBytes(UTF_8);
  }

  public LegacyDebeziumState withWaitingRows(List<String> rows) {
    return new LegacyDebeziumState(highestVersion, completeMillis, List.copyOf(rows));
  }

  public LegacyDebeziumState applyErasure(Erasure erasure, Table table) {
    Erasure.Mask mask = erasure.createMask(table);
    return withWaitingRows(waitingRows.stream().map(row -> eraseRow(row, table, mask)).toList());
  }

  private static String eraseRow(String row, Table table, Erasure.Mask mask) {
    ObjectNode json =
        Json.MAPPER
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .readTree(encodeEvent(row, 0))
            .asObject();
    List<String> key =
        RowText.listKeyNames(table).stream().map(name -> formatValue(json.path(name))).toList();
    if (!mask.matchesKey(RowText.parseKey(table, key), 0)) {
      return row;
    }
    for (int columnIndex : mask.erasure().columnIndexes()) {
      Column column = table.columns().get(columnIndex);
      if (!json.has(column.name())) {
        continue;
      }
      if (column.nullable()) {
        json.putNull(column.name());
      } else {
        json.put(
            column.name(), column.type().isVarchar() ? "" : ValueText.format(column.type(), 0));
      }
    }
    String text = Json.MAPPER.writeValueAsString(json);
    return text.substring(0, text.length() - "0}".length());
  }

  private static String formatValue(JsonNode value) {
    return value.isNumber() ? value.decimalValue().toPlainString() : value.asString();
  }
}
