package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.segment.SegmentTable;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Identifies the series of one shard value by their keys. All keys of a value are in one hash
 * bucket of a layer, so a unified index would cost a binary search for each term. A series keeps
 * the index that it was found at in each part, which spares its scan most searches too.
 */
final class KeyResolver implements SeriesResolver {
  private static final int BYTES_PER_SERIES = 192;

  /** {@code indexes} has the series' index in each part, or ABSENT if it is unknown. */
  private record Series(byte[] key, int[] indexes) {}

  private final LayeredReader reader;
  private final RankingContext context;
  private final List<SegmentTable> layers;
  private final List<Series> seriesById = new ArrayList<>();

  @SuppressWarnings("UndefinedEquals") // The strategy compares the contents.
  private final Object2IntMap<byte[]> idsByKey =
      new Object2IntOpenCustomHashMap<>(48, ByteArrays.HASH_STRATEGY);

  /** By the part in the high half and the series index in the low half. */
  private final Long2IntMap idsByIndex = new Long2IntOpenHashMap(96);

  KeyResolver(LayeredReader reader, RankingContext context) {
    this.reader = reader;
    this.context = context;
    layers = reader.base().layers();
  }

  @Override
  public void identifySeries(int part, int[] series, int count) {
    long partBits = (long) part << Integer.SIZE;
    int[] unknownSeries = new int[count];
    int unknownCount = 0;
    for (int i = 0; i < count; i++) {
      if (!idsByIndex.containsKey(partBits | series[i])) {
        unknownSeries[unknownCount++] = series[i];
      }
    }
    byte[][] keys = readKeys(part, Arrays.copyOf(unknownSeries, unknownCount));
    for (int i = 0; i < unknownCount; i++) {
      int seriesId = idsByKey.getOrDefault(keys[i], ABSENT);
      seriesId = seriesId == ABSENT ? addSeries(keys[i]) : seriesId;
      seriesById.get(seriesId).indexes[part] = unknownSeries[i];
      idsByIndex.put(partBits | unknownSeries[i], seriesId);
    }
    for (int i = 0; i < count; i++) {
      series[i] = idsByIndex.get(partBits | series[i]);
    }
  }

  @Override
  public int resolveSeries(int seriesId, IntPredicate isComplete) {
    Series series = seriesById.get(seriesId);
    DimensionValue[] values = StoredKeys.decodeKey(reader.layout(), series.key);
    if (!context.filter.matchesSeries(reader.layout(), values)) {
      return ABSENT;
    }
    int overlayPart = layers.size();
    if (series.indexes[overlayPart] == ABSENT && !isComplete.test(overlayPart)) {
      series.indexes[overlayPart] = reader.overlay().catalog().findSeriesByValues(values);
    }
    return registerSeries(series, values, isComplete).unifiedIndex();
  }

  /**
   * Like {@link #resolveSeries}, whatever the filter, if no series of the overlay was identified.
   */
  LayeredReader.ResolvedSeries resolveInBase(int seriesId, IntPredicate isComplete) {
    Series series = seriesById.get(seriesId);
    return registerSeries(series, StoredKeys.decodeKey(reader.layout(), series.key), isComplete);
  }

  /** The ids are numbered from 0. */
  int countSeries() {
    return seriesById.size();
  }

  private LayeredReader.ResolvedSeries registerSeries(
      Series series, DimensionValue[] values, IntPredicate isComplete) {
    int[] indexes = series.indexes;
    for (int layer = 0; layer < layers.size(); layer++) {
      if (indexes[layer] == ABSENT && !isComplete.test(layer)) {
        indexes[layer] = layers.get(layer).findSeries(series.key);
      }
    }
    int part = 0;
    while (indexes[part] == ABSENT) {
      part++;
    }
    LayeredReader.ResolvedSeries resolved =
        new LayeredReader.ResolvedSeries(
            SeriesResolver.unifyIndex(reader, part, indexes[part]),
            series.key,
            values,
            Arrays.copyOf(indexes, layers.size()));
    reader.addResolvedSeries(resolved, indexes[layers.size()]);
    return resolved;
  }

  private byte[][] readKeys(int part, int[] series) {
    if (part < layers.size()) {
      return layers.get(part).getKeys(series, reader.getPrefetcher());
    }
    TableLayout layout = reader.layout();
    int width = layout.view().storedDimensions().size();
    DimensionValue[] values = new DimensionValue[series.length * width];
    for (int dimension : layout.seriesDimensions()) {
      reader.overlay().copyValues(dimension, series, values, dimension, width);
    }
    byte[][] keys = new byte[series.length][];
    Arrays.setAll(
        keys, i -> StoredKeys.encodeKey(layout, dimension -> values[i * width + dimension]));
    return keys;
  }

  private int addSeries(byte[] key) {
    idsByKey.put(key, seriesById.size());
    reader.overlay().reserveBuffer(BYTES_PER_SERIES + 2L * key.length);
    var _ = context.tryChargeKeyBytes(key.length);
    int[] indexes = new int[layers.size() + 1];
    Arrays.fill(indexes, ABSENT);
    seriesById.add(new Series(key, indexes));
    return seriesById.size() - 1;
  }
}
