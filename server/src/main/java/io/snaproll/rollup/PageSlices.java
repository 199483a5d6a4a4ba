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
    long pageSpan = (SLOT_COUNT - 1) * bucketWidth;
    for (int i = 0; i < timeRanges.size(); i++) {
      long firstTime = timeRanges.getFirstTime(i);
      long lastTime = timeRanges.getLastTime(i);
      pages.forEach(
          LongMath.saturatedSubtract(firstTime, pageSpan),
          lastTime,
          page -> {
            long start = page.startTime();
            long fromSlot = firstTime <= start ? 0 : Math.ceilDiv(firstTime - start, bucketWidth);
            long span = LongMath.saturatedSubtract(lastTime, start);
            long toSlot = span >= pageSpan ? SLOT_COUNT : span / bucketWidth + 1;
            if (fromSlot < toSlot) {
              slices.add(new Slice(page, (int) fromSlot, (int) toSlot));
            }
          });
    }
    return slices;
  }
}
