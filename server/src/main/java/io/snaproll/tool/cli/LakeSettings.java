package io.snaproll.tool.cli;

import static io.snaproll.tool.cli.BaseCommand.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.schema.DdlLimits;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.ObjectStores;
import io.snaproll.tool.verify.Recompute;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/**
 * The options that are fixed when a lake is created, shared by {@code init} and {@code cluster}.
 */
final class LakeSettings {
  private static final int MAX_SHARD_COUNT = 1024;
  private static final int MAX_DAILY_TAG_COUNT = 3660;
  private static final Duration MIN_RETENTION = Duration.ofMillis(100);
  private static final Duration MAX_RETENTION = Duration.ofDays(1);
  private static final int DEFAULT_GRACE_FACTOR = 60;

  private static final Map<String, Function<LakeConfig, Object>> SETTINGS_BY_OPTION =
      Map.of(
          "--shards", LakeConfig::shardCount,
          "--buckets", LakeConfig::bucketCount,
          "--snapshot-retention", config -> config.snapshotRetentionMillis() + "ms",
          "--replaced-file-grace", config -> config.replacedFileGraceMillis() + "ms",
          "--daily-tag-zone", LakeConfig::dailyTagZone,
          "--daily-tag-count", LakeConfig::dailyTagCount);

  @Option(names = "--shards", paramLabel = "N", description = "Shards of each view.")
  private int shardCount = 64;

  @Option(
      names = "--replicas",
      paramLabel = "N|all",
      description = "Copies of each shard, capped by the number of nodes.")
  private String replicas = "all";

  @Option(
      names = "--buckets",
      paramLabel = "N",
      description = "Initial partitions of the key index.")
  private int bucketCount = 12;

  @Option(
      names = "--snapshot-retention",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long a snapshot stays queryable after the next one.")
  private Duration snapshotRetention = Duration.ZERO;

  @Option(
      names = "--replaced-file-grace",
      paramLabel = "DURATION",
      description = "How long a small event file is kept after packing. Default: 60 retentions.")
  private @Nullable Duration replacedFileGrace;

  @Option(
      names = "--daily-tag-zone",
      paramLabel = "ZONE",
      description = "Time zone whose midnight ends a day.")
  private String dailyTagZone = "UTC";

  @Option(
      names = "--daily-tag-count",
      paramLabel = "N",
      description = "End-of-day tags to keep; 0 creates none.")
  private int dailyTagCount = 35;

  /** Reads DDL in a form that does not depend on the editor that saved it. */
  static String readSchemaFile(String option, Path file) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException(option + " " + file + " is not a readable file");
    }
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "").replace("\r\n", "\n");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(option + " " + file + " is not UTF-8 text", e);
    }
  }

  /**
   * Creates a lake. Nothing is written before the settings and the schema are known to be valid.
   */
  Lake createLake(String uri, String ddl, PrintWriter log) throws IOException {
    LakeConfig config = createConfig(SchemaDefinition.capture(ddl));
    Schema schema = config.schema().compile();
    DdlLimits.checkViewCount(0, schema, config.shardCount());
    DdlLimits.checkViewSizes(List.of(), schema);
    DdlLimits.checkConstraintSizes(List.of(), schema);
    Recompute.checkViews(schema).forEach(warning -> log.println("warning: " + warning));
    ObjectStore store = ObjectStores.create(uri);
    store.checkConditionalWrites();
    return Lake.create(store, config);
  }

  /** Refuses an option on the command line that an existing lake would ignore. */
  void checkMatches(Lake lake, ParseResult arguments) throws IOException {
    LakeConfig requested = createConfig(lake.config().schema());
    if (arguments.hasMatchedOption("--replicas")) {
      int replicaCount =
          new CommitLog(lake).loadLatestState().getMembership().resolveReplicaCount(lake.config());
      checkSetting(
          lake,
          "--replicas",
          LakeConfig.formatReplicas(requested.replicaCount()),
          LakeConfig.formatReplicas(replicaCount));
    }
    SETTINGS_BY_OPTION.forEach(
        (option, setting) -> {
          if (arguments.hasMatchedOption(option)) {
            checkSetting(lake, option, setting.apply(requested), setting.apply(lake.config()));
          }
        });
  }

  private static void checkSetting(Lake lake, String option, Object requested, Object existing) {
    if (!existing.equals(requested)) {
      throw new IllegalArgumentException(
          "%s %s differs from the %s of the existing lake %s; omit it or use another --dir"
              .formatted(option, requested, existing, lake.store().locate("")));
    }
  }

  private LakeConfig createConfig(SchemaDefinition schema) {
    if (snapshotRetention.compareTo(MIN_RETENTION) < 0
        || snapshotRetention.compareTo(MAX_RETENTION) > 0) {
      throw new IllegalArgumentException(
          "--snapshot-retention %dms must be from 100ms to 1d"
              .formatted(snapshotRetention.toMillis()));
    }
    if (!ZoneId.getAvailableZoneIds().contains(dailyTagZone)) {
      throw new IllegalArgumentException(
          "--daily-tag-zone " + dailyTagZone + " is not a time zone such as America/New_York");
    }
    Duration defaultGrace = snapshotRetention.multipliedBy(DEFAULT_GRACE_FACTOR);
    return new LakeConfig(
        UUID.randomUUID().toString(),
        System.currentTimeMillis(),
        schema,
        checkRange("--shards", shardCount, 1, MAX_SHARD_COUNT),
        parseReplicas(),
        checkRange("--buckets", bucketCount, 1, BucketLayout.MAX_BUCKET_COUNT),
        snapshotRetention.toMillis(),
        requireNonNullElse(replacedFileGrace, defaultGrace).toMillis(),
        dailyTagZone,
        checkRange("--daily-tag-count", dailyTagCount, 0, MAX_DAILY_TAG_COUNT));
  }

  private int parseReplicas() {
    Integer count = LakeConfig.tryParseReplicas(replicas);
    if (count == null) {
      throw new IllegalArgumentException(
          "--replicas " + replicas + " must be a positive integer or 'all'");
    }
    return count;
  }
}
