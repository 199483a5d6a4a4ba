package io.snaproll.bench;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * One event loop's keep-alive connections to one node. Requests wait in arrival order when none has
 * capacity. Every submitted request gets exactly one callback. Owned by the event loop.
 */
final class ConnectionPool {
  private static final long QUEUE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

  /** A tile request and the receiver of its outcome. */
  interface Request {
    long getDueNanos();

    /** Called once, when the request is written. */
    TileQuery createQuery();

    void handleResponse(TileResponse response);

    /** The request timed out or lost its connection. */
    void handleFailure();
  }

  private final Bootstrap bootstrap;
  private final URI nodeUrl;
  private final RunMonitor monitor;
  private final int size;
  private final TileServer server;
  private final List<TileConnection> connections = new ArrayList<>();
  private final ArrayDeque<TileConnection> availableConnections = new ArrayDeque<>();
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
  private int activeCount;
  private int sentRequestCount;

  ConnectionPool(
      Bootstrap bootstrap, TileServer server, URI nodeUrl, int size, RunMonitor monitor) {
    this.bootstrap =
        bootstrap
            .clone()
            .remoteAddress(new InetSocketAddress(nodeUrl.getHost(), nodeUrl.getPort()));
    this.nodeUrl = nodeUrl;
    this.monitor = monitor;
    this.size = size;
    this.server = server;
  }

  boolean isReachable() {
    return activeCount > 0;
  }

  boolean isFullyConnected() {
    return activeCount == size;
  }

  /** The requests that wait for a connection or for their response. */
  int getOpenRequestCount() {
    return waitingRequests.size() + sentRequestCount;
  }

  void submit(Request request) {
    TileConnection connection = availableConnections.pollLast();
    waitingRequests.add(request);
    if (connection != null) {
      offerCapacity(connection);
    }
  }

  /** Sends waiting requests over {@code connection}, which must not be listed as available. */
  void offerCapacity(TileConnection connection) {
    while (connection.hasCapacity()) {
      Request request = waitingRequests.poll();
      if (request == null) {
        availableConnections.addLast(connection);
        return;
      }
      sentRequestCount++;
      connection.sendRequest(request);
    }
  }

  /** Makes {@code connection} the last choice for the next request. */
  void rotateConnection(TileConnection connection) {
    if (availableConnections.removeLastOccurrence(connection)) {
      availableConnections.addFirst(connection);
    }
  }

  void addConnection(TileConnection connection) {
    activeCount++;
    offerCapacity(connection);
  }

  void removeConnection(TileConnection connection) {
    activeCount--;
    availableConnections.remove(connection);
  }

  void completeRequest(Request request, TileResponse response) {
    sentRequestCount--;
    try {
      request.handleResponse(response);
    } catch (RuntimeException e) {
      // Netty's HTTP/2 codec would only log it.
      monitor.reportFailure(e);
    }
  }

  void failRequest(Request request) {
    sentRequestCount--;
    request.handleFailure();
  }

  /** Fails the run, unless {@code cause} only means that a connection is lost. */
  void reportException(Throwable cause) {
    if (cause.getCause() instanceof SSLException failure) {
      monitor.reportFailure("TLS with " + nodeUrl + " failed: " + failure.getMessage());
    } else if (!(cause instanceof IOException)) {
      monitor.reportFailure(
          cause instanceof RuntimeException failure ? failure : new IllegalStateException(cause));
    }
  }

  /** Fails overdue requests and opens missing connections, gradually to spare the accept queue. */
  void maintain(long nowNanos) {
    while (!waitingRequests.isEmpty()
        && nowNanos - waitingRequests.element().getDueNanos() > QUEUE_TIMEOUT_NANOS) {
      waitingRequests.remove().handleFailure();
    }
    connections.forEach(
        connection -> connection.expireRequests(nowNanos - RESPONSE_TIMEOUT.toNanos()));
    connections.removeIf(connection -> !connection.getChannel().isOpen());
    int targetCount = Math.min(size, activeCount + (isReachable() ? 32 : 1));
    while (connections.size() < targetCount) {
      TileConnection connection = server.createConnection(nodeUrl, this);
      connection.setChannel(
          bootstrap.clone().handler(createInitializer(connection)).connect().channel());
      connections.add(connection);
    }
  }

  private ChannelInitializer<Channel> createInitializer(TileConnection connection) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (nodeUrl.getScheme().equals("https")) {
          SslContext tls = server.getTlsContext();
          channel
              .pipeline()
              .addLast(tls.newHandler(channel.alloc(), nodeUrl.getHost(), nodeUrl.getPort()));
        }
        channel.pipeline().addLast(connection);
      }
    };
  }
}
