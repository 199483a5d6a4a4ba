package io.snaproll.merge;

import io.snaproll.common.ByteWriter;
import io.snaproll.dataflow.PageStore;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the pages of arrangements as the entries of a bucket. One thread at a time uses it. */
record OperatorPages(BucketEntries entries) implements PageStore {
  private static final byte[] ABSENT = {};

  @Override
  @SuppressWarnings("ReferenceEquality")
  public byte[] @Nullable [] getShortValues(List<byte[]> keys) throws IOException {
    KeyBatch batch = new KeyBatch(keys.size(), keys.getFirst().length);
    keys.forEach(key -> batch.add(key, key.length, KeyBatch.computeHash(key, 0, key.length)));
    byte[] @Nullable [] values = entries.getAll(batch, 0, keys.size());
    for (int i = 0; i < values.length; i++) {
      values[i] =
          values[i] == null ? ABSENT : values[i] == KeyIndex.OMITTED_VALUE ? null : values[i];
    }
    return values;
  }

  @Override
  public byte[] getValue(byte[] key) throws IOException {
    return Objects.requireNonNullElse(entries.get(KeyBatch.of(key), 0), ABSENT);
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    ByteWriter writer = new ByteWriter(value.length);
    writer.writeRaw(value, 0, value.length);
    entries.getOverlay().put(KeyBatch.of(key), 0, writer);
  }
}
