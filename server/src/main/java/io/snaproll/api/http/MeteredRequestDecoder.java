package io.snaproll.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import java.util.List;

/**
 * Decodes requests, and charges the memory account for input that no request answers for yet: a
 * long head, and pipelined requests that wait. Runs on the connection's event loop.
 */
final class MeteredRequestDecoder extends HttpRequestDecoder {
  private static final int REQUEST_LINE_OVERHEAD_BYTES = 32;
  private static final int MAX_HEADER_BYTES = 16 * 1024;
  private static final int MAX_CHUNK_BYTES = 64 * 1024;
  private static final int MESSAGE_OVERHEAD_BYTES = 256;
  private static final int UNCHARGED_BYTES = 8 * 1024;

  private final MemoryAccount.Reservation reservation;
  private long reservedBytes;
  private int lastReadBytes;
  private long undecodedBytes;

  /** Netty's line buffer never shrinks. */
  private long maxUndecodedBytes;

  MeteredRequestDecoder(MemoryAccount memory) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpServer.MAX_URL_BYTES + REQUEST_LINE_OVERHEAD_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES));
    reservation = memory.openReservation(MemoryPool.REQUESTS, MeteredRequestDecoder.class);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
    lastReadBytes = ((ByteBuf) input).readableBytes();
    undecodedBytes += lastReadBytes;
    super.channelRead(context, input);
    maxUndecodedBytes = Math.max(maxUndecodedBytes, undecodedBytes);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    super.decode(context, input, messages);
    if (!messages.isEmpty()) {
      undecodedBytes = 0;
      if (messages.getFirst() instanceof HttpRequest request) {
        maxUndecodedBytes = Math.max(maxUndecodedBytes, request.uri().length());
      }
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    reservation.close();
    super.handlerRemoved0(context);
  }

  /** Returns false if the account has no memory for the connection's input. */
  boolean tryUpdateReservation(int waitingMessageCount) {
    long waitingBytes =
        waitingMessageCount == 0
            ? 0
            : lastReadBytes + (long) waitingMessageCount * MESSAGE_OVERHEAD_BYTES;
    long neededBytes =
        Math.max(0, undecodedBytes + maxUndecodedBytes + waitingBytes - UNCHARGED_BYTES);
    if (neededBytes < reservedBytes) {
      reservation.release(reservedBytes - neededBytes);
    } else if (neededBytes > reservedBytes
        && !reservation.tryReserve(neededBytes - reservedBytes)) {
      return false;
    }
    reservedBytes = neededBytes;
    return true;
  }
}
