package io.snaproll.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.snaproll.simulation.MechanismOverlaps.Mechanism;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final String DEFAULT_SEEDS = "1..300";
  private static final String DEFAULT_ERASURE_SEEDS = "1..64";
  private static final String DEFAULT_REBUILD_SEEDS = "1..60";
  private static final String DEFAULT_JOIN_SEEDS = "1..150";
  private static final String DEFAULT_DRAWN_SCHEMA_SEEDS = "1..24";

  @Test
  void keepsPromises() {
    String range = System.getProperty(SeedRunner.SEEDS_PROPERTY, DEFAULT_SEEDS);
    SeedRunner runner = SeedRunner.run("keepsPromises", Simulation::run, range);

    assertThat(runner.formatFailures()).isEmpty();
    if (range.equals(DEFAULT_SEEDS)) {
      assertThat(runner.getSeedCounts())
          .containsOnlyKeys(
              Sets.difference(
                  EnumSet.complementOf(Coverage.listErasurePaths()),
                  Sets.union(Coverage.listJoinPaths(), Coverage.listFullRebuildPaths())));
      assertThat(runner.getOverlappingPairs())
          .containsAll(
              Sets.filter(
                  MechanismOverlaps.listAllPairs(), pair -> !pair.contains(Mechanism.ERASURE)));
    }
  }

  @Test
  void keepsPromisesWithErasures() {
    String range = System.getProperty(SeedRunner.SEEDS_PROPERTY, DEFAULT_ERASURE_SEEDS);
    SeedRunner runner =
        SeedRunner.run("keepsPromisesWithErasures", Simulation::runWithErasures, range);

    assertThat(runner.formatFailures()).isEmpty();
    if (range.equals(DEFAULT_ERASURE_SEEDS)) {
      // Too few seeds have a dropped view's values at a cutoff to require that here.
      assertThat(runner.getSeedCounts())
          .containsKeys(
              Coverage.ERASURE_COMPLETED,
              Coverage.ERASURE_OF_QUEUED_PART,
              Coverage.ERASURE_BESIDE_LATER_VALUE,
              Coverage.ERASURE_FROM_EVENT_FILE);
      // The log refuses an erasure during the rebuild of a tag, and the reverse.
      assertThat(runner.getOverlappingPairs())
          .containsAll(
              Sets.filter(
                  MechanismOverlaps.listAllPairs(),
                  pair ->
                      pair.contains(Mechanism.ERASURE) && !pair.contains(Mechanism.TAG_REBUILD)));
    }
  }

  @Test
  void keepsPromisesWithJoins() {
    String range = System.getProperty(SeedRunner.SEEDS_PROPERTY, DEFAULT_JOIN_SEEDS);
    SeedRunner runner = SeedRunner.run("keepsPromisesWithJoins", Simulation::runWithJoins, range);

    assertThat(runner.formatFailures()).isEmpty();
    if (range.equals(DEFAULT_JOIN_SEEDS)) {
      assertThat(runner.getSeedCounts())
          .containsKeys(Coverage.listJoinPaths().toArray(Coverage[]::new));
    }
  }

  @Test
  void keepsPromisesWithDrawnSchemas() {
    String range = System.getProperty(SeedRunner.SEEDS_PROPERTY, DEFAULT_DRAWN_SCHEMA_SEEDS);
    SeedRunner runner =
        SeedRunner.run("keepsPromisesWithDrawnSchemas", Simulation::runWithDrawnSchema, range);

    assertThat(runner.formatFailures()).isEmpty();
    if (range.equals(DEFAULT_DRAWN_SCHEMA_SEEDS)) {
      assertThat(runner.getSeedCounts())
          .containsKeys(Coverage.ANSWER_FROM_JOIN, Coverage.ANSWER_FROM_BACKFILLED_JOIN);
    }
  }

  @Test
  void keepsPromisesWithRebuilds() {
    String range = System.getProperty(SeedRunner.SEEDS_PROPERTY, DEFAULT_REBUILD_SEEDS);
    SeedRunner runner =
        SeedRunner.run("keepsPromisesWithRebuilds", Simulation::runWithRebuilds, range);

    assertThat(runner.formatFailures()).isEmpty();
    if (range.equals(DEFAULT_REBUILD_SEEDS)) {
      assertThat(runner.getSeedCounts())
          .containsKeys(Coverage.FULL_REBUILD_COMPLETED, Coverage.FULL_REBUILD_REPEATED);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void repeatsTraceOfSeed(long seed) {
    Simulation.Result result = Simulation.run(seed, false);

    assertThat(Simulation.run(seed, false)).isEqualTo(result);
    assertThat(Simulation.run(-seed, false).traceHash()).isNotEqualTo(result.traceHash());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 19})
  void repeatsTraceOfSeedWithJoins(long seed) {
    assertThat(Simulation.runWithJoins(seed, false))
        .isEqualTo(Simulation.runWithJoins(seed, false));
  }
}
