package io.snaproll.bench;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Forwards the cluster traffic between local nodes, and can stall all of one node's. Neither end
 * sees an error, as when packets are dropped. Each node resolves the others' names to loopback
 * addresses of its own, so a listener knows both ends of its connections. Used by the main thread.
 */
final class PartitionProxy implements AutoCloseable {
  private static final int NO_NODE = -1;
  private static final int BACKLOG = 1024;

  private final List<ServerSocket> listeners = new ArrayList<>();
  private volatile int isolatedNodeIndex = NO_NODE;
  private volatile int nodeIndexWithoutLake = NO_NODE;

  static String getHostName(int nodeIndex) {
    return "node" + (nodeIndex + 1) + ".localhost";
  }

  /** Listens for one node's outgoing connections, and returns the lines of its hosts file. */
  List<String> listenForNode(int sourceIndex, List<URI> nodeUrls) throws IOException {
    List<String> lines =
        new ArrayList<>(List.of("127.0.0.1 localhost " + getHostName(sourceIndex)));
    for (int index = 0; index < nodeUrls.size(); index++) {
      int targetIndex = index;
      if (targetIndex != sourceIndex) {
        String address = "127.2.%d.%d".formatted(sourceIndex + 1, targetIndex + 1);
        int clusterPort = nodeUrls.get(targetIndex).getPort() + 1;
        openListener(
            address,
            clusterPort,
            () -> isolatedNodeIndex == sourceIndex || isolatedNodeIndex == targetIndex);
        lines.add(address + " " + getHostName(targetIndex));
      }
    }
    return lines;
  }

  /** Listens for one node's connections to an S3 server on loopback, and returns its endpoint. */
  URI listenForLake(int nodeIndex, URI lakeUrl) throws IOException {
    String address = "127.3.0." + (nodeIndex + 1);
    openListener(address, lakeUrl.getPort(), () -> nodeIndexWithoutLake == nodeIndex);
    return URI.create("http://" + address + ":" + lakeUrl.getPort());
  }

  private void openListener(String address, int port, BooleanSupplier isStalled)
      throws IOException {
    ServerSocket listener = new ServerSocket(port, BACKLOG, InetAddress.ofLiteral(address));
    listeners.add(listener);
    Thread.ofPlatform().daemon().start(() -> acceptConnections(listener, isStalled));
  }

  /** Stalls the node's traffic with the lake as well as with the other nodes. */
  void cutOffNode(int nodeIndex) {
    isolateNode(nodeIndex);
    nodeIndexWithoutLake = nodeIndex;
  }

  void isolateNode(int nodeIndex) {
    isolatedNodeIndex = nodeIndex;
  }

  void healPartition() {
    isolatedNodeIndex = NO_NODE;
    nodeIndexWithoutLake = NO_NODE;
  }

  private static void acceptConnections(ServerSocket listener, BooleanSupplier isStalled) {
    try {
      while (true) {
        Socket source = listener.accept();
        Thread.ofPlatform().daemon().start(() -> forwardConnection(source, isStalled));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private static void forwardConnection(Socket source, BooleanSupplier isStalled) {
    try (source;
        Socket target = new Socket(InetAddress.getLoopbackAddress(), source.getLocalPort())) {
      Thread.ofPlatform().daemon().start(() -> copyBytes(target, source, isStalled));
      copyBytes(source, target, isStalled);
    } catch (IOException _) {
      // The target node is down, and the source sees its connection close.
    }
  }

  private static void copyBytes(Socket input, Socket output, BooleanSupplier isStalled) {
    try (output) {
      output.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int length = 0; length >= 0; ) {
        output.getOutputStream().write(buffer, 0, length);
        length = input.getInputStream().read(buffer);
        while (isStalled.getAsBoolean()) {
          Thread.sleep(10);
        }
      }
    } catch (IOException | InterruptedException _) {
      // Closing the output passes the failure on.
    }
  }

  @Override
  public void close() throws IOException {
    healPartition();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }
}
