package io.snaproll.bench;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Rebuilds Flink's views from the files of changes that its sinks wrote. One view at a time. */
final class FlinkResults implements FinalStateCheck.Exporter {
  private final Path directory;
  private final Long2ObjectSortedMap<String> linesByKey = new Long2ObjectAVLTreeMap<>();

  FlinkResults(Path directory) {
    this.directory = directory;
  }

  @Override
  public List<String> exportSlice(FinalStateCheck.Slice slice) {
    ViewModel view = slice.view();
    if (slice.index() == 0) {
      readChanges(view);
    }
    long firstKey = Dimension.SELLER.pack(Math.clamp(slice.minSellerId(), 0, Dimension.MAX_ID));
    long endKey = Dimension.SELLER.pack(Math.clamp(slice.maxSellerId(), 0, Dimension.MAX_ID) + 1);
    List<String> lines =
        new ArrayList<>(FinalStateCheck.formatCsvLines(view, Collections.emptyIterator()));
    lines.addAll(linesByKey.subMap(firstKey, endKey).values());
    return lines;
  }

  private void readChanges(ViewModel view) {
    linesByKey.clear();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, view.getName() + "_changes-*")) {
      for (Path file : files) {
        try (Stream<String> changes = Files.lines(file)) {
          changes.forEach(change -> applyChange(view.getDimensions(), change));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void applyChange(List<Dimension> dimensions, String change) {
    String[] fields = change.substring("+,".length()).split(",", -1);
    long key = 0;
    for (int index = 0; index < dimensions.size(); index++) {
      Dimension dimension = dimensions.get(index);
      key |= dimension.pack(parseValue(dimension, fields[index]));
      if (dimension == Dimension.DAY) {
        fields[index] = String.valueOf(dimension.getValue(key));
      }
    }
    if (change.startsWith("-")) {
      linesByKey.remove(key);
    } else {
      linesByKey.put(key, String.join(",", fields));
    }
  }

  private static int parseValue(Dimension dimension, String text) {
    return switch (dimension) {
      case SELLER, PRODUCT, DAY -> Integer.parseInt(text);
      case REGION -> NormalizedRows.REGIONS.indexOf(text);
      case CATEGORY -> NormalizedRows.CATEGORIES.indexOf(text);
      case TIER -> NormalizedRows.TIERS.indexOf(text);
      case CURRENCY -> Marketplace.CURRENCIES.indexOf(text);
      case REASON ->
          text.isEmpty() ? Orders.REFUND_REASONS.size() : Orders.REFUND_REASONS.indexOf(text);
    };
  }
}
