package io.snaproll.node.process;

import io.snaproll.access.TlsContext;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.api.http.HttpServer;
import io.snaproll.api.http.RequestMetrics;
import io.snaproll.api.postgres.CancelKeys;
import io.snaproll.api.postgres.PostgresContext;
import io.snaproll.sql.SqlService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Serves the PostgreSQL protocol on the event loops of the HTTP server. */
public final class PostgresListener {
  /** The distance from the HTTP port. */
  static final int PORT_OFFSET = 2;

  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  private PostgresListener() {}

  /** Returns the port. The listener is drained and closed with {@code server}. */
  public static int start(
      HttpServer server,
      SqlService sql,
      RequestMetrics metrics,
      InetSocketAddress address,
      @Nullable TokenAuthenticator tokens,
      @Nullable TlsContext tls,
      Duration timeout)
      throws IOException {
    CancelKeys cancelKeys = new CancelKeys();
    return server.addListener(
        address,
        (channel, eventLoop) ->
            new PostgresContext(
                    sql,
                    cancelKeys,
                    tokens,
                    tls,
                    timeout,
                    eventLoop.executor(),
                    eventLoop.quota(),
                    eventLoop::shouldRefuseQuery,
                    metrics::recordQuery,
                    metrics::recordQueryRefusal)
                .initialize(channel));
  }
}
