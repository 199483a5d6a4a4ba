package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.SourceColumn;
import io.snaproll.ingest.source.SourceColumn.Kind;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceStoppedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A column as a table map event describes it, and the decoder of its values. {@link TableMap} sets
 * the attributes of the optional metadata before the first value is read.
 */
final class BinlogColumn {
  static final int TINYINT = 1;
  static final int SMALLINT = 2;
  static final int INT = 3;
  static final int FLOAT = 4;
  static final int DOUBLE = 5;
  static final int OLD_TIMESTAMP = 7;
  static final int BIGINT = 8;
  static final int MEDIUMINT = 9;
  static final int DATE = 10;
  static final int OLD_TIME = 11;
  static final int OLD_DATETIME = 12;
  static final int YEAR = 13;
  static final int VARCHAR = 15;
  static final int BIT = 16;
  static final int TIMESTAMP = 17;
  static final int DATETIME = 18;
  static final int TIME = 19;
  static final int VECTOR = 242;
  static final int JSON = 245;
  static final int DECIMAL = 246;
  static final int ENUM = 247;
  static final int SET = 248;
  static final int BLOB = 252;
  static final int VAR_STRING = 253;
  static final int CHAR = 254;
  static final int GEOMETRY = 255;

  private static final int[] MICROS_BY_FRACTION_BYTES = {0, 10_000, 100, 1};

  String name = "";
  boolean isUnsigned;
  int collationId = CharacterSets.BINARY_COLLATION_ID;
  final List<byte[]> encodedLabels = new ArrayList<>();

  private int type;

  /** The size of a value, unless it has a length prefix. */
  private int valueBytes;

  private int prefixBytes;

  /** The digits of a DECIMAL, or the bytes of a CHAR. */
  private int precision;

  /** The fractional digits of a DECIMAL or of a time. */
  private int scale;

  private @Nullable TextFormat textFormat;
  private final List<String> labels = new ArrayList<>();

  /** Consumes the part of {@code metadata} that belongs to a column of {@code type}. */
  BinlogColumn(int type, ByteBuffer metadata) {
    this.type = type;
    switch (type) {
      case TINYINT, YEAR -> valueBytes = 1;
      case SMALLINT -> valueBytes = 2;
      case MEDIUMINT, DATE -> valueBytes = 3;
      case INT -> valueBytes = 4;
      case BIGINT -> valueBytes = 8;
      case FLOAT, DOUBLE -> valueBytes = Buffers.readByte(metadata);
      case BLOB, JSON, GEOMETRY, VECTOR -> prefixBytes = Buffers.readByte(metadata);
      case VARCHAR -> prefixBytes = Buffers.readLittleEndian(metadata, 2) > 255 ? 2 : 1;
      case BIT -> valueBytes = Math.min(Buffers.readByte(metadata), 1) + Buffers.readByte(metadata);
      case TIME, TIMESTAMP, DATETIME -> {
        scale = Buffers.readByte(metadata);
        valueBytes = (type == TIME ? 3 : type == TIMESTAMP ? 4 : 5) + getFractionBytes();
      }
      case DECIMAL -> {
        precision = Buffers.readByte(metadata);
        scale = Buffers.readByte(metadata);
        valueBytes = NumberText.getDecimalSize(precision, scale);
      }
      case CHAR -> {
        // The first byte is the real type, two of whose bits extend the length if inverted.
        int realType = Buffers.readByte(metadata);
        int length = Buffers.readByte(metadata) | (~realType & 0x30) << 4;
        this.type = realType | 0x30;
        if (this.type == CHAR) {
          precision = length;
          prefixBytes = length > 255 ? 2 : 1;
        } else {
          valueBytes = length;
        }
      }
      default ->
          throw new SourceStoppedException(
              "a mapped table has a column of the unsupported binlog type " + type);
    }
  }

  int getType() {
    return type;
  }

  boolean hasSignedness() {
    return switch (type) {
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, DECIMAL, FLOAT, DOUBLE, YEAR -> true;
      default -> false;
    };
  }

  boolean isString() {
    return type == CHAR || type == VARCHAR || type == BLOB || type == VECTOR;
  }

  boolean hasLabels() {
    return type == ENUM || type == SET;
  }

  SourceColumn describeColumn() {
    Kind kind =
        switch (type) {
          case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, YEAR, BIT -> Kind.INTEGER;
          case DECIMAL, FLOAT, DOUBLE -> Kind.DECIMAL;
          case DATE -> Kind.DATE;
          case DATETIME, TIMESTAMP -> Kind.TIMESTAMP;
          case CHAR, VARCHAR, BLOB, ENUM, SET, JSON, TIME -> Kind.TEXT;
          default -> Kind.UNSUPPORTED;
        };
    return new SourceColumn(name, "%s (binlog type %d)".formatted(kind, type), kind);
  }

