package io.snaproll.merge.index;

import io.snaproll.merge.index.RunLayout.Identity;
import io.snaproll.merge.index.RunLayout.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of an {@link Overlay} that have left the heap, as temporary runs. Each is at least
 * twice as large as the next, so there are few. Their files have no names, so nothing outlives the
 * process. One thread at a time adds entries; once that has stopped, several may read.
 */
final class SpilledRuns {
  private static final Identity IDENTITY = new Identity("", 0, new Range(0, 0));

  /** Oldest first. */
  private final List<Run> runs = new ArrayList<>();

  /** Adds the entries of {@code cursor}, which have at most that count and size. */
  void addEntries(EntryCursor cursor, long entryCount, long entryBytes, Path directory)
      throws IOException {
    List<EntryCursor> cursors = new ArrayList<>(List.of(cursor));
    int firstMergedIndex = runs.size();
    while (firstMergedIndex > 0
        && runs.get(firstMergedIndex - 1).footer().entryBytes() < 2 * entryBytes) {
      Run run = runs.get(--firstMergedIndex);
      cursors.add(new RunScan(run, () -> false));
      entryCount += run.footer().entryCount();
      entryBytes += run.footer().entryBytes();
    }
    Path file = Files.createTempFile(Files.createDirectories(directory), "overlay-", ".run");
    try {
      try (RunWriter writer = new RunWriter(file, IDENTITY, entryCount, entryBytes)) {
        Compaction.mergeCursors(cursors, _ -> true, writer);
        writer.finish();
      }
      Run merged = Run.open(file, IDENTITY);
      while (runs.size() > firstMergedIndex) {
        runs.removeLast().close();
      }
      runs.add(merged);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Like {@link KeyIndex#getAll}. */
  void getAll(KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values) throws IOException {
    if (!runs.isEmpty()) {
      var _ = new Lookup(runs, keys, firstKeyIndex, values).run();
    }
  }

  /** Returns a cursor of each run, newest first. */
  List<EntryCursor> openCursors() {
    return runs.reversed().stream().<EntryCursor>map(run -> new RunScan(run, () -> false)).toList();
  }

  long countEntries() {
    return runs.stream().mapToLong(run -> run.footer().entryCount()).sum();
  }

  long getEntryBytes() {
    return runs.stream().mapToLong(run -> run.footer().entryBytes()).sum();
  }

  void close() {
    runs.forEach(Run::close);
    runs.clear();
  }
}
