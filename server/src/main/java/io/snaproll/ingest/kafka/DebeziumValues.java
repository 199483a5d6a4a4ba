package io.snaproll.ingest.kafka;

import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.StringNode;

/** Converts Debezium's encodings to those of an event, and refuses one that is ambiguous. */
final class DebeziumValues {
  private static final String UNAVAILABLE_VALUE = "__debezium_unavailable_value";
  private static final String DECIMAL_NAME = "org.apache.kafka.connect.data.Decimal";
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+={0,2}");
  private static final int MAX_DECIMAL_TEXT_LENGTH = 100;
  private static final int FLOAT_DIGIT_COUNT = 6;
  private static final int DOUBLE_DIGIT_COUNT = 15;

  /** A double with more integer digits prints with an exponent. */
  private static final int MAX_PLAIN_DOUBLE_DIGIT_COUNT = 7;

  private DebeziumValues() {}

  static JsonNode convert(Column column, JsonNode value, Message message) {
    try {
      if (column.type().isNumeric() && value.isNumber() && mayBeRounded(column, value, message)) {
        throw new IllegalArgumentException(
            "a floating-point number of this size may be rounded; set the connector's"
                + " decimal.handling.mode=precise");
      }
      JsonNode field = message.getField(column.name());
      if (mayBeWrapped(value, field) && getSourceType(field).contains("UNSIGNED")) {
        throw new IllegalArgumentException(
            "the source column is unsigned, so a value from 2^63 has wrapped; set the connector's"
                + " bigint.unsigned.handling.mode=precise");
      }
      return value.isNull() ? value : convertValue(column.type(), value, field);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw createValueError(column, value, e);
    }
  }

  /** Converts an integer of the time type {@code name}; a column that is no time takes it as is. */
  static JsonNode convertCount(Column column, JsonNode count, String name) {
    try {
      return column.type().isTemporal() ? convertTime(column.type(), count, name) : count;
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw createValueError(column, count, e);
    }
  }

  private static IllegalArgumentException createValueError(
      Column column, JsonNode value, RuntimeException cause) {
    return new IllegalArgumentException(
        "column %s, value %s: %s"
            .formatted(
                column.name(),
                ValueText.quote(value.isString() ? value.stringValue() : value.toString()),
                cause.getMessage()),
        cause);
  }

  /** Returns whether {@code value} is a negative integer that may have 64 bits. */
  static boolean mayBeWrapped(JsonNode value, JsonNode field) {
    return value.isIntegralNumber()
        && value.canConvertToLong()
        && value.longValue() < 0
        && (field.isMissingNode() || field.path("type").asString("").equals("int64"));
  }

  /** Returns empty text unless column.propagate.source.type selects the field's column. */
  static String getSourceType(JsonNode field) {
    return field.path("parameters").path("__debezium.source.column.type").asString("");
  }

  /** Returns whether a float or a double has fewer reliable digits than the column needs for it. */
  private static boolean mayBeRounded(Column column, JsonNode value, Message message) {
    String fieldType = message.getField(column.name()).path("type").asString("");
    boolean declaredBinary = fieldType.startsWith("float") || fieldType.equals("double");
    if (!declaredBinary && (!fieldType.isEmpty() || value.isIntegralNumber())) {
      return false;
    }
    BigDecimal number = value.decimalValue();
    long integerDigitCount = (long) number.precision() - number.scale();
    int reliableDigitCount = fieldType.equals("float") ? FLOAT_DIGIT_COUNT : DOUBLE_DIGIT_COUNT;
    if (number.signum() == 0 || integerDigitCount + column.type().scale() <= reliableDigitCount) {
      return false;
    }
    return declaredBinary
        || number.scale() < column.type().scale()
        || (integerDigitCount <= MAX_PLAIN_DOUBLE_DIGIT_COUNT
            ? BigDecimal.valueOf(number.doubleValue()).compareTo(number) == 0
            : message.hasDoubleNotation(column.name()));
  }

  private static JsonNode convertValue(ColumnType type, JsonNode value, JsonNode field) {
    String name = field.path("name").asString("");
    if (type.isNumeric()) {
      return convertNumber(value, field, name);
    }
    if (type.isTemporal()) {
      return convertTime(type, value, name);
    }
    if (value.isString() && value.stringValue().contains(UNAVAILABLE_VALUE)) {
      throw new IllegalArgumentException(
          "the connector omitted the value; set REPLICA IDENTITY FULL on the source table");
    }
    if (type.isVarchar() && field.path("type").asString("").equals("bytes")) {
      throw new IllegalArgumentException("the source column is binary or a decimal, not text");
    }
    if (type.isVarchar() && !value.isString()) {
      throw new IllegalArgumentException("it may be an encoded date or time, not text");
    }
    // MySQL's BOOLEAN is a TINYINT.
    if (type.equals(ColumnType.BOOLEAN) && value.isInt() && value.intValue() >>> 1 == 0) {
      return BooleanNode.valueOf(value.intValue() == 1);
    }
    return value;
  }

  private static JsonNode convertNumber(JsonNode value, JsonNode field, String name) {
    if (value.path("scale").isInt() && value.path("value").isString()) {
      return decodeDecimal(value.path("value").stringValue(), value.path("scale").intValue());
    }
    if (!value.isString()) {
      return value;
    }
    String text = value.stringValue();
    if (name.equals(DECIMAL_NAME)) {
      return decodeDecimal(text, Integer.parseInt(field.at("/parameters/scale").asString("")));
    }
    if (!field.path("type").asString("").equals("string")
        && text.length() % 4 == 0
        && BASE64.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "it may be Base64 of an unknown scale; set the converter's schemas.enable=true or"
              + " decimal.format=NUMERIC");
    }
    return DecimalNode.valueOf(new BigDecimal(checkDecimalLength(text)));
  }

  private static JsonNode decodeDecimal(String base64, int scale) {
    return DecimalNode.valueOf(
        new BigDecimal(
            new BigInteger(Base64.getDecoder().decode(checkDecimalLength(base64))), scale));
  }

  private static String checkDecimalLength(String text) {
    if (text.length() > MAX_DECIMAL_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "a number has at most " + MAX_DECIMAL_TEXT_LENGTH + " characters");
    }
    return text;
  }

  /** As in Debezium, a timestamp without a time zone counts as UTC. */
  private static JsonNode convertTime(ColumnType type, JsonNode value, String name) {
    boolean date = type.equals(ColumnType.DATE);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      return date && value.isString() && value.stringValue().endsWith("Z")
          ? StringNode.valueOf(value.stringValue().substring(0, value.stringValue().length() - 1))
          : value;
    }
    if (date && (name.isEmpty() || name.endsWith(".Date"))) {
      return StringNode.valueOf(LocalDate.ofEpochDay(value.longValue()).toString());
    }
    ChronoUnit unit =
        switch (name) {
          case "io.debezium.time.Timestamp" -> ChronoUnit.MILLIS;
          case "org.apache.kafka.connect.data.Timestamp" ->
              throw new IllegalArgumentException(
                  "time.precision.mode=connect drops microseconds; use the connector's default");
          case "io.debezium.time.MicroTimestamp" -> ChronoUnit.MICROS;
          case "io.debezium.time.NanoTimestamp" -> ChronoUnit.NANOS;
          case "" ->
              throw new IllegalArgumentException(
                  "its unit is unknown; set the converter's schemas.enable=true or the connector's"
                      + " time.precision.mode=isostring");
          default -> throw new IllegalArgumentException(name + " is not a " + type);
        };
    return StringNode.valueOf(Instant.EPOCH.plus(value.longValue(), unit).toString());
  }
}
