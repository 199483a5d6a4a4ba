package io.snaproll.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void repeatsTraceOfSeed(long seed) {
    Simulation.Result result = Simulation.run(seed, false);

    assertThat(Simulation.run(seed, false)).isEqualTo(result);
    assertThat(Simulation.run(-seed, false).traceHash()).isNotEqualTo(result.traceHash());
  }
}
