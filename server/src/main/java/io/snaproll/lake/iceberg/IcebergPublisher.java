package io.snaproll.lake.iceberg;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.TablePurges;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps Iceberg metadata over the packed event files current: four times in each grace period of
 * replaced files, so that a reader has the other three quarters, and soon after the tags or tables
 * change. The metadata is derived, and no node reads it. Calls do not overlap on one node.
 */
public final class IcebergPublisher {
  private static final int VERSIONS_PER_GRACE_PERIOD = 4;

  /** With less, files would be deleted under most readers. */
  private static final long MIN_GRACE_MILLIS = 60_000;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Map<Integer, VersionExpiry> expiriesByTableId = new HashMap<>();
  private Publication published = new Publication(0, List.of(), List.of());
  private long publishedRewriteId;
  private List<Object> publishedTables = List.of();
  private long nextVersionMillis = Long.MIN_VALUE;

  public IcebergPublisher(Environment environment, Lake lake, LogFollower log) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
  }

  /** Blocks on the store. */
  public void publishIfDue() throws IOException {
    long graceMillis = lake.config().replacedFileGraceMillis();
    if (graceMillis < MIN_GRACE_MILLIS) {
      return;
    }
    long nowMillis = environment.monotonicMillis();
    long rewriteId = log.getState().getErasures().rewriteSnapshotId();
    Publication publication = Publication.selectPacked(log.getState());
    TablePurges purges = lake.catalog().getVersions().history().purges();
    // A dropped table stays readable for its tags, unless a later table has its name.
    Map<String, Table> tablesByName = new TreeMap<>();
    lake.schema().tables().forEach(table -> tablesByName.put(table.name(), table));
    List<Object> tables =
        List.of(
            purges.tables(),
            tablesByName.values().stream()
                .map(table -> List.of(table.id(), table.columns()))
                .toList());
    boolean isDue =
        !tables.equals(publishedTables)
            || rewriteId != publishedRewriteId
            || !publication.tags().equals(published.tags())
            || (!publication.packs().equals(published.packs()) && nowMillis >= nextVersionMillis);
    if (isDue && !publication.packs().isEmpty()) {
      List<Pack> packs =
          PackIndex.listRecursively(lake.store(), publication.packs(), Long.MAX_VALUE);
      for (Table table : tablesByName.values()) {
        try {
          MetadataWriter writer = new MetadataWriter(lake, table);
          if (purges.contains(table.id())) {
            writer.deleteTable();
            continue;
          }
          int version =
              writer.writeVersion(
                  publication.selectTagsOf(table, lake.catalog().getVersions()), packs);
          writer.deleteVersions(
              expiriesByTableId
                  .computeIfAbsent(table.id(), _ -> new VersionExpiry(graceMillis))
                  .recordVersion(version, environment.monotonicMillis()));
        } catch (RuntimeException e) {
          // Unchecked, it would stop every leader in turn.
          throw new IOException("cannot describe table " + table.name() + " in Iceberg: " + e, e);
        }
      }
      published = publication;
      publishedTables = tables;
      publishedRewriteId = rewriteId;
      nextVersionMillis = nowMillis + graceMillis / VERSIONS_PER_GRACE_PERIOD;
    }
  }
}
