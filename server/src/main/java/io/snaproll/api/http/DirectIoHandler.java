package io.snaproll.api.http;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.Socket;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Netty's epoll handler, with a {@link DirectSocket} around each channel. Owned by its loop. */
final class DirectIoHandler implements IoHandler {
  private final IoHandler delegate;
  private final Map<Object, DirectSocket> socketsByHandle = new HashMap<>();
  private final MemorySegment receiveBuffer =
      Arena.ofAuto().allocate(SimpleRequestParser.MAX_REQUEST_BYTES);

  DirectIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  @Nullable DirectSocket findSocket(Channel channel) {
    return socketsByHandle.get(channel.unsafe());
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (!(handle instanceof EpollIoHandle epoll && epoll.fd() instanceof Socket descriptor)) {
      return delegate.register(handle);
    }
    DirectSocket socket =
        new DirectSocket(epoll, descriptor, receiveBuffer, () -> socketsByHandle.remove(handle));
    IoRegistration registration = delegate.register(socket);
    socketsByHandle.put(handle, socket);
    return registration;
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }
}
