package io.snaproll.merge;

import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the keys of a merge in batches, so that disk reads overlap however small the requests
 * were. A batch omits large values, which are read again one at a time. A value may predate the
 * merge's own writes. One thread at a time uses it.
 */
final class StoredValues {
  private static final int BATCH_SIZE = 1024;

  private final BucketEntries entries;
  private final KeyBatch keys;
  private byte[] @Nullable [] batch = {};
  private int keyIndex = -1;

  StoredValues(BucketEntries entries, KeyBatch keys) {
    this.entries = entries;
    this.keys = keys;
  }

  void moveToNextKey() throws IOException {
    if (++keyIndex % BATCH_SIZE == 0) {
      batch = entries.getAll(keys, keyIndex, Math.min(BATCH_SIZE, keys.size() - keyIndex));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  byte @Nullable [] getValue() throws IOException {
    byte[] value = batch[keyIndex % BATCH_SIZE];
    return value == KeyIndex.OMITTED_VALUE ? entries.get(keys, keyIndex) : value;
  }
}
