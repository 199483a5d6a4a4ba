package io.snaproll.merge.index;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Lake;
import io.snaproll.merge.index.IndexCheckpoints.FileDigest;
import io.snaproll.merge.index.IndexCheckpoints.StoredFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Key indexes on the heap, with real checkpoints in the lake. Deterministic and thread-safe. */
public final class MemoryKeyIndexFactory implements KeyIndexFactory {
  private static final String FILE_NAME = "rows";
  private static final int COMPACT_CALLS_PER_SYNC = 6;

  /** What survives a restart: pass the same disk to the next factory. */
  public static final class Disk {
    private final Map<Integer, Volume> volumes = new ConcurrentSkipListMap<>();

    /** Takes each index back to its last sync, as a crash does. No factory may be in use. */
    public void loseUnsyncedWrites() {
      volumes.values().forEach(volume -> volume.current = volume.synced);
    }

    /** Makes every later use of the existing indexes fail its checksum. */
    public void corrupt() {
      volumes.values().forEach(volume -> volume.corrupt = true);
    }

    /** Returns the buckets whose index is not empty. */
    public List<Integer> listBucketIds() {
      return List.copyOf(
          Maps.filterValues(volumes, volume -> volume.current.snapshotId() > 0).keySet());
    }
  }

  /** The map is never modified after publication. */
  private record State(long snapshotId, NavigableMap<byte[], byte[]> rows) {}

  private static final class Volume {
    final String lakeId;
    volatile State current;
    volatile State synced;
    volatile boolean corrupt;

    Volume(String lakeId, State state) {
      this.lakeId = lakeId;
      current = state;
      synced = state;
    }
  }

  private final Disk disk;
  private final Lake lake;
  private final long generationId;

  public MemoryKeyIndexFactory(Disk disk, Lake lake) {
    this(disk, lake, 0);
  }

  private MemoryKeyIndexFactory(Disk disk, Lake lake, long generationId) {
    this.generationId = generationId;
    this.disk = disk;
    this.lake = lake;
  }

  @Override
  public KeyIndex open(int bucketId) {
    Volume volume = disk.volumes.get(bucketId);
    if (volume == null || volume.corrupt || !volume.lakeId.equals(lake.config().lakeId())) {
      volume = new Volume(lake.config().lakeId(), decodeState(0, new byte[0]));
      disk.volumes.put(bucketId, volume);
    }
    return new MemoryKeyIndex(bucketId, volume);
  }

  @Override
  public void destroy(int bucketId) {
    disk.volumes.remove(bucketId);
  }

  @Override
  public void createInBulk(int bucketId, long snapshotId, SortedEntries entries)
      throws IOException {
    State state = decodeState(snapshotId, new byte[0]);
    while (entries.advance()) {
      state.rows().put(entries.copyKey(), entries.copyValue());
    }
    disk.volumes.put(bucketId, new Volume(lake.config().lakeId(), state));
  }

  @Override
  public KeyIndexFactory createGenerationFactory(long generationId) {
    return new MemoryKeyIndexFactory(new Disk(), lake, generationId);
  }

  @Override
  public long measureFreeDiskBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public KeyIndexFactory createScratchFactory() {
    return new MemoryKeyIndexFactory(new Disk(), lake);
  }

  @Override
  public void close() {}

  private static State decodeState(long snapshotId, byte[] content) {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (ByteReader reader = new ByteReader(content); reader.hasRemaining(); ) {
      rows.put(reader.readBytes(), reader.readBytes());
    }
    return new State(snapshotId, rows);
  }

  private static FileDigest computeDigest(byte[] content) {
    return new FileDigest(FILE_NAME, content.length, Hashing.crc32c().hashBytes(content).asInt());
  }

  private final class MemoryKeyIndex implements KeyIndex {
    private final int bucketId;
    private final Volume volume;
    private int compactCallCount;

    MemoryKeyIndex(int bucketId, Volume volume) {
      this.bucketId = bucketId;
      this.volume = volume;
    }

