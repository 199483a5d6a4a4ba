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
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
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
  private static final int MAX_DECIMAL_BYTES = 128;
  private static final int MAX_DECIMAL_SCALE = 300;
  private static final String DEBEZIUM_TIME_PREFIX = "io.debezium.time.";

  /** Every decimal with so many digits survives a conversion to the binary type and back. */
  private static final int DOUBLE_DIGIT_COUNT = 15;

  private static final int FLOAT_DIGIT_COUNT = 6;

  /** An integer whose unit is the {@code connect.name} that Kafka Connect gave its schema. */
  record ConnectTime(long count, String name) {}

  interface NameSelector {
    /** Returns one or more of {@code names}, which are a field's name and then its aliases. */
    List<String> selectNames(List<String> parentPath, List<String> names);
  }

  private final BinaryDecoder decoder;
  private final NameSelector selector;
  private final List<String> path = new ArrayList<>();
  private final int length;
  private int valueCount;

  private AvroReader(byte[] data, int offset, NameSelector selector) {
    this.selector = selector;
    length = data.length - offset;
    decoder = DecoderFactory.get().binaryDecoder(data, offset, length, null);
  }

  /**
   * Throws an IllegalArgumentException unless the bytes from {@code offset} are one datum. A field
   * with aliases gets the names that {@code selector} returns.
   */
  static JsonNode readDatum(Schema schema, byte[] data, int offset, NameSelector selector) {
    AvroReader reader = new AvroReader(data, offset, selector);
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
      case INT -> convertInteger(decoder.readInt(), schema);
      case LONG -> convertInteger(decoder.readLong(), schema);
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
          List<String> names = selectNames(schema, field);
          JsonNode value = readChild(names.getFirst(), field.schema(), depth + 1);
          for (String name : names) {
            checkArgument(
                record.replace(name, value) == null, "two fields have the alias %s", name);
          }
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
            map.set(key, readChild(key, schema.getValueType(), depth + 1));
          }
        }
        yield map;
      }
    };
  }

  private JsonNode readChild(String name, Schema schema, int depth) throws IOException {
    path.add(name);
    JsonNode value = readValue(schema, depth);
    path.removeLast();
    return value;
  }

  private List<String> selectNames(Schema record, Schema.Field field) {
    if (field.aliases().isEmpty()) {
      return List.of(field.name());
    }
    Stream<String> aliases = field.aliases().stream().filter(name -> record.getField(name) == null);
    return selector.selectNames(path, Stream.concat(Stream.of(field.name()), aliases).toList());
  }

  private byte[] readBytes(long count) throws IOException {
    checkArgument(count >= 0 && count <= length, "a value claims %s bytes", count);
    byte[] bytes = new byte[(int) count];
    decoder.readFixed(bytes);
    return bytes;
  }

  private static JsonNode convertInteger(long value, Schema schema) {
    LogicalType type = schema.getLogicalType();
    String connectName = schema.getProp("connect.name");
    if (type == null && connectName != null) {
      // Connect's own types count days and milliseconds, as Debezium's of the same names do.
      String timeName = connectName.replace("org.apache.kafka.connect.data.", DEBEZIUM_TIME_PREFIX);
      if (timeName.startsWith(DEBEZIUM_TIME_PREFIX)) {
        return NODES.pojoNode(new ConnectTime(value, timeName));
      }
    }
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

  /** The number is written without an exponent, so its scale bounds the size of the row. */
  private static JsonNode convertDecimal(BigInteger unscaled, int scale) {
    return Math.abs((long) scale) <= MAX_DECIMAL_SCALE
        ? NODES.numberNode(new BigDecimal(unscaled, scale))
        : NODES.pojoNode("has the scale " + scale);
  }

  private JsonNode convertBytes(byte[] bytes, @Nullable LogicalType type) throws IOException {
    if (type instanceof LogicalTypes.Decimal decimal && bytes.length <= MAX_DECIMAL_BYTES) {
      return convertDecimal(new BigInteger(bytes), decimal.getScale());
    }
    if (type instanceof LogicalTypes.BigDecimal && bytes.length <= MAX_DECIMAL_BYTES) {
      AvroReader parts = new AvroReader(bytes, 0, selector);
      BigInteger unscaled = new BigInteger(parts.readBytes(parts.decoder.readLong()));
      return convertDecimal(unscaled, parts.decoder.readInt());
    }
    if (type != null && type.getName().equals("uuid")) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return NODES.stringNode(new UUID(buffer.getLong(), buffer.getLong()).toString());
    }
    return NODES.pojoNode("is binary");
  }
}
