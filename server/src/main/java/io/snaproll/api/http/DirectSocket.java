package io.snaproll.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a channel's socket without its pipeline, whose two dozen objects are rarely in
 * the processor's cache when thousands of connections take turns. Anything but a successful call is
 * left to the channel, which then meets the same end of stream, error or full buffer. Owned by the
 * channel's event loop.
 */
@SuppressWarnings("try") // Netty declares close() to throw Exception.
final class DirectSocket implements EpollIoHandle {
  /** Takes what one read returned. */
  interface Receiver {
    void receiveBytes(byte[] input);
  }

  private final EpollIoHandle channelHandle;
  private final Socket socket;
  private final MemorySegment receiveBuffer;
  private final Runnable removalListener;
  private @Nullable Receiver receiver;

  DirectSocket(
      EpollIoHandle channelHandle,
      Socket socket,
      MemorySegment receiveBuffer,
      Runnable removalListener) {
    this.channelHandle = channelHandle;
    this.socket = socket;
    this.receiveBuffer = receiveBuffer;
    this.removalListener = removalListener;
  }

  /** With null, input goes to the pipeline. */
  void setReceiver(@Nullable Receiver newReceiver) {
    receiver = newReceiver;
  }

  /** Consumes what the socket takes at once. The channel must have no unsent output. */
  void trySend(ByteBuf bytes) {
    if (!socket.isOpen() || !bytes.hasMemoryAddress()) {
      return;
    }
    try {
      bytes.skipBytes(
          socket.sendAddress(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
    } catch (IOException _) {
      // The channel's own write fails too, and closes it.
    }
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    if (receiver != null && ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN)) {
      int byteCount = tryReceive();
      if (byteCount > 0) {
        byte[] bytes = new byte[byteCount];
        MemorySegment.copy(receiveBuffer, ValueLayout.JAVA_BYTE, 0, bytes, 0, byteCount);
        receiver.receiveBytes(bytes);
        return;
      }
    }
    channelHandle.handle(registration, event);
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
    removalListener.run();
    channelHandle.unregistered();
  }

  @Override
  public void close() throws Exception {
    channelHandle.close();
  }

  private int tryReceive() {
    try {
      return socket.isOpen()
          ? socket.recvAddress(receiveBuffer.address(), 0, (int) receiveBuffer.byteSize())
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
