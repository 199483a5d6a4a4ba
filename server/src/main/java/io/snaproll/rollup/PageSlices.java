package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.SLOT_COUNT;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;

/** Finds the parts of the pages that lie within a query's time ranges. */
final class PageSlices {
  /** The slots from {@code fromSlot} up to {@code toSlot} of every block of a page. */
  record Slice(Page page, int fromSlot, int toSlot) {
    long computeFirstTime(TableLayout layout) {
      return layout.computeTime(page.startTime(), fromSlot);
    }

    long computeLastTime(TableLayout layout) {
      return LongMath.saturatedAdd(page.startTime(), (toSlot - 1) * layout.bucketWidth());
    }

    int getSlotMask() {
      return Blocks.createSlotMask(fromSlot, toSlot);
    }
  }

  private PageSlices() {}

  static List<Slice> findSlices(PageTree pages, TimeRanges timeRanges, long bucketWidth) {
    List<Slice> slices = new ArrayList<>(4);
    for (int i = 0; i < timeRanges.size(); i++) {
      long firstTime = timeRanges.getFirstTime(i);
      long lastTime = timeRanges.getLastTime(i);
      pages.forEach(
          computeMinStartTime(firstTime, bucketWidth),
          lastTime,
          page -> {
            int slotMask = selectSlots(page.startTime(), firstTime, lastTime, bucketWidth);
            if (slotMask != 0) {
              int fromSlot = Integer.numberOfTrailingZeros(slotMask);
              slices.add(new Slice(page, fromSlot, fromSlot + Integer.bitCount(slotMask)));
            }
          });
    }
    return slices;
  }

  /** Returns the start time of the earliest page that can have a time from {@code firstTime} on. */
  static long computeMinStartTime(long firstTime, long bucketWidth) {
    return LongMath.saturatedSubtract(firstTime, (SLOT_COUNT - 1) * bucketWidth);
  }

  /** Returns the mask of the slots in a closed interval, of a page whose span overlaps it. */
  static int selectSlots(long startTime, long firstTime, long lastTime, long bucketWidth) {
    long fromSlot = firstTime <= startTime ? 0 : Math.ceilDiv(firstTime - startTime, bucketWidth);
    long span = LongMath.saturatedSubtract(lastTime, startTime);
    long toSlot = span >= (SLOT_COUNT - 1) * bucketWidth ? SLOT_COUNT : span / bucketWidth + 1;
    return fromSlot < toSlot ? Blocks.createSlotMask((int) fromSlot, (int) toSlot) : 0;
  }
}
