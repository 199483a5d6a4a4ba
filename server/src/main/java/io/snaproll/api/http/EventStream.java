package io.snaproll.api.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.snaproll.common.RequestException;
import io.snaproll.query.push.PageVersion;
import io.snaproll.query.push.Subscriber;
import io.snaproll.runtime.MemoryAccount;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The body of one subscription. It holds one unsent event, which a newer one replaces, so a slow
 * client skips versions; that event and the one in the socket are reserved. A refresher's thread
 * offers events, and the connection's event loop writes them.
 */
final class EventStream implements ApiResponse.PushedStream, Subscriber {
  private final MemoryAccount.Reservation reservation;
  private final Runnable tokenCheck;
  private int maxEventBytes;

  // Guarded by this.
  private byte @Nullable [] unsentEvent;
  private boolean hasEnded;
  private @Nullable Runnable writer;
  private @Nullable Executor writerExecutor;

  /**
   * Throws the refusal of {@code reservation}.
   *
   * @param tokenCheck throws once the caller's token is no longer valid
   */
  EventStream(
      PageVersion firstVersion, MemoryAccount.Reservation reservation, Runnable tokenCheck) {
    this.reservation = reservation;
    this.tokenCheck = tokenCheck;
    reserveEvent(firstVersion.event());
    unsentEvent = firstVersion.event();
  }

  @Override
  public void offerVersion(PageVersion version) {
    try {
      reserveEvent(version.event());
      setEvent(version.event(), false);
    } catch (RequestException e) {
      endWithError(e);
    }
  }

  @Override
  public synchronized void offerHeartbeat(long snapshotId, long stalenessMillis) {
    if (unsentEvent == null) {
      setEvent(EventEncoder.encodeHeartbeat(snapshotId, stalenessMillis), false);
    }
  }

  @Override
  public void endWithError(RequestException error) {
    setEvent(EventEncoder.encodeError(error), true);
  }

  @Override
  public synchronized void awaitChunk(Executor executor, Runnable chunkWriter) {
    writer = chunkWriter;
    writerExecutor = executor;
    wakeWriter();
  }

  @Override
  public boolean writeChunk(ByteBuf target) {
    try {
      tokenCheck.run();
    } catch (RequestException e) {
      endWithError(e);
    }
    synchronized (this) {
      target.writeBytes(requireNonNull(unsentEvent));
      unsentEvent = null;
      return !hasEnded;
    }
  }

  private void reserveEvent(byte[] event) {
    if (event.length > maxEventBytes) {
      reservation.reserve(2L * (event.length - maxEventBytes));
      maxEventBytes = event.length;
    }
  }

  private synchronized void setEvent(byte[] event, boolean isLast) {
    if (!hasEnded) {
      unsentEvent = event;
      hasEnded = isLast;
      wakeWriter();
    }
  }

  private void wakeWriter() {
    Runnable waiting = writer;
    if (waiting != null && unsentEvent != null) {
      writer = null;
      requireNonNull(writerExecutor).execute(waiting);
    }
  }
}
