package io.snaproll.merge.index;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;

/**
 * Holds the directories of a node's runs outside the heap and the page cache, where no compaction
 * or upload can evict them. A new key probes every run once, whatever its size, so the smallest
 * directories save the most reads for a byte and have priority. Thread-safe.
 */
final class DirectoryCache {
  /** A directory evicts only one that is this many times as large, so that none alternate. */
  private static final int MIN_EVICTION_SIZE_RATIO = 2;

  private final long maxSizeBytes;
  private final Set<Run> admittedRuns = new HashSet<>();
  private final Map<Run, Arena> arenasByLoadedRun = new HashMap<>();
  private long sizeBytes;

  DirectoryCache(long maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
  }

  /** Reads the directory of {@code run}, unless it is cached or does not fit. */
  @SuppressWarnings("MustBeClosedChecker") // An eviction closes the arena.
  void load(Run run) throws IOException {
    if (!admit(run)) {
      return;
    }
    Arena arena = Arena.ofShared();
    try {
      MemorySegment directory = arena.allocate(run.getDirectoryBytes(), Slots.SLOT_BYTES);
      for (long offset = 0; offset < directory.byteSize(); ) {
        MemorySegment slots = run.readSlots((int) (offset / Slots.SLOT_BYTES));
        directory.asSlice(offset).copyFrom(slots);
        offset += slots.byteSize();
      }
      publish(run, arena, directory);
    } catch (IOException e) {
      closeLater(arena);
      evict(run);
      throw e;
    }
  }

  /** Frees the directory of {@code run}, if it is cached. Lookups then read it from the file. */
  synchronized void evict(Run run) {
    if (admittedRuns.remove(run)) {
      sizeBytes -= run.getDirectoryBytes();
    }
    Arena arena = arenasByLoadedRun.remove(run);
    if (arena != null) {
      run.setDirectory(null);
      closeLater(arena);
    }
  }

  private synchronized boolean admit(Run run) {
    if (admittedRuns.contains(run) || run.getDirectoryBytes() > maxSizeBytes) {
      return false;
    }
    if (sizeBytes + run.getDirectoryBytes() > maxSizeBytes) {
      Run largest = Collections.max(admittedRuns, Comparator.comparingLong(Run::getDirectoryBytes));
      if (largest.getDirectoryBytes() < MIN_EVICTION_SIZE_RATIO * run.getDirectoryBytes()) {
        return false;
      }
      evict(largest);
    }
    sizeBytes += run.getDirectoryBytes();
    return admittedRuns.add(run);
  }

  /** The run may have been evicted, and even loaded again, while its directory was read. */
  private synchronized void publish(Run run, Arena arena, MemorySegment directory) {
    if (admittedRuns.contains(run) && arenasByLoadedRun.putIfAbsent(run, arena) == null) {
      run.setDirectory(directory);
    } else {
      closeLater(arena);
    }
  }

  /** Closing waits for a handshake with every thread, which takes seconds on a starved machine. */
  private static void closeLater(Arena arena) {
    ForkJoinPool.commonPool().execute(arena::close);
  }
}
