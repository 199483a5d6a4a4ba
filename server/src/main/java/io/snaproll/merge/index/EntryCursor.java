package io.snaproll.merge.index;

import java.io.IOException;

/**
 * Visits entries with distinct keys in index order: by {@link #getRank}, then by key bytes. The
 * order of the hashes makes every key shape cost the same, and lets a run be searched by position.
 */
abstract class EntryCursor extends EntryView {
  /** The hash of the current key. */
  long hash;

  /** Returns the low half of a key's hash, unsigned. The high half selects the bucket. */
  static long getRank(long hash) {
    return hash & 0xFFFF_FFFFL;
  }

  /** Moves to the next entry, or returns false at the end. */
  abstract boolean advance() throws IOException;

  final void hashKey() {
    hash = KeyBatch.computeHash(array, keyOffset, keyEnd - keyOffset);
  }
}
