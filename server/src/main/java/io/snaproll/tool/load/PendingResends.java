package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HashMap;
import java.util.Map;

/**
 * The loaded files that a run has yet to send again. Their cursors say that they are loaded, but
 * the run's earlier files may have replaced their rows. So each {@link LoadPosition} has a digest
 * of them, which is a stored format. One thread uses it.
 */
final class PendingResends {
  static final long EMPTY_DIGEST = 0;

  private static final long RELOAD_FLAG = 1;
  private static final long NONEMPTY_FLAG = 2;
  private static final long HASH_MASK = 0x7FFF_FFFCL;

  private final boolean isReload;
  private final Map<SourceFile, Long> hashesByFile = new HashMap<>();
  private long hashSum;

  /** {@code isReload} says whether the run began with {@code --reload}. */
  PendingResends(boolean isReload) {
    this.isReload = isReload;
  }

  static boolean isReload(long digest) {
    return (digest & RELOAD_FLAG) != 0;
  }

  void addFile(SourceFile file, FilePosition loaded) {
    long hash = Hashing.xxh3_64().hashLongLongToLong(loaded.runId(), loaded.runRowCount());
    if (hashesByFile.putIfAbsent(file, hash) == null) {
      hashSum += hash;
    }
  }

  void addUnrecordedFile(SourceFile file) {
    hashesByFile.putIfAbsent(file, 0L);
  }

  void removeFile(SourceFile file) {
    Long hash = hashesByFile.remove(file);
    if (hash != null) {
      hashSum -= hash;
    }
  }

  long computeDigest() {
    return hashesByFile.isEmpty()
        ? EMPTY_DIGEST
        : (hashSum & HASH_MASK) | NONEMPTY_FLAG | (isReload ? RELOAD_FLAG : 0);
  }
}
