package io.snaproll.api.http;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.Socket;
import io.snaproll.api.http.DirectSocket.SharedBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Netty's epoll handler, with a {@link DirectSocket} around each channel. Owned by its loop. */
final class DirectIoHandler implements IoHandler {
  final SharedBuffer socketBuffer = SharedBuffer.allocate();
  final SharedBuffer plaintextBuffer = SharedBuffer.allocate();

  private final IoHandler delegate;
  private final Map<Object, DirectSocket> socketsByHandle = new HashMap<>();

  DirectIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  @Nullable DirectSocket findSocket(Channel channel) {
    DirectSocket socket = socketsByHandle.get(channel.unsafe());
    return socket != null && socket.tryAttach(channel) ? socket : null;
  }

  void removeSocket(IoHandle handle) {
    socketsByHandle.remove(handle);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (!(handle instanceof EpollIoHandle epoll && epoll.fd() instanceof Socket descriptor)) {
      return delegate.register(handle);
    }
    DirectSocket socket = new DirectSocket(epoll, descriptor, this);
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
