package io.snaproll.rollup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable B+ tree of pages by start time; an update copies the path to one leaf. A few years
 * of days fit in one node, and times that span millennia cost only the pages in use.
 *
 * @param keys for each child, the start time of its first page
 * @param children pages in a leaf, and subtrees otherwise
 * @param keyStep the distance between the keys if it is constant, which spares a search; else 0
 */
record PageTree(long[] keys, Object[] children, long firstKey, long keyStep) {
  static final PageTree EMPTY = new PageTree(new long[0], new Object[0]);

  private static final int MAX_CHILD_COUNT = 64;

  private PageTree(long[] keys, Object[] children) {
    this(keys, children, keys.length == 0 ? 0 : keys[0], findKeyStep(keys));
  }

  /** Loads the cache lines of this node's last two children that start by {@code time}. */
  long prefetchPages(long time) {
    int index = findFloorIndex(time);
    return index > 0
            && children[index] instanceof Page page
            && children[index - 1] instanceof Page previous
        ? page.startTime() | previous.startTime()
        : 0;
  }

  boolean isEmpty() {
    return children.length == 0;
  }

  @Nullable Page find(long startTime) {
    int index = findFloorIndex(startTime);
    if (index < 0) {
      return null;
    }
    if (children[index] instanceof PageTree subtree) {
      return subtree.find(startTime);
    }
    return getKey(index) == startTime ? (Page) children[index] : null;
  }

  /** Visits, in order, the pages whose start time is in the closed interval. */
  void forEach(long firstStartTime, long lastStartTime, Consumer<Page> action) {
    for (int i = Math.max(0, findFloorIndex(firstStartTime));
        i < children.length && getKey(i) <= lastStartTime;
        i++) {
      if (children[i] instanceof PageTree subtree) {
        subtree.forEach(firstStartTime, lastStartTime, action);
      } else if (getKey(i) >= firstStartTime) {
        action.accept((Page) children[i]);
      }
    }
  }

  List<Page> listPages() {
    List<Page> pages = new ArrayList<>();
    forEach(Long.MIN_VALUE, Long.MAX_VALUE, pages::add);
    return pages;
  }

  /** Returns a tree in which {@code page} is added, or replaces the page with its start time. */
  PageTree with(Page page) {
    PageTree root = insert(page);
    return root.keys.length <= MAX_CHILD_COUNT ? root : EMPTY.splice(0, 0, root.split());
  }

  /** The result may have one child too many, in which case the caller splits it. */
  private PageTree insert(Page page) {
    int floorIndex = findFloorIndex(page.startTime());
    int index = Math.max(0, floorIndex);
    if (keys.length > 0 && children[index] instanceof PageTree subtree) {
      PageTree updated = subtree.insert(page);
      return updated.keys.length <= MAX_CHILD_COUNT
          ? splice(index, index + 1, updated)
          : splice(index, index + 1, updated.split());
    }
    if (floorIndex < 0 || keys[floorIndex] != page.startTime()) {
      return splice(floorIndex + 1, floorIndex + 1, page);
    }
    Object[] newChildren = children.clone();
    newChildren[floorIndex] = page;
    return new PageTree(keys, newChildren);
  }

  private Object[] split() {
    int middle = keys.length / 2;
    return new Object[] {splice(middle, keys.length), splice(0, middle)};
  }

  /** Replaces the children from index {@code from} up to {@code to}. */
  private PageTree splice(int from, int to, Object... replacements) {
    int end = from + replacements.length;
    long[] newKeys = Arrays.copyOf(keys, end + keys.length - to);
    Object[] newChildren = Arrays.copyOf(children, newKeys.length);
    System.arraycopy(keys, to, newKeys, end, keys.length - to);
    System.arraycopy(children, to, newChildren, end, keys.length - to);
    for (int i = from; i < end; i++) {
      Object child = replacements[i - from];
      newChildren[i] = child;
      newKeys[i] = child instanceof PageTree subtree ? subtree.keys[0] : ((Page) child).startTime();
    }
    return new PageTree(newKeys, newChildren);
  }

  private static long findKeyStep(long[] keys) {
    for (int i = 2; i < keys.length; i++) {
      if (keys[i] - keys[i - 1] != keys[1] - keys[0]) {
        return 0;
      }
    }
    return keys.length < 2 ? 0 : Math.max(0, keys[1] - keys[0]);
  }

  private long getKey(int index) {
    return keyStep > 0 ? firstKey + index * keyStep : keys[index];
  }

  private int findFloorIndex(long startTime) {
    if (keyStep > 0) {
      if (startTime >= getKey(children.length - 1)) {
        return children.length - 1;
      }
      return startTime < firstKey ? -1 : (int) Long.divideUnsigned(startTime - firstKey, keyStep);
    }
    int index = Arrays.binarySearch(keys, startTime);
    return index >= 0 ? index : -index - 2;
  }
}
