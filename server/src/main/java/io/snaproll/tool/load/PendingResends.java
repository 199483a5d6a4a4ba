package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
  private static final long CONDITIONAL_FLAG = 1L << 31;
  private static final long PARTIAL_FILE_FLAG = 1L << 32;

  /** The first rows of a file, which may be sent again only until the table has another write. */
  private record ConditionalResend(SourceFile file, long rowCount, String onlyWriterId) {}

  private final boolean isReload;
  private final Map<SourceFile, Long> hashesByFile = new HashMap<>();
  private final Deque<ConditionalResend> conditionalResends = new ArrayDeque<>();
  private long hashSum;
  private boolean hasPartialFile;

  /** {@code isReload} says whether the run began with {@code --reload}. */
  PendingResends(boolean isReload) {
    this.isReload = isReload;
  }

  static boolean isReload(long digest) {
    return (digest & RELOAD_FLAG) != 0;
  }

  /** Returns whether the run had rows left that it may send only as the table's only writer. */
  static boolean isConditional(long digest) {
    return (digest & CONDITIONAL_FLAG) != 0;
  }

  /** Returns whether some of those are in the last sent file, whose cursor no longer has them. */
  static boolean hasPartialFile(long digest) {
    return (digest & PARTIAL_FILE_FLAG) != 0;
  }

  /** The files are added in the order in which they are sent. More rows extend the last file's. */
  void addCondition(SourceFile file, long rowCount, String onlyWriterId) {
    ConditionalResend last = conditionalResends.peekLast();
    if (last != null && last.file.equals(file) && last.rowCount < rowCount) {
      conditionalResends.removeLast();
    }
    conditionalResends.add(new ConditionalResend(file, rowCount, onlyWriterId));
  }

  /** Precedes {@link #addCondition}, for a file of which an unknown number of rows is loaded. */
  void addPartialFile(SourceFile file, String onlyWriterId) {
    addCondition(file, Long.MAX_VALUE, onlyWriterId);
    hasPartialFile = true;
  }

  /** Returns the command that must be the table's only writer for the next commit, or null. */
  @Nullable String findOnlyWriterId() {
    return conditionalResends.isEmpty() ? null : conditionalResends.getFirst().onlyWriterId;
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

  /** Records that the first {@code rowCount} rows of {@code file} are sent. */
  void removeRows(SourceFile file, long rowCount, boolean endsFile) {
    if (hasPartialFile && !conditionalResends.getFirst().file.equals(file)) {
      conditionalResends.remove();
      hasPartialFile = false;
    }
    ConditionalResend next = conditionalResends.peek();
    if (next != null && next.file.equals(file)) {
      hasPartialFile = rowCount < next.rowCount && !endsFile;
      if (!hasPartialFile) {
        conditionalResends.remove();
      }
    }
    Long hash = hashesByFile.remove(file);
    if (hash != null) {
      hashSum -= hash;
    }
  }

  boolean hasSameFiles(long digest) {
    return computeFilesDigest() == (digest & ~(CONDITIONAL_FLAG | PARTIAL_FILE_FLAG));
  }

  long computeDigest() {
    return computeFilesDigest()
        | (conditionalResends.isEmpty() ? 0 : CONDITIONAL_FLAG)
        | (hasPartialFile ? PARTIAL_FILE_FLAG : 0);
  }

  private long computeFilesDigest() {
    return hashesByFile.isEmpty()
        ? EMPTY_DIGEST
        : (hashSum & HASH_MASK) | NONEMPTY_FLAG | (isReload ? RELOAD_FLAG : 0);
  }
}
