package io.snaproll.api.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.snaproll.access.TlsContext;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.Session;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  /** The token names the caller, there is one database, and a client is told the time zone. */
  private static final Set<String> IGNORED_PARAMETERS = Set.of("user", "database", "timezone");

  private static final Pattern OPTION =
      Pattern.compile("\\s*+(?:-c\\s*+|--)([\\w.]++)=([^\\s\\\\]*+)\\s*+");

  private final PostgresContext settings;
  private final MessageWriter writer = MessageWriter.getForCurrentThread();
  private final Set<Integer> answeredRequests = new HashSet<>();
  private final Map<String, String> options = new LinkedHashMap<>();
  private @Nullable Future<?> timeout;
  private boolean awaitsPassword;
  private boolean isClosing;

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
    int lengthOffset = awaitsPassword ? 1 : 0;
    if (isClosing) {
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
        SqlException error = SqlException.from(e);
        settings.refusalRecorder().accept(error.state().errorCode());
        writer.writeError(error, true);
        flush(context);
        close(context);
      }
    }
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
        awaitsPassword = true;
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
      } else if (name.equals("options")) {
        readOptions(value);
      } else if (!IGNORED_PARAMETERS.contains(Ascii.toLowerCase(name))) {
        options.put(Ascii.toLowerCase(name), value);
      }
    }
    if (version != PROTOCOL_VERSION || !extensions.isEmpty()) {
      writer.begin('v').writeInt(PROTOCOL_VERSION).writeInt(extensions.size());
      extensions.forEach(writer::writeString);
      writer.end();
    }
  }

  private void readOptions(String text) {
    Matcher matcher = OPTION.matcher(text);
    for (int index = 0; index < text.length(); index = matcher.end()) {
      if (!matcher.region(index, text.length()).lookingAt()) {
        throw SqlState.INVALID_PARAMETER_VALUE.createError(
            "options=" + ValueText.quote(text) + " is not a list of -c NAME=VALUE");
      }
      options.put(Ascii.toLowerCase(matcher.group(1)), matcher.group(2));
    }
  }

  private void startSession(ChannelHandlerContext context, String password) {
    PostgresConnection connection =
        new PostgresConnection(settings, password, options, context.channel().id().hashCode());
    writer.begin('R').writeInt(AUTHENTICATION_OK).end();
    Session.getReportedParameters().forEach(writer::writeParameterStatus);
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
    isClosing = true;
    PostgresConnection.close(context);
  }
}
