package io.snaproll.ingest.kafka;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A reason why a partition cannot pass its position, which no dead-letter topic can absorb. */
final class PartitionStoppedException extends RuntimeException {
  private final transient @Nullable Consumer<DebeziumState> acceptance;

  /** A skip passes the record. */
  PartitionStoppedException(String reason) {
    this(reason, null);
  }

  /** A skip applies {@code acceptance}, and then reads the record again. */
  PartitionStoppedException(String reason, @Nullable Consumer<DebeziumState> acceptance) {
    super(reason, null, false, false);
    this.acceptance = acceptance;
  }

  @Nullable Consumer<DebeziumState> findAcceptance() {
    return acceptance;
  }
}
