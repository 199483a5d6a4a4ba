package io.snaproll.change;

import io.snaproll.common.ByteWriter;
import java.util.BitSet;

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
 */
public final class Changes {
  /** Stands for a NULL time, and for the time of a view without one. It sorts last. */
  public static final long NULL_TIME = Long.MAX_VALUE;

  static final int RETRACTION_FLAG = 1;
  static final int HAS_TIME_FLAG = 2;
  static final int FLAG_BITS = 2;

  private Changes() {}

  /** Returns the records of {@code changes} that belong to one of {@code shardIds}. */
  public static byte[] retainShards(byte[] changes, BitSet shardIds) {
    ByteWriter retained = new ByteWriter(changes.length);
    ChangeReader reader = new ChangeReader(changes);
    while (reader.nextRecord()) {
      if (shardIds.get(reader.shardId())) {
        reader.copyRecord(retained);
      }
    }
    return retained.toByteArray();
  }
}
