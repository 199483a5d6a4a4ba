package io.snaproll.merge;

import io.snaproll.common.ByteWriter;
import io.snaproll.dataflow.PageStore;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Keeps the pages of arrangements as the entries of a bucket. One thread at a time uses it. */
record OperatorPages(BucketEntries entries, int pageBytes) implements PageStore {
  private static final byte[] ABSENT = {};

  @Override
  @SuppressWarnings("ReferenceEquality")
  public List<byte[]> getAll(List<byte[]> keys) throws IOException {
    KeyBatch batch = new KeyBatch(keys.size(), keys.getFirst().length);
    keys.forEach(key -> batch.add(key, key.length, KeyBatch.computeHash(key, 0, key.length)));
    List<byte[]> values = new ArrayList<>(keys.size());
    for (byte[] value : entries.getAll(batch, 0, keys.size())) {
      byte[] wholeValue =
          value == KeyIndex.OMITTED_VALUE ? entries.get(batch, values.size()) : value;
      values.add(wholeValue == null ? ABSENT : wholeValue);
    }
    return values;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    ByteWriter writer = new ByteWriter(value.length);
    writer.writeRaw(value, 0, value.length);
    entries.getOverlay().put(KeyBatch.of(key), 0, writer);
  }
}
