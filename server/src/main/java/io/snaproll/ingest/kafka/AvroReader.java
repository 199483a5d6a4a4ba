package io.snaproll.ingest.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Decodes one Avro datum as the JSON of an event. The library's generic reader would allocate
 * whatever length a record claims. A value that no column can take exactly becomes a POJO node with
 * the reason, since its field may be ignored. One thread uses it, once.
 */
final class AvroReader {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final int MAX_DEPTH = 100;
  private static final int MAX_VALUE_COUNT = 1 << 20;

  /** Every decimal with so many digits survives a conversion to the binary type and back. */
  private static final int DOUBLE_DIGIT_COUNT = 15;

  private static final int FLOAT_DIGIT_COUNT = 6;

  private final BinaryDecoder decoder;
  private final Predicate<String> isReadField;
  private final int length;
  private int valueCount;

  private AvroReader(byte[] data, int offset, Predicate<String> isReadField) {
    this.isReadField = isReadField;
    length = data.length - offset;
    decoder = DecoderFactory.get().binaryDecoder(data, offset, length, null);
  }

  /**
   * Throws an IllegalArgumentException unless the bytes from {@code offset} are one datum. A field
   * that has been renamed gets that of its aliases which {@code isReadField}.
   */
  static JsonNode readDatum(Schema schema, byte[] data, int offset, Predicate<String> isReadField) {
    AvroReader reader = new AvroReader(data, offset, isReadField);
    try {
      JsonNode datum = reader.readValue(schema, 0);
      checkArgument(reader.decoder.isEnd(), "bytes follow the datum");
      return datum;
    } catch (IOException
        | AvroRuntimeException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | UnsupportedOperationException
        | DateTimeException e) {
      throw new IllegalArgumentException(
          "the record is no Avro datum of the schema %s: %s".formatted(schema.getFullName(), e), e);
    }
  }

  private JsonNode readValue(Schema schema, int depth) throws IOException {
    checkArgument(depth <= MAX_DEPTH, "it exceeds %s levels", MAX_DEPTH);
    checkArgument(++valueCount <= MAX_VALUE_COUNT, "it exceeds %s values", MAX_VALUE_COUNT);
    return switch (schema.getType()) {
      case NULL -> NODES.nullNode();
      case BOOLEAN -> NODES.booleanNode(decoder.readBoolean());
      case INT -> convertInteger(decoder.readInt(), schema.getLogicalType());
      case LONG -> convertInteger(decoder.readLong(), schema.getLogicalType());
      case FLOAT -> convertFloat(Float.toString(decoder.readFloat()), FLOAT_DIGIT_COUNT);
      case DOUBLE -> convertFloat(Double.toString(decoder.readDouble()), DOUBLE_DIGIT_COUNT);
      case ENUM -> NODES.stringNode(schema.getEnumSymbols().get(decoder.readEnum()));
      case STRING -> {
        byte[] text = readBytes(decoder.readLong());
        yield Utf8.isWellFormed(text)
            ? NODES.stringNode(new String(text, UTF_8))
            : NODES.pojoNode("is not valid UTF-8");
      }
      case BYTES -> convertBytes(readBytes(decoder.readLong()), schema.getLogicalType());
      case FIXED -> convertBytes(readBytes(schema.getFixedSize()), schema.getLogicalType());
      case UNION -> readValue(schema.getTypes().get(decoder.readIndex()), depth + 1);
      case RECORD -> {
        ObjectNode record = NODES.objectNode();
        for (Schema.Field field : schema.getFields()) {
          record.set(selectName(schema, field), readValue(field.schema(), depth + 1));
        }
        yield record;
      }
      case ARRAY -> {
        for (long count = decoder.readArrayStart(); count > 0; count = decoder.arrayNext()) {
          for (long i = 0; i < count; i++) {
            var _ = readValue(schema.getElementType(), depth + 1);
          }
        }
        yield NODES.pojoNode("is an array");
      }
      case MAP -> {
        ObjectNode map = NODES.objectNode();
        for (long count = decoder.readMapStart(); count > 0; count = decoder.mapNext()) {
          for (long i = 0; i < count; i++) {
            String key = new String(readBytes(decoder.readLong()), UTF_8);
            map.set(key, readValue(schema.getValueType(), depth + 1));
          }
        }
        yield map;
      }
    };
  }

  private String selectName(Schema record, Schema.Field field) {
    return field.aliases().isEmpty() || isReadField.test(field.name())
        ? field.name()
        : field.aliases().stream()
            .filter(alias -> record.getField(alias) == null && isReadField.test(alias))
            .findFirst()
            .orElse(field.name());
  }

  private byte[] readBytes(long count) throws IOException {
    checkArgument(count >= 0 && count <= length, "a value claims %s bytes", count);
    byte[] bytes = new byte[(int) count];
    decoder.readFixed(bytes);
    return bytes;
  }

  private static JsonNode convertInteger(long value, @Nullable LogicalType type) {
    String name = type == null ? "" : type.getName();
    if (name.equals("date")) {
      return NODES.stringNode(LocalDate.ofEpochDay(value).toString());
    }
    ChronoUnit unit =
        switch (name.substring(name.lastIndexOf('-') + 1)) {
          case "millis" -> ChronoUnit.MILLIS;
          case "micros" -> ChronoUnit.MICROS;
          case "nanos" -> ChronoUnit.NANOS;
          default -> null;
        };
    if (unit == null) {
      return NODES.numberNode(value);
    }
    Instant instant = Instant.EPOCH.plus(value, unit);
    LocalDateTime time = LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
    if (name.startsWith("time-")) {
      return time.toLocalDate().equals(LocalDate.EPOCH)
          ? NODES.stringNode(DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.from(time)))
          : NODES.pojoNode("is no time of day");
    }
    return NODES.stringNode(
        name.startsWith("local-")
            ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)
            : instant.toString());
  }

  private static JsonNode convertFloat(String text, int maxDigitCount) {
    if (Double.isFinite(Double.parseDouble(text))) {
      BigDecimal number = new BigDecimal(text).stripTrailingZeros();
      if (number.precision() - Math.min(0, number.scale()) <= maxDigitCount) {
        return NODES.numberNode(number.setScale(Math.max(0, number.scale())));
      }
    }
    return NODES.pojoNode(
        "is the floating-point %s, which is not exact in %d digits".formatted(text, maxDigitCount));
  }

  private static JsonNode convertBytes(byte[] bytes, @Nullable LogicalType type) {
    if (type instanceof LogicalTypes.Decimal decimal && bytes.length <= 2 * Long.SIZE) {
      return NODES.numberNode(new BigDecimal(new BigInteger(bytes), decimal.getScale()));
    }
    if (type != null && type.getName().equals("uuid")) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return NODES.stringNode(new UUID(buffer.getLong(), buffer.getLong()).toString());
    }
    return NODES.pojoNode("is binary");
  }
}
