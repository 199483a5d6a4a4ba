package io.snaproll.merge.index;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits each key of several cursors once, with its newest value. One thread at a time uses it. */
final class CursorMerge {
  private static final long EXHAUSTED = Long.MAX_VALUE;

  private final EntryCursor[] cursors;

  /** The rank above the cursor's index: the minimum is the newest entry of the lowest rank. */
  private final long[] heads;

  private int currentIndex = -1;

  /** {@code inputs} start with the newest. */
  CursorMerge(List<EntryCursor> inputs) throws IOException {
    cursors = inputs.toArray(EntryCursor[]::new);
    heads = new long[cursors.length];
    for (int i = 0; i < cursors.length; i++) {
      advanceCursor(i);
    }
  }

  /** Returns the cursor that is at the next entry until the next call, or null at the end. */
  @Nullable EntryCursor nextEntry() throws IOException {
    if (currentIndex >= 0) {
      advanceCursor(currentIndex);
    }
    long first = EXHAUSTED;
    long second = EXHAUSTED;
    for (long head : heads) {
      second = min(second, head ^ first ^ min(first, head));
      first = min(first, head);
    }
    if (first == EXHAUSTED) {
      currentIndex = -1;
      return null;
    }
    currentIndex = getRank(first) == getRank(second) ? resolveTie(first) : getIndex(first);
    return cursors[currentIndex];
  }

  /** Returns the newest cursor with the lowest key, after the older ones have skipped that key. */
  private int resolveTie(long first) throws IOException {
    int index = getIndex(first);
    for (int i = index + 1; i < cursors.length; i++) {
      if (getRank(heads[i]) == getRank(first)) {
        int order = cursors[i].compareKey(cursors[index]);
        if (order == 0) {
          advanceCursor(i);
        } else if (order < 0) {
          index = i;
        }
      }
    }
    return index;
  }

  private void advanceCursor(int index) throws IOException {
    EntryCursor cursor = cursors[index];
    heads[index] =
        cursor.advance() ? (EntryCursor.getRank(cursor.hash) << Short.SIZE) | index : EXHAUSTED;
  }

  /** For values that are not negative. The order is random, so a branch would be mispredicted. */
  private static long min(long first, long second) {
    long difference = first - second;
    return second + (difference & (difference >> (Long.SIZE - 1)));
  }

  private static long getRank(long head) {
    return head >>> Short.SIZE;
  }

  private static int getIndex(long head) {
    return (char) head;
  }
}
