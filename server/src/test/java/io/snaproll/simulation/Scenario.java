package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;

import com.google.common.math.LongMath;
import io.snaproll.lake.LakeConfig;
import io.snaproll.node.MaintenanceSchedule;
import io.snaproll.schema.SchemaDefinition;
import java.time.Instant;
import java.util.List;

/**
 * The settings that a seed draws. Each background fault is off in some scenarios, because a run in
 * which everything fails at once makes too little progress to reach the deep states.
 *
 * @param faultEndMicros the time at which all faults stop and the recovery begins
 */
record Scenario(
    LakeConfig config,
    MaintenanceSchedule schedule,
    int nodeCount,
    boolean mixesRoles,
    int processorCount,
    long faultEndMicros,
    long faultIntervalMicros,
    long writeIntervalMicros,
    long readIntervalMicros,
    int hotKeyCount,
    long storeLatencyMicros,
    double storeErrorRate,
    double storeStallRate,
    long networkLatencyMicros,
    double messageFaultRate,
    double preemptionRate) {

  private static final long MAX_DICTIONARY_BYTES = 4_000;
  private static final long MIDNIGHT_MILLIS = Instant.parse("2027-01-06T00:00:00Z").toEpochMilli();

  static Scenario draw(Scheduler scheduler) {
    return draw(scheduler, EventModel.DEFINITION);
  }

  static Scenario draw(Scheduler scheduler, SchemaDefinition definition) {
    LakeConfig config =
        new LakeConfig(
            "simulation",
            MIDNIGHT_MILLIS - scheduler.random().nextLong(120_000),
            definition,
            scheduler.drawElement(List.of(1, 2, 3, 5, 8)),
            scheduler.drawElement(List.of(1, 2, LakeConfig.ALL_REPLICAS)),
            scheduler.drawElement(List.of(1, 2, 4)),
            scheduler.drawDuration(400, 6_000),
            scheduler.drawDuration(100, 5_000),
            "UTC",
            2);
    return new Scenario(
        config,
        new MaintenanceSchedule(
            scheduler.drawDuration(60, 1_500),
            scheduler.drawDuration(400, 4_000),
            scheduler.drawChance(0.3) ? scheduler.random().nextLong(500, 3_000) : Long.MAX_VALUE),
        scheduler.drawElement(List.of(1, 2, 2, 3, 3, 3, 4, 5)),
        scheduler.drawChance(0.5),
        scheduler.random().nextInt(1, 5),
        scheduler.drawDuration(6 * SECOND, 45 * SECOND),
        scheduler.drawDuration(700 * MILLISECOND, 5 * SECOND),
        scheduler.drawDuration(200 * MILLISECOND, 1_500 * MILLISECOND),
        scheduler.drawDuration(50 * MILLISECOND, 250 * MILLISECOND),
        scheduler.drawElement(List.of(3, 10, 40)),
        scheduler.drawElement(List.of(300L, 2 * MILLISECOND, 10 * MILLISECOND, 25 * MILLISECOND)),
        scheduler.drawElement(List.of(0.0, 0.0, 0.003, 0.03)),
        scheduler.drawElement(List.of(0.0, 0.0, 0.001, 0.005)),
        scheduler.drawElement(List.of(200L, 2 * MILLISECOND, 20 * MILLISECOND)),
        scheduler.drawElement(List.of(0.0, 0.0, 0.02, 0.2)),
        scheduler.drawElement(List.of(0.0, 0.0005, 0.003)));
  }

  /** Returns settings with 8 shards and no nodes, load or faults, which the caller adds. */
  static Scenario createFaultFree(int replicaCount, int bucketCount, long retentionMillis) {
    return createFaultFree(replicaCount, bucketCount, retentionMillis, 0);
  }

  static Scenario createFaultFree(
      int replicaCount, int bucketCount, long retentionMillis, long graceMillis) {
    LakeConfig config =
        new LakeConfig(
            "simulation",
            0,
            EventModel.DEFINITION,
            8,
            replicaCount,
            bucketCount,
            retentionMillis,
            graceMillis,
            "UTC",
            2);
    MaintenanceSchedule schedule = new MaintenanceSchedule(10_000, 30_000);
    return new Scenario(config, schedule, 0, false, 4, 0, 0, 0, 0, 40, 300, 0, 0, 200, 0, 0);
  }

  /**
   * Doubles the time of the faults, and adds the size of the dictionaries of {@code email} to that
   * of a bucket: no split reduces them, so splits would never end.
   */
  Scenario scaleForErasures() {
    return new Scenario(
        config,
        new MaintenanceSchedule(
            schedule.maintenanceIntervalMillis(),
            schedule.checkpointIntervalMillis(),
            LongMath.saturatedAdd(schedule.maxBucketBytes(), MAX_DICTIONARY_BYTES)),
        nodeCount,
        mixesRoles,
        processorCount,
        2 * faultEndMicros,
        faultIntervalMicros,
        writeIntervalMicros,
        readIntervalMicros,
        hotKeyCount,
        storeLatencyMicros,
        storeErrorRate,
        storeStallRate,
        networkLatencyMicros,
        messageFaultRate,
        preemptionRate);
  }

  long startTimeMillis() {
    return config.createTimeMillis();
  }

  /** Returns {@code rate} while faults are injected, and 0 afterwards. */
  double getFaultRate(double rate, Scheduler scheduler) {
    return scheduler.getNowMicros() < faultEndMicros ? rate : 0;
  }
}
