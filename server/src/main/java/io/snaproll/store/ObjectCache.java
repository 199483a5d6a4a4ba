package io.snaproll.store;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The contents of the newest objects, within a size limit. Their keys must never be reused, and
 * their arrays never modified. Thread-safe.
 */
public final class ObjectCache {
  /** A larger object would evict many others to save one request. */
  private static final int MAX_OBJECT_BYTES = 2 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private final long maxSizeBytes;
  private final SequencedMap<String, byte[]> contentsByKey = new LinkedHashMap<>();
  private long sizeBytes;

  public ObjectCache(long maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
  }

  public synchronized void addObject(String key, byte[] content) {
    if (content.length <= MAX_OBJECT_BYTES && contentsByKey.putIfAbsent(key, content) == null) {
      sizeBytes += ENTRY_OVERHEAD_BYTES + content.length;
    }
    while (sizeBytes > maxSizeBytes) {
      sizeBytes -= ENTRY_OVERHEAD_BYTES + contentsByKey.pollFirstEntry().getValue().length;
    }
  }

  public synchronized byte @Nullable [] findObject(String key) {
    return contentsByKey.get(key);
  }
}
