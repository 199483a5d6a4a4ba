package io.snaproll.bench;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * An unsigned byte for each order index, initially 0. Paged, so that growth never copies much. The
 * pages of a dense history are maps, because few of its orders are ever amended.
 */
final class BytePerOrder {
  private static final int PAGE_BITS = 18;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  private final byte[][] pages = new byte[1 << (Integer.SIZE - 1 - PAGE_BITS)][];
  private final Int2IntMap[] sparsePages;

  BytePerOrder(HistorySize history) {
    sparsePages = new Int2IntMap[history.denseOrderCount() >>> PAGE_BITS];
    Arrays.setAll(sparsePages, _ -> new Int2IntOpenHashMap());
  }

  int get(int orderIndex) {
    int pageIndex = orderIndex >>> PAGE_BITS;
    if (pageIndex < sparsePages.length) {
      return sparsePages[pageIndex].get(orderIndex);
    }
    byte[] page = pages[pageIndex];
    return page == null ? 0 : Byte.toUnsignedInt(page[orderIndex & PAGE_MASK]);
  }

  void set(int orderIndex, int value) {
    int pageIndex = orderIndex >>> PAGE_BITS;
    if (pageIndex < sparsePages.length) {
      sparsePages[pageIndex].put(orderIndex, value);
      return;
    }
    if (pages[pageIndex] == null) {
      pages[pageIndex] = new byte[PAGE_MASK + 1];
    }
    pages[pageIndex][orderIndex & PAGE_MASK] = (byte) value;
  }
}
