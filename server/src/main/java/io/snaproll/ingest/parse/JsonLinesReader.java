package io.snaproll.ingest.parse;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads any JSON Lines with Jackson. Numbers go from the parser's character buffer straight to
 * their column's type, never through a double. The parsing thread owns it.
 */
final class JsonLinesReader {
  static final String TABLE_FIELD = "_table";

  /** Bounds the memory of one token; RowBuilder applies the exact limit with a better message. */
  static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(2 * EventParser.MAX_STRING_BYTES)
                  .build())
          .build();

  /** A field that precedes {@code _table}, kept until its column is known. */
  private record PendingField(String name, JsonToken token, char[] text) {}

  private final JsonParser parser;
  private final RequestRows rows;
  private final @Nullable RowBuilder fixedBuilder;
  private final int maxFieldCount;
  private final int skippedLineCount;
  private final List<PendingField> pendingFields = new ArrayList<>();

  /** The line of the row being read, or 0 between rows. */
  private int rowLineNumber;

  /** The field whose value Jackson is reading, for its errors. */
  private @Nullable String fieldName;

  private JsonLinesReader(
      JsonParser parser, RequestRows rows, @Nullable Table table, int skippedLineCount) {
    this.skippedLineCount = skippedLineCount;
    this.parser = parser;
    this.rows = rows;
    this.fixedBuilder = table == null ? null : rows.getBuilder(table.name());
    this.maxFieldCount = rows.findMaxFieldCount();
  }

  /** {@code text} is the part of a body that follows its first {@code skippedLineCount} lines. */
  static void read(Reader text, RequestRows rows, @Nullable Table table, int skippedLineCount)
      throws IOException {
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), text)) {
      new JsonLinesReader(parser, rows, table, skippedLineCount).readRows();
    }
  }

  private void readRows() throws IOException {
    try {
      int previousLineNumber = 0;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        rowLineNumber = parser.currentTokenLocation().getLineNr();
        if (token != JsonToken.START_OBJECT || rowLineNumber == previousLineNumber) {
          throw new IllegalArgumentException("expected one JSON object on each line");
        }
        readRow();
        previousLineNumber = rowLineNumber;
        rowLineNumber = 0;
      }
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (UnexpectedEndOfInputException _) {
      throw EventParser.createRowError(findLineNumber(), "the JSON object is not closed");
    } catch (JacksonException e) {
      throw EventParser.createRowError(
          findLineNumber(),
          (fieldName == null ? "" : "column " + ValueText.quote(fieldName) + ": ")
              + EventParser.describeJsonError(e));
    } catch (IllegalArgumentException e) {
      throw EventParser.createRowError(findLineNumber(), e.getMessage());
    }
  }

  private int findLineNumber() {
    return skippedLineCount
        + (rowLineNumber > 0 ? rowLineNumber : parser.currentLocation().getLineNr());
  }

  private void readRow() {
    rows.countRow();
    RowBuilder builder = fixedBuilder != null ? fixedBuilder : readUntilTable();
    builder.beginRow();
    for (PendingField field : pendingFields) {
      setValue(
          builder,
          builder.claimField(field.name()),
          field.token(),
          field.text(),
          0,
          field.text().length);
    }
    pendingFields.clear();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (fixedBuilder == null && name.equals(TABLE_FIELD)) {
        throw new IllegalArgumentException("column _table is repeated");
      }
      int fieldIndex = builder.claimField(name);
      if (fieldIndex == RowBuilder.SKIPPED) {
        parser.nextToken();
        parser.skipChildren();
        continue;
      }
      JsonToken token = readScalar(name);
      char[] text = parser.getStringCharacters();
      setValue(
          builder, fieldIndex, token, text, parser.getStringOffset(), parser.getStringLength());
    }
    if (parser.currentLocation().getLineNr() != rowLineNumber) {
      throw new IllegalArgumentException("a JSON object must end on the line on which it starts");
    }
    rows.endRow(builder, findLineNumber());
  }

  private RowBuilder readUntilTable() {
    for (String name = parser.nextName();
        name != null && pendingFields.size() <= maxFieldCount;
        name = parser.nextName()) {
      JsonToken token = readScalar(name);
      if (name.equals(TABLE_FIELD) && token == JsonToken.VALUE_STRING) {
        return rows.getBuilder(parser.getString());
      }
      pendingFields.add(new PendingField(name, token, parser.getString().toCharArray()));
    }
    throw new IllegalArgumentException(
        pendingFields.size() > maxFieldCount
            ? "the row has more columns than any table"
            : "column _table is missing or is not a string");
  }

  private JsonToken readScalar(String name) {
    fieldName = name;
    JsonToken token = parser.nextToken();
    if (!token.isScalarValue()) {
      throw new IllegalArgumentException(
          "column " + ValueText.quote(name) + ": a JSON array or object is not a valid value");
    }
    parser.finishToken();
    fieldName = null;
    return token;
  }

  static void setValue(
      RowBuilder builder, int fieldIndex, JsonToken token, char[] text, int offset, int length) {
    if (token == JsonToken.VALUE_NULL) {
      return;
    }
    ColumnType type = builder.getType(fieldIndex);
    String expectedJsonType = findExpectedJsonType(type, token);
    if (expectedJsonType != null) {
      throw builder.createValueError(
          fieldIndex, new String(text, offset, length), type + " needs a JSON " + expectedJsonType);
    }
    builder.setField(fieldIndex, text, offset, length);
  }

  /** Returns null if a column of {@code type} accepts {@code token}. */
  static @Nullable String findExpectedJsonType(ColumnType type, JsonToken token) {
    return switch (type.kind()) {
      case BOOLEAN -> null;
      case SMALLINT, INTEGER, BIGINT, DECIMAL -> token.isBoolean() ? "number or string" : null;
      case DATE, TIMESTAMPTZ, TIMESTAMP -> token.isBoolean() ? "string" : null;
      case VARCHAR ->
          token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT ? null : "string";
    };
  }
}
