package io.snaproll.api.postgres;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.snaproll.access.TlsContext;
import io.snaproll.sql.Session;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Negotiates TLS, reads the start-up message and the password, and then gives the channel to a
 * {@link PostgresConnection}. The first bytes of HTTP or TLS read as a length far above the limit,
 * so a browser's request ends the connection. Runs on the connection's event loop.
 */
final class StartupHandler extends ByteToMessageDecoder {
  private static final int MAX_MESSAGE_BYTES = 16 * 1024;
  private static final int PROTOCOL_VERSION = 3 << Short.SIZE;
  private static final int CANCEL_REQUEST = 80_877_102;
  private static final int SSL_REQUEST = 80_877_103;
  private static final int GSS_ENCRYPTION_REQUEST = 80_877_104;
  private static final int AUTHENTICATION_OK = 0;
  private static final int CLEARTEXT_PASSWORD = 3;
  private static final String EXTENSION_PREFIX = "_pq_.";

  private enum State {
    AWAITING_STARTUP,
    AWAITING_PASSWORD,
    /** An engine resolves the time zone. */
    APPLYING_OPTIONS,
    CLOSING
  }

  private final PostgresContext settings;
  private final MessageWriter writer = MessageWriter.getForCurrentThread();
  private final Set<Integer> answeredRequests = new HashSet<>();
  private final StartupOptions options = new StartupOptions();
  private @Nullable Future<?> timeout;
  private State state = State.AWAITING_STARTUP;

  StartupHandler(PostgresContext settings) {
    this.settings = settings;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable closure = () -> PostgresConnection.close(context);
    timeout =
        context.executor().schedule(closure, settings.timeout().toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    requireNonNull(timeout).cancel(false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    PostgresConnection.closeAfterFailure(context, cause);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (state == State.APPLYING_OPTIONS) {
      if (input.readableBytes() > MAX_MESSAGE_BYTES) {
        close(context);
      }
      return;
    }
    boolean awaitsPassword = state == State.AWAITING_PASSWORD;
    int lengthOffset = awaitsPassword ? 1 : 0;
    if (state == State.CLOSING) {
      input.skipBytes(input.readableBytes());
    }
    if (input.readableBytes() < lengthOffset + Integer.BYTES) {
      return;
    }
    int length = input.getInt(input.readerIndex() + lengthOffset);
    if (length < Integer.BYTES
        || length > MAX_MESSAGE_BYTES
        || (awaitsPassword && input.getByte(input.readerIndex()) != 'p')) {
      close(context);
    } else if (input.readableBytes() >= lengthOffset + length) {
      MessageReader message =
          new MessageReader(
              input.skipBytes(lengthOffset + Integer.BYTES).readSlice(length - Integer.BYTES));
      try {
        if (awaitsPassword) {
          startSession(context, message.readString());
        } else {
          handleFirstMessage(context, message, input.isReadable());
        }
      } catch (RuntimeException e) {
        refuseConnection(context, e);
      }
    }
  }

  private void refuseConnection(ChannelHandlerContext context, Throwable failure) {
    SqlException error = SqlException.from(failure);
    settings.refusalRecorder().accept(error.state().errorCode());
    writer.writeError(error, true);
    flush(context);
    close(context);
  }

  private void handleFirstMessage(
      ChannelHandlerContext context, MessageReader message, boolean hasMoreInput) {
    int code = message.readInt();
    TlsContext tls = settings.tls();
    if (code == CANCEL_REQUEST) {
      settings
          .cancelKeys()
          .runAction(
              ((long) message.readInt() << Integer.SIZE)
                  | Integer.toUnsignedLong(message.readInt()));
      close(context);
    } else if (code == SSL_REQUEST || code == GSS_ENCRYPTION_REQUEST) {
      // Bytes that came before the handshake must not pass for encrypted ones.
      if (hasMoreInput || !answeredRequests.add(code)) {
        throw MessageReader.createError("a request for encryption is repeated or followed by data");
      }
      boolean startsTls = code == SSL_REQUEST && tls != null;
      var _ = context.writeAndFlush(context.alloc().ioBuffer(1).writeByte(startsTls ? 'S' : 'N'));
      if (startsTls) {
        requireNonNull(tls).secure(context.channel());
      }
    } else if (code >>> Short.SIZE != PROTOCOL_VERSION >>> Short.SIZE) {
      throw SqlException.unsupported("protocol version " + (code >>> Short.SIZE));
    } else if (tls != null && !answeredRequests.contains(SSL_REQUEST)) {
      throw SqlState.INVALID_AUTHORIZATION.createError(
          "this node requires TLS; connect with sslmode=verify-full");
    } else {
      readParameters(message, code);
      if (settings.tokens() == null) {
        startSession(context, "");
      } else {
        state = State.AWAITING_PASSWORD;
        writer.begin('R').writeInt(CLEARTEXT_PASSWORD).end();
        flush(context);
      }
    }
  }

  private void readParameters(MessageReader message, int version) {
    List<String> extensions = new ArrayList<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      String value = message.readString();
      if (name.startsWith(EXTENSION_PREFIX)) {
        extensions.add(name);
      } else {
        options.addParameter(name, value);
      }
    }
    if (version != PROTOCOL_VERSION || !extensions.isEmpty()) {
      writer.begin('v').writeInt(PROTOCOL_VERSION).writeInt(extensions.size());
      extensions.forEach(writer::writeString);
      writer.end();
    }
  }

  private void startSession(ChannelHandlerContext context, String password) {
    PostgresConnection connection =
        new PostgresConnection(settings, password, context.channel().id().hashCode());
    state = State.APPLYING_OPTIONS;
    CompletableFuture<?> assignments =
        connection.getSession().applyStartupOptions(options.getAssignments());
    if (!assignments.isDone()) {
      // Other connections use the writer meanwhile.
      flush(context);
      var _ = context.channel().closeFuture().addListener(_ -> connection.cancelStatement());
    }
    var _ =
        assignments.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                refuseConnection(context, failure);
              } else if (context.channel().isActive()) {
                acceptConnection(context, connection);
              }
            });
  }

  private void acceptConnection(ChannelHandlerContext context, PostgresConnection connection) {
    writer.begin('R').writeInt(AUTHENTICATION_OK).end();
    connection.getSession().reportChangedParameters(writer::writeParameterStatus);
    long cancelKey =
        settings.cancelKeys().registerAction(context.channel(), connection::cancelStatement);
    writer.begin('K').writeLong(cancelKey).end();
    writer.writeReadyForQuery(Session.Status.IDLE);
    flush(context);
    context.pipeline().addLast(connection.getFrameDecoder(), connection).remove(this);
  }

  private void flush(ChannelHandlerContext context) {
    var _ = context.writeAndFlush(writer.drain(context.alloc()));
  }

  private void close(ChannelHandlerContext context) {
    state = State.CLOSING;
    PostgresConnection.close(context);
  }
}
