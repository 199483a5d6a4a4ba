package io.snaproll.dataflow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * A set of keys that stores only their hashes of 64 bits. A collision may change when a key is
 * restated, but no result. One thread at a time uses it.
 */
final class KeyHashes {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private LongSet hashes = new LongOpenHashSet();

  boolean containsKey(byte[] key) {
    return !hashes.isEmpty() && hashes.contains(HASHER.hashBytesToLong(key));
  }

  /** Adds {@code key} if it is absent, and removes it otherwise. */
  void toggleKey(byte[] key) {
    long hash = HASHER.hashBytesToLong(key);
    if (!hashes.add(hash)) {
      hashes.remove(hash);
    }
  }

  void removeAll() {
    if (!hashes.isEmpty()) {
      hashes = new LongOpenHashSet();
    }
  }
}
