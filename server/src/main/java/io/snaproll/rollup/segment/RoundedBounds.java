package io.snaproll.rollup.segment;

/**
 * Encodes an upper bound, which is at least 0, in 12 bits. It is rounded up by less than 2%, and
 * codes compare as their bounds do. A <em>leader</em> is a code above a 32-bit index.
 */
public final class RoundedBounds {
  private static final int FRACTION_BITS = 6;

  private RoundedBounds() {}

  public static long createLeader(int index, long bound) {
    return (encodeBound(bound) << Integer.SIZE) | index;
  }

  public static int getLeaderIndex(long leader) {
    return (int) leader;
  }

  public static long getLeaderBound(long leader) {
    return decodeBound(leader >>> Integer.SIZE);
  }

  /** Keeps the leading bits, and puts the number of omitted bits above them. */
  static long encodeBound(long bound) {
    long shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(bound) - FRACTION_BITS - 1);
    return (shift << FRACTION_BITS) + ((bound - 1) >> shift) + 1;
  }

  static long decodeBound(long code) {
    long shift = Math.max(0, (code >>> FRACTION_BITS) - 1);
    long bound = (code - (shift << FRACTION_BITS)) << shift;
    return bound < 0 ? Long.MAX_VALUE : bound;
  }
}
