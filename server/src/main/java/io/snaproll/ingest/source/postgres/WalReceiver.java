package io.snaproll.ingest.source.postgres;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.snaproll.ingest.source.SourceStoppedException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;

/**
 * The thread that reads a replication connection into a bounded queue. It answers the server while
 * the consumer is busy, so a slow commit does not cost the connection.
 *
 * <p>pgJDBC's {@code PGReplicationStream} is not used: it continues after a read timeout, even one
 * in the middle of a message, and it repeats the acknowledged LSN (see {@link #sendStatus}).
 */
final class WalReceiver implements AutoCloseable {
  static final byte KEEPALIVE = 'k';
  static final int DATA_HEADER_BYTES = 25;

  private static final int QUEUE_BYTES = 8 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 64;
  private static final int KEEPALIVE_REPLY_OFFSET = 17;
  private static final int SEND_TIME_OFFSET = 17;
  private static final int STATUS_BYTES = 34;
  private static final long STATUS_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final byte[] END_OF_STREAM = {};

  private final Session session;
  private final CopyDual copy;
  private final CopyReader reader;
  private final @Nullable ReadPacer pacer;
  private final Thread thread;
  private final BlockingQueue<byte[]> queue = new LinkedBlockingQueue<>();
  private final Semaphore freeBytes = new Semaphore(QUEUE_BYTES);
  private final AtomicLong unsentAcknowledgement = new AtomicLong();
  private volatile @Nullable Exception failure;

  /** Only the consumer uses this. */
  private final ArrayDeque<byte[]> drainedMessages = new ArrayDeque<>();

  /** Takes over {@code session}; {@code command} is a START_REPLICATION. */
  WalReceiver(Session session, String command, String threadName, @Nullable ReadPacer pacer)
      throws SQLException {
    this.pacer = pacer;
    this.session = session;
    copy = session.getCopyManager().copyDual(command);
    reader = session.createReader(copy);
    thread = Thread.ofPlatform().daemon().name(threadName).start(this::receiveMessages);
  }

  /** Returns the next message of the replication protocol, or null after the timeout. */
  @Nullable ByteBuffer pollMessage(long timeoutMillis) throws IOException {
    if (drainedMessages.isEmpty()) {
      try {
        byte[] first = queue.poll(timeoutMillis, MILLISECONDS);
        if (first == null) {
          return null;
        }
        drainedMessages.add(first);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the log");
      }
      queue.drainTo(drainedMessages);
      freeBytes.release(drainedMessages.stream().mapToInt(WalReceiver::computeCost).sum());
    }
    if (drainedMessages.getFirst().length == 0) {
      Exception cause = failure;
      if (cause instanceof SourceStoppedException stop) {
        throw stop;
      }
      throw new IOException("the replication connection ended", cause);
    }
    return ByteBuffer.wrap(drainedMessages.removeFirst());
  }

  /** Lets the slot forget the commits that start before {@code lsn}, with the next status. */
  void acknowledge(long lsn) {
    unsentAcknowledgement.set(lsn);
  }

  private static int computeCost(byte[] message) {
    return Math.min(QUEUE_BYTES, message.length + MESSAGE_OVERHEAD_BYTES);
  }

  private void receiveMessages() {
    long receivedLsn = 0;
    long statusNanos = System.nanoTime();
    try {
      for (byte[] message = reader.readMessage(); message != null; message = reader.readMessage()) {
        receivedLsn = Math.max(receivedLsn, ByteBuffer.wrap(message).getLong(1));
        if ((message[0] == KEEPALIVE && message[KEEPALIVE_REPLY_OFFSET] != 0)
            || System.nanoTime() - statusNanos > STATUS_INTERVAL_NANOS) {
          sendStatus(receivedLsn);
          statusNanos = System.nanoTime();
        }
        while (!freeBytes.tryAcquire(computeCost(message), 1, SECONDS)) {
          sendStatus(receivedLsn);
        }
        queue.add(message);
        if (pacer != null && message[0] != KEEPALIVE) {
          pauseForBacklog(pacer, ByteBuffer.wrap(message));
        }
      }
    } catch (IOException | SQLException | InterruptedException | RuntimeException e) {
      failure = e;
    } finally {
      queue.add(END_OF_STREAM);
    }
  }

  private static void pauseForBacklog(ReadPacer pacer, ByteBuffer message)
      throws InterruptedException {
    if (message.get(DATA_HEADER_BYTES) == 'B') {
      pacer.beginTransaction(message.getLong(DATA_HEADER_BYTES + 1 + Long.BYTES));
    }
    if (pacer.shouldPause(
        message.getLong(SEND_TIME_OFFSET), NANOSECONDS.toMicros(System.nanoTime()))) {
      MICROSECONDS.sleep(ReadPacer.PAUSE_MICROS);
    }
  }

  /**
   * Ends with a status that has no flushed LSN. A server that shuts down waits until the flushed
   * LSN, or without one the received LSN, is the end of its log, and no acknowledgement is.
   */
  private void sendStatus(long receivedLsn) throws SQLException {
    long flushedLsn = unsentAcknowledgement.getAndSet(0);
    if (flushedLsn != 0) {
      writeStatus(receivedLsn, flushedLsn);
    }
    writeStatus(receivedLsn, 0);
    copy.flushCopy();
  }

  private void writeStatus(long receivedLsn, long flushedLsn) throws SQLException {
    ByteBuffer status =
        ByteBuffer.allocate(STATUS_BYTES).put((byte) 'r').putLong(receivedLsn).putLong(flushedLsn);
    copy.writeToCopy(status.array(), 0, STATUS_BYTES);
  }

  @Override
  public void close() {
    session.close();
    thread.interrupt();
  }
}
