package io.snaproll.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.snaproll.schema.Interval;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.value.Floats;
import io.snaproll.sql.value.Numbers;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import io.snaproll.sql.value.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Reads the types and the constants of a {@link QueryTree}. Stateless. */
final class Datums {
  static final int CHAR_OID = 1_042;

  private static final int VARCHAR_OID = 1_043;
  private static final int DIGIT_LENGTH = 4;
  private static final BigInteger DIGIT_BASE = BigInteger.TEN.pow(DIGIT_LENGTH);
  private static final int MAX_INTERVAL_COUNT = 4_000_000;

  private Datums() {}

  /** Throws, to leave the statement to the engine, unless {@code isSupported}. */
  static void requireSupport(boolean isSupported, String feature) {
    if (!isSupported) {
      throw createRefusal(feature);
    }
  }

  static SqlException createRefusal(String feature) {
    return SqlException.unsupported(feature + ", outside the engine,");
  }

  /** A CHAR is text that has no trailing spaces. */
  static SqlType resolveType(int oid) {
    for (SqlType type : SqlType.values()) {
      if (type.oid() == oid && type != SqlType.UNKNOWN && type != SqlType.ENCODED) {
        return type;
      }
    }
    requireSupport(oid == CHAR_OID || oid == VARCHAR_OID, "the type with OID " + oid);
    return SqlType.TEXT;
  }

  /** Returns the value of a CONST, which the tree prints in the engine's memory format. */
  static @Nullable Object readConstant(QueryTree constant) {
    SqlType type = resolveType(constant.getTypeOid());
    if (!constant.has("constvalue")) {
      return null;
    }
    ByteBuffer bytes =
        ByteBuffer.wrap(Bytes.toArray(constant.listLiteralBytes())).order(ByteOrder.LITTLE_ENDIAN);
    requireSupport(ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN, "this byte order");
    return switch (type) {
      case BOOLEAN -> bytes.get() != 0;
      case SMALLINT -> (long) bytes.getShort();
      case INTEGER -> (long) bytes.getInt();
      case BIGINT -> bytes.getLong();
      case NUMERIC -> readNumeric(bytes.position(Integer.BYTES));
      case DOUBLE -> Floats.fromBits(bytes.getLong());
      case TEXT -> Values.ofText(requireNonNull(constant.findLiteralText()));
      case DATE -> Times.add(type, Times.POSTGRES_EPOCH_DAY, bytes.getInt());
      case TIMESTAMP, TIMESTAMPTZ -> Times.add(type, Times.POSTGRES_EPOCH_MICROS, bytes.getLong());
      case INTERVAL -> createInterval(bytes.getLong(), bytes.getInt(), bytes.getInt());
      case UNKNOWN, ENCODED -> throw new IllegalStateException("a constant has type=" + type);
    };
  }

  /** Refuses an interval that no supported time can take, such as an infinite one. */
  static Times.SqlInterval createInterval(long micros, long dayCount, long monthCount) {
    requireSupport(
        Math.abs(micros / Times.MICROS_PER_DAY) < MAX_INTERVAL_COUNT
            && Math.abs(dayCount) < MAX_INTERVAL_COUNT
            && Math.abs(monthCount) < MAX_INTERVAL_COUNT,
        "so long an interval");
    return new Times.SqlInterval(
        new Interval(monthCount, micros + dayCount * Times.MICROS_PER_DAY), dayCount);
  }

  /** The two highest bits of the header tell the long forms, the short one and the infinities. */
  private static BigDecimal readNumeric(ByteBuffer bytes) {
    int header = Short.toUnsignedInt(bytes.getShort());
    requireSupport(header >> 14 != 0b11, "NaN or an infinity");
    boolean isShort = header >> 14 == 0b10;
    boolean isNegative = (header & (isShort ? 0x2000 : 0x4000)) != 0;
    int scale = isShort ? (header & 0x1f80) >> 7 : header & 0x3fff;
    int weight = isShort ? (header & 0x3f) - (header & 0x40) : bytes.getShort();
    requireSupport(
        scale <= Numbers.MAX_DIGIT_COUNT && weight <= Numbers.MAX_DIGIT_COUNT, "so long a number");
    int digitCount = bytes.remaining() / Short.BYTES;
    BigInteger digits = BigInteger.ZERO;
    while (bytes.hasRemaining()) {
      digits = digits.multiply(DIGIT_BASE).add(BigInteger.valueOf(bytes.getShort()));
    }
    return Numbers.checkRange(
        new BigDecimal(
                isNegative ? digits.negate() : digits, DIGIT_LENGTH * (digitCount - weight - 1))
            .setScale(scale, RoundingMode.UNNECESSARY));
  }
}
