package io.snaproll.lake;

import com.google.common.primitives.Ints;
import io.snaproll.schema.SchemaDefinition;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that {@code init} fixes for the life of a lake.
 *
 * @param replicaCount copies of each rollup shard, until a {@link Command.SetReplicas}; {@link
 *     #ALL_REPLICAS} puts one on every node
 * @param replacedFileGraceMillis how long an event file outlives the pack that replaced it
 * @param restorations those that led to this lake, oldest first; absent at feature level 1
 * @param featureLevel the first {@link FeatureLevel} of the lake; absent below 4
 */
public record LakeConfig(
    String lakeId,
    long createTimeMillis,
    SchemaDefinition schema,
    int shardCount,
    int replicaCount,
    int bucketCount,
    long snapshotRetentionMillis,
    long replacedFileGraceMillis,
    String dailyTagZone,
    int dailyTagCount,
    List<Restoration> restorations,
    Integer featureLevel) {
  public static final int ALL_REPLICAS = Integer.MAX_VALUE;

  public LakeConfig {
    restorations = Objects.requireNonNullElse(restorations, List.of());
    featureLevel = Objects.requireNonNullElse(featureLevel, 1);
  }

  public LakeConfig(
      String lakeId,
      long createTimeMillis,
      SchemaDefinition schema,
      int shardCount,
      int replicaCount,
      int bucketCount,
      long snapshotRetentionMillis,
      long replacedFileGraceMillis,
      String dailyTagZone,
      int dailyTagCount) {
    this(
        lakeId,
        createTimeMillis,
        schema,
        shardCount,
        replicaCount,
        bucketCount,
        snapshotRetentionMillis,
        replacedFileGraceMillis,
        dailyTagZone,
        dailyTagCount,
        List.of(),
        FeatureLevelRange.SUPPORTED.max());
  }

  public LakeConfig addRestoration(String newLakeId, Restoration restoration) {
    return new LakeConfig(
        newLakeId,
        createTimeMillis,
        schema,
        shardCount,
        replicaCount,
        bucketCount,
        snapshotRetentionMillis,
        replacedFileGraceMillis,
        dailyTagZone,
        dailyTagCount,
        Stream.concat(restorations.stream(), Stream.of(restoration)).toList(),
        featureLevel);
  }

  /** Returns the id that {@code init} chose. Derived files carry it, so a restore can keep them. */
  public String findOriginId() {
    return restorations.isEmpty() ? lakeId : restorations.getFirst().sourceLakeId();
  }

  /**
   * Returns the id of the lake that wrote {@code snapshotId}: this one, or a source of its
   * restores.
   */
  public String findWriterId(long snapshotId) {
    return restorations.stream()
        .filter(restoration -> snapshotId <= restoration.backupSnapshotId())
        .map(Restoration::sourceLakeId)
        .findFirst()
        .orElse(lakeId);
  }

  /** Returns the restoration that lost {@code snapshotId}, if any. */
  public @Nullable Restoration findLoss(long snapshotId) {
    for (int i = 0; i < restorations.size(); i++) {
      if (restorations.get(i).isLost(snapshotId)) {
        return restorations.get(i);
      }
    }
    return null;
  }

  /**
   * Returns the restoration whose first snapshot is {@code snapshotId}, if any. That snapshot has
   * the backup's time, and the history from then to the next snapshot is lost.
   */
  public @Nullable Restoration findRestorationAt(long snapshotId) {
    return restorations.stream()
        .filter(restoration -> restoration.firstSnapshotId() == snapshotId)
        .findFirst()
        .orElse(null);
  }

  /** Returns the next id of a replay, in which the first lost id stands for all of its range. */
  public long findSuccessorId(long snapshotId) {
    Restoration loss = findLoss(snapshotId);
    return loss == null ? snapshotId + 1 : loss.firstSnapshotId();
  }

  /** Returns null unless {@code text} is a positive integer or "all". */
  public static @Nullable Integer tryParseReplicas(String text) {
    if (text.equals("all")) {
      return ALL_REPLICAS;
    }
    Integer count = Ints.tryParse(text);
    return count == null || count < 1 ? null : count;
  }

  public static String formatReplicas(int replicaCount) {
    return replicaCount == ALL_REPLICAS ? "all" : Integer.toString(replicaCount);
  }
}
