package io.snaproll.rollup.segment;

import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import java.util.List;

/** The end of a segment file, after its {@link Lines}. */
record SegmentFooter(String key, List<TableEntry> tables) {
  private static final StoredFormat FORMAT = new StoredFormat("rollup-segment", 1);

  /**
   * Locates a table's <em>index</em>, which follows its pages: the keys, their offsets, the hash
   * buckets, the page entries of the cells and those of the excess.
   *
   * @param partitionTags see {@link SummaryWriter}
   */
  record TableEntry(
      int tableId,
      int width,
      boolean hasHistory,
      int seriesCount,
      int pageCount,
      int excessPageCount,
      long blockCount,
      long cellCount,
      long pagesOffset,
      long keysOffset,
      long keysBytes,
      List<Integer> partitionTags) {}

  static SegmentFooter decode(String key, byte[] bytes) throws CorruptDataException {
    return Json.decode(FORMAT, key, bytes, SegmentFooter.class);
  }

  byte[] encode() {
    return Json.encode(FORMAT, this);
  }
}
