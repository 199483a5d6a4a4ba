package io.snaproll.ingest.kafka;

import java.util.concurrent.atomic.AtomicLong;

/** Written by the consumer's thread and read by any. All are 0 on a node without Kafka ingest. */
public final class KafkaStatistics {
  public final AtomicLong assignedPartitionCount = new AtomicLong();
  public final AtomicLong stoppedPartitionCount = new AtomicLong();
  public final AtomicLong lagOffsetCount = new AtomicLong();
  public final AtomicLong deadLetterCount = new AtomicLong();
  public final AtomicLong failureCount = new AtomicLong();
}
