package io.snaproll.ingest.source.postgres;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which committed transactions an MVCC snapshot sees. That is not a prefix of the log: a commit is
 * in the log first, and may become visible much later, as when it waits for a synchronous standby.
 */
record Visibility(long endId, Set<Long> runningIds) {
  /** Parses the result of {@code pg_current_snapshot()}. */
  static Visibility parse(String text) {
    List<String> parts = Splitter.on(':').splitToList(text);
    return new Visibility(
        Long.parseLong(parts.get(1)),
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToStream(parts.get(2))
            .map(Long::valueOf)
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Adds the epoch to a 32-bit transaction id. */
  long widenId(int transactionId) {
    int distance = transactionId - (int) endId;
    return endId + distance;
  }

  boolean isVisible(int committedTransactionId) {
    long id = widenId(committedTransactionId);
    return id < endId && !runningIds.contains(id);
  }
}
