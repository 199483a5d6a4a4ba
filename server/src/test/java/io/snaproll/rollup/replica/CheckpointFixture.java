package io.snaproll.rollup.replica;

import static java.util.stream.Collectors.toSet;

import com.google.common.reflect.Reflection;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.Retention;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.PreparedTables;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardEncoder;
import io.snaproll.rollup.ShardEviction;
import io.snaproll.rollup.ShardLoader;
import io.snaproll.rollup.TableResidency;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.rollup.segment.SegmentWriter;
import io.snaproll.schema.Schema;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.function.Executable;

/** One node's checkpoints of the shards of a {@link RollupFixture}, in a lake of their own. */
public final class CheckpointFixture {
  /** The requests to the store. */
  public record Traffic(int requestCount, long readBytes, long writtenBytes) {}

  final Lake lake;
  final Set<String> expiredSegmentKeys = new HashSet<>();
  ShardCheckpoints checkpoints;
  SegmentCache segments;
  CheckpointWriter writer;
  Path localDirectory;

  private final RollupFixture rollups;
  private final Path directory;
  private Traffic traffic = new Traffic(0, 0, 0);
  private long nextNonce;
  private boolean loadsTables;
  private final Queue<Executable> listingActions = new ArrayDeque<>();

  public CheckpointFixture(RollupFixture rollups, Path directory) throws IOException {
    this.rollups = rollups;
    this.directory = directory;
    LakeConfig config =
        new LakeConfig(
            "lake", 0, LakeConfigs.create(1).schema(), rollups.shards.length, 1, 1, 1, 1, "UTC", 0);
    lake =
        new Lake(
            countTraffic(DirectoryStore.create(directory.resolve("lake"))), config, rollups.schema);
    replaceDisk();
  }

  /** Returns {@code shard} at one snapshot, as it is after a round trip through a segment. */
  public static Shard copyShard(
      Schema schema, Shard shard, long snapshotId, Path directory, long maxHeapBytes)
      throws IOException {
    Path path = directory.resolve(UUID.randomUUID().toString());
    try (SegmentWriter output = new SegmentWriter("copy", path, snapshotId, () -> false)) {
      ShardEncoder.writeCells(shard, output);
      Segment segment = Segment.open(output.finishSegment(), path, null, Arena.ofAuto());
      return ShardLoader.loadShard(
          schema, shard.shardId(), snapshotId, List.of(segment), maxHeapBytes);
    } finally {
      Files.delete(path);
    }
  }

  public static void writeCheckpoint(Lake lake, Shard shard, Path localDirectory)
      throws IOException {
    createWriter(lake, localDirectory).writeChanges(shard, shard.snapshotId(), createRetention(0));
  }

  static CheckpointWriter createWriter(Lake lake, Path localDirectory) {
    ShardCheckpoints checkpoints = new ShardCheckpoints(lake, _ -> false);
    SegmentCache segments = new SegmentCache(localDirectory, lake.store(), checkpoints, () -> 0);
    return new CheckpointWriter(lake, checkpoints, segments, () -> 0, () -> 0, _ -> false);
  }

  static Retention createRetention(long oldestSnapshotId, long... pinnedIds) {
    return new Retention(
        oldestSnapshotId,
        LongStream.of(pinnedIds).mapToObj(id -> new Hold("pin", id, 0, 0, 0, 0, null)).toList(),
        List.of());
  }

  /** Continues as a new node with an empty disk. */
  public void replaceDisk() throws IOException {
    useDisk(Files.createTempDirectory(directory, "node"));
  }

  /** Continues as a new node that has the segments in {@code newLocalDirectory}. */
  public void useDisk(Path newLocalDirectory) throws IOException {
    localDirectory = newLocalDirectory;
    checkpoints = new ShardCheckpoints(lake, _ -> false);
    segments = new SegmentCache(localDirectory, lake.store(), checkpoints, () -> 0);
    writer =
        new CheckpointWriter(
            lake,
            checkpoints,
            segments,
            () -> rollups.shards[0].snapshotId(),
            () -> nextNonce++,
            expiredSegmentKeys::contains);
    checkpoints.listAllShards();
  }

  public void writeCheckpoints(long snapshotId, long oldestRetainedId, long... pinnedIds)
      throws IOException {
    for (Shard shard : rollups.shards) {
      writer.writeChanges(shard, snapshotId, createRetention(oldestRetainedId, pinnedIds));
    }
  }

  public long findNewestCheckpointId() {
    return checkpoints.getIds(0).last();
  }

