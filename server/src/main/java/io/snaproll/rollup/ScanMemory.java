package io.snaproll.rollup;

import io.snaproll.runtime.WorkLimits;
import java.util.HashSet;
import java.util.Set;

/**
 * Reserves the heap that the readers of one scan hold: their temporary buffers, and the
 * <em>retained</em> parts of tables, which a shard has replaced and no longer accounts for. Reads
 * through these readers throw the refusals of {@code limits}. One thread owns it.
 */
public final class ScanMemory implements AutoCloseable {
  private static final int SERIES_PER_RETENTION_CHECK = 1 << 14;

  private final WorkLimits limits;
  private final Set<HeapReader> readers = new HashSet<>();
  private long uncheckedSeriesCount;
  private long retainedBytes;
  private long reservedRetainedBytes;
  private long bufferBytes;

  public ScanMemory(WorkLimits limits) {
    this.limits = limits;
  }

  public void addReaders(TableReader[] addedReaders) {
    for (TableReader reader : addedReaders) {
      reader.getHeapReader().setMemory(this);
      readers.add(reader.getHeapReader());
    }
  }

  /** The caller drops its own references to {@code reader}. */
  public void removeReader(TableReader reader) {
    readers.remove(reader.getHeapReader());
  }

  /** Returns the retained bytes at the last check, even if their reservation was refused. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  public void releaseBuffers() {
    limits.release(bufferBytes);
    bufferBytes = 0;
  }

  @Override
  public void close() {
    releaseBuffers();
    limits.release(reservedRetainedBytes);
    reservedRetainedBytes = 0;
    readers.clear();
  }

  public void reserveBuffer(long byteCount) {
    limits.reserve(byteCount);
    bufferBytes += byteCount;
  }

  void recordExaminedSeries(long seriesCount) {
    uncheckedSeriesCount += seriesCount;
    if (uncheckedSeriesCount >= SERIES_PER_RETENTION_CHECK) {
      uncheckedSeriesCount = 0;
      limits.checkActive();
      reserveRetainedBytes();
    }
  }

  void reserveRetainedBytes() {
    retainedBytes = readers.stream().mapToLong(HeapReader::estimateRetainedBytes).sum();
    if (retainedBytes > reservedRetainedBytes) {
      limits.reserve(retainedBytes - reservedRetainedBytes);
    } else {
      limits.release(reservedRetainedBytes - retainedBytes);
    }
    reservedRetainedBytes = retainedBytes;
  }
}
