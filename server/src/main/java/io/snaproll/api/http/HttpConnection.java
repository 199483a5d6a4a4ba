package io.snaproll.api.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.snaproll.access.Caller;
import io.snaproll.cluster.ConnectionLimiter;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a connection has in every version of HTTP: a timer for stalls, a reservation for its
 * buffers, and the activity by which a shutdown and the connection limit judge it. Runs on the
 * connection's event loop.
 */
abstract class HttpConnection extends ChannelInboundHandlerAdapter
    implements ConnectionLimiter.Client {
  static final int TICKS_PER_STALL_TIMEOUT = 6;

  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_IDLE_TICK_COUNT = 20 * TICKS_PER_STALL_TIMEOUT;

  /** What all connections of a server share. */
  record Services(
      ApiRouter router,
      Environment environment,
      FairExecutor streamExecutor,
      Duration stallTimeout) {}

  final Services services;
  final EventLoopState eventLoop;

  @SuppressWarnings("NullAway.Init")
  ChannelHandlerContext context;

  private @Nullable Future<?> timer;
  private int id;
  private @Nullable Caller lastCaller;
  private long lastRequestNanos = System.nanoTime();
  private int idleTickCount;
  private int stalledHeadTickCount;
  private boolean countedAsActive;
  private MemoryAccount.@Nullable Reservation bufferReservation;
  private long reservedBytes;

  HttpConnection(Services services, EventLoopState eventLoop) {
    this.services = services;
    this.eventLoop = eventLoop;
  }

  /** Returns whether a complete request awaits the end of its response. Any thread calls it. */
  abstract boolean isAnswering();

  /** Returns whether the connection waits for the rest of a request's head. */
  abstract boolean hasIncompleteHead();

  /** Calls {@link Exchange#checkStall} for each open request. */
  abstract void checkStalls();

  /** Continues after an exchange has advanced outside a read. */
  abstract void resumeProcessing();

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) {
    context = addedContext;
    id = context.channel().id().hashCode();
    long tickNanos = getTickInterval().toNanos();
    timer =
        context
            .executor()
            .scheduleWithFixedDelay(this::handleTick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext unused) {
    if (timer != null) {
      timer.cancel(false);
    }
    setActive(false);
    tryReserveBuffers(0, this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
    // A failed TLS handshake arrives as the cause of a DecoderException.
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.warn("Closing an HTTP connection", cause);
    }
    closeChannel();
  }

  @Override
  public ConnectionLimiter.@Nullable Activity getActivity() {
    Caller caller = lastCaller;
    return caller == null
        ? null
        : new ConnectionLimiter.Activity(
            caller.getPrincipal().hashCode(), !isAnswering(), lastRequestNanos);
  }

  final int getId() {
    return id;
  }

  final @Nullable Caller getLastCaller() {
    return lastCaller;
  }

  final void recordCaller(Caller caller) {
    lastCaller = caller;
  }

  final void recordRequest(long timeNanos) {
    lastRequestNanos = timeNanos;
    idleTickCount = 0;
  }

  final void recordInput() {
    stalledHeadTickCount = 0;
  }

  /**
   * Returns whether the kernel has sent new data since the last tick. A send buffer of megabytes
   * becomes writable only after a third has drained, which can take a slow reader minutes.
   */
  final boolean hasSocketProgress() {
    if (!(context.channel() instanceof EpollSocketChannel channel) || !channel.isOpen()) {
      return false;
    }
    EpollTcpInfo statistics = channel.tcpInfo();
    return statistics.retransmits() == 0
        && statistics.lastDataSent() < getTickInterval().toMillis();
  }

  /** Sets whether a shutdown waits for this connection. */
  final void setActive(boolean isActive) {
    if (countedAsActive != isActive) {
      countedAsActive = isActive;
      eventLoop.activeRequestCount().addAndGet(isActive ? 1 : -1);
    }
  }

  /**
   * Sets the reservation for buffers that belong to no request; returns false if the account has no
   * memory. The first {@code owner} is charged until {@code byteCount} returns to 0.
   */
  final boolean tryReserveBuffers(long byteCount, Object owner) {
    if (byteCount == reservedBytes) {
      return true;
    }
    if (bufferReservation == null || reservedBytes == 0) {
      bufferReservation = services.router().getMemory().openReservation(MemoryPool.REQUESTS, owner);
    }
    if (byteCount < reservedBytes) {
      bufferReservation.release(reservedBytes - byteCount);
    } else if (!bufferReservation.tryReserve(byteCount - reservedBytes)) {
      return false;
    }
    reservedBytes = byteCount;
    return true;
  }

  void closeChannel() {
    var _ = context.close();
  }

  private Duration getTickInterval() {
    return services.stallTimeout().dividedBy(TICKS_PER_STALL_TIMEOUT);
  }

  private void handleTick() {
    checkStalls();
    idleTickCount = countedAsActive ? 0 : idleTickCount + 1;
    stalledHeadTickCount = hasIncompleteHead() ? stalledHeadTickCount + 1 : 0;
    if (idleTickCount > MAX_IDLE_TICK_COUNT || stalledHeadTickCount > TICKS_PER_STALL_TIMEOUT) {
      closeChannel();
    }
  }
}
