package io.snaproll.merge.index;

import static io.snaproll.merge.index.CLibrary.createCallFailure;
import static io.snaproll.merge.index.CLibrary.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.snaproll.merge.index.Run.Extent;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of a run without a system call while the page cache has the file. A page fault
 * would wait for the disk, and could overlap with no other read. So a sample of the reads still
 * uses {@link RunFile#tryRead}, and after a miss all do, until many in a row have hit. See
 * journal/operator-speed.md.
 *
 * <p>The memory is accessed only under this object's lock, so it needs no arena; see {@link
 * DirectoryCache}. The JVM reports a page that the kernel cannot supply as an InternalError.
 */
final class RunMapping implements AutoCloseable {
  private static final int READS_PER_SAMPLE = 16;

  /** At any miss rate, fewer than 3 reads in 1,000 are page faults. */
  private static final int HITS_AFTER_MISS = 1_024;

  private static final int PREFETCH_STRIDE_BYTES = 256;
  private static final int MAX_PREFETCH_BYTES = 2_048;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;
  private static final int MADV_RANDOM = 1;

  private static final MethodHandle MMAP =
      link(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MADVISE =
      link("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      link("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

  private final int descriptor;
  private final long sizeBytes;
  private @Nullable MemorySegment content;
  private int requiredHitCount = READS_PER_SAMPLE;
  private int readCount;

  RunMapping(int descriptor, long sizeBytes) {
    this.descriptor = descriptor;
    this.sizeBytes = sizeBytes;
  }

  /** Records whether a system call has found a block in the page cache. */
  synchronized void recordRead(boolean isHit) {
    requiredHitCount = isHit ? Math.max(0, requiredHitCount - 1) : HITS_AFTER_MISS;
    if (requiredHitCount == 0 && content == null) {
      content = mapFile();
      requiredHitCount = content == null ? Integer.MAX_VALUE : 0;
    }
  }

  /**
   * Overlaps the cache misses of the next reads, which are those of {@code extents} from {@code
   * start} to before {@code end}.
   */
  synchronized void prefetchBlocks(Extent[] extents, int start, int end) {
    MemorySegment mapped = content;
    if (mapped == null || requiredHitCount > 0) {
      return;
    }
    long bits = 0;
    for (int i = start; i < end; i++) {
      // Loading the sample would make it a hit.
      boolean isSample = (readCount + 1 + i - start) % READS_PER_SAMPLE == 0;
      int length = isSample ? 0 : Math.min(extents[i].length(), MAX_PREFETCH_BYTES);
      for (int offset = 0; offset < length; offset += PREFETCH_STRIDE_BYTES) {
        bits |= mapped.get(JAVA_BYTE, extents[i].fileOffset() + offset);
      }
    }
    Prefetch.consume(bits);
  }

  /** Copies a block to {@code target}, or returns false if the caller must use a system call. */
  synchronized boolean tryCopyBlock(Extent extent, byte[] target) {
    MemorySegment mapped = content;
    if (mapped == null || requiredHitCount > 0 || ++readCount % READS_PER_SAMPLE == 0) {
      return false;
    }
    MemorySegment.copy(mapped, JAVA_BYTE, extent.fileOffset(), target, 0, extent.length());
    return true;
  }

  @Override
  public synchronized void close() {
    MemorySegment mapped = content;
    content = null;
    requiredHitCount = Integer.MAX_VALUE;
    if (mapped != null) {
      try {
        MUNMAP.invokeExact(mapped, sizeBytes);
      } catch (Throwable e) {
        throw createCallFailure(e);
      }
    }
  }

  /** Returns null if the process may have no further mapping. */
  private @Nullable MemorySegment mapFile() {
    try {
      MemorySegment start =
          (MemorySegment) MMAP.invokeExact(0L, sizeBytes, PROT_READ, MAP_SHARED, descriptor, 0L);
      if (start.address() == MAP_FAILED) {
        return null;
      }
      MADVISE.invokeExact(start, sizeBytes, MADV_RANDOM);
      return start.reinterpret(sizeBytes);
    } catch (Throwable e) {
      throw createCallFailure(e);
    }
  }
}
