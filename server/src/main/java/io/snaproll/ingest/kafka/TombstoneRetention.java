package io.snaproll.ingest.kafka;

import io.snaproll.ingest.kafka.Topics.DeleteRetention;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a Debezium partition at missing offsets that may have had a delete. Kafka keeps a tombstone
 * for delete.retention.ms after it has removed the key's earlier records. That was after the first
 * read, if a row of the key was read, and after each time whose end offset has been reached. The
 * consumer's thread owns it.
 */
final class TombstoneRetention {
  private static final long MAX_PROBE_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();
  private static final int PROBES_PER_RETENTION = 10;

  /** No thread waits for it, because a partition without a leader would hold up all others. */
  private record Probe(long timeMillis, CompletableFuture<Long> endOffset) {}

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
    if (probe == null && nowMillis - state.completeMillis > intervalMillis) {
      probe = new Probe(nowMillis, endOffset.get());
    }
    applyProbe(position);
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
      probe = null;
    }
  }

  /** Records that the table needs no delete from before now. */
  void restart(DebeziumState state) {
    state.completeMillis = currentTimeMillis.getAsLong();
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
    Optional<DeleteRetention> exceeded =
        retention.get().filter(value -> ageMillis > value.millis());
    if (exceeded.isEmpty() && !state.mayLackDeletes) {
      return;
    }
    state.mayLackDeletes |= !exceeded.orElse(new DeleteRetention(0, false)).assumed();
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
