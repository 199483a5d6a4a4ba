package io.snaproll.simulation;

import io.snaproll.lake.Lake;
import io.snaproll.merge.index.DownloadSettings;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.IndexScan;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.KeyIndexFactory;
import io.snaproll.merge.index.Overlay;
import io.snaproll.merge.index.SortedEntries;
import java.io.IOException;

/**
 * The production key index on a {@link Disk}. Whether a lookup missed the page cache decides which
 * thread merges, so the seed draws that instead of the host's kernel.
 */
final class SimulatedKeyIndexFactory implements KeyIndexFactory {
  private static final long DIRECTORY_CACHE_BYTES = 1 << 20;

  /** Simulated runs are small, so these sizes make most restores lazy, with several steps. */
  private static final DownloadSettings DOWNLOAD_SETTINGS =
      new DownloadSettings(400, 512, Runnable::run, Runnable::run);

  private final KeyIndexFactory delegate;
  private final Scheduler scheduler;
  private final Disk disk;
  private final int diskReadCount;

  SimulatedKeyIndexFactory(Scheduler scheduler, Disk disk, Lake lake) {
    this.scheduler = scheduler;
    this.disk = disk;
    long cacheBytes = scheduler.drawChance(0.2) ? DIRECTORY_CACHE_BYTES : 0;
    delegate = new FileKeyIndexFactory(disk.getDirectory(), lake, cacheBytes, DOWNLOAD_SETTINGS);
    diskReadCount = scheduler.drawChance(0.3) ? 1 : 0;
  }

  private SimulatedKeyIndexFactory(SimulatedKeyIndexFactory parent, KeyIndexFactory delegate) {
    scheduler = parent.scheduler;
    disk = parent.disk;
    this.delegate = delegate;
    diskReadCount = parent.diskReadCount;
  }

  @Override
  public KeyIndexFactory createScratchFactory() {
    return new SimulatedKeyIndexFactory(this, delegate.createScratchFactory());
  }

  @Override
  public KeyIndexFactory createGenerationFactory(long generationId) {
    return new SimulatedKeyIndexFactory(this, delegate.createGenerationFactory(generationId));
  }

  @Override
  public void createInBulk(int bucketId, long snapshotId, SortedEntries entries)
      throws IOException {
    delegate.createInBulk(bucketId, snapshotId, entries);
  }

  @Override
  public KeyIndex open(int bucketId) throws IOException {
    return new DeterministicIndex(delegate.open(bucketId), diskReadCount, scheduler, disk);
  }

  @Override
  public void destroy(int bucketId) throws IOException {
    delegate.destroy(bucketId);
  }

  @Override
  public long measureFreeDiskBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public void close() {
    delegate.close();
  }

  private record DeterministicIndex(
      KeyIndex index, int diskReadCount, Scheduler scheduler, Disk disk) implements KeyIndex {
    @Override
    public int getAll(KeyBatch keys, int firstKeyIndex, byte[][] values) throws IOException {
      if (index.getMissingBytes() > 0) {
        scheduler.count(Coverage.LAZY_INDEX_LOOKUP);
      }
      index.getAll(keys, firstKeyIndex, values);
      return diskReadCount;
    }

    @Override
    public long getSnapshotId() {
      return index.getSnapshotId();
    }

    @Override
    public void addToScan(IndexScan scan) throws IOException {
      index.addToScan(scan);
    }

    @Override
    public void write(long snapshotId, Overlay overlay) throws IOException {
      if (disk.isFull()) {
        throw new IOException("No space left on device");
      }
      index.write(snapshotId, overlay);
    }

    @Override
    public void compact(Tier tier) throws IOException {
      index.compact(tier);
    }

    @Override
    public int getErasureCount() {
      return index.getErasureCount();
    }

    @Override
    public void scheduleErasure(PendingErasure erasure) {
      index.scheduleErasure(erasure);
    }

    @Override
    public void cancelScans() {
      index.cancelScans();
    }

    @Override
    public void restore(long maxSnapshotId, long maxDownloadBytes) throws IOException {
      index.restore(maxSnapshotId, maxDownloadBytes);
    }

    @Override
    public long estimateEntryBytes() {
      return index.estimateEntryBytes();
    }

    @Override
    public long getMissingBytes() {
      return index.getMissingBytes();
    }

    @Override
    public void downloadNextBlocks() throws IOException {
      // The delay of each retry lets merges and faults overlap the download.
      if (scheduler.drawChance(disk.getDownloadFailureRate())) {
        throw new IOException("injected failure of a download");
      }
      index.downloadNextBlocks();
    }

    @Override
    public void checkpoint() throws IOException {
      index.checkpoint();
    }
  }
}
