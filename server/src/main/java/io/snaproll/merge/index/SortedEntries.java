package io.snaproll.merge.index;

import io.snaproll.common.ByteWriter;
import io.snaproll.merge.index.PartitionedEntries.Partition;
import io.snaproll.runtime.Interrupts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Consumes {@link PartitionedEntries}, and visits each key once, in index order. The greatest value
 * wins, and between equal ones the later record. It sorts one partition at a time, after dividing
 * one that is too large, and frees each file once it is read. One thread uses it.
 */
public final class SortedEntries extends EntryCursor implements AutoCloseable {
  private static final int MIN_SPLIT_BITS = 3;
  private static final int MAX_SPLIT_BITS = 6;
  private static final int MIN_SAMPLE_COUNT = 1_000;
  private static final int PREFETCH_COUNT = 64;
  private static final int TYPICAL_RECORD_BYTES = 36;

  /** Compares two values of one key, which are ranges of {@code array}. */
  public interface ValueOrder {
    int compare(byte[] array, int firstOffset, int firstEnd, int secondOffset, int secondEnd);
  }

  /** A partition that has all of its parent's bytes is that of a few keys. */
  private record PendingPartition(Partition partition, boolean canSplit) {}

  private final PartitionedEntries source;
  private final WinnerSelector selector;
  private final long targetBytes;
  private final BooleanSupplier isCancelled;
  private final Deque<PendingPartition> pendingPartitions = new ArrayDeque<>();
  private final long sourceBytes;
  private ByteWriter records = new ByteWriter();
  private IntArrayList winnerOffsets = new IntArrayList();
  private int winnerIndex;
  private volatile long endRank;

  /** It takes about five times {@code targetBytes} of heap. */
  public SortedEntries(
      PartitionedEntries source, ValueOrder order, long targetBytes, BooleanSupplier isCancelled) {
    this.source = source;
    this.targetBytes = targetBytes;
    this.isCancelled = isCancelled;
    selector = new WinnerSelector(order);
    source
        .listPartitions()
        .forEach(part -> pendingPartitions.add(new PendingPartition(part, true)));
    sourceBytes =
        source.listPartitions().stream().mapToLong(part -> part.file().getContentBytes()).sum();
  }

  /** Returns the share of the ranks that have been sorted. Any thread may call. */
  public int computePercent() {
    return (int) (100 * endRank / PartitionedEntries.RANK_COUNT);
  }

  /** Extrapolates the first partition, if it is large enough. Call it before {@link #advance}. */
  long estimateCount() throws IOException {
    if (endRank == 0) {
      loadNextPartition();
    }
    return winnerOffsets.size() < MIN_SAMPLE_COUNT
        ? source.getRecordCount()
        : Math.min(
            source.getRecordCount(),
            winnerOffsets.size() * (PartitionedEntries.RANK_COUNT / endRank));
  }

  long estimateBytes() throws IOException {
    return sourceBytes / Math.max(1, source.getRecordCount()) * estimateCount();
  }

  @Override
  boolean advance() throws IOException {
    while (winnerIndex == winnerOffsets.size()) {
      if (pendingPartitions.isEmpty()) {
        return false;
      }
      loadNextPartition();
    }
    if (winnerIndex % PREFETCH_COUNT == 0) {
      prefetchWinners();
    }
    WinnerSelector.moveToRecord(this, records.array(), winnerOffsets.getInt(winnerIndex++));
    hashKey();
    return true;
  }

  @Override
  public void close() {
    pendingPartitions.forEach(pending -> pending.partition().file().close());
  }

  /** The winners are in random order in their partition, and one loop overlaps their misses. */
  private void prefetchWinners() {
    byte[] bytes = records.array();
    long bits = 0;
    for (int i = winnerIndex;
        i < Math.min(winnerOffsets.size(), winnerIndex + PREFETCH_COUNT);
        i++) {
      int recordOffset = winnerOffsets.getInt(i);
      bits |=
          bytes[recordOffset]
              | bytes[Math.min(recordOffset + TYPICAL_RECORD_BYTES, bytes.length - 1)];
    }
    Prefetch.consume(bits);
  }

  private void loadNextPartition() throws IOException {
    while (mustSplit(pendingPartitions.getFirst())) {
      splitPartition(pendingPartitions.removeFirst().partition());
    }
    Partition partition = pendingPartitions.removeFirst().partition();
    records.clear();
    long maxBytes = 2 * targetBytes;
    try (BlockFile file = partition.file()) {
      for (byte[] block = readBlock(file); block != null; block = readBlock(file)) {
        if (records.size() > maxBytes) {
          removeLosers(partition);
          maxBytes = Math.max(maxBytes, 2L * records.size());
        }
        records.writeRaw(block, 0, block.length);
      }
    }
    winnerOffsets = selector.selectWinners(records, partition);
    winnerIndex = 0;
    endRank = partition.startRank() + (1L << partition.rankBits());
  }

  private boolean mustSplit(PendingPartition pending) {
    return pending.canSplit()
        && pending.partition().rankBits() >= MAX_SPLIT_BITS
        && pending.partition().file().getContentBytes() > 2 * targetBytes;
  }

  private void splitPartition(Partition parent) throws IOException {
    long parentBytes = parent.file().getContentBytes();
    int bits =
        Math.clamp(
            Long.SIZE - Long.numberOfLeadingZeros(parentBytes / targetBytes),
            MIN_SPLIT_BITS,
            MAX_SPLIT_BITS);
    PartitionedEntries children =
        new PartitionedEntries(
            source.getDirectory(), parent.startRank(), parent.rankBits() - bits, bits);
    PartitionedEntries.Writer writer = children.new Writer(Math.toIntExact(targetBytes >> bits));
    try (BlockFile file = parent.file()) {
      for (byte[] block = readBlock(file); block != null; block = readBlock(file)) {
        for (int recordOffset = 0; recordOffset < block.length; recordOffset = end) {
          WinnerSelector.moveToRecord(this, block, recordOffset);
          hashKey();
          writer.copyRecord(hash, block, recordOffset, end);
        }
      }
      writer.flush();
    } catch (IOException e) {
      children.close();
      throw e;
    }
    for (Partition child : children.listPartitions().reversed()) {
      pendingPartitions.addFirst(
          new PendingPartition(child, child.file().getContentBytes() < parentBytes));
    }
  }

  private void removeLosers(Partition partition) {
    ByteWriter winners = new ByteWriter();
    for (int recordOffset : selector.selectWinners(records, partition)) {
      WinnerSelector.moveToRecord(this, records.array(), recordOffset);
      winners.writeRaw(array, recordOffset, end - recordOffset);
    }
    records = winners;
  }

  private byte @Nullable [] readBlock(BlockFile file) throws IOException {
    Interrupts.checkNotInterrupted();
    if (isCancelled.getAsBoolean()) {
      throw new InterruptedIOException("the build was cancelled");
    }
    return file.readNextBlock();
  }
}
