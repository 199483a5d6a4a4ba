package io.snaproll.lake;

import io.snaproll.schema.SchemaDefinition;

/**
 * The settings that {@code init} fixes for the life of a lake.
 *
 * @param replicaCount copies of each rollup shard; {@link #ALL_REPLICAS} puts one on every node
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
}
