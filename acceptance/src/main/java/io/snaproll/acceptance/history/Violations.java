package io.snaproll.acceptance.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts violations by kind, and keeps the first few of each kind in full. Not thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  /** The checks; journal/history-checker.md describes each. */
  public enum Kind {
    WRONG_ANSWER,
    LOST_WRITE,
    SNAPSHOT_REUSED,
    WRONG_SNAPSHOT,
    SESSION_WENT_BACKWARD,
    NOT_VISIBLE,
    STALENESS_UNDERSTATED,
    COMMIT_TIME_INCONSISTENT,
    COMMITTED_TWICE,
    WRONG_ROW_COUNT,
    UNRESOLVED_WRITE,
    EXPIRED_EARLY,
    UNEXPECTED_STATUS,
    TOO_OLD_TO_CHECK
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> examples = new ArrayList<>();

  void addViolation(Kind kind, long timeMillis, String detail) {
    if (counts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add("%s at %d ms: %s".formatted(kind, timeMillis, detail));
    }
  }

  public Set<Kind> getKinds() {
    return Set.copyOf(counts.keySet());
  }

  @Override
  public String toString() {
    return counts.isEmpty()
        ? "violations: none"
        : "violations: " + counts + "\n" + String.join("\n", examples);
  }
}
