package io.snaproll.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares every group of every view with the model, at one snapshot. Slices of sellers bound the
 * memory on both sides. The first and last slices are open-ended, so a group of an unknown seller
 * is found too. A view without sellers is one slice.
 */
final class FinalStateCheck {
  private static final int SELLERS_PER_SLICE = 2000;
  private static final int SELLERS_PER_DENSE_SLICE = 250;
  private static final long MEAN_GROUPS_PER_SLICE = 1_000_000;

  /** The groups of one view and an inclusive range of sellers. */
  record Slice(ViewModel view, int index, long minSellerId, long maxSellerId, long snapshotId) {}

  /** Reads a slice from the server as CSV lines with a header, in the API's default order. */
  interface Exporter {
    List<String> exportSlice(Slice slice) throws InterruptedException;

    /** The number of slices that may be exported at once. */
    default int getConcurrency() {
      return 1;
    }
  }

  private final Exporter exporter;
  private final ViewModel view;
  private final long[] storedKeys;
  private final int sellerCount;
  private final int sellersPerSlice;
  private final int sliceCount;
  private final long snapshotId;

  private FinalStateCheck(Exporter exporter, ViewModel view, int sellerCount, long snapshotId) {
    this.exporter = exporter;
    this.view = view;
    this.sellerCount = sellerCount;
    this.snapshotId = snapshotId;
    storedKeys = view.listStoredKeys();
    sellersPerSlice =
        Math.clamp(
            MEAN_GROUPS_PER_SLICE * sellerCount / Math.max(1, storedKeys.length),
            1,
            view.hasDenseHistory() ? SELLERS_PER_DENSE_SLICE : SELLERS_PER_SLICE);
    sliceCount = view.hasSellers() ? Math.ceilDiv(sellerCount, sellersPerSlice) : 1;
  }

  /** Returns a report. The model must be at rest at {@code snapshotId}. */
  static String compareViews(Exporter exporter, AnswerModel model, int sellerCount, long snapshotId)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    ExecutorService executor =
        Executors.newFixedThreadPool(
            exporter.getConcurrency(), Thread.ofPlatform().daemon().factory());
    try {
      List<Future<Integer>> sliceSizes = new ArrayList<>();
      for (ViewModel view : model.getViews()) {
        FinalStateCheck check = new FinalStateCheck(exporter, view, sellerCount, snapshotId);
        IntStream.range(0, check.sliceCount)
            .forEach(index -> sliceSizes.add(executor.submit(() -> check.compareSlice(index))));
      }
      long groupCount = 0;
      for (Future<Integer> sliceSize : sliceSizes) {
        groupCount += sliceSize.get();
      }
      return "final state: all %,d groups at snapshot %d equal the model (%.1f s)"
          .formatted(groupCount, snapshotId, (System.nanoTime() - startNanos) / 1e9);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    } finally {
      executor.shutdownNow();
    }
  }

  static List<String> formatCsvLines(ViewModel view, Iterator<List<@Nullable Object>> rows) {
    List<String> lines = new ArrayList<>();
    lines.add(String.join(",", view.getColumnNames(view.getDimensions())));
    StringBuilder line = new StringBuilder();
    while (rows.hasNext()) {
      line.setLength(0);
      rows.next().forEach(value -> line.append(Objects.toString(value, "")).append(','));
      lines.add(line.substring(0, line.length() - 1));
    }
    return lines;
  }

  private int compareSlice(int sliceIndex) throws InterruptedException {
    int firstSellerId = sliceIndex * sellersPerSlice + 1;
    int lastSellerId = Math.min(sellerCount, firstSellerId + sellersPerSlice - 1);
    Slice slice =
        new Slice(
            view,
            sliceIndex,
            sliceIndex == 0 ? Long.MIN_VALUE : firstSellerId,
            sliceIndex == sliceCount - 1 ? Long.MAX_VALUE : lastSellerId,
            snapshotId);
    ViewModel.Aggregation aggregation = view.startAggregation(view.getDimensions());
    int startIndex = sliceIndex == 0 ? 0 : findFirstKey(firstSellerId);
    int endIndex =
        sliceIndex == sliceCount - 1 ? storedKeys.length : findFirstKey(lastSellerId + 1);
    Arrays.stream(storedKeys, startIndex, endIndex).forEach(aggregation::includeStoredGroup);
    for (int sellerId = firstSellerId; sellerId <= lastSellerId; sellerId++) {
      aggregation.includeDenseGroups(sellerId, 0, Integer.MAX_VALUE);
    }
    List<String> expectedLines = formatCsvLines(view, aggregation.streamRows().iterator());
    String sellers =
        view.hasSellers() ? " for sellers %d to %d".formatted(firstSellerId, lastSellerId) : "";
    String query =
        "the export of %s%s at snapshot %d".formatted(view.getName(), sellers, snapshotId);
    AnswerChecker.requireEqualRows(query, expectedLines, exporter.exportSlice(slice));
    return expectedLines.size() - 1;
  }

  private int findFirstKey(int sellerId) {
    int index = Arrays.binarySearch(storedKeys, Dimension.SELLER.pack(sellerId));
    return index >= 0 ? index : -index - 1;
  }
}
