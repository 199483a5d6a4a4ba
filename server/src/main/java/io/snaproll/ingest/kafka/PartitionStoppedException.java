package io.snaproll.ingest.kafka;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A reason why a partition cannot pass its position, which no dead-letter topic can absorb. */
final class PartitionStoppedException extends RuntimeException {
  private final transient @Nullable Consumer<KafkaPosition> acceptance;
  private final boolean skippable;

  /** A skip passes the record. */
  PartitionStoppedException(String reason) {
    this(reason, null, true);
  }

  /** A skip applies {@code acceptance}, and then repeats the step that has stopped. */
  PartitionStoppedException(String reason, Consumer<KafkaPosition> acceptance) {
    this(reason, acceptance, true);
  }

  private PartitionStoppedException(
      String reason, @Nullable Consumer<KafkaPosition> acceptance, boolean skippable) {
    super(reason, null, false, false);
    this.acceptance = acceptance;
    this.skippable = skippable;
  }

  static PartitionStoppedException createUnskippable(String reason) {
    return new PartitionStoppedException(reason, null, false);
  }

  String getReason() {
    return String.valueOf(getMessage());
  }

  boolean isSkippable() {
    return skippable;
  }

  @Nullable Consumer<KafkaPosition> findAcceptance() {
    return acceptance;
  }
}
