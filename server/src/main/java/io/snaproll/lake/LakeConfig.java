package io.snaproll.lake;

import com.google.common.primitives.Ints;
import io.snaproll.schema.SchemaDefinition;
import org.jspecify.annotations.Nullable;

/**
 * The settings that {@code init} fixes for the life of a lake.
 *
 * @param replicaCount copies of each rollup shard, until a {@link Command.SetReplicas}; {@link
 *     #ALL_REPLICAS} puts one on every node
 * @param replacedFileGraceMillis how long an event file outlives the pack that replaced it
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
    int dailyTagCount) {
  public static final int ALL_REPLICAS = Integer.MAX_VALUE;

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
