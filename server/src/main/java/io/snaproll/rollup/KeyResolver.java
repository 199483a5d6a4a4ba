package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.segment.SegmentTable;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<ByteBuffer, Integer> idsByKey = new HashMap<>(64);

  /** By the part in the high half and the series index in the low half. */
  private final Long2IntMap idsByIndex = new Long2IntOpenHashMap(128);

  KeyResolver(LayeredReader reader, RankingContext context) {
    this.reader = reader;
    this.context = context;
    layers = reader.base().layers();
  }

  @Override
  public int identifySeries(int part, int seriesIndex) {
    long index = ((long) part << Integer.SIZE) | seriesIndex;
    int seriesId = idsByIndex.getOrDefault(index, ABSENT);
    if (seriesId == ABSENT) {
      byte[] key =
          part < layers.size()
              ? layers.get(part).getKey(seriesIndex)
              : StoredKeys.encodeKey(reader.overlay(), seriesIndex);
      seriesId = idsByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> addSeries(key));
      seriesById.get(seriesId).indexes[part] = seriesIndex;
      idsByIndex.put(index, seriesId);
    }
    return seriesId;
  }

  @Override
  public int resolveSeries(int seriesId, IntPredicate isComplete) {
    Series series = seriesById.get(seriesId);
    DimensionValue[] values = StoredKeys.decodeKey(reader.layout(), series.key);
    for (int dimension : reader.layout().seriesDimensions()) {
      DimensionFilter condition = context.filter.filters()[dimension];
      if (condition != null && !condition.matches(values[dimension])) {
        return ABSENT;
      }
    }
    int[] indexes = series.indexes;
    int unifiedIndex = ABSENT;
    for (int part = 0; part <= layers.size(); part++) {
      if (indexes[part] == ABSENT && !isComplete.test(part)) {
        indexes[part] =
            part < layers.size()
                ? layers.get(part).findSeries(series.key)
                : reader.overlay().catalog().findSeriesByValues(values);
      }
      if (unifiedIndex == ABSENT && indexes[part] != ABSENT) {
        unifiedIndex = new OfLayers(reader, context.filter).identifySeries(part, indexes[part]);
      }
    }
    reader.addResolvedSeries(
        new LayeredReader.ResolvedSeries(
            unifiedIndex, series.key, values, Arrays.copyOf(indexes, layers.size())),
        indexes[layers.size()]);
    return unifiedIndex;
  }

  private int addSeries(byte[] key) {
    reader.overlay().reserveBuffer(BYTES_PER_SERIES + 2L * key.length);
    var _ = context.tryChargeKeyBytes(key.length);
    int[] indexes = new int[layers.size() + 1];
    Arrays.fill(indexes, ABSENT);
    seriesById.add(new Series(key, indexes));
    return seriesById.size() - 1;
  }
}
