package io.snaproll.merge.index;

import io.snaproll.common.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Entries of one bucket in any order and with repeated keys, in a temporary file for each of equal
 * ranges of ranks. A record is a sequence number, then the entry as {@link EntryView} reads it. Of
 * two records with one sequence number, the later is the later in its file if one {@link Writer}
 * wrote both. Several threads write, and then one reads {@link SortedEntries}.
 */
public final class PartitionedEntries implements AutoCloseable {
  static final long RANK_COUNT = 1L << Integer.SIZE;

  /** The records of {@code 2^rankBits} ranks from {@code startRank} on. */
  record Partition(BlockFile file, long startRank, int rankBits) {}

  private final Path directory;
  private final long startRank;
  private final int rankBits;
  private final List<Partition> partitions;
  private final LongAdder recordCount = new LongAdder();

  /** Creates {@code 2^partitionBits} partitions of all ranks. */
  public PartitionedEntries(Path directory, int partitionBits) {
    this(directory, 0, Integer.SIZE - partitionBits, partitionBits);
  }

  PartitionedEntries(Path directory, long startRank, int rankBits, int partitionBits) {
    this.directory = directory;
    this.startRank = startRank;
    this.rankBits = rankBits;
    partitions =
        IntStream.range(0, 1 << partitionBits)
            .mapToObj(
                i ->
                    new Partition(
                        new BlockFile(directory), startRank + ((long) i << rankBits), rankBits))
            .toList();
  }

  Path getDirectory() {
    return directory;
  }

  List<Partition> listPartitions() {
    return partitions;
  }

  long getRecordCount() {
    return recordCount.sum();
  }

  @Override
  public void close() {
    partitions.forEach(partition -> partition.file().close());
  }

  /** Buffers up to {@code blockBytes} for each partition. One thread at a time uses it. */
  public final class Writer {
    private final ByteWriter[] blocks = new ByteWriter[partitions.size()];
    private final int blockBytes;
    private long unreportedCount;

    public Writer(int blockBytes) {
      this.blockBytes = blockBytes;
      for (int i = 0; i < blocks.length; i++) {
        blocks[i] = new ByteWriter();
      }
    }

    public void addEntry(int sequenceNumber, long keyHash, ByteWriter key, ByteWriter value)
        throws IOException {
      int index = computeIndex(keyHash);
      ByteWriter block = blocks[index];
      block.writeUnsigned(sequenceNumber);
      block.writeUnsigned(key.size());
      block.writeRaw(key.array(), 0, key.size());
      block.writeUnsigned(value.size());
      block.writeRaw(value.array(), 0, value.size());
      finishRecord(index);
    }

    /** Adds the entries of {@code overlay}, whose keys no other entry has. */
    public void addEntries(Overlay overlay) throws IOException {
      for (EntryCursor entry = overlay.openCursor(RankRange.ALL); entry.advance(); ) {
        int index = computeIndex(entry.hash);
        blocks[index].writeUnsigned(0);
        blocks[index].writeRaw(entry.array, entry.offset, entry.end - entry.offset);
        finishRecord(index);
      }
    }

    void copyRecord(long keyHash, byte[] array, int offset, int end) throws IOException {
      int index = computeIndex(keyHash);
      blocks[index].writeRaw(array, offset, end - offset);
      finishRecord(index);
    }

    public void flush() throws IOException {
      for (int i = 0; i < blocks.length; i++) {
        flushBlock(i);
      }
      recordCount.add(unreportedCount);
      unreportedCount = 0;
    }

    private int computeIndex(long keyHash) {
      return (int) ((EntryCursor.getRank(keyHash) - startRank) >>> rankBits);
    }

    private void finishRecord(int index) throws IOException {
      unreportedCount++;
      if (blocks[index].size() >= blockBytes) {
        flushBlock(index);
      }
    }

    private void flushBlock(int index) throws IOException {
      ByteWriter block = blocks[index];
      if (block.size() > 0) {
        partitions.get(index).file().appendBlock(block);
        block.clear();
        if (block.array().length > 2 * blockBytes) {
          blocks[index] = new ByteWriter();
        }
      }
    }
  }
}
