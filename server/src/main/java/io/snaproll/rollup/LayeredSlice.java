package io.snaproll.rollup;

import io.snaproll.rollup.segment.SegmentPage;
import io.snaproll.rollup.segment.SegmentTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/** The slots that a query selects from the pages of one start time, in all layers of a table. */
final class LayeredSlice {
  record Part(int layer, SegmentPage page) {}

  private final long startTime;
  private final List<Part> parts = new ArrayList<>(2);
  private int slotMask;

  private LayeredSlice(long startTime) {
    this.startTime = startTime;
  }

  static List<LayeredSlice> findSlices(
      List<SegmentTable> layers,
      boolean excess,
      TimeRanges timeRanges,
      long bucketWidth,
      long snapshotId) {
    Long2ObjectMap<LayeredSlice> slices = new Long2ObjectLinkedOpenHashMap<>(2);
    for (int layer = 0; layer < layers.size(); layer++) {
      SegmentTable table = layers.get(layer);
      for (int i = 0; i < timeRanges.size(); i++) {
        long firstTime = timeRanges.getFirstTime(i);
        long lastTime = timeRanges.getLastTime(i);
        int index =
            table.findFirstPage(excess, PageSlices.computeMinStartTime(firstTime, bucketWidth));
        for (; index < table.countPages(excess); index++) {
          long startTime = table.getStartTime(excess, index);
          if (startTime > lastTime) {
            break;
          }
          int slots = PageSlices.selectSlots(startTime, firstTime, lastTime, bucketWidth);
          if (slots != 0) {
            slices
                .computeIfAbsent(startTime, LayeredSlice::new)
                .addSlots(layer, table.openPage(excess, index, snapshotId), slots);
          }
        }
      }
    }
    return new ArrayList<>(slices.values());
  }

  long startTime() {
    return startTime;
  }

  int slotMask() {
    return slotMask;
  }

  List<Part> parts() {
    return parts;
  }

  private void addSlots(int layer, SegmentPage page, int slots) {
    slotMask |= slots;
    if (parts.isEmpty() || parts.getLast().layer != layer) {
      parts.add(new Part(layer, page));
    }
  }
}
