package io.snaproll.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * TCP proxies between every ordered pair of nodes, so that traffic can be blocked by direction.
 *
 * <p>Each node advertises a host name, and each node's JVM has its own hosts file, which maps the
 * other names to loopback addresses that only this node uses. The address on which a connection
 * arrives therefore identifies both ends. A blocked direction stalls, as TCP does when packets are
 * dropped: neither end sees an error, and the bytes arrive after healing.
 */
public final class ProxiedNetwork implements AutoCloseable {
  private record Direction(int senderIndex, int receiverIndex) {}

  private final int nodeCount;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
  private final LongAdder forwardedByteCount = new LongAdder();

  ProxiedNetwork(int nodeCount, PortRange ports) {
    this.nodeCount = nodeCount;
    for (int source = 0; source < nodeCount; source++) {
      for (int target = 0; target < nodeCount; target++) {
        if (source != target) {
          startProxy(source, target, ports.getHttpPort(target));
          startProxy(source, target, ports.getHttpPort(target) + 1);
        }
      }
    }
  }

  static String getHostName(int nodeIndex) {
    return "node-" + nodeIndex + ".localhost";
  }

  /** Writes the hosts file of node {@code source} and returns the JVM option that selects it. */
  String writeHostsFile(int source, Path directory) {
    List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost " + getHostName(source)));
    for (int target = 0; target < nodeCount; target++) {
      if (target != source) {
        lines.add(getProxyAddress(source, target) + " " + getHostName(target));
      }
    }
    try {
      return "-Djdk.net.hosts.file=" + Files.write(directory.resolve("hosts-" + source), lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Blocks the bytes that the node receives from, or sends to, every other node. */
  public void isolateNode(int nodeIndex, boolean blocksInbound, boolean blocksOutbound) {
    if (nodeCount > 1 && forwardedByteCount.sum() == 0) {
      throw new IllegalStateException(
          "no traffic passed the proxies, so a partition has no effect");
    }
    for (int peerIndex = 0; peerIndex < nodeCount; peerIndex++) {
      if (blocksInbound) {
        blockedDirections.add(new Direction(peerIndex, nodeIndex));
      }
      if (blocksOutbound) {
        blockedDirections.add(new Direction(nodeIndex, peerIndex));
      }
    }
  }

  /** Blocks both directions between two nodes, which still reach all others. */
  public void cutLink(int firstIndex, int secondIndex) {
    blockedDirections.add(new Direction(firstIndex, secondIndex));
    blockedDirections.add(new Direction(secondIndex, firstIndex));
  }

  public void healPartition() {
    blockedDirections.clear();
  }

  private static String getProxyAddress(int source, int target) {
    return "127.1.%d.%d".formatted(source + 1, target + 1);
  }

  private void startProxy(int source, int target, int port) {
    try {
      ServerSocket listener =
          new ServerSocket(port, 128, InetAddress.ofLiteral(getProxyAddress(source, target)));
      listeners.add(listener);
      Thread.startVirtualThread(() -> acceptConnections(listener, source, target));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections(ServerSocket listener, int source, int target) {
    try {
      while (true) {
        Socket downstream = listener.accept();
        Thread.startVirtualThread(() -> proxyConnection(downstream, source, target));
      }
    } catch (IOException _) {
      // close() closed the listener.
    }
  }

  private void proxyConnection(Socket downstream, int source, int target) {
    try (downstream;
        Socket upstream = new Socket(InetAddress.getLoopbackAddress(), downstream.getLocalPort())) {
      Thread.startVirtualThread(
          () -> forwardBytes(upstream, downstream, new Direction(target, source)));
      forwardBytes(downstream, upstream, new Direction(source, target));
    } catch (IOException _) {
      // The target is down; the source sees its connection close.
    }
  }

  private void forwardBytes(Socket sender, Socket receiver, Direction direction) {
    byte[] buffer = new byte[64 * 1024];
    try (receiver) {
      receiver.setTcpNoDelay(true);
      while (true) {
        int length = sender.getInputStream().read(buffer);
        while (blockedDirections.contains(direction)) {
          Waiting.sleepMillis(10);
        }
        if (length < 0) {
          return;
        }
        receiver.getOutputStream().write(buffer, 0, length);
        forwardedByteCount.add(length);
      }
    } catch (IOException _) {
      // One end closed; closing the receiver propagates that to the other.
    }
  }

  @Override
  public void close() {
    healPartition();
    try {
      for (ServerSocket listener : listeners) {
        listener.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
