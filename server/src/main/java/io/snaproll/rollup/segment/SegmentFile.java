package io.snaproll.rollup.segment;

import static io.snaproll.rollup.segment.Lines.CONTENT_BYTES;
import static io.snaproll.rollup.segment.Lines.STORED_BYTES;
import static io.snaproll.rollup.segment.Lines.WORD_COUNT;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.snaproll.common.CorruptDataException;
import io.snaproll.runtime.MemoryAdvice;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.LongStream;

/**
 * The {@link Lines} of a segment, mapped from a sparse local file. Every read checks the lines that
 * it returns, so the file needs no sync and no trust. A read never waits for the store: it throws
 * {@link MissingExtentException} for a hole or a corrupt line, and only {@link #loadRange} fetches
 * <em>extents</em>, which are runs of lines. A page that the kernel cannot supply, because the file
 * was truncated or the disk fails, counts as corrupt. The JVM reports it as an InternalError.
 *
 * <p>An event loop does not wait for the disk either: it gets a {@link PageFaultException} for a
 * line outside the page cache. That check is a system call, so its result is kept until {@link
 * #expireResidency}. Other threads read a whole extent from the disk, and no more: the kernel's
 * readahead would evict what is read often. Thread-safe.
 */
final class SegmentFile {
  private static final int EXTENT_LINE_COUNT = 1024;
  private static final int EXTENT_CONTENT_BYTES = EXTENT_LINE_COUNT * CONTENT_BYTES;
  private static final int MAX_FETCHED_EXTENT_COUNT = 32;
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private static final VarHandle BYTES_AS_WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private final Path path;
  private final MemorySegment memory;
  private final long keyHash;
  private final SegmentOrigin origin;

  /** By extent, 1 if all its lines were intact when it was last checked. */
  private final AtomicIntegerArray loadedFlags;

  private final AtomicInteger loadedCount = new AtomicInteger();

  /** By extent, whether it was in the page cache or on its way. A hint, without synchronization. */
  private final boolean[] residentFlags;

  SegmentFile(String key, Path path, MemorySegment memory, SegmentOrigin origin) {
    this.path = path;
    this.memory = memory;
    this.origin = origin;
    keyHash = Lines.hashKey(key);
    loadedFlags = new AtomicIntegerArray((int) Math.ceilDiv(contentBytes(), EXTENT_CONTENT_BYTES));
    residentFlags = new boolean[loadedFlags.length()];
    MemoryAdvice.disableReadahead(memory);
  }

  Path getPath() {
    return path;
  }

  long contentBytes() {
    return memory.byteSize() / STORED_BYTES * CONTENT_BYTES;
  }

  /** {@code offset} is a multiple of 4. */
  int getInt(long offset) {
    return (int) (getLong(offset & -Long.BYTES) >>> (offset * Byte.SIZE));
  }

  /** {@code offset} is a multiple of 8. It selects the word without a branch. */
  long getLong(long offset) {
    long line = offset / CONTENT_BYTES;
    checkResident(line, line);
    int index = (int) (offset - line * CONTENT_BYTES) / Long.BYTES;
    long checksum = Lines.computeSeed(keyHash, line);
    long result = 0;
    try {
      for (int i = 0; i < WORD_COUNT; i++) {
        long word = getWord(line, i);
        checksum += Lines.mixWord(word, i);
        result |= word & (((i ^ index) - 1L) >> (Long.SIZE - 1));
      }
      if (matchesChecksum(line, checksum)) {
        return result;
      }
    } catch (InternalError e) {
      forgetExtents();
    }
    throw reportMissing(line);
  }

