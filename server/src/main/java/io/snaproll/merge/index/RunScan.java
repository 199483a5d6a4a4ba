package io.snaproll.merge.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Reads a run from start to end in constant memory. One thread owns a scan. */
final class RunScan extends EntryCursor {
  private static final int READAHEAD_BYTES = 1 << 20;

  private final Run run;
  private final BooleanSupplier isCancelled;

  /** From the slots that start at {@link #firstSlotIndex}. */
  private long[] blockOffsets = {};

  private int firstSlotIndex;
  private byte[] buffer = {};
  private long bufferFileOffset;
  private int bufferedBytes;
  private long prefetchedFileOffset;
  private int nextBlockIndex;
  private int entriesEnd;

  RunScan(Run run, BooleanSupplier isCancelled) {
    this.run = run;
    this.isCancelled = isCancelled;
  }

  @Override
  boolean advance() throws IOException {
    while (end == entriesEnd) {
      if (nextBlockIndex == run.footer().blockCount()) {
        return false;
      }
      loadNextBlock();
    }
    moveAndHash(buffer, end);
    return true;
  }

  /** Passes on the entries in {@code range}. The scan must be new. */
  void scanRange(RankRange range, BiConsumer<byte[], byte[]> consumer) throws IOException {
    nextBlockIndex = RunLayout.computeBlockIndex(range.start(), run.footer().blockCount());
    while (advance() && getRank(hash) < range.end()) {
      if (range.containsHash(hash)) {
        consumer.accept(copyKey(), copyValue());
      }
    }
  }

  /** Checks every remaining slot and block. */
  void verify() throws IOException {
    while (nextBlockIndex < run.footer().blockCount()) {
      loadNextBlock();
    }
  }

  /** Leaves the block's entries in the buffer, from {@link #end} to {@link #entriesEnd}. */
  private void loadNextBlock() throws IOException {
    int blockIndex = nextBlockIndex++;
    if (blockIndex + 1 >= firstSlotIndex + blockOffsets.length) {
      MemorySegment slots = run.readSlots(blockIndex);
      firstSlotIndex = blockIndex;
      blockOffsets = new long[(int) (slots.byteSize() / Slots.SLOT_BYTES)];
      Arrays.setAll(blockOffsets, i -> Slots.getBlockOffset(slots, (long) i * Slots.SLOT_BYTES));
    }
    long fileOffset = blockOffsets[blockIndex - firstSlotIndex];
    int length = Math.toIntExact(blockOffsets[blockIndex + 1 - firstSlotIndex] - fileOffset);
    if (length == 0) {
      end = entriesEnd;
      return;
    }
    if (fileOffset + length > bufferFileOffset + bufferedBytes) {
      fillBuffer(fileOffset, length);
    }
    end = (int) (fileOffset - bufferFileOffset);
    entriesEnd = run.checkBlock(blockIndex, buffer, end, length);
  }

  private void fillBuffer(long fileOffset, int minLength) throws IOException {
    if (isCancelled.getAsBoolean() || Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("the scan of " + run.file().path + " was cancelled");
    }
    prefetchedFileOffset = Math.max(prefetchedFileOffset, fileOffset);
    while (prefetchedFileOffset < Math.min(fileOffset + READAHEAD_BYTES, run.sizeBytes())) {
      run.file().prefetch(prefetchedFileOffset, RunFile.BUFFER_BYTES);
      prefetchedFileOffset += RunFile.BUFFER_BYTES;
    }
    int length =
        Math.max(minLength, (int) Math.min(RunFile.BUFFER_BYTES, run.sizeBytes() - fileOffset));
    if (buffer.length < length || buffer.length > length + RunFile.BUFFER_BYTES) {
      buffer = new byte[length];
    }
    MemorySegment.copy(run.file().read(fileOffset, length), JAVA_BYTE, 0, buffer, 0, length);
    bufferFileOffset = fileOffset;
    bufferedBytes = length;
  }
}
