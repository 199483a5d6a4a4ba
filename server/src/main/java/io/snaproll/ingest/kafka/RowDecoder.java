package io.snaproll.ingest.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import io.snaproll.schema.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;

/**
 * Turns the value of a record that is one row into the JSON of its event. A field that is neither
 * mapped nor a column stays in that JSON, so a mistyped path is noticed like any unknown field. If
 * unknown fields are skipped, a record is refused whose column may be empty because of that. The
 * consumer's thread owns it.
 *
 * @param registry null if the records are JSON
 * @param pathsByColumn the names of the nested fields that lead to a column's value
 * @param optionalColumns those whose path a record may lack even if {@code skipsUnknownFields}
 */
public record RowDecoder(
    @Nullable SchemaRegistry registry,
    Map<String, List<String>> pathsByColumn,
    Set<String> optionalColumns,
    boolean skipsUnknownFields) {
  static final RowDecoder FLAT_JSON = new RowDecoder(null, Map.of(), Set.of(), false);

  /** The magic byte 0, and a schema's id. */
  private static final int FRAME_BYTES = 5;

  private static final String DELETED_FIELD = "_deleted";

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .build();

  /** Throws an IllegalArgumentException for an invalid record. */
  byte[] decodeRow(byte[] value, Table table) {
    boolean isFramed = value.length >= FRAME_BYTES && value[0] == 0;
    try {
      if (registry != null) {
        checkArgument(isFramed, "the record lacks a schema registry's magic byte 0 and schema id");
        int schemaId = ByteBuffer.wrap(value).getInt(1);
        return mapFields(
            AvroReader.readDatum(
                registry.getSchema(schemaId), value, FRAME_BYTES, name -> isReadField(table, name)),
            table);
      }
      byte[] json =
          isFramed && value.length > FRAME_BYTES && value[FRAME_BYTES] == '{'
              ? Arrays.copyOfRange(value, FRAME_BYTES, value.length)
              : value;
      BinaryFormats.checkNotBinary(json);
      if (pathsByColumn.isEmpty()) {
        Supplier<JsonNode> record = Suppliers.memoize(() -> MAPPER.readTree(json));
        checkFormerNames(table, name -> record.get().has(name));
        return json;
      }
      checkArgument(Utf8.isWellFormed(json), "the record is not valid UTF-8");
      return mapFields(MAPPER.readTree(json), table);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the record is invalid: " + e.getOriginalMessage(), e);
    }
  }

  private byte[] mapFields(JsonNode value, Table table) {
    if (!(value instanceof ObjectNode record)) {
      throw new IllegalArgumentException("expected one object in the record");
    }
    ObjectNode row = MAPPER.createObjectNode();
    pathsByColumn.forEach((column, path) -> copyField(record, path, row, column, table));
    pathsByColumn.values().forEach(path -> removePath(record, path));
    for (Map.Entry<String, JsonNode> field : record.properties()) {
      checkArgument(
          !pathsByColumn.containsKey(field.getKey()) || !row.has(field.getKey()),
          "the record has a field %s besides the one that --kafka-field maps to that column",
          field.getKey());
      addField(row, field.getKey(), field.getValue(), table);
    }
    checkFormerNames(table, row::has);
    return MAPPER.writeValueAsBytes(row);
  }

  /** A record from before a RENAME COLUMN would otherwise lose that value. */
  private void checkFormerNames(Table table, Predicate<String> hasField) {
    for (int i = 0; skipsUnknownFields && i < table.columns().size(); i++) {
      String column = table.columns().get(i).name();
      for (String name : table.getDetails(i).formerNames()) {
        checkArgument(
            isColumn(table, name) || !hasField.test(name) || hasField.test(column),
            "the record has the field %s, a former name of column %s; map it with"
                + " --kafka-optional-field",
            name,
            column);
      }
    }
  }

  private void copyField(
      JsonNode record, List<String> path, ObjectNode row, String column, Table table) {
    if (!isColumn(table, column)) {
      throw PartitionStoppedException.createUnskippable(
          "--kafka-field names the column %s, which table %s lacks".formatted(column, table));
    }
    JsonNode field = record;
    for (String name : path) {
      if (!field.isNull() && !field.isMissingNode()) {
        checkArgument(
            field.isObject(),
            "the path %s of --kafka-field leads through a value that has no fields",
            String.join(".", path));
        field = field.path(name);
      }
    }
    if (!field.isMissingNode()) {
      addField(row, column, field, table);
    } else {
      checkArgument(
          !skipsUnknownFields || optionalColumns.contains(column),
          "the record lacks the path %s of --kafka-field; correct it, or use"
              + " --kafka-optional-field",
          String.join(".", path));
    }
  }

  /** A nested value that no column needs becomes a null, named by the path of its first leaf. */
  private static void addField(ObjectNode row, String name, JsonNode value, Table table) {
    if (!(value instanceof POJONode) && !value.isContainer()) {
      row.set(name, value);
      return;
    }
    checkArgument(
        !isColumn(table, name),
        "the value of column %s %s",
        name,
        value instanceof POJONode reason ? reason.getPojo() : "is nested");
    StringBuilder path = new StringBuilder(name);
    for (JsonNode nested = value; nested.isObject() && !nested.isEmpty(); ) {
      Map.Entry<String, JsonNode> first = nested.properties().iterator().next();
      path.append('.').append(first.getKey());
      nested = first.getValue();
    }
    row.putNull(path.toString());
  }

  private static boolean isColumn(Table table, String name) {
    return name.equals(DELETED_FIELD) || table.findColumnIndex(name) >= 0;
  }

  private boolean isReadField(Table table, String name) {
    return isColumn(table, name)
        || pathsByColumn.values().stream().anyMatch(path -> path.contains(name));
  }

  /** Also removes each parent that is then empty, or that is null. */
  private static void removePath(ObjectNode parent, List<String> path) {
    JsonNode child = parent.path(path.getFirst());
    if (path.size() > 1 && child instanceof ObjectNode nested) {
      removePath(nested, path.subList(1, path.size()));
    }
    if (path.size() == 1 || child.isNull() || (child.isObject() && child.isEmpty())) {
      parent.remove(path.getFirst());
    }
  }
}
