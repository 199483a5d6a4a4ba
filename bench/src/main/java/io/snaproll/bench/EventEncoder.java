package io.snaproll.bench;

/** Defines the rows that each event of a workload stands for. Immutable. */
interface EventEncoder {
  /** Encodes the body of one {@code POST /v1/events}. */
  byte[] encodeEvents(long[] events);
}
