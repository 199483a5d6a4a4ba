package io.snaproll.change;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.Contribution;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One value of a dimension: {@link #NULL}, a {@code long}, or UTF-8 text. Values of one dimension
 * are ordered by number or by unsigned bytes, with NULL last. Immutable.
 */
public final class DimensionValue implements Comparable<DimensionValue> {
  public static final DimensionValue NULL = new DimensionValue(0, null, true);

  private static final Hasher64 SHARD_HASHER = Hashing.xxh3_64();
  private static final int NULL_TAG = 0;
  private static final int NUMBER_TAG = 1;
  private static final int TEXT_TAG = 2;

  private final long number;
  private final byte @Nullable [] text;
  private final boolean isNull;

  private DimensionValue(long number, byte @Nullable [] text, boolean isNull) {
    this.number = number;
    this.text = text;
    this.isNull = isNull;
  }

  public static DimensionValue ofNumber(long number) {
    return new DimensionValue(number, null, false);
  }

  /** Keeps {@code text}, which must not change afterwards. */
  public static DimensionValue ofText(byte[] text) {
    return new DimensionValue(0, text, false);
  }

  public static DimensionValue read(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case NULL_TAG -> NULL;
      case NUMBER_TAG -> ofNumber(reader.readSigned());
      case TEXT_TAG -> ofText(reader.readBytes());
      default -> throw new IllegalStateException("unknown dimension value tag=" + tag);
    };
  }

  public void write(ByteWriter writer) {
    write(isNull, number, text, writer);
  }

  /** Writes a dimension of {@code contribution}, without allocating. */
  static void write(Contribution contribution, int index, ByteWriter writer) {
    write(
        contribution.isNull(index),
        contribution.getLong(index),
        findText(contribution, index),
        writer);
  }

  private static void write(
      boolean isNull, long number, byte @Nullable [] text, ByteWriter writer) {
    if (isNull) {
      writer.writeByte(NULL_TAG);
    } else if (text == null) {
      writer.writeByte(NUMBER_TAG);
      writer.writeSigned(number);
    } else {
      writer.writeByte(TEXT_TAG);
      writer.writeBytes(text);
    }
  }

  public boolean isNull() {
    return isNull;
  }

  public long number() {
    return number;
  }

  public byte[] text() {
    return Objects.requireNonNull(text);
  }

  public int countTextBytes() {
    return text == null ? 0 : text.length;
  }

  /** Returns the shard of this value of a shard dimension. Stored data depends on the result. */
  public int computeShardId(int shardCount) {
    return computeShardId(computeShardHash(), shardCount);
  }

  public static int computeShardId(long shardHash, int shardCount) {
    return (int) Math.unsignedMultiplyHigh(shardHash, shardCount);
  }

  /** Returns the shard of a dimension of {@code contribution}, without allocating. */
  static int computeShardId(Contribution contribution, int index, int shardCount) {
    long hash = computeShardHash(contribution.getLong(index), findText(contribution, index));
    return computeShardId(hash, shardCount);
  }

  /** Returns the hash of which each shard has one contiguous range. */
  public long computeShardHash() {
    return computeShardHash(number, text);
  }

  private static long computeShardHash(long number, byte @Nullable [] text) {
    return text == null ? SHARD_HASHER.hashLongToLong(number) : SHARD_HASHER.hashBytesToLong(text);
  }

  private static byte @Nullable [] findText(Contribution contribution, int index) {
    return contribution.isVarchar(index) && !contribution.isNull(index)
        ? contribution.getBytes(index)
        : null;
  }

  @Override
  public int compareTo(DimensionValue other) {
    if (isNull || other.isNull) {
      return Boolean.compare(isNull, other.isNull);
    }
    return text == null
        ? Long.compare(number, other.number)
        : Arrays.compareUnsigned(text, other.text);
  }

  @Override
  public boolean equals(Object object) {
    return object instanceof DimensionValue other
        && number == other.number
        && isNull == other.isNull
        && Arrays.equals(text, other.text);
  }

  @Override
  public int hashCode() {
    return text == null ? Long.hashCode(number) : Arrays.hashCode(text);
  }
}