  /** Copies {@code count} words from {@code offset}, a multiple of 8, to {@code words}. */
  void copyWords(long offset, long[] words, int count) {
    long line = offset / CONTENT_BYTES;
    checkResident(line, (offset + (long) count * Long.BYTES - 1) / CONTENT_BYTES);
    try {
      for (int first = (int) (line * CONTENT_BYTES - offset) / Long.BYTES;
          first < count;
          first += WORD_COUNT, line++) {
        long checksum = Lines.computeSeed(keyHash, line);
        for (int i = 0; i < WORD_COUNT; i++) {
          long word = getWord(line, i);
          checksum += Lines.mixWord(word, i);
          if (first + i >= 0 && first + i < count) {
            // The mask keeps C2 from hoisting the range check out of the loop. That check fails for
            // a short array, and the method then deoptimizes on every call.
            words[(first + i) & Integer.MAX_VALUE] = word;
          }
        }
        if (!matchesChecksum(line, checksum)) {
          throw reportMissing(line);
        }
      }
    } catch (InternalError e) {
      forgetExtents();
      throw reportMissing(line);
    }
  }

  byte[] getBytes(long offset, int length) {
    int skippedBytes = (int) (offset % Long.BYTES);
    long[] words = new long[Math.ceilDiv(skippedBytes + length, Long.BYTES)];
    copyWords(offset - skippedBytes, words, words.length);
    byte[] bytes = new byte[words.length * Long.BYTES];
    for (int i = 0; i < words.length; i++) {
      BYTES_AS_WORDS.set(bytes, i * Long.BYTES, words[i]);
    }
    return Arrays.copyOfRange(bytes, skippedBytes, skippedBytes + length);
  }

  void expireResidency() {
    Arrays.fill(residentFlags, false);
  }

  boolean isComplete() {
    return loadedCount.get() == loadedFlags.length();
  }

  boolean isLoaded(long start, long end) {
    for (long i = start / EXTENT_CONTENT_BYTES; i * EXTENT_CONTENT_BYTES < end; i++) {
      if (loadedFlags.get((int) i) == 0) {
        return false;
      }
    }
    return true;
  }

  boolean hasLastLine() {
    return memory.byteSize() == 0 || isIntact(memory.byteSize() / STORED_BYTES - 1);
  }

  List<ByteRange> splitContent(long rangeBytes) {
    long stepBytes =
        Math.ceilDiv(rangeBytes, EXTENT_LINE_COUNT * STORED_BYTES) * EXTENT_CONTENT_BYTES;
    return LongStream.iterate(0, start -> start < contentBytes(), start -> start + stepBytes)
        .mapToObj(start -> new ByteRange(this, start, Math.min(start + stepBytes, contentBytes())))
        .toList();
  }

  /** Two threads may fetch one extent at once; both write the same bytes. */
  void loadRange(long start, long end) throws IOException {
    int endIndex = (int) Math.ceilDiv(end, EXTENT_CONTENT_BYTES);
    int prefetchEndIndex = 0;
    for (int from = (int) (start / EXTENT_CONTENT_BYTES); from < endIndex && !isComplete(); ) {
      if (from >= prefetchEndIndex && loadedFlags.get(from) == 0) {
        prefetchEndIndex = Math.min(endIndex, from + MAX_FETCHED_EXTENT_COUNT);
        prefetchExtents(from, prefetchEndIndex);
      }
      int to = from;
      while (to < endIndex && to - from < MAX_FETCHED_EXTENT_COUNT && !verifyExtent(to)) {
        to++;
      }
      if (to > from) {
        fetchExtents(from, to);
      }
      from = Math.max(to, from + 1);
    }
  }

  void checkResident(long firstLine, long lastLine) {
    for (int i = (int) (firstLine / EXTENT_LINE_COUNT); i <= lastLine / EXTENT_LINE_COUNT; i++) {
      if (!residentFlags[i]) {
        probeExtent(i, firstLine, lastLine);
      }
    }
  }

