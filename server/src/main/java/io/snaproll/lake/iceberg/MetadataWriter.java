package io.snaproll.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.MoreExecutors;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.runtime.Interrupts;
import io.snaproll.schema.Table;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.StoreKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Writes one version of a table's Iceberg metadata. A version shares no file with another, because
 * merging packs replaces the files of past snapshots too, which Iceberg's history cannot express.
 * Two writers may run at once: each version number has one winner.
 */
final class MetadataWriter {
  private static final Pattern VERSIONED_KEY = Pattern.compile(".*/v(\\d{1,9})[-.][^/]*");
  private static final String METADATA_SUFFIX = ".metadata.json";

  private final Lake lake;
  private final ObjectStore store;
  private final Table table;
  private final String tableKey;
  private final String directory;

  MetadataWriter(Lake lake, Table table) {
    this.lake = lake;
    this.table = table;
    store = lake.store();
    tableKey = "iceberg/" + table.name();
    directory = tableKey + "/metadata/";
  }

  /**
   * {@code packs} are those of {@code publication} and their descendants, in snapshot order.
   * Returns the newest version.
   */
  int writeVersion(Publication publication, List<Pack> packs) throws IOException {
    String keyPrefix = directory + "v" + (findLastVersion(store.list(directory)) + 1);
    String locationPrefix = store.locate(keyPrefix);
    MemoryTableOperations operations =
        new MemoryTableOperations(createEmptyTable(), locationPrefix + "-");
    commitSnapshots(operations, publication, packs);
    for (Map.Entry<String, byte[]> file : operations.getContentsByLocation().entrySet()) {
      store.put(keyPrefix + file.getKey().substring(locationPrefix.length()), file.getValue());
    }
    if (!store.putIfAbsent(
        keyPrefix + METADATA_SUFFIX,
        TableMetadataParser.toJson(operations.current()).getBytes(UTF_8))) {
      throw new IOException("another node has written " + keyPrefix + METADATA_SUFFIX);
    }
    int lastVersion = findLastVersion(store.list(directory));
    store.put(directory + "version-hint.text", Integer.toString(lastVersion).getBytes(UTF_8));
    return lastVersion;
  }

  void deleteVersions(int lastExpiredVersion) throws IOException {
    for (String key : store.list(directory)) {
      int version = parseVersion(key);
      if (StoreKeys.isOwned(key) && version > 0 && version <= lastExpiredVersion) {
        store.delete(key);
      }
    }
  }

  private TableMetadata createEmptyTable() {
    Schema schema = IcebergSchema.convertTable(table);
    // Without garbage collection, an engine refuses to delete the lake's files with the table.
    Map<String, String> properties =
        Map.of(
            TableProperties.FORMAT_VERSION, "2",
            TableProperties.GC_ENABLED, "false",
            TableProperties.DEFAULT_NAME_MAPPING,
                NameMappingParser.toJson(IcebergSchema.mapNames(schema)));
    UUID uuid =
        UUID.nameUUIDFromBytes((lake.config().lakeId() + "/" + table.name()).getBytes(UTF_8));
    return TableMetadata.buildFrom(
            TableMetadata.newTableMetadata(
                schema, PartitionSpec.unpartitioned(), store.locate(tableKey), properties))
        .assignUUID(uuid.toString())
        .discardChanges()
        .build();
  }

  /** Each Iceberg snapshot has a lake snapshot's id, and adds the files that start up to it. */
  private void commitSnapshots(
      MemoryTableOperations operations, Publication publication, List<Pack> packs)
      throws IOException {
    BaseTable icebergTable = new BaseTable(operations, table.name(), _ -> {});
    NavigableSet<Long> snapshotIds = new TreeSet<>(List.of(publication.snapshotId()));
    publication.tags().forEach(tag -> snapshotIds.add(tag.snapshotId()));
    int packIndex = 0;
    for (long snapshotId : snapshotIds) {
      Interrupts.checkNotInterrupted();
      operations.setNextSnapshotId(snapshotId);
      AppendFiles append =
          icebergTable.newFastAppend().scanManifestsWith(MoreExecutors.newDirectExecutorService());
      for (;
          packIndex < packs.size() && packs.get(packIndex).firstSnapshotId() <= snapshotId;
          packIndex++) {
        Interrupts.checkNotInterrupted();
        Pack pack = packs.get(packIndex);
        pack.files().stream()
            .filter(file -> file.tableId() == table.id())
            .forEach(file -> append.appendFile(describeFile(pack, file)));
      }
      append.commit();
    }
    ManageSnapshots references = icebergTable.manageSnapshots();
    for (Hold tag : publication.tags()) {
      // Iceberg's branch has this name.
      if (!tag.name().equals("main")) {
        references.createTag(tag.name(), tag.snapshotId());
      }
    }
    references.commit();
  }

  private DataFile describeFile(Pack pack, EventFile file) {
    return DataFiles.builder(PartitionSpec.unpartitioned())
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
    return Map.of(
        IcebergSchema.SNAPSHOT_FIELD_ID,
        Conversions.toByteBuffer(Types.LongType.get(), snapshotId));
  }

  private static int findLastVersion(List<String> keys) {
    return keys.stream()
        .filter(key -> key.endsWith(METADATA_SUFFIX))
        .mapToInt(MetadataWriter::parseVersion)
        .max()
        .orElse(0);
  }

  /** Returns 0 for a key that belongs to no version. */
  private static int parseVersion(String key) {
    Matcher matcher = VERSIONED_KEY.matcher(key);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
  }
}
