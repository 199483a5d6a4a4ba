package io.snaproll.api.postgres;

import io.netty.channel.Channel;
import io.snaproll.access.TlsContext;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.common.ErrorCode;
import io.snaproll.runtime.EventLoopQuota;
import io.snaproll.sql.SqlService;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node gives to a connection.
 *
 * @param tokens null if callers need no password
 * @param tls null if the node has no certificate; otherwise every client must use it
 * @param timeout for the start-up, and for a send that makes no progress
 * @param eventLoop the connection's event loop
 * @param isOverloaded whether that event loop should refuse a query now
 * @param answerRecorder takes the nanoseconds until a SELECT had its result
 */
public record PostgresContext(
    SqlService sql,
    CancelKeys cancelKeys,
    @Nullable TokenAuthenticator tokens,
    @Nullable TlsContext tls,
    Duration timeout,
    Executor eventLoop,
    EventLoopQuota quota,
    BooleanSupplier isOverloaded,
    LongConsumer answerRecorder,
    Consumer<ErrorCode> refusalRecorder) {

  /** Serves the PostgreSQL protocol on a new connection. */
  public void initialize(Channel channel) {
    channel.pipeline().addLast(new StartupHandler(this));
  }
}