  private void probeExtent(int index, long firstLine, long lastLine) {
    if (!(Thread.currentThread() instanceof FastThreadLocalThread)) {
      prefetchExtents(index, index + 1);
      residentFlags[index] = true;
      return;
    }
    residentFlags[index] = isResident(getFirstLine(index), getFirstLine(index + 1));
    if (!residentFlags[index] && !isResident(firstLine, lastLine + 1)) {
      throw new PageFaultException(
          new ByteRange(this, firstLine * CONTENT_BYTES, (lastLine + 1) * CONTENT_BYTES));
    }
  }

  private boolean isResident(long fromLine, long toLine) {
    return sliceLines(fromLine, toLine).isLoaded();
  }

  private void prefetchExtents(int from, int to) {
    MemoryAdvice.prefetchRange(sliceLines(getFirstLine(from), getFirstLine(to)));
  }

  private MemorySegment sliceLines(long fromLine, long toLine) {
    return memory.asSlice(fromLine * STORED_BYTES, (toLine - fromLine) * STORED_BYTES);
  }

  private void fetchExtents(int from, int to) throws IOException {
    long firstLine = getFirstLine(from);
    byte[] bytes =
        origin.readRange(
            firstLine * STORED_BYTES, (int) (getFirstLine(to) - firstLine) * STORED_BYTES);
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    for (long line = firstLine; buffer.hasRemaining(); line++) {
      long checksum = Lines.computeSeed(keyHash, line);
      for (int i = 0; i < WORD_COUNT; i++) {
        checksum += Lines.mixWord(buffer.getLong(), i);
      }
      if (checksum != buffer.getLong()) {
        throw origin.discardCopy();
      }
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(firstLine * STORED_BYTES);
      file.write(bytes);
    }
    for (int i = from; i < to; i++) {
      if (!verifyExtent(i)) {
        throw new CorruptDataException(path + " was deleted or changed while it was mapped");
      }
    }
  }

  private boolean verifyExtent(int index) {
    if (loadedFlags.get(index) == 0) {
      for (long line = getFirstLine(index), end = getFirstLine(index + 1); line < end; line++) {
        if (!isIntact(line)) {
          return false;
        }
      }
      loadedCount.addAndGet(1 - loadedFlags.getAndSet(index, 1));
    }
    return true;
  }

  private boolean isIntact(long line) {
    long checksum = Lines.computeSeed(keyHash, line);
    try {
      for (int i = 0; i < WORD_COUNT; i++) {
        checksum += Lines.mixWord(getWord(line, i), i);
      }
      return matchesChecksum(line, checksum);
    } catch (InternalError e) {
      return false;
    }
  }

  /**
   * Compiled code skips an instruction that faults, and throws only at a later safepoint. Such a
   * line fails its checksum, and the native call then delivers the error within the caller's try
   * block. The mix keeps the load out of the compare instruction, which would leave stale flags.
   */
  @SuppressWarnings("ThreadPriorityCheck") // It is called for its safepoint.
  private boolean matchesChecksum(long line, long checksum) {
    if (Lines.mixWord(checksum ^ getWord(line, WORD_COUNT), 0) == 0) {
      return true;
    }
    Thread.yield();
    return false;
  }

  /** Makes the next load check every extent, because a fault rarely concerns one alone. */
  void forgetExtents() {
    for (int i = 0; i < loadedFlags.length(); i++) {
      loadedCount.addAndGet(-loadedFlags.getAndSet(i, 0));
    }
  }

  private MissingExtentException reportMissing(long line) {
    loadedCount.addAndGet(-loadedFlags.getAndSet((int) (line / EXTENT_LINE_COUNT), 0));
    return new MissingExtentException(
        path + " has no intact data at offset=" + line * STORED_BYTES,
        new ByteRange(this, line * CONTENT_BYTES, (line + 1) * CONTENT_BYTES));
  }

  long getWord(long line, int index) {
    return memory.get(WORD, line * STORED_BYTES + (long) index * Long.BYTES);
  }

  private long getFirstLine(int extentIndex) {
    return Math.min((long) extentIndex * EXTENT_LINE_COUNT, memory.byteSize() / STORED_BYTES);
  }
}