    @Override
    public long getSnapshotId() {
      return volume.current.snapshotId();
    }

    @Override
    public int getAll(KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values)
        throws IOException {
      State state = readState();
      for (int i = 0; i < values.length; i++) {
        if (values[i] == null) {
          ByteWriter key = new ByteWriter();
          keys.writeKey(firstKeyIndex + i, key);
          values[i] = state.rows().get(new ByteReader(key.array()).readBytes());
        }
      }
      return 0;
    }

    @Override
    public void addToScan(IndexScan scan) throws IOException {
      Overlay copy = new Overlay();
      for (Map.Entry<byte[], byte[]> row : readState().rows().entrySet()) {
        ByteWriter value = new ByteWriter();
        value.writeRaw(row.getValue(), 0, row.getValue().length);
        copy.put(KeyBatch.of(row.getKey()), 0, value);
      }
      scan.addOverlay(copy);
    }

    /** Like a file's new name, a write is durable only once a later call has synced it. */
    @Override
    public void write(long snapshotId, Overlay overlay) throws IOException {
      NavigableMap<byte[], byte[]> rows = new TreeMap<>(readState().rows());
      CursorMerge merge = new CursorMerge(overlay.openCursors());
      for (EntryCursor cursor; (cursor = merge.nextEntry()) != null; ) {
        rows.put(cursor.copyKey(), cursor.copyValue());
      }
      volume.current = new State(snapshotId, rows);
    }

    @Override
    public void compact(Tier tier) throws IOException {
      if (tier == Tier.SMALL && ++compactCallCount % COMPACT_CALLS_PER_SYNC == 0) {
        volume.synced = readState();
      }
    }

    @Override
    public int getErasureCount() {
      return 0;
    }

    @Override
    public void scheduleErasure(PendingErasure erasure) {
      throw new UnsupportedOperationException("an index in memory has no files to rewrite");
    }

    @Override
    public void cancelScans() {}

    @Override
    public long estimateEntryBytes() {
      State state = volume.current;
      KeyRange keys = KeyRange.ofBucket(lake.getBucketLayout(), bucketId, state.snapshotId());
      return state.rows().entrySet().stream()
          .filter(row -> keys.containsHash(KeyBatch.of(row.getKey()).getHash(0)))
          .mapToLong(row -> row.getKey().length + row.getValue().length)
          .sum();
    }

    @Override
    public long getMissingBytes() {
      return 0;
    }

    @Override
    public void downloadNextBlocks() {}

    @Override
    public void restore(long maxSnapshotId, long maxDownloadBytes) throws IOException {
      IndexCheckpoints checkpoints = new IndexCheckpoints(lake, bucketId, generationId);
      checkpoints.restore(
          maxSnapshotId,
          manifest -> {
            StoredFile file = manifest.files().getFirst();
            if (manifest.snapshotId() > getSnapshotId()
                && file.digest().sizeBytes() <= maxDownloadBytes) {
              byte[] content = lake.store().get(file.key());
              checkpoints.verifyDownload(file, content == null ? null : computeDigest(content));
              volume.current = decodeState(manifest.snapshotId(), Objects.requireNonNull(content));
              volume.synced = volume.current;
            }
          });
    }

    @Override
    public void checkpoint() throws IOException {
      State state = readState();
      volume.synced = state;
      ByteWriter writer = new ByteWriter();
      state
          .rows()
          .forEach(
              (key, value) -> {
                writer.writeBytes(key);
                writer.writeBytes(value);
              });
      byte[] content = writer.toByteArray();
      new IndexCheckpoints(lake, bucketId, generationId)
          .upload(
              state.snapshotId(),
              0,
              0,
              _ -> List.of(computeDigest(content)),
              file -> lake.store().put(file.key(), content));
    }

    private State readState() throws CorruptDataException {
      if (volume.corrupt) {
        throw new CorruptDataException("bucket " + bucketId + " failed its checksum");
      }
      return volume.current;
    }
  }
}
