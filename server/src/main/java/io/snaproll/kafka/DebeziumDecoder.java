package io.snaproll.kafka;

import io.snaproll.common.Json;
import io.snaproll.kafka.SourceVersions.Assignment;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rewrites one partition's Debezium records as JSON rows, which the event parser then validates. An
 * invalid record raises IllegalArgumentException. The consumer's thread owns it.
 */
final class DebeziumDecoder {
  private static final ObjectReader READER =
      Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final int BINLOG_OFFSET_BITS = 40;

  /** {@code row} is null for a tombstone that follows its delete. */
  record Event(byte @Nullable [] row, SourceVersions versions) {}

  /** A record's content, and the schemas of its row's fields by name, if it has any. */
  private record Message(JsonNode payload, Map<String, JsonNode> fields) {}

  /** The bytes before the payload of the last record with a schema, which is most of a record. */
  private byte[] wrapperPrefix = {};

  private Map<String, JsonNode> wrapperFields = Map.of();

  Event decode(
      Table table, byte @Nullable [] key, byte @Nullable [] value, SourceVersions versions) {
    try {
      Message message = value == null ? null : readMessage(value);
      return message == null || message.payload.isNull()
          ? decodeTombstone(table, key, versions)
          : decodeEnvelope(table, message, versions);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("invalid Debezium JSON: " + e.getOriginalMessage(), e);
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("the source position is out of range for BIGINT", e);
    }
  }

  /** Compaction may have removed the delete, and left only its tombstone. */
  private Event decodeTombstone(Table table, byte @Nullable [] key, SourceVersions versions) {
    if (versions.afterDelete()) {
      return new Event(null, versions.skipTombstone());
    }
    if (key == null) {
      throw new IllegalArgumentException("the tombstone has no key");
    }
    Message message = readMessage(key);
    return createEvent(
        table, convertKey(table, message.payload, message.fields), versions.assignNewest(0));
  }

  private static Event decodeEnvelope(Table table, Message message, SourceVersions versions) {
    JsonNode envelope = message.payload;
    JsonNode source = envelope.path("source");
    String operation = envelope.path("op").asString("");
    return switch (operation) {
      case "c", "u" ->
          createEvent(
              table,
              convertRow(table, envelope.path("after"), message.fields),
              versions.assignChange(readPosition(source), false));
      case "d" ->
          createEvent(
              table,
              convertKey(table, envelope.path("before"), message.fields),
              versions.assignChange(readPosition(source), true));
      // An incremental snapshot's reads have no position.
      case "r" ->
          createEvent(
              table,
              convertRow(table, envelope.path("after"), message.fields),
              versions.assignNewest(Math.max(0, findPosition(source))));
      case "t" ->
          throw new PartitionStoppedException(
              "the source table was truncated, and table " + table + " still has its rows");
      default ->
          throw new IllegalArgumentException(
              "op "
                  + ValueText.quote(operation)
                  + " is not c, u, d or r; expected a Debezium envelope");
    };
  }

  private static long readPosition(JsonNode source) {
    long position = findPosition(source);
    if (position < 0) {
      throw new IllegalArgumentException(
          "source has neither PostgreSQL's lsn nor MySQL's file and pos: "
              + ValueText.quote(source.toString()));
    }
    return position;
  }

  /** Returns -1 if there is none. A binlog event has at least one byte for each of its rows. */
  private static long findPosition(JsonNode source) {
    if (source.hasNonNull("lsn")) {
      return source.path("lsn").longValue();
    }
    String file = source.path("file").asString("");
    if (file.isEmpty() || !source.hasNonNull("pos")) {
      return -1;
    }
    long fileNumber = Long.parseLong(file.substring(file.lastIndexOf('.') + 1));
    return Math.addExact(
        Math.multiplyExact(fileNumber, 1L << BINLOG_OFFSET_BITS),
        source.path("pos").longValue() + source.path("row").intValue(0));
  }

  private static ObjectNode convertRow(Table table, JsonNode after, Map<String, JsonNode> fields) {
    ObjectNode row = Json.MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> entry : after.properties()) {
      int columnIndex = table.findColumnIndex(entry.getKey());
      row.set(
          entry.getKey(),
          columnIndex < 0
              ? entry.getValue()
              : convertColumn(table.columns().get(columnIndex), after, fields));
    }
    return row;
  }

  /** Outside the key, a delete may have placeholders that would fail a CHECK. */
  private static ObjectNode convertKey(Table table, JsonNode before, Map<String, JsonNode> fields) {
    ObjectNode row = Json.MAPPER.createObjectNode().put("_deleted", true);
    for (int columnIndex : table.keyColumnIndexes()) {
      Column column = table.columns().get(columnIndex);
      if (before.has(column.name())) {
        row.set(column.name(), convertColumn(column, before, fields));
      }
    }
    return row;
  }

  private static JsonNode convertColumn(Column column, JsonNode row, Map<String, JsonNode> fields) {
    return DebeziumValues.convert(
        column,
        row.path(column.name()),
        fields.getOrDefault(column.name(), MissingNode.getInstance()));
  }

  private static Event createEvent(Table table, ObjectNode row, Assignment assignment) {
    Column column = table.columns().get(table.versionColumnIndex());
    if (!column.type().equals(ColumnType.BIGINT)) {
      throw new PartitionStoppedException(
          "version column %s of table %s must be a BIGINT to hold source positions"
              .formatted(column.name(), table));
    }
    row.put(column.name(), assignment.version());
    return new Event(Json.MAPPER.writeValueAsBytes(row), assignment.next());
  }

  private Message readMessage(byte[] json) {
    int start = wrapperPrefix.length;
    if (start > 0
        && json.length > start
        && json[json.length - 1] == '}'
        && Arrays.equals(json, 0, start, wrapperPrefix, 0, start)) {
      return new Message(READER.readTree(json, start, json.length - 1 - start), wrapperFields);
    }
    JsonNode root = READER.readTree(json);
    if (root.size() != 2 || !root.has("schema") || !root.has("payload")) {
      return new Message(root, Map.of());
    }
    wrapperFields = indexFields(root.path("schema"));
    wrapperPrefix = Arrays.copyOf(json, findPayloadOffset(json));
    return new Message(root.path("payload"), wrapperFields);
  }

  /** Returns 0 unless the schema comes first. */
  private static int findPayloadOffset(byte[] json) {
    try (JsonParser parser = READER.createParser(json)) {
      parser.nextToken();
      if (!"schema".equals(parser.nextName())) {
        return 0;
      }
      parser.nextToken();
      parser.skipChildren();
      parser.nextName();
      return parser.nextToken() == JsonToken.START_OBJECT
          ? (int) Math.max(0, parser.currentTokenLocation().getByteOffset())
          : 0;
    }
  }

  /** An envelope describes the row in its field {@code after}; a key is itself a row. */
  private static Map<String, JsonNode> indexFields(JsonNode schema) {
    Map<String, JsonNode> fields = new HashMap<>();
    schema.path("fields").forEach(field -> fields.put(field.path("field").asString(""), field));
    JsonNode after = fields.get("after");
    return after != null && after.has("fields") ? indexFields(after) : fields;
  }
}
