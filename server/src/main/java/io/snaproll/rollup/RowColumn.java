package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.runtime.ArrayFootprint;
import java.util.Arrays;

/**
 * A column of current rows other than the shard column. Most of its values are distinct, so it has
 * no posting lists, and no object for a number; journal/current-rows.md has the gain.
 */
final class RowColumn extends ValueColumn {
  private static final int TEXT_HEADER_BYTES = 24;
  private static final int RECENT_TEXT_COUNT = 16;

  private final boolean isText;
  private final boolean[] nulls;
  private final long[] numbers;
  private final byte[][] texts;

  /** By hash, texts that later rows share, such as currencies. Writer only. */
  private final byte[][] recentTexts;

  private long textBytes;

  RowColumn(boolean isText) {
    this.isText = isText;
    nulls = new boolean[0];
    numbers = new long[0];
    texts = new byte[0][];
    recentTexts = new byte[isText ? RECENT_TEXT_COUNT : 0][];
  }

  private RowColumn(RowColumn source, int capacity) {
    isText = source.isText;
    nulls = Arrays.copyOf(source.nulls, capacity);
    numbers = isText ? source.numbers : Arrays.copyOf(source.numbers, capacity);
    texts = isText ? Arrays.copyOf(source.texts, capacity) : source.texts;
    recentTexts = source.recentTexts;
    textBytes = source.textBytes;
  }

  @Override
  DimensionValue getValue(int seriesIndex) {
    if (nulls[seriesIndex]) {
      return DimensionValue.NULL;
    }
    return isText
        ? DimensionValue.ofText(texts[seriesIndex])
        : DimensionValue.ofNumber(numbers[seriesIndex]);
  }

  @Override
  RowColumn ensureCapacity(int seriesIndex, DimensionValue value) {
    return seriesIndex < nulls.length
        ? this
        : new RowColumn(this, seriesIndex + seriesIndex / 2 + 4);
  }

  @Override
  void addSeries(int seriesIndex, DimensionValue value) {
    if (value.isNull()) {
      nulls[seriesIndex] = true;
    } else if (isText) {
      int slot = value.hashCode() & (RECENT_TEXT_COUNT - 1);
      if (!Arrays.equals(recentTexts[slot], value.text())) {
        recentTexts[slot] = value.text();
        textBytes += TEXT_HEADER_BYTES + value.countTextBytes();
      }
      texts[seriesIndex] = recentTexts[slot];
    } else {
      numbers[seriesIndex] = value.number();
    }
  }

  @Override
  long estimateSizeBytes() {
    return estimateArrayBytes() + textBytes;
  }

  @Override
  long estimateArrayBytes() {
    return ArrayFootprint.estimateBytes(nulls.length, 1)
        + ArrayFootprint.estimateBytes(nulls.length, Long.BYTES);
  }
}
