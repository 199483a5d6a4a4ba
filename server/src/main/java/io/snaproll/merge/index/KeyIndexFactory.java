package io.snaproll.merge.index;

import java.io.IOException;

/**
 * Owns the key indexes on one node's disk. Each method blocks and first closes the bucket's open
 * index, which the caller must have stopped using. Calls for different buckets may run at once.
 */
public interface KeyIndexFactory extends AutoCloseable {
  /** Opens the local index, without the parts that are visibly damaged or of another lake. */
  KeyIndex open(int bucketId) throws IOException;

  /** Deletes the local index if it exists, so that the next {@link #open} returns an empty one. */
  void destroy(int bucketId) throws IOException;

  /** Replaces the local index with one that has {@code entries} at {@code snapshotId}. */
  void createInBulk(int bucketId, long snapshotId, SortedEntries entries) throws IOException;

  /**
   * Returns the factory of a later generation of the key buckets, which closes with this one. This
   * one has generation 0 and the operator buckets; see {@link io.snaproll.lake.FullRebuild}.
   */
  KeyIndexFactory createGenerationFactory(long generationId);

  /** Returns a factory of separate indexes for replays of the past, which closes with this one. */
  KeyIndexFactory createScratchFactory();

  /** Returns the free space on the disk of the indexes. It closes none. */
  long measureFreeDiskBytes();

  /** Closes all open indexes. */
  @Override
  void close();
}
