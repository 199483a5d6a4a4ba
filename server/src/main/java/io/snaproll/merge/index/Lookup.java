package io.snaproll.merge.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.snaproll.common.CorruptDataException;
import io.snaproll.merge.index.Run.Extent;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link KeyIndex#getAll}. Each key visits the runs from the newest to the oldest, and
 * is suspended where a read misses the page cache or needs the lake. The other keys go on
 * meanwhile, so their reads overlap, and none is made that a sequential search would not make.
 */
final class Lookup {
  /** Bounds the heap for blocks from the lake. Further ones are read one at a time. */
  private static final long MAX_OVERLAPPED_LAKE_BYTES = 4 << 20;

  /** Holds all but unusually long blocks. */
  private static final ThreadLocal<byte[]> BLOCK_BUFFER =
      ThreadLocal.withInitial(() -> new byte[16 << 10]);

  /** {@code download} is set if only the lake has the extent. */
  private record Read(int valueIndex, int runIndex, Extent extent, @Nullable RunDownload download) {
    BlockId getBlockId() {
      return new BlockId(runIndex, extent.blockIndex());
    }
  }

  private record BlockId(int runIndex, int blockIndex) {}

  private final List<Run> runs;
  private final KeyBatch keys;
  private final int firstKeyIndex;
  private final byte[] @Nullable [] values;
  private final Queue<Read> pendingReads = new ArrayDeque<>();
  private final EntryView entry = new EntryView();
  private final Map<BlockId, Future<byte[]>> lakeReads = new HashMap<>();
  private long lakeReadBytes;
  private byte[] block = BLOCK_BUFFER.get();

  /** {@code runs} are oldest first. */
  Lookup(List<Run> runs, KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values) {
    this.runs = runs;
    this.keys = keys;
    this.firstKeyIndex = firstKeyIndex;
    this.values = values;
  }

  /** Returns the number of reads that missed the page cache. */
  int run() throws IOException {
    try {
      searchCachedParts();
    } catch (InternalError e) {
      throw new CorruptDataException("cannot read a mapped run: " + e.getMessage());
    }
    int readCount = 0;
    for (Read read; (read = pendingReads.poll()) != null; readCount++) {
      boolean isSettled = awaitRead(read);
      for (int runIndex = read.runIndex() - 1; runIndex >= 0 && !isSettled; runIndex--) {
        isSettled = search(read.valueIndex(), runIndex);
      }
    }
    return readCount;
  }

  /** Takes all keys through one run at a time, which overlaps the cache misses of its filters. */
  private void searchCachedParts() throws IOException {
    int[] valueIndexes = new int[values.length];
    long[] hashes = new long[values.length];
    int count = 0;
    for (int i = 0; i < values.length; i++) {
      valueIndexes[count] = i;
      hashes[count] = getHash(i);
      count += values[i] == null ? 1 : 0;
    }
    int[] candidates = new int[count];
    Extent[] extents = new Extent[count];
    for (int runIndex = runs.size() - 1; runIndex >= 0 && count > 0; runIndex--) {
      Run run = runs.get(runIndex);
      int candidateCount = run.locateAll(hashes, count, candidates, extents);
      boolean isMappable = candidateCount > 0 && extents[0].isBlock() && run.getDownload() == null;
      boolean isLoaded = false;
      for (int i = 0; i < candidateCount; i++) {
        if (isMappable && i % RunMapping.MAX_LOADED_BLOCK_COUNT == 0) {
          int end = Math.min(candidateCount, i + RunMapping.MAX_LOADED_BLOCK_COUNT);
          isLoaded = run.file().mapping.tryLoadBlocks(extents, i, end);
        }
        int index = candidates[i];
        if (isLoaded
            ? searchLoadedBlock(valueIndexes[index], run, extents[i])
            : startRead(valueIndexes[index], runIndex, extents[i], isMappable)) {
          count--;
          valueIndexes[index] = valueIndexes[count];
          hashes[index] = hashes[count];
        }
      }
    }
  }

  /** Returns whether the key is settled: found in the run, or suspended in it. */
  private boolean search(int valueIndex, int runIndex) throws IOException {
    return startRead(valueIndex, runIndex, runs.get(runIndex).locate(getHash(valueIndex)), false);
  }

  private boolean startRead(
      int valueIndex, int runIndex, @Nullable Extent extent, boolean isMappable)
      throws IOException {
    if (extent == null) {
      return false;
    }
    Run run = runs.get(runIndex);
    RunDownload download = run.findDownload(extent.fileOffset(), extent.length());
    Read read = new Read(valueIndex, runIndex, extent, download);
    if (download == null) {
      MemorySegment content = run.file().tryRead(extent.fileOffset(), extent.length());
      if (isMappable) {
        run.file().mapping.recordRead(content != null);
      }
      return content == null ? pendingReads.add(read) : finishRead(read, content);
    }
    if (lakeReadBytes + extent.length() <= MAX_OVERLAPPED_LAKE_BYTES
        && !lakeReads.containsKey(read.getBlockId())) {
      lakeReadBytes += extent.length();
      lakeReads.put(read.getBlockId(), download.startRead(extent.fileOffset(), extent.length()));
    }
    return pendingReads.add(read);
  }

  private boolean awaitRead(Read read) throws IOException {
    Extent extent = read.extent();
    RunDownload download = read.download();
    if (download == null) {
      RunFile file = runs.get(read.runIndex()).file();
      return finishRead(read, file.read(extent.fileOffset(), extent.length()));
    }
    Future<byte[]> content = lakeReads.get(read.getBlockId());
    if (content == null) {
      content = download.startRead(extent.fileOffset(), extent.length());
    }
    try {
      return finishRead(read, MemorySegment.ofArray(StoredRun.awaitRead(content)));
    } catch (CorruptDataException e) {
      throw download.discardRun(e);
    }
  }

  private boolean finishRead(Read read, MemorySegment content) throws IOException {
    Run run = runs.get(read.runIndex());
    Extent extent = read.extent();
    if (!extent.isBlock()) {
      run.checkSlots(content, extent.blockIndex(), 2);
      return startRead(
          read.valueIndex(),
          read.runIndex(),
          run.locateBlock(content, 0, getHash(read.valueIndex())),
          false);
    }
    MemorySegment.copy(content, JAVA_BYTE, 0, reserveBlock(extent), 0, extent.length());
    return searchBlock(read.valueIndex(), run, extent);
  }

  private boolean searchLoadedBlock(int valueIndex, Run run, Extent extent) throws IOException {
    run.file().mapping.copyBlock(extent, reserveBlock(extent));
    return searchBlock(valueIndex, run, extent);
  }

  private byte[] reserveBlock(Extent extent) {
    if (block.length < extent.length()) {
      block = new byte[extent.length() + extent.length() / 2];
    }
    return block;
  }

  private boolean searchBlock(int valueIndex, Run run, Extent extent) throws IOException {
    int entriesEnd = run.checkBlock(extent.blockIndex(), block, 0, extent.length());
    for (int offset = 0; offset < entriesEnd; offset = entry.end) {
      entry.moveTo(block, offset);
      if (keys.matches(firstKeyIndex + valueIndex, entry)) {
        values[valueIndex] = entry.copyBatchedValue(values.length);
        return true;
      }
    }
    return false;
  }

  private long getHash(int valueIndex) {
    return keys.getHash(firstKeyIndex + valueIndex);
  }
}
