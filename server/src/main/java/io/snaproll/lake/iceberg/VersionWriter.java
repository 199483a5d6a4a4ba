package io.snaproll.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.runtime.Interrupts;
import io.snaproll.store.ConcurrentRequests;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes one version of an Iceberg table's metadata, in which each snapshot has the id of a lake
 * snapshot. Only the manifests of the last snapshot are in memory, and the commits merge them, so
 * that a manifest list does not grow with the number of tags. One thread uses it.
 */
final class VersionWriter implements AutoCloseable {
  private static final int FORMAT_VERSION = 2;
  private static final int MAX_CONCURRENT_PUT_COUNT = 8;

  private final ObjectStore store;
  private final TableVersions versions;
  private final int version;
  private final String keyPrefix;
  private final TableMetadata emptyTable;
  private final TableMetadata.Builder metadata;
  private final MemoryTableOperations operations;
  private final ConcurrentRequests<Boolean> puts =
      new ConcurrentRequests<>(MAX_CONCURRENT_PUT_COUNT);

  /** By schema id. The first is the current one. */
  private final List<Schema> schemas = new ArrayList<>();

  private @Nullable Snapshot lastSnapshot;

  /**
   * Tables of one lake that have equal {@code identity}s get the same UUID. The first of {@code
   * specs} is the default.
   */
  VersionWriter(
      Lake lake,
      TableVersions versions,
      int version,
      String identity,
      Schema schema,
      List<PartitionSpec> specs,
      Map<String, String> extraProperties) {
    this.versions = versions;
    this.version = version;
    store = lake.store();
    keyPrefix = versions.formatKeyPrefix(version);
    Map<String, String> properties = new HashMap<>(extraProperties);
    // Without garbage collection, an engine refuses to delete the lake's files with the table.
    properties.put(TableProperties.GC_ENABLED, "false");
    UUID uuid = UUID.nameUUIDFromBytes((lake.config().lakeId() + "/" + identity).getBytes(UTF_8));
    // TableMetadata.newTableMetadata would assign other field ids.
    TableMetadata.Builder builder =
        TableMetadata.buildFromEmpty(FORMAT_VERSION)
            .assignUUID(uuid.toString())
            .setLocation(store.locate(versions.tableKey()))
            .setCurrentSchema(schema, schema.highestFieldId())
            .setDefaultPartitionSpec(specs.getFirst())
            .setDefaultSortOrder(SortOrder.unsorted())
            .setProperties(properties);
    specs.stream().skip(1).forEach(builder::addPartitionSpec);
    emptyTable = builder.discardChanges().build();
    metadata = TableMetadata.buildFrom(emptyTable);
    schemas.add(schema);
    operations = new MemoryTableOperations(emptyTable, store.locate(keyPrefix) + "-");
  }

  /**
   * Snapshots are added by ascending id. A reader that names this one gets {@code schema}, and
   * {@code change} starts the update that leads to it.
   */
  void addSnapshot(
      long snapshotId,
      Schema schema,
      boolean changesFiles,
      Function<BaseTable, SnapshotUpdate<?>> change)
      throws IOException {
    Interrupts.checkNotInterrupted();
    Snapshot snapshot =
        lastSnapshot == null || changesFiles
            ? commitSnapshot(snapshotId, change)
            : createEmptySnapshot(lastSnapshot, snapshotId);
    // The copy lacks the manifest list that a snapshot caches.
    var copy = (ObjectNode) JsonMapper.shared().readTree(SnapshotParser.toJson(snapshot, false));
    copy.put("schema-id", registerSchema(schema));
    metadata.addSnapshot(SnapshotParser.fromJson(copy.toString()));
    lastSnapshot = snapshot;
  }

  /** Returns its schema id. The builder numbers distinct schemas in the same way. */
  private int registerSchema(Schema schema) {
    if (schemas.stream().noneMatch(schema::sameSchema)) {
      schemas.add(schema);
      metadata.addSchema(schema);
    }
    return Iterables.indexOf(schemas, schema::sameSchema);
  }

  /** Makes the last snapshot the current one. Returns the newest version. */
  int publishVersion(List<Hold> tags) throws IOException {
    metadata.setBranchSnapshot(requireNonNull(lastSnapshot).snapshotId(), SnapshotRef.MAIN_BRANCH);
    for (Hold tag : tags) {
      if (!tag.name().equals(SnapshotRef.MAIN_BRANCH)) {
        metadata.setRef(tag.name(), SnapshotRef.tagBuilder(tag.snapshotId()).build());
      }
    }
    var _ = puts.awaitResults();
    return versions.publishVersion(version, metadata.discardChanges().build());
  }

  @Override
  public void close() {
    puts.close();
  }

  private Snapshot commitSnapshot(long snapshotId, Function<BaseTable, SnapshotUpdate<?>> change)
      throws IOException {
    if (lastSnapshot != null) {
      operations.commit(
          operations.current(),
          TableMetadata.buildFrom(emptyTable)
              .setBranchSnapshot(lastSnapshot, SnapshotRef.MAIN_BRANCH)
              .build());
    }
    operations.setNextSnapshotId(snapshotId);
    SnapshotUpdate<?> update =
        change.apply(new BaseTable(operations, versions.tableKey(), _ -> {}));
    // With any other executor, each commit sleeps 10 ms while it polls for its tasks.
    ExecutorService executor = MoreExecutors.newDirectExecutorService();
    update.scanManifestsWith(executor);
    update.writeManifestsWith(executor, 1);
    update.commit();
    for (Map.Entry<String, byte[]> file : operations.drainNewFiles().entrySet()) {
      String key = keyPrefix + file.getKey().substring(store.locate(keyPrefix).length());
      puts.submit(
          () -> {
            store.put(key, file.getValue());
            return true;
          });
    }
    return operations.current().currentSnapshot();
  }

  /** Returns an append of no files, which shares the manifest list of {@code parent}. */
  private static Snapshot createEmptySnapshot(Snapshot parent, long snapshotId) throws IOException {
    Map<String, String> summary =
        new TreeMap<>(Maps.filterKeys(parent.summary(), key -> key.startsWith("total-")));
    summary.put("operation", DataOperations.APPEND);
    return SnapshotParser.fromJson(
        JsonMapper.shared()
            .writeValueAsString(
                Map.of(
                    "sequence-number",
                    parent.sequenceNumber() + 1,
                    "snapshot-id",
                    snapshotId,
                    "parent-snapshot-id",
                    parent.snapshotId(),
                    "timestamp-ms",
                    parent.timestampMillis(),
                    "summary",
                    summary,
                    "manifest-list",
                    parent.manifestListLocation())));
  }
}
