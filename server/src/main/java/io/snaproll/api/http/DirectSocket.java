package io.snaproll.api.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundInvoker;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a channel's socket without its pipeline, whose two dozen objects are rarely in
 * the processor's cache when thousands of connections take turns. Anything but a successful call is
 * left to the channel, which then meets the same end of stream, error or full buffer. Owned by the
 * channel's event loop.
 */
@SuppressWarnings("try") // Netty declares close() to throw Exception.
final class DirectSocket implements EpollIoHandle {
  private static final int TLS_HEADER_BYTES = 5;
  private static final byte TLS_APPLICATION_DATA = 23;
  private static final int MAX_DIRECT_PLAINTEXT_BYTES = 128 * 1024;

  /** For the headers and tags of the records, and the engine's own messages. */
  private static final int MAX_TLS_OVERHEAD_BYTES = 16 * 1024;

  /** Takes the plaintext of one read. */
  interface Receiver {
    /** Returns false to pass {@code input} to the pipeline. */
    boolean tryReceive(byte[] input);
  }

  /** Native memory that the sockets of one event loop use within a call. */
  record SharedBuffer(ByteBuffer bytes, long address) {
    static SharedBuffer allocate() {
      ByteBuffer bytes =
          ByteBuffer.allocateDirect(MAX_DIRECT_PLAINTEXT_BYTES + MAX_TLS_OVERHEAD_BYTES);
      return new SharedBuffer(bytes, MemorySegment.ofBuffer(bytes).address());
    }
  }

  private final EpollIoHandle channelHandle;
  private final Socket socket;
  private final DirectIoHandler ioHandler;
  private @Nullable Channel channel;
  private @Nullable SSLEngine engine;
  private @Nullable ChannelOutboundBuffer channelOutput;
  private @Nullable Receiver receiver;

  DirectSocket(EpollIoHandle channelHandle, Socket socket, DirectIoHandler ioHandler) {
    this.channelHandle = channelHandle;
    this.socket = socket;
    this.ioHandler = ioHandler;
  }

  /**
   * Returns whether the socket can be used. With TLS that needs BoringSSL, whose engine holds any
   * partial record itself, so that the pipeline's handler has no input to overtake.
   */
  boolean tryAttach(Channel ownChannel) {
    channel = ownChannel;
    channelOutput = ownChannel.unsafe().outboundBuffer();
    SslHandler tlsHandler = ownChannel.pipeline().get(SslHandler.class);
    engine = tlsHandler == null ? null : tlsHandler.engine();
    return engine == null || engine instanceof ReferenceCountedOpenSslEngine;
  }

  /** With null, input goes to the pipeline. */
  void setReceiver(@Nullable Receiver newReceiver) {
    receiver = newReceiver;
  }

  /** Like {@link Channel#writeAndFlush}, but returns null if the socket has taken all at once. */
  @Nullable ChannelFuture writeBytes(ByteBuf bytes) {
    if (!socket.isOpen()
        || !bytes.hasMemoryAddress()
        || requireNonNull(channelOutput).totalPendingWriteBytes() > 0) {
      return getPipeline().writeAndFlush(bytes);
    }
    if (engine != null) {
      return writeRecords(engine, bytes);
    }
    bytes.skipBytes(trySend(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
    if (bytes.isReadable()) {
      return getPipeline().writeAndFlush(bytes);
    }
    bytes.release();
    return null;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    boolean isDirect = receiver != null && ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
    int byteCount = isDirect ? tryReceive() : 0;
    if (byteCount <= 0) {
      channelHandle.handle(registration, event);
      return;
    }
    ByteBuffer input = ioHandler.socketBuffer.bytes().clear().limit(byteCount);
    if (engine == null) {
      deliverPlaintext(input);
    } else if (byteCount > TLS_HEADER_BYTES
        && input.get(0) == TLS_APPLICATION_DATA
        && input.getChar(TLS_HEADER_BYTES - Character.BYTES) == byteCount - TLS_HEADER_BYTES) {
      readRecord(engine, input);
    } else {
      getPipeline().fireChannelRead(Unpooled.copiedBuffer(input)).fireChannelReadComplete();
    }
  }

  @Override
  public Socket fd() {
    return socket;
  }

  @Override
  public void registered() {
    channelHandle.registered();
  }

  @Override
  public void unregistered() {
    ioHandler.removeSocket(channelHandle);
    channelHandle.unregistered();
  }

  @Override
  public void close() throws Exception {
    channelHandle.close();
  }

  private void readRecord(SSLEngine tlsEngine, ByteBuffer record) {
    ByteBuffer plaintext = ioHandler.plaintextBuffer.bytes().clear();
    try {
      checkConsumed(tlsEngine.unwrap(record, plaintext), record);
    } catch (SSLException e) {
      getPipeline().fireExceptionCaught(e);
      return;
    }
    if (plaintext.flip().hasRemaining()) {
      deliverPlaintext(plaintext);
    }
  }

  private void deliverPlaintext(ByteBuffer plaintext) {
    byte[] bytes = new byte[plaintext.remaining()];
    plaintext.get(bytes);
    if (!requireNonNull(receiver).tryReceive(bytes)) {
      ChannelInboundInvoker source = engine == null ? getPipeline() : getPipeline().firstContext();
      source.fireChannelRead(Unpooled.wrappedBuffer(bytes)).fireChannelReadComplete();
    }
  }

  private @Nullable ChannelFuture writeRecords(SSLEngine tlsEngine, ByteBuf bytes) {
    if (bytes.readableBytes() > MAX_DIRECT_PLAINTEXT_BYTES) {
      return getPipeline().writeAndFlush(bytes);
    }
    ByteBuffer record = ioHandler.socketBuffer.bytes().clear();
    try {
      ByteBuffer plaintext = bytes.nioBuffer();
      SSLEngineResult result = tlsEngine.wrap(plaintext, record);
      // A call produces one record, or only the engine's own messages, such as session tickets.
      while (plaintext.hasRemaining() && result.bytesProduced() > 0) {
        result = tlsEngine.wrap(plaintext, record);
      }
      checkConsumed(result, plaintext);
    } catch (SSLException e) {
      return getPipeline().newFailedFuture(e);
    } finally {
      bytes.release();
    }
    record.flip().position(trySend(ioHandler.socketBuffer.address(), 0, record.limit()));
    return record.hasRemaining()
        ? getPipeline().firstContext().writeAndFlush(Unpooled.copiedBuffer(record))
        : null;
  }

  /** The peer's close_notify also fails this check, which closes the connection. */
  private static void checkConsumed(SSLEngineResult result, ByteBuffer source) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK || source.hasRemaining()) {
      throw new SSLException("the TLS engine returned " + result);
    }
  }

  private ChannelPipeline getPipeline() {
    return requireNonNull(channel).pipeline();
  }

  private int tryReceive() {
    try {
      long address = ioHandler.socketBuffer.address();
      return socket.isOpen()
          ? socket.recvAddress(address, 0, SimpleRequestParser.MAX_REQUEST_BYTES)
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  private int trySend(long address, int startIndex, int endIndex) {
    try {
      return socket.sendAddress(address, startIndex, endIndex);
    } catch (IOException _) {
      return 0;
    }
  }
}
