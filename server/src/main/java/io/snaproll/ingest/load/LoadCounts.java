package io.snaproll.ingest.load;

/**
 * The outcomes of a load's rows.
 *
 * @param unchangedCount the table had the row, or an event that wins over it
 * @param keptCount the table had other values of the same version, and kept them
 */
public record LoadCounts(long writtenCount, long unchangedCount, long keptCount) {
  public static final LoadCounts ZERO = new LoadCounts(0, 0, 0);

  public LoadCounts add(LoadCounts other) {
    return new LoadCounts(
        writtenCount + other.writtenCount,
        unchangedCount + other.unchangedCount,
        keptCount + other.keptCount);
  }
}
