package io.snaproll.merge.index;

/** The keys whose rank is from {@code start} to before {@code end}; they are adjacent in a run. */
public record RankRange(long start, long end) {
  /**
   * Returns the parts from {@code startIndex} to before {@code endIndex} of {@code partCount} equal
   * ones.
   */
  public static RankRange ofParts(int startIndex, int endIndex, int partCount) {
    return new RankRange(
        ((long) startIndex << Integer.SIZE) / partCount,
        ((long) endIndex << Integer.SIZE) / partCount);
  }

  public static long getRank(long keyHash) {
    return EntryCursor.getRank(keyHash);
  }

  public boolean containsHash(long keyHash) {
    return containsRank(getRank(keyHash));
  }

  boolean containsRank(long rank) {
    return start <= rank && rank < end;
  }
}
