package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import io.snaproll.dataflow.PageStore;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pages of arrangements as the entries of a bucket, which nobody else changes. One thread
 * at a time uses it.
 */
final class OperatorPages implements PageStore {
  private static final byte[] ABSENT = {};
  private static final int MAX_REUSED_KEY_BYTES = 256;

  private final BucketEntries entries;
  private final ValueCache cache;
  private final KeyBatch reusedBatch = new KeyBatch(1, MAX_REUSED_KEY_BYTES);

  OperatorPages(BucketEntries entries, long cacheBytes) {
    this.entries = entries;
    cache = new ValueCache(cacheBytes);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public byte[] @Nullable [] getShortValues(List<byte[]> keys) throws IOException {
    int keyBytes = 0;
    for (byte[] key : keys) {
      keyBytes += key.length;
    }
    KeyBatch batch = new KeyBatch(keys.size(), Math.ceilDiv(keyBytes, keys.size()));
    for (byte[] key : keys) {
      batch.add(key, key.length, KeyBatch.computeHash(key, 0, key.length));
    }
    byte[] @Nullable [] recentValues = new byte[keys.size()][];
    cache.getAll(keys, batch, recentValues);
    entries.getOverlay().getAll(batch, 0, recentValues);
    byte[] @Nullable [] values = recentValues.clone();
    entries.getSealedValues(batch, 0, values);
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null) {
        values[i] = ABSENT;
      } else if (values[i] == KeyIndex.OMITTED_VALUE) {
        values[i] = null;
      } else if (recentValues[i] == null) {
        cache.addValue(keys.get(i), batch.getHash(i), values[i]);
      }
    }
    return values;
  }

  @Override
  public byte[] getValue(byte[] key) throws IOException {
    return requireNonNull(getShortValues(List.of(key))[0], "a single value is never omitted");
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    long hash = KeyBatch.computeHash(key, 0, key.length);
    KeyBatch batch = key.length <= MAX_REUSED_KEY_BYTES ? reusedBatch : new KeyBatch(1, key.length);
    batch.clear();
    batch.add(key, key.length, hash);
    entries.getOverlay().replace(batch, 0, value);
    cache.updateValue(key, hash, value);
  }
}
