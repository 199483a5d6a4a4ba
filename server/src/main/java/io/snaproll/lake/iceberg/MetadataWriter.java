package io.snaproll.lake.iceberg;

import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.datafile.FieldIds;
import io.snaproll.runtime.Interrupts;
import io.snaproll.schema.Table;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Describes a table's packed event files as one version of its Iceberg metadata. Each version is
 * written whole, because merging packs replaces the files of past snapshots too, which Iceberg's
 * history cannot express.
 */
final class MetadataWriter {
  private final Lake lake;
  private final ObjectStore store;
  private final Table table;
  private final TableVersions versions;
  private final Schema schema;
  private final MissingValuePartitions partitions;

  MetadataWriter(Lake lake, Table table) {
    this.lake = lake;
    this.table = table;
    schema = IcebergSchema.convertTable(table);
    partitions = new MissingValuePartitions(table, schema);
    store = lake.store();
    versions = new TableVersions(store, "iceberg/" + table.name());
  }

  /**
   * {@code packs} are those of {@code publication} and their descendants, in snapshot order. Each
   * snapshot adds the files that start up to it. Returns the newest version.
   */
  int writeVersion(Publication publication, List<Pack> packs) throws IOException {
    NavigableSet<Long> snapshotIds = new TreeSet<>(List.of(publication.snapshotId()));
    publication.tags().forEach(tag -> snapshotIds.add(tag.snapshotId()));
    try (VersionWriter writer = openWriter()) {
      int packIndex = 0;
      for (long snapshotId : snapshotIds) {
        List<DataFile> addedFiles = new ArrayList<>();
        for (;
            packIndex < packs.size() && packs.get(packIndex).firstSnapshotId() <= snapshotId;
            packIndex++) {
          Interrupts.checkNotInterrupted();
          Pack pack = packs.get(packIndex);
          pack.files().stream()
              .filter(file -> file.tableId() == table.id())
              .forEach(file -> addedFiles.add(describeFile(pack, file)));
        }
        writer.addSnapshot(
            snapshotId,
            schema,
            !addedFiles.isEmpty(),
            icebergTable -> {
              AppendFiles append = icebergTable.newAppend();
              addedFiles.forEach(append::appendFile);
              return append;
            });
      }
      return writer.publishVersion(publication.tags());
    }
  }

  void deleteTable() throws IOException {
    versions.deleteTable();
  }

  void deleteVersions(int lastExpiredVersion) throws IOException {
    versions.deleteVersions(lastExpiredVersion);
  }

  private VersionWriter openWriter() throws IOException {
    boolean reusesName =
        lake.schema().tables().stream()
            .limit(table.id())
            .map(Table::name)
            .anyMatch(table.name()::equals);
    return new VersionWriter(
        lake,
        versions,
        versions.findLastVersion() + 1,
        table.name() + (reusesName ? "/" + table.id() : ""),
        schema,
        partitions.listSpecs(),
        Map.of(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(IcebergSchema.mapNames(table)),
            // The bounds are a pack's. Under this mode they prune files, but answer no MIN or MAX.
            TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX
                + schema.findColumnName(FieldIds.SNAPSHOT_ID),
            MetricsModes.Counts.get().toString()));
  }

  private DataFile describeFile(Pack pack, EventFile file) {
    return partitions
        .startFile(file)
        .withPath(store.locate(file.key()))
        .withFormat(FileFormat.PARQUET)
        .withFileSizeInBytes(file.sizeBytes())
        .withMetrics(
            new Metrics(
                file.rowCount(),
                null,
                null,
                null,
                null,
                encodeBound(pack.firstSnapshotId()),
                encodeBound(pack.lastSnapshotId())))
        .build();
  }

  private static Map<Integer, ByteBuffer> encodeBound(long snapshotId) {
    return Map.of(FieldIds.SNAPSHOT_ID, Conversions.toByteBuffer(Types.LongType.get(), snapshotId));
  }
}
