package io.snaproll.dataflow;

import io.snaproll.common.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Keeps the {@link ArrangementSize}s of a bucket in one entry, whose key is 0 and 0xFE. One thread
 * at a time uses it.
 */
final class StoredSizes {
  private static final byte[] KEY = {0, (byte) 0xFE};

  private final PageStore store;
  private final List<ArrangementUpdater> updaters;
  private final ByteWriter writer = new ByteWriter();
  private byte[] value = {};
  private boolean isLoaded;

  StoredSizes(PageStore store, List<ArrangementUpdater> updaters) {
    this.store = store;
    this.updaters = updaters;
  }

  /** Only its first call reads. */
  void loadSizes() throws IOException {
    if (!isLoaded) {
      isLoaded = true;
      value = store.getValue(KEY);
      Map<Integer, ArrangementSize> sizesById = ArrangementSize.decodeAll(value);
      for (ArrangementUpdater updater : updaters) {
        updater.setSize(sizesById.getOrDefault(updater.getArrangementId(), ArrangementSize.ZERO));
      }
    }
  }

  void saveSizes() {
    writer.clear();
    for (ArrangementUpdater updater : updaters) {
      updater.getSize().writeTo(writer, updater.getArrangementId());
    }
    if (!Arrays.equals(writer.array(), 0, writer.size(), value, 0, value.length)) {
      value = Arrays.copyOf(writer.array(), writer.size());
      store.putValue(KEY, value);
    }
  }

  byte[] getValue() {
    return value;
  }
}
