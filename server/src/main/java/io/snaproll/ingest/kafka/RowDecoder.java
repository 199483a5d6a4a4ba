package io.snaproll.ingest.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import io.snaproll.schema.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;
import tools.jackson.databind.util.RawValue;

/**
 * Turns the value of a record that is one row into the JSON of its event. It only moves values, and
 * leaves the rules for names, numbers and defaults to the parser of events. A field that is neither
 * mapped nor a column stays in that JSON, so a mistyped path is noticed like any unknown field. The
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
  private static final String NO_OBJECT_REASON = "expected one object in the record";

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** It writes surrogates as escapes, so that the parser of events finds an unpaired one. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .disable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .build();

  /** Throws an IllegalArgumentException for an invalid record. */
  byte[] decodeRow(String topic, byte[] value, Table table) {
    boolean isFramed = value.length >= FRAME_BYTES && value[0] == 0;
    try {
      if (registry != null) {
        checkArgument(isFramed, "the record lacks a schema registry's magic byte 0 and schema id");
        int schemaId = ByteBuffer.wrap(value).getInt(1);
        return mapFields(
            AvroReader.readDatum(
                registry.getSchema(topic, schemaId),
                value,
                FRAME_BYTES,
                (parentPath, names) -> selectNames(table, parentPath, names)),
            table);
      }
      byte[] json =
          isFramed && value.length > FRAME_BYTES && value[FRAME_BYTES] == '{'
              ? Arrays.copyOfRange(value, FRAME_BYTES, value.length)
              : value;
      BinaryFormats.checkNotBinary(json);
      return pathsByColumn.isEmpty() ? json : mapFields(readJson(json), table);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the record is invalid: " + e.getOriginalMessage(), e);
    }
  }

  private static JsonNode readJson(byte[] json) {
    checkArgument(Utf8.isWellFormed(json), "the record is not valid UTF-8");
    try (JsonParser parser = MAPPER.createParser(json)) {
      checkArgument(parser.nextToken() == JsonToken.START_OBJECT, NO_OBJECT_REASON);
      JsonNode record = readJsonValue(parser);
      checkArgument(parser.nextToken() == null, NO_OBJECT_REASON);
      return record;
    }
  }

  /** A number keeps its text, whose notation decides whether a column accepts it. */
  private static JsonNode readJsonValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          object.set(name, readJsonValue(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        parser.skipChildren();
        yield NODES.arrayNode();
      }
      case VALUE_STRING -> NODES.stringNode(parser.getString());
      case VALUE_NULL -> NODES.nullNode();
      default -> NODES.rawValueNode(new RawValue(parser.getString()));
    };
  }

  private byte[] mapFields(JsonNode value, Table table) {
    if (!(value instanceof ObjectNode record)) {
      throw new IllegalArgumentException(NO_OBJECT_REASON);
    }
    ObjectNode row = MAPPER.createObjectNode();
    pathsByColumn.forEach((column, path) -> copyField(record, path, row, column, table));
    List<List<String>> consumedPaths = new ArrayList<>();
    pathsByColumn.forEach(
        (column, path) -> {
          if (!hasOwnColumn(table, record, path, column)) {
            consumedPaths.add(path);
          }
        });
    consumedPaths.forEach(path -> removePath(record, path));
    for (Map.Entry<String, JsonNode> field : record.properties()) {
      String name = field.getKey();
      if (pathsByColumn.containsKey(name) && row.has(name)) {
        checkArgument(
            skipsUnknownFields && isDroppedName(table, name),
            "the record has a field %s besides the one that --kafka-field maps to that column",
            name);
      } else {
        addField(row, name, field.getValue(), table);
      }
    }
    return MAPPER.writeValueAsBytes(row);
  }

  /**
   * Returns whether the field that is mapped to {@code column} also belongs to a column without a
   * mapping: that of its name, or one that had its name and would be empty. The parser of events
   * refuses the latter. A mapped {@code _deleted} is only a value.
   */
  private boolean hasOwnColumn(Table table, JsonNode record, List<String> path, String column) {
    String name = path.getFirst();
    if (path.size() > 1) {
      return false;
    }
    List<String> formerOwners = listFormerOwners(table, name);
    if (table.findColumnIndex(name) >= 0) {
      return !pathsByColumn.containsKey(name) && !formerOwners.contains(column);
    }
    return formerOwners.stream()
        .anyMatch(owner -> !pathsByColumn.containsKey(owner) && !record.has(owner));
  }

  private static boolean isDroppedName(Table table, String name) {
    return IntStream.range(0, table.columns().size())
        .anyMatch(i -> name.equals(table.getDetails(i).droppedName()));
  }

  /** Returns the current names of the columns that were renamed from {@code name}. */
  private static List<String> listFormerOwners(Table table, String name) {
    List<String> owners = new ArrayList<>();
    for (int i = 0; i < table.columns().size(); i++) {
      if (table.getDetails(i).formerNames().contains(name) && !table.isColumnDropped(i)) {
        owners.add(table.columns().get(i).name());
      }
    }
    return owners;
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
    Object content = value instanceof POJONode pojo ? pojo.getPojo() : null;
    if (content instanceof AvroReader.ConnectTime time) {
      int columnIndex = table.findColumnIndex(name);
      JsonNode count = NODES.numberNode(time.count());
      row.set(
          name,
          columnIndex < 0
              ? count
              : DebeziumValues.convertCount(table.columns().get(columnIndex), count, time.name()));
      return;
    }
    if (!(content instanceof String) && !value.isContainer()) {
      row.set(name, value);
      return;
    }
    checkArgument(
        !isColumn(table, name),
        "the value of column %s %s",
        name,
        content == null ? "is nested" : content);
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

  /**
   * Returns those of an Avro field's {@code names} that a path or a column reads. Failing that, it
   * prefers a column's former name, which the parser of events does not skip.
   */
  private List<String> selectNames(Table table, List<String> parentPath, List<String> names) {
    List<String> selected = new ArrayList<>();
    boolean needsColumn = parentPath.isEmpty();
    for (String name : names) {
      boolean fillsColumn = needsColumn && isColumn(table, name);
      if (isOnPath(parentPath, name) || (fillsColumn && !isMappedFrom(name, names))) {
        selected.add(name);
      }
      needsColumn &= !fillsColumn;
    }
    for (String name : names) {
      if (needsColumn
          && (selected.isEmpty() || (skipsUnknownFields && !selected.contains(name)))
          && !pathsByColumn.keySet().containsAll(listFormerOwners(table, name))) {
        selected.add(name);
      }
    }
    return selected.isEmpty() ? List.of(names.getFirst()) : selected;
  }

  /** Returns whether the path of {@code column} starts at the field with these {@code names}. */
  private boolean isMappedFrom(String column, List<String> names) {
    List<String> path = pathsByColumn.get(column);
    return path != null && names.contains(path.getFirst());
  }

  private boolean isOnPath(List<String> parentPath, String name) {
    int depth = parentPath.size();
    return pathsByColumn.values().stream()
        .anyMatch(
            path ->
                path.size() > depth
                    && path.get(depth).equals(name)
                    && path.subList(0, depth).equals(parentPath));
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
