package io.snaproll.dataflow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pages below the roots that were used since the last {@link #flush}, and the changed pages. No
 * result depends on its size, and a page may be changed only until that flush. It keeps no page
 * longer, because the store's overlapped reads cost less than following the references between old
 * objects; see journal/event-cost-on-a-large-history.md. One thread at a time uses it.
 */
final class PageCache {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int MIN_SLOT_COUNT = 512;

  final PageStore store;
  private final long maxBytes;
  private final List<Page> pages = new ArrayList<>();
  private final List<Page> dirtyPages = new ArrayList<>();

  /** With linear probing: the hash of a key above its index in {@link #pages} plus 1, or 0. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private long sizeBytes;

  PageCache(PageStore store, long maxBytes) {
    this.store = store;
    this.maxBytes = maxBytes;
  }

  @Nullable Page findPage(byte[] key) {
    long slot = pages.isEmpty() ? 0 : slots[findSlotIndex(key, computeHash(key))];
    return slot == 0 || getSlotPage(slot).isUnread ? null : getSlotPage(slot);
  }

  Page getPage(byte[] key, int level) throws IOException {
    Page page = reservePage(key, level, null);
    if (page.isUnread) {
      setStoredValue(page, store.getValue(key));
    }
    return page;
  }

  /**
   * Returns the cached page of {@code key}, or else a new one that is {@link Page#isUnread}, which
   * it also adds to {@code newPages}.
   */
  Page reservePage(byte[] key, int level, @Nullable List<Page> newPages) {
    int hash = computeHash(key);
    int slotIndex = findSlotIndex(key, hash);
    if (slots[slotIndex] != 0) {
      return getSlotPage(slots[slotIndex]);
    }
    Page page = new Page(key, level, Page.EMPTY_VALUE);
    page.isUnread = true;
    updateSize(page);
    pages.add(page);
    slots[slotIndex] = ((long) hash << Integer.SIZE) | pages.size();
    if (pages.size() > slots.length / 2) {
      growSlots();
    }
    if (newPages != null) {
      newPages.add(page);
    }
    return page;
  }

  void setStoredValue(Page page, byte[] value) {
    page.isUnread = false;
    page.setContent(page.getLevel(), value);
    updateSize(page);
  }

  /** Sets the value of a page that has no rows, without a read. */
  void createPage(byte[] key, int level, byte[] value) {
    Page page = reservePage(key, level, null);
    setStoredValue(page, value);
    if (value.length > 0) {
      markDirty(page);
    }
  }

  /** Call it after each change of a page, which may be a root. */
  void markDirty(Page page) {
    if (page.cachedBytes > 0) {
      updateSize(page);
    }
    if (!page.isDirty) {
      page.isDirty = true;
      dirtyPages.add(page);
    }
  }

  boolean isFull() {
    return sizeBytes > maxBytes;
  }

  void flushIfFull() {
    if (isFull()) {
      flush();
    }
  }

  /** Stores the changed pages, and evicts all. */
  void flush() {
    for (Page page : dirtyPages) {
      store.putValue(page.key, page.getValue());
      page.isDirty = false;
    }
    dirtyPages.clear();
    if (!pages.isEmpty()) {
      pages.forEach(page -> page.cachedBytes = 0);
      pages.clear();
      Arrays.fill(slots, 0);
      sizeBytes = 0;
    }
  }

  private void updateSize(Page page) {
    sizeBytes += page.estimateHeapBytes() - page.cachedBytes;
    page.cachedBytes = page.estimateHeapBytes();
  }

  private Page getSlotPage(long slot) {
    return pages.get((int) slot - 1);
  }

  /** Returns the slot of {@code key}, or the free slot that it would take. */
  private int findSlotIndex(byte[] key, int hash) {
    for (int index = hash & (slots.length - 1); ; index = (index + 1) & (slots.length - 1)) {
      long slot = slots[index];
      if (slot == 0
          || ((int) (slot >>> Integer.SIZE) == hash && Arrays.equals(getSlotPage(slot).key, key))) {
        return index;
      }
    }
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (long slot : oldSlots) {
      if (slot != 0) {
        slots[findSlotIndex(getSlotPage(slot).key, (int) (slot >>> Integer.SIZE))] = slot;
      }
    }
  }

  private static int computeHash(byte[] key) {
    return (int) HASHER.hashBytesToLong(key);
  }
}
