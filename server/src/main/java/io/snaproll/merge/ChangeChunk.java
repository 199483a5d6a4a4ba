package io.snaproll.merge;

/**
 * A change array of bounded size, of one bucket and snapshot. A snapshot has either no chunk, or
 * chunks of ascending index from 0, of which the final one {@code endsSnapshot}.
 */
record ChangeChunk(ChangePosition position, boolean endsSnapshot, byte[] changes) {
  private static final int OVERHEAD_BYTES = 128;

  long estimateSizeBytes() {
    return (long) OVERHEAD_BYTES + changes.length;
  }

  /** Returns whether this is the only chunk of a snapshot that changes nothing. */
  boolean canBeOmitted() {
    return changes.length == 0 && endsSnapshot && position.chunkIndex() == 0;
  }
}
