package io.snaproll.acceptance.source;

import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The nodes' address of a database. It leads to the active server, as a virtual IP address does,
 * and can stall or break the connections.
 */
final class DatabaseProxy implements AutoCloseable {
  private final SourceDatabase database;
  private final ServerSocket listener;
  private final Thread acceptor;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile boolean isBlocked;

  DatabaseProxy(SourceDatabase database) throws IOException {
    this.database = database;
    listener =
        new ServerSocket(
            database.getPort(SourceDatabase.REPLICA + 1), 128, InetAddress.getLoopbackAddress());
    acceptor = Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** While blocked, neither end sees an error, and the bytes arrive afterwards. */
  void setBlocked(boolean isBlocked) {
    this.isBlocked = isBlocked;
  }

  void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> proxyConnection(client));
      }
    } catch (IOException _) {
      // close() closed the listener.
    }
  }

  private void proxyConnection(Socket client) {
    sockets.add(client);
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), database.getActivePort())) {
      Thread.startVirtualThread(() -> forwardBytes(server, client));
      forwardBytes(client, server);
    } catch (IOException _) {
      // The server is down; the client sees its connection close.
    } finally {
      sockets.remove(client);
    }
  }

  private void forwardBytes(Socket sender, Socket receiver) {
    byte[] buffer = new byte[64 * 1024];
    try (receiver) {
      receiver.setTcpNoDelay(true);
      for (int length = 0; length >= 0; length = sender.getInputStream().read(buffer)) {
        while (isBlocked) {
          Waiting.sleepMillis(10);
        }
        receiver.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One end closed; closing the receiver propagates that to the other.
    }
  }

  @Override
  public void close() throws IOException {
    isBlocked = false;
    listener.close();
    // The port is free only once accept() has returned.
    Uninterruptibles.joinUninterruptibly(acceptor);
    closeConnections();
  }
}
