package io.snaproll.merge.index;

import static io.snaproll.merge.index.CLibrary.createCallFailure;
import static io.snaproll.merge.index.CLibrary.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import io.snaproll.merge.index.Run.Extent;
import io.snaproll.runtime.MemoryAdvice;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of a run without a system call while the page cache has the file. A page fault
 * would wait for the disk, and could overlap with no other read. So after loads that were slow, a
 * sample of the reads uses {@link RunFile#tryRead}, and after a miss all do, until many in a row
 * have hit. See journal/operator-speed.md.
 *
 * <p>The memory is accessed only under this object's lock, so it needs no arena; see {@link
 * DirectoryCache}. The JVM reports a page that the kernel cannot supply as an InternalError.
 */
final class RunMapping implements AutoCloseable {
  /** Bounds the page faults that one call of {@link #tryLoadBlocks} waits for. */
  static final int MAX_LOADED_BLOCK_COUNT = 16;

  private static final int SAMPLE_READ_COUNT = 16;

  /** Five times what resident blocks take, and less than one read of a disk. */
  private static final long MAX_RESIDENT_LOAD_NANOS = 40_000;

  /** At any miss rate, fewer than 3 reads in 1,000 are page faults. */
  private static final int HITS_AFTER_MISS = 1_024;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCH_BYTES = 4_096;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle MMAP =
      link(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MUNMAP =
      link("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

  private final int descriptor;
  private final long sizeBytes;
  private final LongSupplier clockNanos;
  private @Nullable MemorySegment content;
  private int requiredHitCount = SAMPLE_READ_COUNT;

  RunMapping(int descriptor, long sizeBytes, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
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
   * Overlaps the cache misses of {@code extents} from {@code start} to before {@code end}, for
   * {@link #copyBlock}. Returns false if the caller must read them with system calls.
   */
  synchronized boolean tryLoadBlocks(Extent[] extents, int start, int end) {
    MemorySegment mapped = content;
    if (mapped == null || requiredHitCount > 0) {
      return false;
    }
    long startNanos = clockNanos.getAsLong();
    long bits = 0;
    // The walks of the page tables take longest, and overlap only in a loop as short as this.
    for (int i = start; i < end; i++) {
      long offset = extents[i].fileOffset();
      bits |=
          mapped.get(JAVA_BYTE, offset) | mapped.get(JAVA_BYTE, offset + extents[i].length() - 1);
    }
    for (int i = start; i < end; i++) {
      MemorySegment block = mapped.asSlice(extents[i].fileOffset(), extents[i].length());
      int length = Math.min(extents[i].length(), MAX_PREFETCH_BYTES);
      for (int offset = 0; offset < length; offset += CACHE_LINE_BYTES) {
        bits |= block.get(JAVA_BYTE, offset);
      }
    }
    Prefetch.consume(bits);
    if (clockNanos.getAsLong() - startNanos > MAX_RESIDENT_LOAD_NANOS) {
      requiredHitCount = SAMPLE_READ_COUNT;
    }
    return true;
  }

  /** Copies a block that {@link #tryLoadBlocks} has loaded. */
  synchronized void copyBlock(Extent extent, byte[] target) {
    MemorySegment.copy(
        requireNonNull(content), JAVA_BYTE, extent.fileOffset(), target, 0, extent.length());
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
      MemorySegment mapped = start.reinterpret(sizeBytes);
      MemoryAdvice.disableReadahead(mapped);
      return mapped;
    } catch (Throwable e) {
      throw createCallFailure(e);
    }
  }
}
