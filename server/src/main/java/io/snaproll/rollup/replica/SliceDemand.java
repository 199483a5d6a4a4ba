package io.snaproll.rollup.replica;

import com.google.common.collect.Comparators;
import io.snaproll.rollup.Slice;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Counts, in bounded memory, the recent reads that lacked each slice. Thread-safe. */
public final class SliceDemand {
  private static final int MAX_KEY_COUNT = 16_384;
  private static final int MAX_VALUE_BYTES = 256;

  record Candidate(Slice.Key key, long readCount) {}

  private final Map<Slice.Key, Long> readCountsByKey = new ConcurrentHashMap<>();

  public void recordMiss(Slice.Key key) {
    if (key.shardValue() != null && key.shardValue().countTextBytes() > MAX_VALUE_BYTES) {
      return;
    }
    if (readCountsByKey.size() < MAX_KEY_COUNT || readCountsByKey.containsKey(key)) {
      readCountsByKey.merge(key, 1L, Long::sum);
    }
  }

  /** Returns the most read of the eligible keys, from the highest count to {@code minReadCount}. */
  List<Candidate> listCandidates(int maxCount, long minReadCount, Predicate<Slice.Key> isEligible) {
    return readCountsByKey.entrySet().stream()
        .filter(entry -> entry.getValue() >= minReadCount && isEligible.test(entry.getKey()))
        .map(entry -> new Candidate(entry.getKey(), entry.getValue()))
        .collect(Comparators.greatest(maxCount, Comparator.comparingLong(Candidate::readCount)));
  }

  void removeKey(Slice.Key key) {
    readCountsByKey.remove(key);
  }

  /** Forgets the rarest keys of a full table, so that a key that becomes popular is counted. */
  void makeRoom() {
    for (long count = 1; readCountsByKey.size() > MAX_KEY_COUNT / 4 * 3; count *= 2) {
      long maxRemovedCount = count;
      readCountsByKey.values().removeIf(readCount -> readCount <= maxRemovedCount);
    }
  }

  void halveCounts() {
    readCountsByKey.values().removeIf(readCount -> readCount <= 1);
    readCountsByKey.replaceAll((_, readCount) -> readCount / 2);
  }
}
