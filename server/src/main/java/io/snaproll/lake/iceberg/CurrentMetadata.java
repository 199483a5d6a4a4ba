package io.snaproll.lake.iceberg;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.snaproll.lake.Lake;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;

/** Describes the current rows of a table as one version of its Iceberg metadata. */
final class CurrentMetadata {
  private final Lake lake;
  private final String tableKey;
  private final View rows;
  private final Schema schema;
  private final PartitionSpec spec;

  CurrentMetadata(Lake lake, String tableKey, View rows) {
    this.lake = lake;
    this.tableKey = tableKey;
    this.rows = rows;
    schema = IcebergSchema.convertRows(rows);
    String timeName = rows.dimensions().get(requireNonNull(rows.findRowKey()).timeIndex()).name();
    // No column's name starts with an underscore.
    spec = PartitionSpec.builderFor(schema).day(timeName, "_day").build();
  }

  /**
   * Each snapshot has the columns of its time, and overwrites the days in which it differs from the
   * one before.
   */
  void writeVersion(
      TableVersions versions,
      int version,
      CurrentTable.Content content,
      Function<Days, Set<DayFile>> fileLister)
      throws IOException {
    String identity = tableKey + "/" + rows.tables().getFirst().id();
    try (var writer =
        new VersionWriter(lake, versions, version, identity, schema, List.of(spec), Map.of())) {
      Set<DayFile> previous = Set.of();
      for (Map.Entry<Long, CurrentTable.SnapshotDays> snapshot :
          content.daysBySnapshotId().entrySet()) {
        Set<DayFile> files = fileLister.apply(snapshot.getValue().days());
        Set<DayFile> removed = Sets.difference(previous, files);
        Set<DayFile> added = Sets.difference(files, previous);
        writer.addSnapshot(
            snapshot.getKey(),
            IcebergSchema.convertRows(snapshot.getValue().rows()),
            !removed.isEmpty() || !added.isEmpty(),
            table -> {
              OverwriteFiles overwrite = table.newOverwrite();
              removed.forEach(file -> overwrite.deleteFile(describeFile(file)));
              added.forEach(file -> overwrite.addFile(describeFile(file)));
              return overwrite;
            });
        previous = files;
      }
      writer.publishVersion(content.tags());
    }
  }

  private DataFile describeFile(DayFile file) {
    PartitionData partition = new PartitionData(spec.partitionType());
    partition.set(0, file.day().epochDay());
    return DataFiles.builder(spec)
        .withPath(lake.store().locate(file.formatKey(tableKey)))
        .withFormat(FileFormat.PARQUET)
        .withPartition(partition)
        .withRecordCount(file.rowCount())
        .withFileSizeInBytes(file.sizeBytes())
        .build();
  }
}
