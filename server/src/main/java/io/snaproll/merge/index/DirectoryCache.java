package io.snaproll.merge.index;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Holds the directories of a node's runs outside the heap and the page cache, where no compaction
 * or upload can evict them. A new key probes every run once, whatever its size, so the smallest
 * directories save the most reads for a byte and have priority. Thread-safe.
 *
 * <p>A run reads its directory only under its lock, so the memory needs no arena. Closing a shared
 * one is a handshake with every thread, which deoptimizes those that access any segment.
 */
final class DirectoryCache {
  /** A directory evicts only one that is this many times as large, so that none alternate. */
  private static final int MIN_EVICTION_SIZE_RATIO = 2;

  private final long maxSizeBytes;
  private final Set<Run> admittedRuns = new HashSet<>();
  private final Map<Run, MemorySegment> directoriesByRun = new HashMap<>();
  private long sizeBytes;

  DirectoryCache(long maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
  }

  /** Reads the directory of {@code run}, unless it is cached or does not fit. */
  void load(Run run) throws IOException {
    if (!admit(run)) {
      return;
    }
    MemorySegment directory = CLibrary.allocate(run.getDirectoryBytes(), Slots.SLOT_BYTES);
    try {
      for (long offset = 0; offset < directory.byteSize(); ) {
        MemorySegment slots = run.readSlots((int) (offset / Slots.SLOT_BYTES));
        directory.asSlice(offset).copyFrom(slots);
        offset += slots.byteSize();
      }
    } catch (IOException e) {
      CLibrary.free(directory);
      evict(run);
      throw e;
    }
    publish(run, directory);
  }

  /** Frees the directory of {@code run}, if it is cached. Lookups then read it from the file. */
  synchronized void evict(Run run) {
    if (admittedRuns.remove(run)) {
      sizeBytes -= run.getDirectoryBytes();
    }
    MemorySegment directory = directoriesByRun.remove(run);
    if (directory != null) {
      run.setDirectory(null);
      CLibrary.free(directory);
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
  private synchronized void publish(Run run, MemorySegment directory) {
    if (admittedRuns.contains(run) && directoriesByRun.putIfAbsent(run, directory) == null) {
      run.setDirectory(directory);
    } else {
      CLibrary.free(directory);
    }
  }
}
