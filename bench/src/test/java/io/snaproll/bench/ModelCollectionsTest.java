package io.snaproll.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the model's compact collections with those of the JDK. */
class ModelCollectionsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void groupTableHasExactlyTheGroupsWithANonZeroSum() {
    GroupTable table = new GroupTable();
    Map<Long, Long> expectedSums = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      long key = random.nextLong(5000) << 40;
      long value = random.nextBoolean() ? 1 : -1;
      table.addToGroup(key, new long[] {0, value});
      expectedSums.merge(key, value, (sum, added) -> sum + added == 0 ? null : sum + added);
      assertThat(table.getSum(key, 1)).isEqualTo(expectedSums.getOrDefault(key, 0L));
    }
    Map<Long, Long> actualSums = new HashMap<>();
    table.readGroups((key, sums) -> actualSums.put(key, sums[1]));
    assertThat(actualSums).isEqualTo(expectedSums);
    assertThat(table.streamKeys().sorted())
        .isEqualTo(expectedSums.keySet().stream().sorted().toList());
  }

  @Test
  void multisetCountsDistinctValuesAsAListAndAsAMap() {
    IntMultiset multiset = new IntMultiset();
    List<Integer> expectedValues = new ArrayList<>();
    int distinctCount = 0;
    for (int step = 0; step < 1500; step++) {
      if (expectedValues.isEmpty() || random.nextInt(5) < 3) {
        expectedValues.add(1 + random.nextInt(200));
        distinctCount += multiset.addValue(expectedValues.getLast(), 1);
      } else {
        int value = expectedValues.remove(/* index */ random.nextInt(expectedValues.size()));
        distinctCount += multiset.addValue(value, -1);
      }
      assertThat(distinctCount).isEqualTo(expectedValues.stream().distinct().count());
      assertThat(multiset.findMaximum()).isEqualTo(expectedValues.stream().reduce(0, Math::max));
    }
    assertThat(expectedValues).hasSizeGreaterThan(200);
  }
}
