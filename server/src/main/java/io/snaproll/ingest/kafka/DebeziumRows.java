package io.snaproll.ingest.kafka;

import io.snaproll.common.Json;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts Debezium's row images to events, and stops at an old row with placeholders. */
final class DebeziumRows {
  /**
   * Empty text, zero as text or Base64, the nil UUID, the epoch, midnight and an empty interval or
   * hstore.
   */
  private static final Pattern ZERO_TEXT =
      Pattern.compile(
          "[0.-]*|AA==|1970-01-01(T00:00(:00(\\.0+)?)?)?Z?|00:00:00Z|P0Y0M0DT0H0M0S|\\{}");

  private DebeziumRows() {}

  static ObjectNode convertAfterImage(Table table, Message message) {
    JsonNode after = message.payload().path("after");
    if (!after.isObject()) {
      throw new IllegalArgumentException("the envelope has no row in its field after");
    }
    ObjectNode row = Json.MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> entry : after.properties()) {
      int columnIndex = table.findColumnIndex(entry.getKey());
      if (columnIndex < 0) {
        row.set(entry.getKey(), entry.getValue());
      } else {
        Column column = table.columns().get(columnIndex);
        row.set(entry.getKey(), DebeziumValues.convert(column, entry.getValue(), message));
      }
    }
    return row;
  }

  /** Returns the delete of the row in {@code before}. */
  static ObjectNode convertBeforeImage(Table table, Message message, boolean needsVersion) {
    JsonNode before = message.payload().path("before");
    boolean isPostgres = message.payload().path("source").has("lsn");
    String placeholderName = isPostgres ? findKeyPlaceholder(table, message) : null;
    if (placeholderName != null) {
      throw new PartitionStoppedException(
          ("key column %s is %s in the old row, which may be a placeholder for a column outside the"
                  + " source table's REPLICA IDENTITY; the identity must cover the primary key")
              .formatted(
                  placeholderName, ValueText.quote(before.path(placeholderName).toString())));
    }
    ObjectNode row = convertKey(table, before, message);
    if (needsVersion) {
      Column column = table.columns().get(table.versionColumnIndex());
      JsonNode version = before.path(column.name());
      if (!before.hasNonNull(column.name())
          || (isPostgres && mayLackVersion(table, column, message))) {
        throw new PartitionStoppedException(
            ("the delete's old row may lack the value of version column %s; it needs REPLICA"
                    + " IDENTITY FULL or binlog_row_image=FULL, and PostgreSQL's needs"
                    + " schemas.enable=true. A skip drops it; delete the row yourself")
                .formatted(column.name()));
      }
      row.set(column.name(), DebeziumValues.convert(column, version, message));
    }
    return row;
  }

  /**
   * Only a schema shows which value would be the version's placeholder. Such a value is real if a
   * nullable column was logged, which no identity index can contain, or if every other one was.
   */
  private static boolean mayLackVersion(Table table, Column versionColumn, Message message) {
    JsonNode before = message.payload().path("before");
    if (message.fields().isEmpty()) {
      return true;
    }
    if (!mayBePlaceholder(
        before.path(versionColumn.name()), message.getField(versionColumn.name()))) {
      return false;
    }
    List<String> otherNames =
        before.propertyNames().stream()
            .filter(name -> !isKeyColumn(table, name) && !name.equals(versionColumn.name()))
            .toList();
    List<String> loggedNames =
        otherNames.stream()
            .filter(name -> !mayBePlaceholder(before.path(name), message.getField(name)))
            .toList();
    return loggedNames.isEmpty()
        || (loggedNames.stream().noneMatch(name -> isOptional(message.getField(name)))
            && !otherNames.stream()
                .allMatch(
                    name -> loggedNames.contains(name) || isOptional(message.getField(name))));
  }

  /** Outside the key, a delete may have placeholders that would fail a CHECK. */
  static ObjectNode convertKey(Table table, JsonNode image, Message message) {
    ObjectNode row = Json.MAPPER.createObjectNode().put("_deleted", true);
    for (int columnIndex : table.keyColumnIndexes()) {
      Column column = table.columns().get(columnIndex);
      if (image.has(column.name())) {
        row.set(column.name(), DebeziumValues.convert(column, image.path(column.name()), message));
      }
    }
    return row;
  }

  private static boolean isKeyColumn(Table table, String name) {
    return table.keyColumnIndexes().contains(table.findColumnIndex(name));
  }

  /**
   * PostgreSQL logs only the old values of the replica identity, and Debezium fills each other NOT
   * NULL column with its default or its type's zero. Such a value in the key is real if no other
   * column was logged, or if a nullable one was, which no identity index can contain.
   */
  private static @Nullable String findKeyPlaceholder(Table table, Message message) {
    String placeholderName = null;
    boolean otherColumnLogged = false;
    for (Map.Entry<String, JsonNode> entry : message.payload().path("before").properties()) {
      JsonNode field = message.getField(entry.getKey());
      boolean placeholder = mayBePlaceholder(entry.getValue(), field);
      if (isKeyColumn(table, entry.getKey())) {
        placeholderName = placeholder ? entry.getKey() : placeholderName;
      } else if (!placeholder) {
        if (isOptional(field)) {
          return null;
        }
        otherColumnLogged = true;
      }
    }
    return otherColumnLogged ? placeholderName : null;
  }

  private static boolean mayBePlaceholder(JsonNode value, JsonNode field) {
    return isZero(value) || value.equals(field.path("default"));
  }

  static boolean isZero(JsonNode value) {
    return switch (value.getNodeType()) {
      case NULL -> true;
      case BOOLEAN -> !value.booleanValue();
      case NUMBER -> value.decimalValue().signum() == 0;
      case STRING -> ZERO_TEXT.matcher(value.stringValue()).matches();
      case OBJECT -> isZero(value.path("value"));
      default -> false;
    };
  }

  static boolean isOptional(JsonNode field) {
    return field.path("optional").booleanValue(false);
  }
}
