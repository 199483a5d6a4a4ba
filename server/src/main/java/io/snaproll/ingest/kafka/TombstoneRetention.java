package io.snaproll.ingest.kafka;

import io.snaproll.ingest.kafka.Topics.DeleteRetention;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a Debezium partition at missing offsets that may have had a delete. Kafka keeps a tombstone
 * for delete.retention.ms after it has removed the key's earlier records. That was after the first
 * read, if a row of the key was read, and after each time whose end offset has been reached. The
 * cursor has the lowest setting since then, because raising it restores no tombstone. The
 * consumer's thread owns it.
 */
final class TombstoneRetention {
  private static final long MAX_PROBE_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();
  private static final int PROBES_PER_RETENTION = 10;

  /** No thread waits for it, because a partition without a leader would hold up all others. */
  private record Probe(
      long timeMillis, @Nullable Long minRetentionMillis, CompletableFuture<Long> endOffset) {}

  private final Supplier<Optional<DeleteRetention>> retention;
  private final Supplier<CompletableFuture<Long>> endOffset;
  private final LongSupplier currentTimeMillis;
  private @Nullable Probe probe;

  TombstoneRetention(
      Supplier<Optional<DeleteRetention>> retention,
      Supplier<CompletableFuture<Long>> endOffset,
      LongSupplier currentTimeMillis) {
    this.retention = retention;
    this.endOffset = endOffset;
    this.currentTimeMillis = currentTimeMillis;
  }

  /** Returns an instance for a copy of the position, which leaves this one's probe alone. */
  TombstoneRetention createDetached() {
    return new TombstoneRetention(retention, endOffset, currentTimeMillis);
  }

  /** Raises the cursor's {@code completeMillis}, but seldom, because that is a commit. */
  void recordProgress(KafkaPosition position) {
    DebeziumState state = position.getDebezium();
    long nowMillis = currentTimeMillis.getAsLong();
    long intervalMillis =
        retention
            .get()
            .map(
                value -> Math.min(value.millis() / PROBES_PER_RETENTION, MAX_PROBE_INTERVAL_MILLIS))
            .orElse(MAX_PROBE_INTERVAL_MILLIS);
    Long retentionMillis = findKnownRetentionMillis();
    state.minRetentionMillis = findMinimum(state.minRetentionMillis, retentionMillis);
    if (probe != null) {
      probe =
          new Probe(
              probe.timeMillis,
              findMinimum(probe.minRetentionMillis, retentionMillis),
              probe.endOffset);
    } else if (nowMillis - state.completeMillis > intervalMillis
        || !Objects.equals(state.minRetentionMillis, retentionMillis)) {
      probe = new Probe(nowMillis, retentionMillis, endOffset.get());
    }
    applyProbe(position);
  }

  private @Nullable Long findKnownRetentionMillis() {
    return retention
        .get()
        .filter(value -> !value.assumed())
        .map(DeleteRetention::millis)
        .orElse(null);
  }

  private static @Nullable Long findMinimum(@Nullable Long first, @Nullable Long second) {
    return first == null || (second != null && second < first) ? second : first;
  }

  private void applyProbe(KafkaPosition position) {
    if (probe == null || !probe.endOffset.isDone()) {
      return;
    }
    if (probe.endOffset.isCompletedExceptionally()) {
      probe = null;
    } else if (probe.endOffset.resultNow() <= position.offset) {
      DebeziumState state = position.getDebezium();
      state.completeMillis = Math.max(state.completeMillis, probe.timeMillis);
      state.minRetentionMillis = probe.minRetentionMillis;
      probe = null;
    }
  }

  /** Records that the table needs no delete from before now. */
  void restart(DebeziumState state) {
    state.completeMillis = currentTimeMillis.getAsLong();
    state.minRetentionMillis = findKnownRetentionMillis();
    state.mayLackDeletes = false;
  }

  /** Requires that the offset at {@code position} has no record. */
  void checkGap(KafkaPosition position) {
    DebeziumState state = position.getDebezium();
    if (!position.hasRows) {
      return;
    }
    applyProbe(position);
    long ageMillis = currentTimeMillis.getAsLong() - state.completeMillis;
    Long retentionMillis = findMinimum(state.minRetentionMillis, findKnownRetentionMillis());
    state.mayLackDeletes |= retentionMillis != null && ageMillis > retentionMillis;
    if (!state.mayLackDeletes
        && retention.get().filter(value -> ageMillis > value.millis()).isEmpty()) {
      return;
    }
    throw new PartitionStoppedException(
        ("offset %d is missing, and may be older than the topic's delete.retention.ms, so"
                + " compaction may have removed deletes. A skip continues; delete the rows that"
                + " the source lacks%s")
            .formatted(
                position.offset,
                state.mayLackDeletes
                    ? ""
                    : ". The topic counts as compacted because the Kafka user lacks"
                        + " DescribeConfigs on it; grant that first, which may end the stop"),
        accepted -> restart(accepted.getDebezium()));
  }
}