  /** Deletes the segments that no newest checkpoint has, and returns the others. */
  public List<SegmentReference> deleteReplacedSegments() throws IOException {
    List<SegmentReference> kept =
        checkpoints.listNewestKnown().stream()
            .flatMap(checkpoint -> checkpoint.segments().stream())
            .toList();
    Set<String> keptKeys = kept.stream().map(SegmentReference::key).collect(toSet());
    for (String key : SnapshotKeys.list(lake.store(), SegmentKey.PREFIX)) {
      if (!keptKeys.contains(key)) {
        lake.store().delete(key);
        segments.deleteSegment(new SegmentReference(key, 0, 0, 0, 0, List.of(), List.of()));
      }
    }
    return kept;
  }

  public void separateHolds(long oldestRetainedId, long... pinnedIds) throws IOException {
    for (Shard shard : rollups.shards) {
      writer.separateHolds(shard.shardId(), createRetention(oldestRetainedId, pinnedIds));
    }
  }

  public void evictShards(long checkpointId, long maxHeapBytes, long... heldIds)
      throws IOException {
    evictShards(checkpointId, maxHeapBytes, heldIds, Long.MAX_VALUE);
  }

  void evictShards(long checkpointId, long maxHeapBytes, long[] heldIds, long maxCopiedBytes)
      throws IOException {
    for (Shard shard : rollups.shards) {
      PreparedTables tables = prepareEviction(shard, checkpointId, maxHeapBytes, maxCopiedBytes);
      ShardEviction.evictCells(
          shard, rollups.schema, tables, heldIds, maxHeapBytes, maxCopiedBytes);
    }
  }

  /** Does what precedes an eviction on another thread. */
  public PreparedTables prepareEviction(
      Shard shard, long checkpointId, long maxHeapBytes, long maxCopiedBytes) throws IOException {
    PreparedTables tables =
        new PreparedTables(checkpointId, openChain(shard.shardId(), checkpointId));
    tables.loadTables(
        rollups.schema, loadsTables ? TableResidency.selectLoads(shard, maxHeapBytes) : List.of());
    tables.copyChanges(shard, maxHeapBytes, maxCopiedBytes / RollupMemory.EVICTION_THREAD_COUNT);
    return tables;
  }

  /** Makes evictions also copy much-read tables back to the heap. */
  public void enableLoads() {
    loadsTables = true;
  }

  public void restoreShards(long checkpointId, long maxHeapBytes) throws IOException {
    for (int i = 0; i < rollups.shards.length; i++) {
      rollups.shards[i] =
          ShardLoader.loadShard(
              rollups.schema, i, checkpointId, openChain(i, checkpointId), maxHeapBytes);
    }
  }

  /** Maps the checkpoints that cover a snapshot, and fetches none of their pages. */
  public RollupFixture openArchived(long snapshotId) throws IOException {
    RollupFixture archived = new RollupFixture(rollups.schema, rollups.shards.length);
    for (int i = 0; i < archived.shards.length; i++) {
      archived.shards[i] = mapShard(i, snapshotId);
    }
    return archived;
  }

  /** Fetches what a query needs from the checkpoints that cover a snapshot, and runs it. */
  public String readArchived(String text, long snapshotId) throws IOException {
    RollupFixture archived = new RollupFixture(rollups.schema, rollups.shards.length);
    Query query = archived.parser.parse(text);
    for (int shardId : query.shardIds(archived.shards.length).stream().toArray()) {
      archived.shards[shardId] = mapShard(shardId, snapshotId);
      archived.shards[shardId].loadPages(query.createSeriesFilter(), snapshotId);
    }
    return archived.readRows(text, snapshotId);
  }

  /** Runs {@code action} between the next listing and its return, as another thread could. */
  void runAfterNextListing(Executable action) {
    listingActions.add(action);
  }

  /** Returns the traffic since the last call. */
  public Traffic takeTraffic() {
    Traffic result = traffic;
    traffic = new Traffic(0, 0, 0);
    return result;
  }

  private Shard mapShard(int shardId, long snapshotId) throws IOException {
    Checkpoint checkpoint =
        writer.readAndMigrate(shardId, checkpoints.getIds(shardId).ceiling(snapshotId));
    return ShardLoader.mapShard(
        rollups.schema,
        shardId,
        checkpoint.firstSnapshotId(),
        checkpoint.snapshotId(),
        segments.openShared(checkpoint));
  }

  private List<Segment> openChain(int shardId, long checkpointId) throws IOException {
    return segments.openShared(writer.readAndMigrate(shardId, checkpointId));
  }

  private ObjectStore countTraffic(ObjectStore store) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(store, arguments);
            traffic =
                new Traffic(
                    traffic.requestCount + 1,
                    traffic.readBytes + countBytes(result),
                    traffic.writtenBytes + countBytes(arguments[arguments.length - 1]));
            if (method.getName().equals("list") && !listingActions.isEmpty()) {
              listingActions.remove().execute();
            }
            return result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private static long countBytes(Object content) throws IOException {
    return switch (content) {
      case byte[] bytes -> bytes.length;
      case Path file -> Files.size(file);
      case null, default -> 0;
    };
  }
}
