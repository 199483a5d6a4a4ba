package io.snaproll.rollup;

import io.snaproll.change.ChangeReader;
import org.jspecify.annotations.Nullable;

/**
 * Passes each record of change arrays to the writer of its shard and view. A second cursor runs one
 * batch ahead, so that the cache misses of the batch's dictionary lookups overlap. Writer only.
 */
final class ChangeRouter {
  private static final int BATCH_SIZE = 64;

  /** By shard id and view id; null for a shard that takes no changes. */
  private final ViewWriter[] @Nullable [] writers;

  private final SeriesDictionary[] dictionaries = new SeriesDictionary[BATCH_SIZE];
  private final ViewWriter[] batchWriters = new ViewWriter[BATCH_SIZE];
  private final int[] hashes = new int[BATCH_SIZE];

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  ChangeRouter(ViewWriter[] @Nullable [] writers) {
    this.writers = writers;
  }

  void routeChanges(byte[] changes) {
    ChangeReader lookahead = new ChangeReader(changes);
    ChangeReader reader = new ChangeReader(changes);
    for (int count = BATCH_SIZE; count == BATCH_SIZE; ) {
      count = prefetchBatch(lookahead);
      for (int i = 0; i < count; i++) {
        findNextWriter(reader);
        batchWriters[i].addChange(reader);
      }
    }
  }

  /** Returns the number of records in the batch. */
  private int prefetchBatch(ChangeReader lookahead) {
    int count = 0;
    for (ViewWriter writer; count < BATCH_SIZE && (writer = findNextWriter(lookahead)) != null; ) {
      int keyLength = lookahead.readSeriesKey();
      hashes[count] =
          SeriesDictionary.hashKey(lookahead.array(), lookahead.seriesKeyOffset(), keyLength);
      batchWriters[count++] = writer;
    }
    for (int i = 0; i < count; i++) {
      dictionaries[i] = batchWriters[i].getDictionary();
    }
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= dictionaries[i].prefetchKey(hashes[i]);
    }
    prefetchedBits = bits;
    return count;
  }

  /** Moves to the next record that has a writer, or returns null at the end. */
  private @Nullable ViewWriter findNextWriter(ChangeReader reader) {
    while (reader.nextRecord()) {
      ViewWriter[] shardWriters = writers[reader.shardId()];
      if (shardWriters != null) {
        return shardWriters[reader.viewId()];
      }
    }
    return null;
  }
}
