package io.snaproll.lake;

/**
 * The sizes at which buckets cut, pause and spill their work. Every process of a lake must have the
 * same ones, because the first three decide stored bytes. Only the simulation uses others than
 * {@link #DEFAULT}, so that ten rows reach each boundary.
 *
 * @param chunkBytes the heap of the sums at which a chunk of changes ends
 * @param batchBytes the heap of the row changes that operators sort and apply together
 * @param pageBytes the mean size of a leaf of an arrangement's trees
 * @param yieldBytes the input after which a merge leaves its thread and can be stopped: about 10 ms
 * @param replicaBytes bounds {@code BufferLimits.replicaBytes}, whatever the heap
 * @param subscriptionBytes bounds {@code BufferLimits.subscriptionBytes}, whatever the heap
 */
public record SizeThresholds(
    long chunkBytes,
    long batchBytes,
    int pageBytes,
    long yieldBytes,
    long replicaBytes,
    long subscriptionBytes) {
  public static final SizeThresholds DEFAULT =
      new SizeThresholds(1 << 20, 1 << 20, 128, 8 << 20, 8 << 20, Long.MAX_VALUE);
}
