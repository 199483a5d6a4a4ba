package io.snaproll.merge.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.snaproll.common.CorruptDataException;
import io.snaproll.runtime.Interrupts;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads a run, or a part of it, in order and in constant memory. One thread owns a scan. */
final class RunScan extends EntryCursor {
  private static final int READAHEAD_BYTES = 1 << 20;

  private final Run run;
  private final RankRange range;
  private final long keyTags;
  private final int endBlockIndex;
  private final BooleanSupplier isCancelled;

  /** From the slots that start at {@link #firstSlotIndex}. */
  private long[] blockOffsets = {};

  private int firstSlotIndex;

  /** The end of the last block, once its slot has been read. */
  private long endFileOffset;

  private byte[] buffer = {};
  private long bufferFileOffset;
  private int bufferedBytes;
  private long prefetchedFileOffset;
  private int nextBlockIndex;
  private int entriesEnd;
  private boolean readsOnlyFile;

  /** Set if the buffer was read from the lake. */
  private @Nullable RunDownload bufferSource;

  RunScan(Run run, BooleanSupplier isCancelled) {
    this(run, RankRange.ALL, IndexScan.ALL_KEY_TAGS, isCancelled);
  }

  /** Visits the entries of {@code range}, which is not empty, that have one of {@code keyTags}. */
  RunScan(Run run, RankRange range, long keyTags, BooleanSupplier isCancelled) {
    this.run = run;
    this.range = range;
    endFileOffset = run.sizeBytes();
    this.keyTags = keyTags;
    this.isCancelled = isCancelled;
    nextBlockIndex = RunLayout.computeBlockIndex(range.start(), run.footer().blockCount());
    endBlockIndex = RunLayout.computeBlockIndex(range.end() - 1, run.footer().blockCount()) + 1;
  }

  @Override
  boolean advance() throws IOException {
    while (true) {
      while (end == entriesEnd) {
        if (nextBlockIndex == endBlockIndex) {
          return false;
        }
        loadNextBlock();
      }
      moveTo(buffer, end);
      if ((getKeyTag() & keyTags) != 0) {
        hashKey();
        if (range.containsHash(hash)) {
          return true;
        }
      }
    }
  }

  /** Checks every slot and block in the file of {@code run}. */
  static void verifyFile(Run run, BooleanSupplier isCancelled) throws IOException {
    verifyLocalBlocks(run, 0, run.footer().blockCount(), isCancelled);
  }

  /** Checks the file's blocks from {@code startIndex} to before {@code endIndex}. */
  static void verifyLocalBlocks(Run run, int startIndex, int endIndex, BooleanSupplier isCancelled)
      throws IOException {
    RunScan scan = new RunScan(run, isCancelled);
    scan.readsOnlyFile = true;
    scan.verifyBlocks(startIndex, endIndex);
  }

  /** Checks blocks where a lookup would read them. The scan must be new. */
  void verifyBlocks(int startIndex, int endIndex) throws IOException {
    nextBlockIndex = startIndex;
    while (nextBlockIndex < endIndex) {
      loadNextBlock();
    }
  }

  /** Leaves the block's entries in the buffer, from {@link #end} to {@link #entriesEnd}. */
  private void loadNextBlock() throws IOException {
    int blockIndex = nextBlockIndex++;
    if (blockIndex + 1 >= firstSlotIndex + blockOffsets.length) {
      MemorySegment slots = run.readSlots(blockIndex, endBlockIndex);
      firstSlotIndex = blockIndex;
      blockOffsets = new long[(int) (slots.byteSize() / Slots.SLOT_BYTES)];
      Arrays.setAll(blockOffsets, i -> Slots.getBlockOffset(slots, (long) i * Slots.SLOT_BYTES));
      if (firstSlotIndex + blockOffsets.length > endBlockIndex) {
        endFileOffset = blockOffsets[blockOffsets.length - 1];
      }
    }
    long fileOffset = blockOffsets[blockIndex - firstSlotIndex];
    int length = Math.toIntExact(blockOffsets[blockIndex + 1 - firstSlotIndex] - fileOffset);
    if (length == 0) {
      end = entriesEnd;
      return;
    }
    try {
      if (fileOffset + length > bufferFileOffset + bufferedBytes) {
        fillBuffer(fileOffset, length);
      }
      end = (int) (fileOffset - bufferFileOffset);
      entriesEnd = run.checkBlock(blockIndex, buffer, end, length);
    } catch (CorruptDataException e) {
      throw bufferSource == null ? e : bufferSource.discardRun(e);
    }
  }

  private void fillBuffer(long fileOffset, int minLength) throws IOException {
    Interrupts.checkNotInterrupted();
    if (isCancelled.getAsBoolean()) {
      throw new InterruptedIOException("the scan of " + run.file().path + " was cancelled");
    }
    int length =
        Math.max(minLength, (int) Math.min(RunFile.BUFFER_BYTES, endFileOffset - fileOffset));
    bufferSource = readsOnlyFile ? null : run.findDownload(fileOffset, length);
    if (bufferSource == null) {
      readFile(fileOffset, length);
    } else {
      buffer = StoredRun.awaitRead(bufferSource.startRead(fileOffset, length));
    }
    bufferFileOffset = fileOffset;
    bufferedBytes = length;
  }

  private void readFile(long fileOffset, int length) throws IOException {
    prefetchedFileOffset = Math.max(prefetchedFileOffset, fileOffset);
    while (prefetchedFileOffset < Math.min(fileOffset + READAHEAD_BYTES, endFileOffset)) {
      run.file().prefetch(prefetchedFileOffset, RunFile.BUFFER_BYTES);
      prefetchedFileOffset += RunFile.BUFFER_BYTES;
    }
    if (buffer.length < length || buffer.length > length + RunFile.BUFFER_BYTES) {
      buffer = new byte[length];
    }
    MemorySegment.copy(run.file().read(fileOffset, length), JAVA_BYTE, 0, buffer, 0, length);
  }
}
