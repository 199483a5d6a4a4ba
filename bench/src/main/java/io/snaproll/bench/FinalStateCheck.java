package io.snaproll.bench;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares every group of every view with the model, at one snapshot. Slices of sellers bound the
 * memory on both sides. The first and last slices are open-ended, so a group of an unknown seller
 * is found too.
 */
final class FinalStateCheck {
  private static final int SELLERS_PER_SLICE = 2000;

  /** The groups of one view and an inclusive range of sellers. */
  record Slice(ViewModel view, int index, long minSellerId, long maxSellerId, long snapshotId) {}

  /** Reads a slice from the server as CSV lines with a header, in the API's default order. */
  interface Exporter {
    List<String> exportSlice(Slice slice) throws InterruptedException;
  }

  private FinalStateCheck() {}

  /** Returns a report. The model must be at rest at {@code snapshotId}. */
  static String compareViews(Exporter exporter, Model model, int sellerCount, long snapshotId)
      throws InterruptedException {
    int sliceCount = Math.ceilDiv(sellerCount, SELLERS_PER_SLICE);
    long groupCount = 0;
    for (ViewModel view : model.getViews()) {
      for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
        groupCount += compareSlice(exporter, view, sliceIndex, sliceCount, snapshotId);
      }
    }
    return "final state: all %,d groups at snapshot %d equal the model"
        .formatted(groupCount, snapshotId);
  }

  static List<String> formatCsvLines(ViewModel view, List<List<@Nullable Object>> rows) {
    return Stream.concat(Stream.of(view.getColumnNames(view.getDimensions())), rows.stream())
        .map(row -> row.stream().map(value -> Objects.toString(value, "")).collect(joining(",")))
        .toList();
  }

  private static long compareSlice(
      Exporter exporter, ViewModel view, int sliceIndex, int sliceCount, long snapshotId)
      throws InterruptedException {
    int firstSellerId = sliceIndex * SELLERS_PER_SLICE + 1;
    int lastSellerId = firstSellerId + SELLERS_PER_SLICE - 1;
    Slice slice =
        new Slice(
            view,
            sliceIndex,
            sliceIndex == 0 ? Long.MIN_VALUE : firstSellerId,
            sliceIndex == sliceCount - 1 ? Long.MAX_VALUE : lastSellerId,
            snapshotId);
    ViewModel.Aggregation aggregation = view.startAggregation(view.getDimensions());
    aggregation.includeAllDays(
        key -> (Dimension.SELLER.unpack(key) - 1) / SELLERS_PER_SLICE == sliceIndex);
    List<String> expectedLines = formatCsvLines(view, aggregation.toRows());
    String query =
        "the export of %s for sellers %d to %d at snapshot %d"
            .formatted(view.getName(), firstSellerId, lastSellerId, snapshotId);
    AnswerChecker.requireEqualRows(query, expectedLines, exporter.exportSlice(slice));
    return expectedLines.size() - 1L;
  }
}
