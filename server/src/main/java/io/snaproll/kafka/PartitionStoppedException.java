package io.snaproll.kafka;

/** A reason why a partition cannot pass its position, which no dead-letter topic can absorb. */
final class PartitionStoppedException extends RuntimeException {
  PartitionStoppedException(String reason) {
    super(reason, null, false, false);
  }
}
