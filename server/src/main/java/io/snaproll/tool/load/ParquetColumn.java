package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_TIME;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.ingest.parse.TimeSpellings;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.TableDescription.Field;
import io.snaproll.schema.ValueText;
import io.snaproll.tool.load.TargetColumn.Notation;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes the values of a Parquet column as CSV fields for a column of the table. It starts from the
 * stored bits and writes every digit, so the node refuses what its column cannot hold. A type that
 * is not listed here is refused. One thread uses it.
 */
final class ParquetColumn {
  private final ColumnReader reader;
  private final PhysicalType physicalType;
  private final Field target;

  /** Null if the stored bytes are the text. */
  private final @Nullable IntFunction<String> formatter;

  /** The type whose values are the stored numbers, if any. Those need no String. */
  private final @Nullable ColumnType storedType;

  private final byte[] numberText = new byte[ValueText.MAX_LENGTH];

  /**
   * @param localZone the zone of timestamps that are not adjusted to UTC
   * @param int96Zone the zone of INT96 timestamps, which do not say whether they are
   */
  ParquetColumn(
      ColumnReader reader, Field target, @Nullable ZoneId localZone, @Nullable ZoneId int96Zone) {
    this.reader = reader;
    this.target = target;
    physicalType = reader.getColumnSchema().type();
    LogicalType logicalType = reader.getColumnSchema().logicalType();
    formatter =
        logicalType == null
            ? selectPhysicalFormatter(int96Zone)
            : selectLogicalFormatter(logicalType, localZone);
    storedType = findStoredType(logicalType);
  }

  private @Nullable ColumnType findStoredType(@Nullable LogicalType logicalType) {
    return switch (logicalType) {
      case null ->
          physicalType == PhysicalType.INT32 || physicalType == PhysicalType.INT64
              ? ColumnType.BIGINT
              : null;
      case LogicalType.IntType type when type.isSigned() -> ColumnType.BIGINT;
      case LogicalType.TimestampType type
          when type.isAdjustedToUTC() && type.unit() == LogicalType.TimeUnit.MICROS ->
          ColumnType.TIMESTAMPTZ;
      default -> null;
    };
  }

  /** {@code rowIndex} is within the reader's current batch. */
  void writeField(int rowIndex, ByteWriter csv) {
    if (reader.getLeafValidity().isNull(rowIndex)) {
      return;
    }
    if (formatter == null) {
      CsvFields.writeQuoted(
          reader.getBinaryValues(),
          reader.getBinaryStarts()[rowIndex],
          reader.getBinaryEnds()[rowIndex],
          csv);
    } else if (storedType != null && isFormattable(getInteger(rowIndex) / 1_000_000)) {
      csv.writeRaw(
          numberText, 0, ValueText.format(storedType, getInteger(rowIndex), numberText, 0));
    } else {
      byte[] text = formatValue(formatter, rowIndex).getBytes(US_ASCII);
      csv.writeRaw(text, 0, text.length);
    }
  }

  /** Returns null for NULL. */
  @Nullable String findText(int rowIndex) {
    if (reader.getLeafValidity().isNull(rowIndex)) {
      return null;
    }
    try {
      return formatter == null
          ? UTF_8.newDecoder().decode(getBytes(rowIndex)).toString()
          : formatValue(formatter, rowIndex);
    } catch (CharacterCodingException _) {
      throw createError("the text is not valid UTF-8");
    }
  }

  Notation getNotation() {
    return formatter == null ? Notation.LOCAL : Notation.STANDARD;
  }

  private String formatValue(IntFunction<String> valueFormatter, int rowIndex) {
    try {
      return valueFormatter.apply(rowIndex);
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      throw createError(e.getMessage());
    }
  }

  private @Nullable IntFunction<String> selectPhysicalFormatter(@Nullable ZoneId int96Zone) {
    return switch (physicalType) {
      case BOOLEAN -> row -> Boolean.toString(reader.getBooleans()[row]);
      case INT32, INT64 -> row -> Long.toString(getInteger(row));
      case INT96 -> selectTimestampFormatter(this::getInt96Timestamp, int96Zone);
      case FLOAT -> row -> FloatFormat.FLOAT.formatNumber(reader.getFloats()[row], target);
      case DOUBLE -> row -> FloatFormat.DOUBLE.formatNumber(reader.getDoubles()[row], target);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> null;
    };
  }

