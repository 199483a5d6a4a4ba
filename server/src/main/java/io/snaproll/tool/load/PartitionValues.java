package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.Json;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a partitioned data set stores in a file's directory names, as {@code
 * column=value}, instead of in its rows.
 */
record PartitionValues(List<Value> values) {
  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  record Value(Field column, @Nullable String text) {}

  /** Ignores a directory that names no column of {@code table}. */
  static PartitionValues parsePath(Path file, TableDescription table) {
    Map<Field, Value> values = new LinkedHashMap<>();
    for (Path directory : file.toAbsolutePath().resolveSibling("").normalize()) {
      String[] parts = directory.toString().split("=", 2);
      if (parts.length == 2) {
        table
            .findColumn(parts[0])
            .ifPresent(
                column -> values.put(column, new Value(column, decodeText(column, parts[1]))));
      }
    }
    return new PartitionValues(List.copyOf(values.values()));
  }

  private static @Nullable String decodeText(Field column, String encoded) {
    String text = URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
    if (Ascii.equalsIgnoreCase(encoded, "NULL") || text.contains("\uFFFD")) {
      throw new IllegalArgumentException(
          "the directory %s=%s has no single meaning; name it with percent-encoded UTF-8, or with %s for NULL"
              .formatted(column.name(), encoded, NULL_TEXT));
    }
    return text.equals(NULL_TEXT) ? null : text;
  }

  /** A column that the rows have themselves keeps their values. */
  PartitionValues excludeColumns(Collection<String> names) {
    return new PartitionValues(
        values.stream()
            .filter(
                value ->
                    names.stream()
                        .noneMatch(name -> Ascii.equalsIgnoreCase(name, value.column.name())))
            .toList());
  }

  /** Writes each name, and {@code delimiter} after it. */
  void writeCsvNames(char delimiter, ByteWriter csv) {
    for (Value value : values) {
      CsvFields.writeQuoted(value.column.name(), csv);
      csv.writeByte(delimiter);
    }
  }

  /** Writes each value, and {@code delimiter} after it. */
  void writeCsvValues(char delimiter, ByteWriter csv) {
    for (Value value : values) {
      if (value.text != null) {
        CsvFields.writeQuoted(value.text, csv);
      }
      csv.writeByte(delimiter);
    }
  }

  /** Writes each name and value, and a comma after them. */
  void writeJsonFields(ByteWriter json) {
    for (Value value : values) {
      boolean isUnquoted =
          switch (value.column.type()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT ->
                value.text != null && value.text.matches("true|false|-?[\\d.]+");
            default -> false;
          };
      String literal = isUnquoted ? value.text : Json.MAPPER.writeValueAsString(value.text);
      byte[] field = ('"' + value.column.name() + "\":" + literal + ",").getBytes(UTF_8);
      json.writeRaw(field, 0, field.length);
    }
  }
}
