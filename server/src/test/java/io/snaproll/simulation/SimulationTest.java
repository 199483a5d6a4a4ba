package io.snaproll.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final String DEFAULT_SEEDS = "1..300";

  @Test
  void keepsPromises() {
    String range = System.getProperty(SeedRunner.SEEDS_PROPERTY, DEFAULT_SEEDS);
    SeedRunner runner = SeedRunner.run(range);

    assertThat(runner.formatFailures()).isEmpty();
    if (range.equals(DEFAULT_SEEDS)) {
      assertThat(runner.getSeedCounts()).containsOnlyKeys(Coverage.values());
    }
  }

  /** Each seed failed before the fix of its defect; journal/simulation.md has the causes. */
  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "10, slow log write keeps the retention",
    "235, new leader whose log clock is ahead keeps the pins",
    "5, new process does not take staleness from the wall clock",
    "12, replay resolves a gap with a negative monotonic clock",
    "185, scan cache does not share the 404 of a deleted tag",
    "47188, failed member is removed although the leadership keeps moving",
  })
  void passesRegressionSeed(long seed, String description) {
    assertThatCode(() -> Simulation.run(seed, false)).as(description).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void repeatsTraceOfSeed(long seed) {
    Simulation.Result result = Simulation.run(seed, false);

    assertThat(Simulation.run(seed, false)).isEqualTo(result);
    assertThat(Simulation.run(-seed, false).traceHash()).isNotEqualTo(result.traceHash());
  }
}
