package io.snaproll.change;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Operations on change arrays. A change array is a sequence of independent records, so the
 * concatenation of two is a change array too. A record adds to the sums of one group, or subtracts
 * from them. It is, in variable-length integers:
 *
 * <ol>
 *   <li>the length of the rest of the record, and the shard id;
 *   <li>the view id and the flags; the sign is a flag because Long.MIN_VALUE has no negation;
 *   <li>the series key: its length, then each {@link DimensionValue} but the time dimension's;
 *   <li>the time, unless it is NULL or the view has no time dimension;
 *   <li>each accumulator's addend but the row count's;
 *   <li>the row count's addend, unless it is 1.
 * </ol>
 *
 * <p>From feature level 4, a record with an empty series key counts a {@link ViewError}: its time
 * is the error's id, and its row count the weight. Every shard gets one.
 *
 * <p>From that level, a record may instead have the <em>row changes</em> for one operator bucket.
 * Its <em>destination id</em> stands in place of the shard id, and is at least the number of
 * shards. A 0 follows, and then each change: the length of the next two fields, the arrangement id,
 * the key's {@link ArrangedValues}, and an {@link EncodedRow}. In a chunk these records come first.
 */
public final class Changes {
  /** Stands for a NULL time, and for the time of a view without one. It sorts last. */
  public static final long NULL_TIME = Long.MAX_VALUE;

  /**
   * Precedes every real time. The row count of a group at this time, whose other dimensions are
   * NULL, counts the {@link ViewError#RANK_LIMIT_OF_SHARD_VALUE} of its shard value.
   */
  public static final long FAILED_SHARD_VALUE_TIME = Long.MIN_VALUE / 2 + 64;

  static final int RETRACTION_FLAG = 1;
  static final int HAS_TIME_FLAG = 2;
  static final int FLAG_BITS = 2;

  private static final int MAX_ORDINARY_ARRAY_BYTES = 2 << 20;

  private Changes() {}

  /**
   * Returns whether a chunk or a frame of {@code sizeBytes} has a group far above today's limit,
   * which an earlier release stored. Each stage copies it several times, so it takes one at a time.
   */
  public static boolean isOversized(int sizeBytes) {
    return sizeBytes > MAX_ORDINARY_ARRAY_BYTES;
  }

  /** Returns whether a chunk has records for operator buckets. */
  public static boolean hasRowChanges(byte[] chunk, int shardCount) {
    ChangeReader reader = new ChangeReader(chunk);
    return reader.nextRecord() && reader.shardId() >= shardCount;
  }

  /** Passes on a copy of the row changes of each record that has {@code destinationId}. */
  public static void forEachRowRecord(
      byte[] changes, int destinationId, Consumer<byte[]> consumer) {
    for (ByteReader reader = new ByteReader(changes); reader.hasRemaining(); ) {
      int recordEnd = reader.readUnsignedInt() + reader.position();
      if (reader.readUnsignedInt() == destinationId) {
        var _ = reader.readUnsigned();
        consumer.accept(Arrays.copyOfRange(changes, reader.position(), recordEnd));
      }
      reader.seek(recordEnd);
    }
  }

  /**
   * Returns the records of a chunk whose shard or destination is in {@code shardIds}. It reads the
   * records of the shards only if {@code shardIds} has some of those but not all.
   */
  public static byte[] retainShards(byte[] chunk, BitSet shardIds, int shardCount) {
    boolean hasAllShards = shardIds.nextClearBit(0) >= shardCount;
    boolean hasNoShard = shardIds.previousSetBit(shardCount - 1) < 0;
    IntArrayList startsAndEnds = new IntArrayList();
    int sizeBytes = 0;
    for (ByteReader reader = new ByteReader(chunk); reader.hasRemaining(); ) {
      int start = reader.position();
      int end = reader.readUnsignedInt() + reader.position();
      int shardId = reader.readUnsignedInt();
      if (shardId < shardCount && (hasAllShards || hasNoShard)) {
        end = chunk.length;
      }
      if (shardIds.get(shardId)) {
        startsAndEnds.add(start);
        startsAndEnds.add(end);
        sizeBytes += end - start;
      }
      reader.seek(end);
    }
    if (sizeBytes == chunk.length) {
      return chunk;
    }
    ByteWriter retained = new ByteWriter(sizeBytes);
    for (int i = 0; i < startsAndEnds.size(); i += 2) {
      int start = startsAndEnds.getInt(i);
      retained.writeRaw(chunk, start, startsAndEnds.getInt(i + 1) - start);
    }
    return retained.takeByteArray();
  }

  public static byte[] retainRecords(byte[] changes, Predicate<ChangeReader> filter) {
    ByteWriter retained = new ByteWriter(changes.length);
    ChangeReader reader = new ChangeReader(changes);
    while (reader.nextRecord()) {
      if (filter.test(reader)) {
        reader.copyRecord(retained);
      }
    }
    return retained.toByteArray();
  }
}
