package io.snaproll.api.postgres;

import com.google.common.base.Ascii;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.ParameterType;
import io.snaproll.sql.SqlException;
import io.snaproll.sql.SqlState;
import io.snaproll.sql.SqlType;
import io.snaproll.sql.Times;
import io.snaproll.sql.Values;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes the types of a Parse message and the values of a Bind message. Stateless. */
final class ParameterDecoder {
  /** Binary dates and timestamps count from this day. */
  static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();

  static final long EPOCH_MICROS = EPOCH_DAY * Times.MICROS_PER_DAY;

  private static final int UNSPECIFIED_OID = 0;
  private static final Set<Integer> OTHER_TEXT_OIDS = Set.of(19, 1_042, 1_043);
  private static final Set<Integer> OTHER_TEXT_ARRAY_OIDS = Set.of(1_003, 1_014, 1_015);
  private static final Set<Integer> FLOATING_POINT_OIDS = Set.of(700, 701, 1_021, 1_022);
  private static final Pattern ARRAY_ELEMENT =
      Pattern.compile(
          "\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\",{}\\\\]++))(,(?!\\z)|\\z)",
          Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private ParameterDecoder() {}

  static ParameterType decodeType(int oid) {
    if (oid == UNSPECIFIED_OID) {
      return ParameterType.UNKNOWN;
    }
    if (OTHER_TEXT_OIDS.contains(oid) || OTHER_TEXT_ARRAY_OIDS.contains(oid)) {
      return new ParameterType(SqlType.TEXT, OTHER_TEXT_ARRAY_OIDS.contains(oid));
    }
    for (SqlType type : SqlType.values()) {
      if (type != SqlType.INTERVAL && (oid == type.oid() || oid == type.arrayOid())) {
        return new ParameterType(type, oid == type.arrayOid());
      }
    }
    throw SqlException.unsupported(
        FLOATING_POINT_OIDS.contains(oid)
            ? "a floating-point parameter"
            : "a parameter of the type with OID " + oid);
  }

  /** Reads a length and a value. */
  static @Nullable Object readField(ParameterType type, boolean isBinary, MessageReader reader) {
    int byteCount = reader.readInt();
    if (byteCount == -1) {
      return null;
    }
    if (!isBinary || (type.type() == SqlType.TEXT && !type.isArray())) {
      String text = reader.readText(byteCount);
      return type.isArray()
          ? parseArray(type.type(), text.strip())
          : Values.parse(type.type(), text);
    }
    int expectedRemainder = reader.getRemainingByteCount() - byteCount;
    Object value =
        type.isArray() ? readArray(type.type(), reader) : readBinary(type.type(), reader);
    if (reader.getRemainingByteCount() != expectedRemainder) {
      throw MessageReader.createError(
          "a binary parameter of type %s has %d bytes".formatted(type.type(), byteCount));
    }
    return value;
  }

  private static Object readBinary(SqlType type, MessageReader reader) {
    return switch (type) {
      case BOOLEAN -> reader.readByte() != 0;
      case SMALLINT -> (long) (short) reader.readUnsignedShort();
      case INTEGER -> (long) reader.readInt();
      case BIGINT -> reader.readLong();
      case NUMERIC -> BinaryNumeric.read(reader);
      case DATE -> Times.add(type, EPOCH_DAY, reader.readInt());
      case TIMESTAMP, TIMESTAMPTZ -> Times.add(type, EPOCH_MICROS, reader.readLong());
      case TEXT, INTERVAL, UNKNOWN ->
          throw new IllegalStateException("no binary form of type=" + type);
    };
  }

  private static List<@Nullable Object> readArray(SqlType type, MessageReader reader) {
    int dimensionCount = reader.readInt();
    reader.readInt(); // Whether an element is NULL.
    int elementOid = reader.readInt();
    List<@Nullable Object> elements = new ArrayList<>();
    if (dimensionCount == 0) {
      return elements;
    }
    ParameterType elementType = new ParameterType(type, false);
    if (dimensionCount != 1 || !decodeType(elementOid).equals(elementType)) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "expected an array of type " + type + " with one dimension");
    }
    int elementCount = reader.readInt();
    reader.readInt(); // The lower bound.
    while (elements.size() < elementCount) {
      elements.add(readField(elementType, true, reader));
    }
    return elements;
  }

  private static List<@Nullable Object> parseArray(SqlType type, String text) {
    boolean hasBraces = text.startsWith("{") && text.endsWith("}");
    String body = hasBraces ? text.substring(1, text.length() - 1).strip() : "";
    List<@Nullable Object> elements = new ArrayList<>();
    Matcher matcher = ARRAY_ELEMENT.matcher(body);
    for (int index = 0; index < body.length() || !hasBraces; index = matcher.end()) {
      if (!matcher.region(index, body.length()).lookingAt()) {
        throw SqlState.INVALID_TEXT_REPRESENTATION.createError(
            ValueText.quote(text) + " is not an array with one dimension, such as {1,2}");
      }
      String quoted = matcher.group(1);
      String element =
          quoted != null ? ESCAPE.matcher(quoted).replaceAll("$1") : matcher.group(2).strip();
      elements.add(
          quoted == null && Ascii.equalsIgnoreCase(element, "null")
              ? null
              : Values.parse(type, element));
    }
    return elements;
  }
}
