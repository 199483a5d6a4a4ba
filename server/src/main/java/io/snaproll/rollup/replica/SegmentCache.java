package io.snaproll.rollup.replica;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.rollup.segment.SegmentWriter;
import io.snaproll.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The local copies of segments. Keys are unique and all bytes are checked, so any file that an
 * earlier process or another lake has left is harmless. Thread-safe.
 */
final class SegmentCache {
  @FunctionalInterface
  interface Content {
    void writeTables(SegmentWriter writer) throws IOException;
  }

  interface FileRetention extends Closeable {
    @Override
    void close();
  }

  private static final String SCRATCH_PREFIX = "scratch-";

  /** Any other file in the directory is foreign. */
  static final Pattern FILE_NAME =
      Pattern.compile(SCRATCH_PREFIX + "\\p{XDigit}+|\\d+(-\\p{XDigit}{16})+");

  // The JVM aborts once the process has vm.max_map_count mappings, by default 65,530.
  private static final long SOFT_MAX_MAPPING_COUNT = 40_000;
  private static final long MAX_MAPPING_COUNT = 50_000;
  private static final long MIN_COLLECTION_INTERVAL_MILLIS = 1_000;
  private static final BufferPoolMXBean MAPPINGS =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("mapped"))
          .findFirst()
          .orElseThrow();

  private final Path directory;
  private final ObjectStore store;
  private final ShardCheckpoints checkpoints;
  private final LongSupplier clockMillis;
  private final Map<Path, Segment> sharedSegments = new ConcurrentHashMap<>();
  private final Map<Path, Long> lastUseMillis = new ConcurrentHashMap<>();
  private final Set<Path> unfinishedFiles = ConcurrentHashMap.newKeySet();

  /** The lake has these files, and a mapping of one outlives its deletion. */
  private final Set<Path> completeFiles = ConcurrentHashMap.newKeySet();

  private final Queue<WeakReference<Segment>> deletedSegments = new ConcurrentLinkedQueue<>();
  private final Multiset<Long> retentionStartMillis = ConcurrentHashMultiset.create();
  private volatile long nextCollectionMillis = Long.MIN_VALUE;

  SegmentCache(
      Path directory, ObjectStore store, ShardCheckpoints checkpoints, LongSupplier clockMillis) {
    this.directory = directory;
    this.store = store;
    this.checkpoints = checkpoints;
    this.clockMillis = clockMillis;
  }

  /** Writes a local segment, or returns null if it would be empty. */
  @Nullable SegmentReference createSegment(
      SegmentKey key, long lastSnapshotId, BooleanSupplier isCancelled, Content content)
      throws IOException {
    Path path = getPath(key.format());
    SegmentReference reference = null;
    unfinishedFiles.add(path);
    try (SegmentWriter writer =
        new SegmentWriter(key.format(), path, lastSnapshotId, isCancelled)) {
      content.writeTables(writer);
      reference = writer.isEmpty() ? null : writer.finishSegment();
      return reference;
    } catch (MissingExtentException e) {
      throw new IOException(e);
    } finally {
      unfinishedFiles.remove(path);
      if (reference == null) {
        var _ = path.toFile().delete();
      }
    }
  }

  void uploadSegment(SegmentReference reference) throws IOException {
    Path path = getPath(reference.key());
    unfinishedFiles.add(path);
    try {
      store.putFile(reference.key(), path);
      // Only a check after the upload shows that the disk did not corrupt the bytes that were sent.
      Segment.verifyFile(reference, path);
      recordUse(reference);
      completeFiles.add(path);
    } finally {
      recordUse(reference);
      unfinishedFiles.remove(path);
    }
  }

  /** Opens segments for queries, which may outlive any owner, so the collector unmaps them. */
  List<Segment> openShared(Checkpoint checkpoint) throws IOException {
    return openShared(checkpoint.shardId(), checkpoint.segments());
  }

  List<Segment> openShared(int shardId, List<SegmentReference> chain) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (SegmentReference reference : chain) {
      recordUse(reference);
      Segment segment = sharedSegments.get(getPath(reference.key()));
      if (segment == null) {
        limitMappings();
        segment = openSegment(shardId, reference, Arena.ofAuto());
        sharedSegments.put(getPath(reference.key()), segment);
      }
      segments.add(segment);
    }
    return segments;
  }

  /** Segments take little heap, so nothing else makes the collector unmap the unused ones. */
  private void limitMappings() throws IOException {
    if (MAPPINGS.getCount() >= SOFT_MAX_MAPPING_COUNT
        && clockMillis.getAsLong() >= nextCollectionMillis) {
      nextCollectionMillis = clockMillis.getAsLong() + MIN_COLLECTION_INTERVAL_MILLIS;
      sharedSegments.clear();
      System.gc();
    }
    if (MAPPINGS.getCount() >= MAX_MAPPING_COUNT) {
      throw new IOException("the process has its limit of " + MAX_MAPPING_COUNT + " mapped files");
    }
  }

  Segment openSegment(int shardId, SegmentReference reference, Arena arena) throws IOException {
    recordUse(reference);
    LakeSegment origin = new LakeSegment(store, checkpoints, shardId, reference.key());
    return Segment.open(reference, getPath(reference.key()), origin, arena);
  }

  /** Like {@link #openSegment}, and checks or fetches all of the file. */
  Segment loadSegment(int shardId, SegmentReference reference, Arena arena) throws IOException {
    Segment segment = openSegment(shardId, reference, arena);
    segment.loadAll();
    completeFiles.add(getPath(reference.key()));
    return segment;
  }

  boolean isComplete(SegmentReference reference) {
    return isComplete(getPath(reference.key()));
  }

  /** Deletes a segment that was never shared. */
  void deleteSegment(SegmentReference reference) throws IOException {
    deleteFile(getPath(reference.key()));
  }

  void recordUse(Shard shard) {
    shard.listSegments().forEach(segment -> recordUse(segment.reference()));
  }

  void recordUse(SegmentReference reference) {
    recordUse(getPath(reference.key()));
  }

  void recordUse(Path path) {
    lastUseMillis.put(path, clockMillis.getAsLong());
  }

  /** Returns the path for a file that is no segment, and is deleted like one once it is idle. */
  Path getScratchPath(long nonce) {
    return directory.resolve(SCRATCH_PREFIX + Long.toHexString(nonce));
  }

  /**
   * No file becomes idle until the result is closed. A merge or a transfer can outlast any idle
   * time, and its retry would lose the same files again.
   */
  FileRetention retainFiles() {
    long startMillis = clockMillis.getAsLong();
    retentionStartMillis.add(startMillis);
    return () -> retentionStartMillis.remove(startMillis);
  }

  /** Deletes the files that have had no use for {@code idleMillis} since they were first seen. */
  void deleteIdleFiles(long idleMillis) throws IOException {
    long nowMillis = clockMillis.getAsLong();
    long idleEndMillis = nowMillis;
    for (long startMillis : retentionStartMillis.elementSet()) {
      idleEndMillis = Math.min(idleEndMillis, startMillis);
    }
    for (Path path : MoreFiles.listFiles(Files.createDirectories(directory))) {
      if (FILE_NAME.matcher(path.getFileName().toString()).matches()
          && !unfinishedFiles.contains(path)
          && idleEndMillis - lastUseMillis.computeIfAbsent(path, _ -> nowMillis) > idleMillis) {
        deleteFile(path);
      }
    }
    lastUseMillis
        .keySet()
        .removeIf(
            path ->
                path.getFileName().toString().startsWith(SCRATCH_PREFIX) && Files.notExists(path));
  }

  /**
   * Deletes the complete files that were last used before {@code cutoffMillis}, whatever is
   * retained. That cannot fail an operation: it keeps its mapping, or fetches the file again.
   */
  void deleteCompleteFiles(long cutoffMillis) throws IOException {
    for (Map.Entry<Path, Long> use : lastUseMillis.entrySet()) {
      if (use.getValue() < cutoffMillis && isComplete(use.getKey())) {
        deleteFile(use.getKey());
      }
    }
  }

  /** A deleted file keeps its space until the collector unmaps it, which no heap may call for. */
  void limitDeletedMappings(long maxBytes) {
    deletedSegments.removeIf(reference -> reference.refersTo(null));
    long mappedBytes =
        deletedSegments.stream()
            .map(WeakReference::get)
            .filter(Objects::nonNull)
            .mapToLong(segment -> segment.reference().sizeBytes())
            .sum();
    if (mappedBytes > maxBytes) {
      deletedSegments.clear();
      System.gc();
    }
  }

  /** Makes the next {@link #openShared} map the files again, after a read of them has failed. */
  void forgetSegments(List<Segment> segments) {
    segments.forEach(segment -> sharedSegments.remove(getPath(segment.reference().key()), segment));
  }

  private boolean isComplete(Path path) {
    Segment shared = sharedSegments.get(path);
    return completeFiles.contains(path) || (shared != null && shared.isComplete());
  }

  private void deleteFile(Path path) throws IOException {
    completeFiles.remove(path);
    Files.deleteIfExists(path);
    lastUseMillis.remove(path);
    Segment shared = sharedSegments.remove(path);
    if (shared != null) {
      deletedSegments.add(new WeakReference<>(shared));
    }
  }

  private Path getPath(String key) {
    return directory.resolve(key.substring(SegmentKey.PREFIX.length()).replace('/', '-'));
  }
}
