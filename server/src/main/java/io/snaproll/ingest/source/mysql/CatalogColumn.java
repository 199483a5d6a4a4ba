package io.snaproll.ingest.source.mysql;

import com.google.common.base.Ascii;
import io.snaproll.ingest.source.SourceColumn;
import io.snaproll.ingest.source.SourceColumn.Kind;
import io.snaproll.ingest.source.SourceRow;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/**
 * A row of {@code information_schema.columns}. It selects and converts a value so that the result
 * equals that of {@link BinlogColumn}.
 *
 * @param dataType the name of the type, such as {@code int}
 * @param columnType the type with its parameters, such as {@code int(5) unsigned zerofill}
 * @param comparesSpaces whether the collation distinguishes trailing spaces
 */
record CatalogColumn(
    String name,
    String dataType,
    String columnType,
    String extra,
    TextFormat textFormat,
    boolean comparesSpaces) {

  SourceColumn describeColumn() {
    if (!textFormat.characterSet().isSupported()) {
      String typeName = dataType + " CHARACTER SET " + textFormat.characterSet();
      return new SourceColumn(name, typeName, Kind.UNSUPPORTED);
    }
    return new SourceColumn(name, Ascii.truncate(columnType, 60, "..."), getKind());
  }

  Kind getKind() {
    return switch (dataType) {
      case "tinyint", "smallint", "mediumint", "int", "bigint", "year", "bit" -> Kind.INTEGER;
      case "decimal", "float", "double" -> Kind.DECIMAL;
      case "date" -> Kind.DATE;
      case "datetime", "timestamp" -> Kind.TIMESTAMP;
      case "enum", "set", "json", "time" -> Kind.TEXT;
      default -> isString() ? Kind.TEXT : Kind.UNSUPPORTED;
    };
  }

  boolean isString() {
    return dataType.endsWith("char")
        || dataType.endsWith("binary")
        || dataType.endsWith("text")
        || dataType.endsWith("blob");
  }

  /** An empty label prints like the ENUM's value for invalid input, or like the empty SET. */
  boolean hasAmbiguousLabels() {
    if (!dataType.equals("enum") && !dataType.equals("set")) {
      return false;
    }
    String list = columnType.substring(columnType.indexOf('\'') + 1, columnType.lastIndexOf('\''));
    List<String> labels = List.of(list.split("','", -1));
    return labels.contains("") || Set.copyOf(labels).size() < labels.size();
  }

  boolean isGenerated() {
    return isVirtual() || extra.contains("STORED GENERATED");
  }

  boolean isVirtual() {
    return extra.contains("VIRTUAL GENERATED");
  }

  String formatExpression() {
    String quotedName = MySqlConnection.quoteName(name);
    return switch (dataType) {
      // The server would print a FLOAT with 6 digits, and a DOUBLE(m,d) with d decimals.
      case "float", "double" -> "CAST(" + quotedName + " AS DOUBLE)";
      case "bit", "year" -> quotedName + " + 0";
      default -> columnType.endsWith(" zerofill") ? quotedName + " + 0" : quotedName;
    };
  }

  /** Consumes a value of {@code length} bytes of a row of the text protocol. */
  void readValue(ByteBuffer message, int length, SourceRow row, int index) {
    switch (dataType) {
      case "float" ->
          row.setDecimal(index, NumberText.convertFloat((float) readDouble(message, length)));
      case "double" -> row.setDecimal(index, NumberText.convertDouble(readDouble(message, length)));
      default -> {
        if (!textFormat.characterSet().isBinary() || isString()) {
          textFormat.readValue(message, length, row, index);
        } else {
          int offset = message.arrayOffset() + Buffers.skipBytes(message, length);
          row.setText(index, message.array(), offset, length);
        }
      }
    }
  }

  private static double readDouble(ByteBuffer message, int length) {
    return Double.parseDouble(Buffers.readString(message, length));
  }
}
