package io.snaproll.ingest.source.postgres;

/**
 * Decides when the reader of a backlog pauses. The WAL sender limits a backlog, and sends each row
 * by itself: a packet costs it more than the decoding. While the reader pauses, the sender's kernel
 * joins rows into large packets (journal/postgres-source-speed.md).
 *
 * <p>A pause needs a sender that is behind and a socket that is drained, so it delays neither a
 * current stream nor a slow reader. Only differences of one clock are used. One thread owns it.
 */
final class ReadPacer {
  static final long PAUSE_MICROS = 30_000;

  /** The kernel joins rows only once the receive window is closed, so that must be small. */
  static final int RECEIVE_BUFFER_BYTES = 64 << 10;

  /** With a longer round trip, that window would limit the rate, so the reader is not paced. */
  static final long MAX_ROUND_TRIP_MICROS = 1_000;

  private static final long MIN_BACKLOG_MICROS = 250_000;
  private static final long MAX_QUEUE_MICROS = 1_000;

  /** If the sockets' buffers cannot hold the rows of a pause, pauses take a tenth of the time. */
  private static final long STALL_BACKOFF_MICROS = 10 * PAUSE_MICROS;

  private long commitMicros = Long.MAX_VALUE;
  private long lastSendMicros;
  private long minTransitMicros = Long.MAX_VALUE;
  private long nextPauseMicros = Long.MIN_VALUE;

  /** {@code timeMicros} is the server's time at the commit whose changes follow. */
  void beginTransaction(long timeMicros) {
    commitMicros = timeMicros;
  }

  /** Is called for each message, with the server's time in it and the node's monotonic time. */
  boolean shouldPause(long sendMicros, long nowMicros) {
    if (sendMicros - lastSendMicros > PAUSE_MICROS / 2) {
      nextPauseMicros = nowMicros + STALL_BACKOFF_MICROS;
    }
    lastSendMicros = sendMicros;
    long transitMicros = nowMicros - sendMicros;
    boolean isBehind = sendMicros - MIN_BACKLOG_MICROS > commitMicros;
    // The clocks drift, so the minimum begins anew with each backlog.
    minTransitMicros = isBehind ? Math.min(minTransitMicros, transitMicros) : transitMicros;
    return isBehind
        && nowMicros >= nextPauseMicros
        && transitMicros - minTransitMicros < MAX_QUEUE_MICROS;
  }
}
