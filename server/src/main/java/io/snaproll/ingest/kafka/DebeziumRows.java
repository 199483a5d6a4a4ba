package io.snaproll.ingest.kafka;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.Json;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.ingest.kafka.DebeziumState.DefaultValues;
import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Converts Debezium's row images to events without a version. It stops the partition at an image in
 * which the connector or the converter may have left out or substituted a value.
 */
final class DebeziumRows {
  /**
   * Empty text, zero as text or Base64, the nil UUID, the epoch, midnight and an empty interval or
   * hstore.
   */
  private static final Pattern ZERO_TEXT =
      Pattern.compile(
          "[0.-]*|AA==|1970-01-01(T00:00(:00(\\.0+)?)?)?Z?|00:00:00Z|P0Y0M0DT0H0M0S|\\{}");

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** What PostgreSQL has logged of an old row, which depends on the table's REPLICA IDENTITY. */
  enum OldRow {
    KEY_ONLY,
    WHOLE,
    UNKNOWN
  }

  private DebeziumRows() {}

  static ObjectNode convertAfterImage(Table table, Message message, DebeziumState state) {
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
        state.ambiguousValues.checkValue(column, entry.getValue(), message);
      }
    }
    recordZeroKeyColumns(table, message, state);
    state.knownKeys.recordRow(table, row);
    state.decimalScales.recordRow(table, row, message);
    checkColumns(table, after, state);
    checkDefaults(after, message, state);
    checkUnknownDefaults(table, after, message, state);
    return row;
  }

  /** The event parser refuses an absent NOT NULL column, but takes a nullable one for NULL. */
  private static void checkColumns(Table table, JsonNode after, DebeziumState state) {
    for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
      Column column = table.columns().get(columnIndex);
      if (!column.nullable()) {
        continue;
      }
      boolean required =
          state.requiredColumns.getOrDefault(
              column.name(), columnIndex < table.initialColumnCount());
      if (after.has(column.name())) {
        if (!required) {
          state.requiredColumns.put(column.name(), true);
        }
      } else if (required) {
        throw new PartitionStoppedException(
            ("column %s is absent from the record, so its value is unknown; it is generated,"
                    + " dropped or excluded at the source. A skip stores NULL while it is absent")
                .formatted(column.name()),
            accepted -> accepted.requiredColumns.put(column.name(), false));
      }
    }
  }

  /** Unless told otherwise, JsonConverter writes a column's default in place of NULL. */
  private static void checkDefaults(JsonNode after, Message message, DebeziumState state) {
    if (state.defaultValues != DefaultValues.AMBIGUOUS) {
      return;
    }
    String ambiguousName = null;
    for (Map.Entry<String, JsonNode> entry : message.fields().entrySet()) {
      JsonNode field = entry.getValue();
      if (isOptional(field) && field.hasNonNull("default")) {
        JsonNode value = after.path(entry.getKey());
        if (value.isNull()) {
          state.defaultValues = DefaultValues.PROVEN;
          return;
        }
        if (value.equals(field.path("default"))) {
          ambiguousName = entry.getKey();
        }
      }
    }
    if (ambiguousName != null) {
      throw new PartitionStoppedException(
          ("column %s has its default %s, which the converter may have written in place of NULL;"
                  + " set value.converter.replace.null.with.default=false. A skip accepts such"
                  + " values from now on")
              .formatted(ambiguousName, ValueText.quote(after.path(ambiguousName).toString())),
          accepted -> accepted.defaultValues = DefaultValues.ACCEPTED);
    }
  }

  /**
   * Without a schema, any value of a nullable column may be its default. Only Debezium's own source
   * block, which has a version, shows by its field snapshot that the converter replaces NULL.
   */
  private static void checkUnknownDefaults(
      Table table, JsonNode after, Message message, DebeziumState state) {
    JsonNode source = message.payload().path("source");
    if (state.defaultValues != DefaultValues.AMBIGUOUS
        || !message.fields().isEmpty()
        || !source.has("version")
        || !source.path("snapshot").stringValue("").equals("false")) {
      return;
    }
    for (Column column : table.columns()) {
      if (column.nullable() && after.hasNonNull(column.name())) {
        throw new PartitionStoppedException(
            ("the converter writes defaults in place of NULL, and no schema shows whether column %s"
                    + " has one; set value.converter.replace.null.with.default=false, and take a"
                    + " snapshot if it has. A skip accepts such values from now on")
                .formatted(column.name()),
            accepted -> accepted.defaultValues = DefaultValues.ACCEPTED);
      }
    }
  }

  /** Returns the delete of the row in {@code before}. */
  static ObjectNode convertBeforeImage(Table table, Message message, DebeziumState state) {
    JsonNode before = message.payload().path("before");
    String placeholderName =
        message.payload().path("source").has("lsn") ? findKeyPlaceholder(table, message) : null;
    if (placeholderName != null) {
      throw new PartitionStoppedException(
          ("key column %s is %s in the old row, which may be a placeholder for a column outside the"
                  + " source table's REPLICA IDENTITY; the identity must cover the primary key")
              .formatted(
                  placeholderName, ValueText.quote(before.path(placeholderName).toString())));
    }
    List<String> names =
        message.payload().path("source").has("lsn")
            ? listZeroKeyColumns(table, before, message)
            : List.of();
    if (!state.zeroKeyColumns.containsAll(names)
        && classifyOldRow(table, message) != OldRow.WHOLE) {
      throw new PartitionStoppedException(
          ("key columns %s of the old row are zero or the default, as in no earlier row that the"
               + " node has checked, so they may be outside the source table's REPLICA IDENTITY,"
               + " which must cover the primary key. A skip takes such values for real from now on")
              .formatted(names),
          accepted -> accepted.zeroKeyColumns.addAll(names));
    }
    return convertKey(table, before, message);
  }

  static void recordZeroKeyColumns(Table table, Message message, DebeziumState state) {
    state.zeroKeyColumns.addAll(
        listZeroKeyColumns(table, message.payload().path("after"), message));
  }

  private static List<String> listZeroKeyColumns(Table table, JsonNode image, Message message) {
    List<String> names = new ArrayList<>(0);
    for (int columnIndex : table.keyColumnIndexes()) {
      String name = table.columns().get(columnIndex).name();
      if (image.hasNonNull(name) && mayBePlaceholder(image.path(name), message.getField(name))) {
        names.add(name);
      }
    }
    return names;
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

  /** Debezium splits an update into a delete and a create only if the record key changes. */
  static boolean changesPrimaryKey(Table table, JsonNode envelope) {
    for (int columnIndex : table.keyColumnIndexes()) {
      String name = table.columns().get(columnIndex).name();
      JsonNode before = envelope.path("before");
      if (before.hasNonNull(name) && !before.path(name).equals(envelope.path("after").path(name))) {
        return true;
      }
    }
    return false;
  }

  /** Extends {@code seed} by the values of the selected columns. */
  static long hashImage(long seed, JsonNode image, Predicate<String> columnNames) {
    long hash = seed;
    for (Map.Entry<String, JsonNode> entry : image.properties()) {
      if (columnNames.test(entry.getKey())) {
        JsonNode value = entry.getValue();
        String text = value.isContainer() ? value.toString() : value.asString();
        hash = HASHER.hashLongLongToLong(hash, value.isNull() ? 0 : HASHER.hashCharsToLong(text));
      }
    }
    return hash;
  }

  static boolean isKeyColumn(Table table, String name) {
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

  static OldRow classifyOldRow(Table table, Message message) {
    boolean hasValue = false;
    boolean hasPlaceholder = false;
    for (Map.Entry<String, JsonNode> entry : message.payload().path("before").properties()) {
      JsonNode field = message.getField(entry.getKey());
      if (isKeyColumn(table, entry.getKey())) {
        continue;
      }
      if (mayBePlaceholder(entry.getValue(), field)) {
        hasPlaceholder = true;
      } else if (isOptional(field)) {
        return OldRow.WHOLE;
      } else {
        hasValue = true;
      }
    }
    if (!hasValue) {
      return OldRow.KEY_ONLY;
    }
    return hasPlaceholder || message.fields().isEmpty() ? OldRow.UNKNOWN : OldRow.WHOLE;
  }

  /** Returns whether the old row has the logged value of each column of {@code key}. */
  static boolean hasLoggedKey(Table table, Message message, JsonNode key) {
    JsonNode before = message.payload().path("before");
    boolean whole = classifyOldRow(table, message) == OldRow.WHOLE;
    return !message.fields().isEmpty()
        && key.propertyNames().stream()
            .allMatch(
                name ->
                    whole
                        || isKeyColumn(table, name)
                        || (before.has(name)
                            && !mayBePlaceholder(before.path(name), message.getField(name))));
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
