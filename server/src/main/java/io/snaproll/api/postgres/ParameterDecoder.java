package io.snaproll.api.postgres;

import io.netty.buffer.ByteBufUtil;
import io.snaproll.sql.ParameterType;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.EncodedValue;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import io.snaproll.sql.value.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the values of a Bind message. Stateless. */
final class ParameterDecoder {
  private ParameterDecoder() {}

  /** Reads a length and a value. */
  static @Nullable Object readField(
      ParameterType type,
      boolean isBinary,
      boolean isInserted,
      SessionZone zone,
      MessageReader reader) {
    int byteCount = reader.readInt();
    if (byteCount == -1) {
      return null;
    }
    if (type.type() == SqlType.ENCODED) {
      return new EncodedValue(ByteBuffer.wrap(reader.readBytes(byteCount)), isBinary);
    }
    if (!isBinary) {
      String text = reader.readText(byteCount);
      return isInserted ? type.parseForInsert(text, zone) : type.parseOrEncode(text, zone);
    }
    MessageReader field = reader.readSlice(byteCount);
    try {
      return decodeBinary(type, field);
    } catch (SqlException e) {
      // Such as infinity, which a tile cannot read.
      if (!e.isDataException() && e.state() != SqlState.DATATYPE_MISMATCH) {
        throw e;
      }
      return new EncodedValue(
          ByteBuffer.wrap(ByteBufUtil.getBytes(field.bytes(), 0, byteCount)), true);
    }
  }

  private static Object decodeBinary(ParameterType type, MessageReader field) {
    int byteCount = field.getRemainingByteCount();
    Object value = type.isArray() ? readArray(type.type(), field) : readBinary(type.type(), field);
    if (field.getRemainingByteCount() != 0) {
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
      case DATE -> Times.add(type, Times.POSTGRES_EPOCH_DAY, reader.readInt());
      case TIMESTAMP, TIMESTAMPTZ ->
          Times.add(type, Times.POSTGRES_EPOCH_MICROS, reader.readLong());
      case TEXT -> Values.ofText(reader.readText(reader.getRemainingByteCount()));
      case INTERVAL, DOUBLE, UNKNOWN, ENCODED ->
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
    if (dimensionCount != 1 || ParameterType.ofOid(elementOid).type() != type) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "expected an array of type " + type + " with one dimension");
    }
    int elementCount = reader.readInt();
    reader.readInt(); // The lower bound.
    while (elements.size() < elementCount) {
      int byteCount = reader.readInt();
      elements.add(byteCount == -1 ? null : decodeBinary(elementType, reader.readSlice(byteCount)));
    }
    return elements;
  }
}
