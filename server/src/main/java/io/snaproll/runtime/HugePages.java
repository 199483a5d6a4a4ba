package io.snaproll.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Asks Linux to back this process's heap with huge pages, because most accesses to the rollups miss
 * the TLB. ZGC's heap is shared memory, which by default gets them only through MADV_COLLAPSE
 * (Linux 6.1). The advice never changes the heap's content, and a failure costs only speed. One
 * thread of normal priority owns it, because other threads wait for a page while it is copied. See
 * journal/write-path-cost.md.
 */
public final class HugePages {
  private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");
  private static final Pattern HEAP_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-s (\\p{XDigit}+) .* /memfd:java_heap .*");
  private static final long PAGE_BYTES = 2 << 20;
  private static final long MIN_HEAP_BYTES = 3L << 30;
  private static final long START_DELAY_MILLIS = 15_000;
  private static final long CHECK_INTERVAL_MILLIS = 2_000;
  private static final long RETRY_DELAY_MILLIS = 60_000;
  private static final int MAX_FAILURE_COUNT = 16;

  /** The thread pauses for this multiple of each page's time. */
  private static final int PAUSE_FACTOR = 4;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_COLLAPSE = 25;

  private final MethodHandle madvise =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private final MemorySegment scratchPage = Arena.ofAuto().allocate(PAGE_BYTES, PAGE_BYTES);
  private final Set<Long> collapsedFileOffsets = new HashSet<>();
  private long collapsedHeapBytes;

  HugePages() {}

  /** Does nothing on a small heap or without Linux. */
  public static void start(Environment environment) {
    if (environment.heapBytes() >= MIN_HEAP_BYTES && Files.isReadable(MAPPINGS_FILE)) {
      Executor executor = environment.createExecutor("huge-pages", 1);
      environment.schedule(
          START_DELAY_MILLIS, executor, () -> new HugePages().checkHeap(environment, executor));
    }
  }

  /** Returns the address of each huge page's worth of heap, by its offset in the heap's file. */
  static Map<Long, Long> parseHeapPages(List<String> mappings) {
    Map<Long, Long> addressesByFileOffset = new LinkedHashMap<>();
    for (String mapping : mappings) {
      Matcher matcher = HEAP_MAPPING.matcher(mapping);
      if (matcher.matches()) {
        long start = Long.parseLong(matcher.group(1), 16);
        long end = Long.parseLong(matcher.group(2), 16);
        long fileOffset = Long.parseLong(matcher.group(3), 16);
        for (long address = start; address < end; address += PAGE_BYTES) {
          addressesByFileOffset.put(fileOffset + address - start, address);
        }
      }
    }
    return addressesByFileOffset;
  }

  /** Returns false if the kernel lacks the advice or free huge pages. */
  boolean tryCollapseHeap() {
    try {
      Map<Long, Long> pages = parseHeapPages(Files.readAllLines(MAPPINGS_FILE, ISO_8859_1));
      collapsedFileOffsets.retainAll(pages.keySet());
      pages.keySet().removeAll(collapsedFileOffsets);
      int failureCount = 0;
      for (Map.Entry<Long, Long> page : pages.entrySet()) {
        Interrupts.checkNotInterrupted();
        long startNanos = System.nanoTime();
        prefaultFreePage();
        if (tryAdvise(page.getValue(), MADV_COLLAPSE)) {
          collapsedFileOffsets.add(page.getKey());
        } else if (++failureCount == MAX_FAILURE_COUNT) {
          return false;
        }
        LockSupport.parkNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void checkHeap(Environment environment, Executor executor) {
    long heapBytes = Runtime.getRuntime().totalMemory();
    if (heapBytes != collapsedHeapBytes && tryCollapseHeap()) {
      collapsedHeapBytes = heapBytes;
    }
    environment.schedule(
        heapBytes == collapsedHeapBytes ? CHECK_INTERVAL_MILLIS : RETRY_DELAY_MILLIS,
        executor,
        () -> checkHeap(environment, executor));
  }

  /**
   * Touches and frees the huge page that the kernel will allocate next. A hypervisor can take 8 ms
   * to supply one, during which the heap's page would be locked.
   */
  private void prefaultFreePage() {
    if (tryAdvise(scratchPage.address(), MADV_HUGEPAGE)) {
      scratchPage.set(JAVA_BYTE, 0, (byte) 1);
      tryAdvise(scratchPage.address(), MADV_DONTNEED);
    }
  }

  private boolean tryAdvise(long address, int advice) {
    try {
      return (int) madvise.invokeExact(address, PAGE_BYTES, advice) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call madvise", e);
    }
  }
}
