package io.snaproll.acceptance.s3;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** A loopback port that forwards to another, like a load balancer that can fail over. */
final class SwitchableEndpoint implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 512, InetAddress.getLoopbackAddress());
  private final List<Socket> clients = new ArrayList<>();
  private int targetPort;

  SwitchableEndpoint() throws IOException {
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Closes the open connections, and forwards new ones to {@code port}. */
  synchronized void switchTarget(int port) throws IOException {
    targetPort = port;
    for (Socket client : clients) {
      client.close();
    }
    clients.clear();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    switchTarget(targetPort);
  }

  private void acceptConnections() {
    try {
      while (true) {
        connectToTarget(listener.accept());
      }
    } catch (IOException _) {
      // The listener or the target was closed.
    }
  }

  private synchronized void connectToTarget(Socket client) throws IOException {
    clients.add(client);
    Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
    Thread.startVirtualThread(() -> forwardBytes(client, server));
    Thread.startVirtualThread(() -> forwardBytes(server, client));
  }

  private static void forwardBytes(Socket sender, Socket receiver) {
    try (receiver) {
      receiver.setTcpNoDelay(true);
      sender.getInputStream().transferTo(receiver.getOutputStream());
    } catch (IOException _) {
      // One end closed; closing the receiver propagates that to the other.
    }
  }
}