  /** Is called once for a column whose values will be read. */
  void loadCharacterSet(CharacterSets characterSets) throws IOException {
    CharacterSet characterSet = characterSets.getByCollation(collationId);
    textFormat = new TextFormat(characterSet, precision);
    for (byte[] encoded : encodedLabels) {
      String label = characterSet.decodeText(encoded, 0, encoded.length);
      if (label == null) {
        throw new SourceStoppedException(
            "column %s has a label that is not valid in character set %s"
                .formatted(name, characterSet));
      }
      labels.add(label);
    }
  }

  void skipValue(ByteBuffer image) {
    Buffers.skipBytes(image, prefixBytes > 0 ? readPrefix(image) : valueBytes);
  }

  void readValue(ByteBuffer image, SourceRow row, int index) {
    switch (type) {
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> {
        long value = Buffers.readLittleEndian(image, valueBytes);
        int unusedBits = Long.SIZE - valueBytes * Byte.SIZE;
        if (isUnsigned) {
          setUnsigned(row, index, value);
        } else {
          row.setInteger(index, value << unusedBits >> unusedBits);
        }
      }
      case BIT -> setUnsigned(row, index, Buffers.readBigEndian(image, valueBytes));
      case YEAR -> {
        int offset = Buffers.readByte(image);
        row.setInteger(index, offset == 0 ? 0 : 1900 + offset);
      }
      case DECIMAL -> row.setText(index, NumberText.readDecimal(image, precision, scale));
      case FLOAT -> row.setDecimal(index, NumberText.convertFloat(image.getFloat()));
      case DOUBLE -> row.setDecimal(index, NumberText.convertDouble(image.getDouble()));
      case DATE ->
          DateTime.unpackDate((int) Buffers.readLittleEndian(image, valueBytes))
              .setDate(row, index);
      case DATETIME -> DateTime.unpackDateTime(readPacked(image)).setTimestamp(row, index, scale);
      case TIME -> row.setText(index, DateTime.formatTime(readPacked(image), scale));
      case TIMESTAMP -> {
        long epochSecond = Buffers.readBigEndian(image, Integer.BYTES);
        int micros = convertToMicros(Buffers.readBigEndian(image, getFractionBytes()));
        DateTime.convertTimestamp(epochSecond, micros).setTimestamp(row, index, scale);
      }
      case ENUM -> {
        int ordinal = (int) Buffers.readLittleEndian(image, valueBytes);
        row.setText(index, ordinal == 0 ? "" : labels.get(ordinal - 1));
      }
      case SET -> row.setText(index, formatSet(Buffers.readLittleEndian(image, valueBytes)));
      case JSON ->
          row.setText(index, JsonText.formatDocument(Buffers.readView(image, readPrefix(image))));
      default -> Objects.requireNonNull(textFormat).readValue(image, readPrefix(image), row, index);
    }
  }

  private int readPrefix(ByteBuffer image) {
    return (int) Buffers.readLittleEndian(image, prefixBytes);
  }

  /** Reads a DATETIME or TIME: a big-endian fixed-point number whose sign bit is inverted. */
  private long readPacked(ByteBuffer image) {
    long value = Buffers.readBigEndian(image, valueBytes) - (1L << (valueBytes * Byte.SIZE - 1));
    int fractionBits = getFractionBytes() * Byte.SIZE;
    long magnitude = Math.abs(value);
    long fields = magnitude >> fractionBits;
    int micros = convertToMicros(magnitude - (fields << fractionBits));
    return Long.signum(value) * (fields << DateTime.FRACTION_BITS | micros);
  }

  private int getFractionBytes() {
    return (scale + 1) / 2;
  }

  private int convertToMicros(long fraction) {
    return (int) fraction * MICROS_BY_FRACTION_BYTES[getFractionBytes()];
  }

  private String formatSet(long members) {
    // MySQL prints no comma after a leading empty label.
    StringJoiner text = new StringJoiner(",");
    for (long rest = members; rest != 0; rest &= rest - 1) {
      String label = labels.get(Long.numberOfTrailingZeros(rest));
      if (!label.isEmpty() || text.length() > 0) {
        text.add(label);
      }
    }
    return text.toString();
  }

  private static void setUnsigned(SourceRow row, int index, long value) {
    if (value >= 0) {
      row.setInteger(index, value);
    } else {
      row.setText(index, Long.toUnsignedString(value));
    }
  }
}
