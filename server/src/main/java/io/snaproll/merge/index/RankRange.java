package io.snaproll.merge.index;

/** The keys whose rank is from {@code start} to before {@code end}; they are adjacent in a run. */
public record RankRange(long start, long end) {
  public static final RankRange ALL = new RankRange(0, 1L << Integer.SIZE);

  /** Returns the ranks from {@code start} to before {@code end}, which may be any numbers. */
  public static RankRange clamp(long start, long end) {
    return new RankRange(Math.clamp(start, 0, ALL.end), Math.clamp(end, 0, ALL.end));
  }

  public static long getRank(long keyHash) {
    return EntryCursor.getRank(keyHash);
  }

  public boolean containsHash(long keyHash) {
    return containsRank(getRank(keyHash));
  }

  public boolean isEmpty() {
    return start >= end;
  }

  public boolean containsRank(long rank) {
    return start <= rank && rank < end;
  }
}