  private @Nullable IntFunction<String> selectLogicalFormatter(
      LogicalType logicalType, @Nullable ZoneId localZone) {
    return switch (logicalType) {
      case LogicalType.StringType _,
          LogicalType.EnumType _,
          LogicalType.JsonType _,
          LogicalType.NullType _ ->
          null;
      case LogicalType.IntType type when type.isSigned() -> row -> Long.toString(getInteger(row));
      case LogicalType.IntType _ when physicalType == PhysicalType.INT32 ->
          row -> Integer.toUnsignedString(reader.getInts()[row]);
      case LogicalType.IntType _ -> row -> Long.toUnsignedString(getInteger(row));
      case LogicalType.DecimalType type -> {
        if (type.scale() > 0) {
          checkNotTextKey("a decimal with fraction digits");
        }
        yield row -> getDecimal(row, type.scale()).toPlainString();
      }
      case LogicalType.Float16Type _ ->
          row ->
              FloatFormat.FLOAT16.formatNumber(
                  Float.float16ToFloat(getBytes(row).order(ByteOrder.LITTLE_ENDIAN).getShort()),
                  target);
      case LogicalType.UuidType _ -> this::formatUuid;
      case LogicalType.DateType _ -> row -> LocalDate.ofEpochDay(getInteger(row)).toString();
      case LogicalType.TimeType type ->
          row ->
              ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(getDuration(row, type.unit()).toNanos()))
                  + (type.isAdjustedToUTC() ? "+00" : "");
      case LogicalType.TimestampType type ->
          selectTimestampFormatter(
              row -> Instant.EPOCH.plus(getDuration(row, type.unit())),
              // pandas stores a date as a local midnight.
              type.isAdjustedToUTC() || target.type() == Kind.DATE ? ZoneOffset.UTC : localZone);
      default -> throw createError("no column can hold the type " + logicalType);
    };
  }

  private IntFunction<String> selectTimestampFormatter(
      IntFunction<Instant> values, @Nullable ZoneId zone) {
    checkNotTextKey("a timestamp");
    if (zone == null) {
      throw createError(
          physicalType == PhysicalType.INT96
              ? "INT96 timestamps may be local or in UTC; pass --time-zone UTC if they are"
                  + " in UTC, or save them as INT64"
              : "its timestamps have no time zone; name one with --time-zone or"
                  + " --parquet-time-zone");
    }
    boolean utc = zone.normalized().equals(ZoneOffset.UTC);
    return row ->
        formatInstant(
            utc
                ? values.apply(row)
                : TimeSpellings.resolveLocalTime(
                    LocalDateTime.ofInstant(values.apply(row), ZoneOffset.UTC), zone));
  }

  /** {@link Instant#toString} is much slower, and only needed for what the node will refuse. */
  private static String formatInstant(Instant instant) {
    return instant.getNano() % 1000 == 0 && isFormattable(instant.getEpochSecond())
        ? ValueText.format(
            ColumnType.TIMESTAMPTZ, instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1000)
        : instant.toString();
  }

  private static boolean isFormattable(long epochSecond) {
    return Math.abs(epochSecond) < 1L << 40;
  }

  /** Another spelling of the same value would be a second row. */
  private void checkNotTextKey(String description) {
    if (target.primaryKey() && target.type() == Kind.VARCHAR) {
      throw createError(
          description + " has no single spelling as a VARCHAR key; save the column as strings");
    }
  }

  private long getInteger(int row) {
    return physicalType == PhysicalType.INT32 ? reader.getInts()[row] : reader.getLongs()[row];
  }

  private ByteBuffer getBytes(int row) {
    int start = reader.getBinaryStarts()[row];
    return ByteBuffer.wrap(reader.getBinaryValues(), start, reader.getBinaryEnds()[row] - start);
  }

  private BigDecimal getDecimal(int row, int scale) {
    if (physicalType == PhysicalType.INT32 || physicalType == PhysicalType.INT64) {
      return BigDecimal.valueOf(getInteger(row), scale);
    }
    ByteBuffer bytes = getBytes(row);
    return new BigDecimal(
        new BigInteger(reader.getBinaryValues(), bytes.position(), bytes.remaining()), scale);
  }

  private Duration getDuration(int row, LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> Duration.ofMillis(getInteger(row));
      case MICROS -> Duration.of(getInteger(row), ChronoUnit.MICROS);
      case NANOS -> Duration.ofNanos(getInteger(row));
    };
  }

  private Instant getInt96Timestamp(int row) {
    ByteBuffer bytes = getBytes(row).order(ByteOrder.LITTLE_ENDIAN);
    long nanoOfDay = bytes.getLong();
    return LocalDate.EPOCH
        .with(JulianFields.JULIAN_DAY, bytes.getInt())
        .atStartOfDay()
        .plusNanos(nanoOfDay)
        .toInstant(ZoneOffset.UTC);
  }

  private String formatUuid(int row) {
    ByteBuffer bytes = getBytes(row);
    return new UUID(bytes.getLong(), bytes.getLong()).toString();
  }

  private IllegalArgumentException createError(@Nullable String reason) {
    return new IllegalArgumentException("column " + ValueText.quote(target.name()) + ": " + reason);
  }
}
