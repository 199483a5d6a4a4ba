package io.snaproll.bench;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of one group, with their multiplicities. Most groups have a few, so they are a list
 * until there are more than {@link #MAX_LIST_LENGTH}. Not thread-safe.
 */
final class IntMultiset {
  private static final int MAX_LIST_LENGTH = 128;

  private int[] values = new int[2];
  private int valueCount;
  private @Nullable Int2IntOpenHashMap countsByValue;

  /**
   * Adds one occurrence if {@code sign} is 1, and removes an existing one if it is -1. Returns the
   * change of the number of distinct values.
   */
  int addValue(int value, int sign) {
    if (countsByValue == null && valueCount == MAX_LIST_LENGTH) {
      countsByValue = new Int2IntOpenHashMap(MAX_LIST_LENGTH);
      for (int listedValue : values) {
        countsByValue.addTo(listedValue, 1);
      }
      values = new int[0];
      valueCount = 0;
    }
    if (countsByValue == null) {
      return sign > 0 ? appendValue(value) : removeValue(value);
    }
    int previousCount = countsByValue.addTo(value, sign);
    if (previousCount + sign == 0) {
      countsByValue.remove(value);
      return -1;
    }
    return previousCount == 0 ? 1 : 0;
  }

  /** Returns 0 if there is no value. */
  int findMaximum() {
    return (countsByValue == null
            ? Arrays.stream(values, 0, valueCount)
            : countsByValue.keySet().intStream())
        .max()
        .orElse(0);
  }

  private int appendValue(int value) {
    boolean isNew = findIndex(value) < 0;
    if (valueCount == values.length) {
      values = Arrays.copyOf(values, 2 * valueCount);
    }
    values[valueCount++] = value;
    return isNew ? 1 : 0;
  }

  private int removeValue(int value) {
    int index = findIndex(value);
    values[index] = values[--valueCount];
    return findIndex(value) < 0 ? -1 : 0;
  }

  private int findIndex(int value) {
    int index = valueCount - 1;
    while (index >= 0 && values[index] != value) {
      index--;
    }
    return index;
  }
}
