package io.snaproll.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Tells the kernel how a mapped file is read. Each range starts at a page boundary. The kernel may
 * ignore the advice. Thread-safe.
 */
public final class MemoryAdvice {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));

  private MemoryAdvice() {}

  /** Makes a page fault read one page, instead of the device's readahead of up to megabytes. */
  public static void disableReadahead(MemorySegment range) {
    adviseRange(range, MADV_RANDOM);
  }

  /** Starts to read {@code range} into the page cache. */
  public static void prefetchRange(MemorySegment range) {
    adviseRange(range, MADV_WILLNEED);
  }

  private static void adviseRange(MemorySegment range, int advice) {
    try {
      MADVISE.invokeExact(range, range.byteSize(), advice);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call madvise", e);
    }
  }
}
