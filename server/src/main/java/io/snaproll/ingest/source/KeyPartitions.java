package io.snaproll.ingest.source;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Groups any number of records by key in bounded memory, as a grace hash join does. Records that
 * exceed the memory are divided among files by their key's hash, and a file that is still too large
 * is divided again. Each key's records keep their order. One thread at a time uses it.
 */
final class KeyPartitions implements AutoCloseable {
  private static final int FANOUT_BITS = 6;
  private static final int FANOUT = 1 << FANOUT_BITS;

  private final Path directory;
  private final long maxMemoryBytes;
  private final int hashShift;
  private final List<RecordBuffer> partitions = new ArrayList<>();
  private long recordCount;
  private long sizeBytes;

  KeyPartitions(Path directory, long maxMemoryBytes) {
    this(directory, maxMemoryBytes, 0);
  }

  private KeyPartitions(Path directory, long maxMemoryBytes, int hashShift) {
    this.directory = directory;
    this.maxMemoryBytes = maxMemoryBytes;
    this.hashShift = hashShift;
    partitions.add(new RecordBuffer(directory, Long.MAX_VALUE));
  }

  long getRecordCount() {
    return recordCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addRecord(KeyedRecord record) {
    recordCount++;
    sizeBytes += record.estimateSizeBytes();
    if (sizeBytes > maxMemoryBytes && partitions.size() == 1) {
      try (RecordBuffer first = partitions.removeFirst()) {
        for (int i = 0; i < FANOUT; i++) {
          partitions.add(new RecordBuffer(directory, maxMemoryBytes / FANOUT));
        }
        first.readRecords(this::routeRecord);
      }
    }
    routeRecord(record);
  }

  /**
   * Passes on buffers that have all records of their keys, and frees each afterwards. One exceeds
   * the memory only if the hash cannot divide it, that is with the history of about one key.
   */
  void drainPartitions(Consumer<RecordBuffer> consumer) {
    for (RecordBuffer partition : partitions) {
      boolean isDivisible = hashShift == 0 || partition.getSizeBytes() < sizeBytes;
      if (partition.getSizeBytes() > maxMemoryBytes && isDivisible) {
        try (var parts = new KeyPartitions(directory, maxMemoryBytes, hashShift + FANOUT_BITS)) {
          partition.readRecords(parts::addRecord);
          partition.close();
          parts.drainPartitions(consumer);
        }
      } else if (partition.getRecordCount() > 0) {
        consumer.accept(partition);
        partition.close();
      }
    }
  }

  @Override
  public void close() {
    partitions.forEach(RecordBuffer::close);
  }

  private void routeRecord(KeyedRecord record) {
    int index = (int) Long.rotateRight(record.keyHash(), hashShift) & (partitions.size() - 1);
    partitions.get(index).addRecord(record);
  }
}
