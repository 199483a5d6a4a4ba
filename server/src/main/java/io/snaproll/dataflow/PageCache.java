package io.snaproll.dataflow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recently used pages between the roots and the leaves, and the leaves and changed pages since
 * the last {@link #flush}. No result depends on its size. A page may be changed only until the next
 * {@link #flush}, which can evict it. One thread at a time uses it.
 */
final class PageCache {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final Hash.Strategy<byte[]> KEY_STRATEGY =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(byte[] key) {
          return (int) HASHER.hashBytesToLong(key);
        }

        @Override
        public boolean equals(byte[] first, byte[] second) {
          return Arrays.equals(first, second);
        }
      };

  final PageStore store;
  private final long maxBytes;
  private final Object2ObjectLinkedOpenCustomHashMap<byte[], Page> pagesByKey =
      new Object2ObjectLinkedOpenCustomHashMap<>(KEY_STRATEGY);
  private final List<Page> dirtyPages = new ArrayList<>();
  private final List<Page> leaves = new ArrayList<>();
  private long sizeBytes;
  private long flushedSizeBytes;

  PageCache(PageStore store, long maxBytes) {
    this.store = store;
    this.maxBytes = maxBytes;
  }

  @Nullable Page findPage(byte[] key) {
    return pagesByKey.getAndMoveToLast(key);
  }

  Page getPage(byte[] key, int level) throws IOException {
    Page page = findPage(key);
    return page != null ? page : addPage(key, level, store.getValue(key));
  }

  /** Returns the cached page of {@code key}, or else a new one with the stored value. */
  Page addPage(byte[] key, int level, byte[] storedValue) {
    Page page = new Page(key, level, storedValue);
    Page cached = pagesByKey.putIfAbsent(key, page);
    if (cached != null) {
      return cached;
    }
    page.cachedBytes = page.estimateHeapBytes();
    sizeBytes += page.cachedBytes;
    if (level == 0) {
      leaves.add(page);
    }
    return page;
  }

  /** Sets the value of a page that has no rows, without a read. */
  void createPage(byte[] key, int level, byte[] value) {
    Page page = addPage(key, level, Page.EMPTY_VALUE);
    if (value.length > 0) {
      page.setContent(level, value);
      markDirty(page);
    }
  }

  /** Call it after each change of a page, which may be a root. */
  void markDirty(Page page) {
    if (page.cachedBytes > 0) {
      sizeBytes += page.estimateHeapBytes() - page.cachedBytes;
      page.cachedBytes = page.estimateHeapBytes();
    }
    if (!page.isDirty) {
      page.isDirty = true;
      dirtyPages.add(page);
    }
  }

  /** Keeps the cache within twice its size. */
  void flushIfFull() {
    if (sizeBytes - flushedSizeBytes > maxBytes) {
      flush();
    }
  }

  /** Stores the changed pages, and evicts the leaves and the pages that exceed the size. */
  void flush() {
    for (Page page : dirtyPages) {
      store.putValue(page.key, page.getValue());
      page.isDirty = false;
    }
    dirtyPages.clear();
    for (Page leaf : leaves) {
      pagesByKey.remove(leaf.key);
      evictPage(leaf);
    }
    leaves.clear();
    while (sizeBytes > maxBytes) {
      evictPage(pagesByKey.removeFirst());
    }
    flushedSizeBytes = sizeBytes;
  }

  private void evictPage(Page page) {
    sizeBytes -= page.cachedBytes;
    page.unlinkFromParent();
  }
}
