package io.snaproll.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.datafile.FieldIds;
import io.snaproll.runtime.Interrupts;
import io.snaproll.schema.Table;
import io.snaproll.store.ConcurrentRequests;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.StoreKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * Writes one version of a table's Iceberg metadata. A version shares no file with another, because
 * merging packs replaces the files of past snapshots too, which Iceberg's history cannot express.
 * Two writers may run at once: each version number has one winner.
 */
final class MetadataWriter {
  private static final Pattern VERSIONED_KEY = Pattern.compile(".*/v(\\d{1,9})[-.][^/]*");
  private static final String METADATA_SUFFIX = ".metadata.json";
  private static final int DELETE_BATCH_SIZE = 50_000;
  private static final int MAX_CONCURRENT_PUT_COUNT = 8;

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
    String keyPrefix = directory + "v" + (findLastVersion() + 1);
    TableMetadata metadata;
    try (var puts = new ConcurrentRequests<Boolean>(MAX_CONCURRENT_PUT_COUNT)) {
      metadata = commitSnapshots(keyPrefix, publication, packs, puts);
      var _ = puts.awaitResults();
    }
    if (!store.putIfAbsent(
        keyPrefix + METADATA_SUFFIX, TableMetadataParser.toJson(metadata).getBytes(UTF_8))) {
      throw new IOException("another node has written " + keyPrefix + METADATA_SUFFIX);
    }
    int lastVersion = findLastVersion();
    store.put(directory + "version-hint.text", Integer.toString(lastVersion).getBytes(UTF_8));
    return lastVersion;
  }

  void deleteVersions(int lastExpiredVersion) throws IOException {
    List<String> keys;
    do {
      AtomicInteger keyCount = new AtomicInteger();
      keys =
          store.list(
              directory,
              key -> {
                int version = parseVersion(key);
                return version > 0
                    && version <= lastExpiredVersion
                    && StoreKeys.isOwned(key)
                    && keyCount.incrementAndGet() <= DELETE_BATCH_SIZE;
              });
      for (String key : keys) {
        store.delete(key);
      }
    } while (keys.size() == DELETE_BATCH_SIZE);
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

  /**
   * Each Iceberg snapshot has a lake snapshot's id, and adds the files that start up to it. Only
   * the manifests of the last snapshot are in memory, and the appends merge them, so that a
   * manifest list does not grow with the number of tags.
   */
  private TableMetadata commitSnapshots(
      String keyPrefix, Publication publication, List<Pack> packs, ConcurrentRequests<Boolean> puts)
      throws IOException {
    TableMetadata emptyTable = createEmptyTable();
    TableMetadata.Builder metadata = TableMetadata.buildFrom(emptyTable);
    String locationPrefix = store.locate(keyPrefix);
    MemoryTableOperations operations = new MemoryTableOperations(emptyTable, locationPrefix + "-");
    BaseTable icebergTable = new BaseTable(operations, table.name(), _ -> {});
    NavigableSet<Long> snapshotIds = new TreeSet<>(List.of(publication.snapshotId()));
    publication.tags().forEach(tag -> snapshotIds.add(tag.snapshotId()));
    // With any other executor, each append sleeps 10 ms while it polls for its tasks.
    ExecutorService executor = MoreExecutors.newDirectExecutorService();
    int packIndex = 0;
    Snapshot snapshot = null;
    for (long snapshotId : snapshotIds) {
      Interrupts.checkNotInterrupted();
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
      if (snapshot != null && addedFiles.isEmpty()) {
        snapshot = createEmptySnapshot(snapshot, snapshotId);
      } else {
        if (snapshot != null) {
          operations.commit(
              operations.current(),
              TableMetadata.buildFrom(emptyTable)
                  .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                  .build());
        }
        operations.setNextSnapshotId(snapshotId);
        AppendFiles append =
            icebergTable.newAppend().scanManifestsWith(executor).writeManifestsWith(executor, 1);
        addedFiles.forEach(append::appendFile);
        append.commit();
        snapshot = operations.current().currentSnapshot();
        for (Map.Entry<String, byte[]> file : operations.drainNewFiles().entrySet()) {
          String key = keyPrefix + file.getKey().substring(locationPrefix.length());
          puts.submit(
              () -> {
                store.put(key, file.getValue());
                return true;
              });
        }
      }
      // The copy lacks the manifest list that a snapshot caches.
      metadata.addSnapshot(SnapshotParser.fromJson(SnapshotParser.toJson(snapshot, false)));
    }
    metadata.setBranchSnapshot(publication.snapshotId(), SnapshotRef.MAIN_BRANCH);
    for (Hold tag : publication.tags()) {
      if (!tag.name().equals(SnapshotRef.MAIN_BRANCH)) {
        metadata.setRef(tag.name(), SnapshotRef.tagBuilder(tag.snapshotId()).build());
      }
    }
    return metadata.discardChanges().build();
  }

  /** Returns an append of no files, which shares the manifest list of {@code parent}. */
  private static Snapshot createEmptySnapshot(Snapshot parent, long snapshotId) throws IOException {
    Map<String, String> summary =
        new TreeMap<>(Maps.filterKeys(parent.summary(), key -> key.startsWith("total-")));
    summary.put("operation", DataOperations.APPEND);
    return SnapshotParser.fromJson(
        JsonUtil.mapper()
            .writeValueAsString(
                Map.of(
                    "sequence-number", parent.sequenceNumber() + 1,
                    "snapshot-id", snapshotId,
                    "parent-snapshot-id", parent.snapshotId(),
                    "timestamp-ms", parent.timestampMillis(),
                    "summary", summary,
                    "manifest-list", parent.manifestListLocation(),
                    "schema-id", parent.schemaId())));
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
    return Map.of(FieldIds.SNAPSHOT_ID, Conversions.toByteBuffer(Types.LongType.get(), snapshotId));
  }

  private int findLastVersion() throws IOException {
    return store.list(directory, key -> key.endsWith(METADATA_SUFFIX)).stream()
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
