package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.common.Json;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads the keys, or the values, that Kafka Connect's JsonConverter wrote to a partition. A schema
 * is most of a record, so it is parsed only when it changes. The consumer's thread owns it.
 */
final class ConnectJsonReader {
  private static final ObjectReader READER =
      Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /** A key or value, and the schemas of its row's fields by name, if it has any. */
  record Message(JsonNode payload, Map<String, JsonNode> fields, int schemaHash, byte[] json) {
    /** Returns a missing node if the message has no schema for {@code name}. */
    JsonNode getField(String name) {
      return fields.getOrDefault(name, MissingNode.getInstance());
    }

    /** Returns a hash of what, apart from its values, decides the bytes of a key. */
    int hashSchema() {
      int hash = schemaHash;
      for (Map.Entry<String, JsonNode> entry : payload.properties()) {
        hash = Objects.hash(hash, entry.getKey(), entry.getValue().getNodeType().name());
      }
      return hash;
    }

    /** A double prints as {@code 1.5E15}, whereas a decimal's exponent has a sign. */
    boolean hasDoubleNotation(String name) {
      return Pattern.compile(Pattern.quote('"' + name + '"') + "\\s*:\\s*-?\\d\\.\\d+[eE]\\d")
          .matcher(new String(json, UTF_8))
          .find();
    }
  }

  /** The bytes before the payload of the last message with a schema. */
  private byte[] wrapperPrefix = {};

  private Map<String, JsonNode> wrapperFields = Map.of();

  private int wrapperSchemaHash;

  Message readMessage(byte[] json) {
    int start = wrapperPrefix.length;
    if (start > 0
        && json.length > start
        && json[json.length - 1] == '}'
        && Arrays.equals(json, 0, start, wrapperPrefix, 0, start)) {
      return new Message(
          READER.readTree(json, start, json.length - 1 - start),
          wrapperFields,
          wrapperSchemaHash,
          json);
    }
    JsonNode root = READER.readTree(json);
    if (root.size() != 2 || !root.has("schema") || !root.has("payload")) {
      return new Message(root, Map.of(), 0, json);
    }
    wrapperFields = indexFields(root.path("schema"));
    wrapperSchemaHash = root.path("schema").toString().hashCode();
    wrapperPrefix = Arrays.copyOf(json, findPayloadOffset(json));
    return new Message(root.path("payload"), wrapperFields, wrapperSchemaHash, json);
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
