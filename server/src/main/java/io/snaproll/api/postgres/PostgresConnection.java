package io.snaproll.api.postgres;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.snaproll.access.Caller;
import io.snaproll.access.RequestOwners;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.cluster.ConnectionLimiter;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.sql.Session;
import io.snaproll.sql.error.SqlException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the messages of an authenticated connection to its {@link CommandProcessor}. It stops
 * reading while messages wait, and produces no output until the previous has left, so a client that
 * pipelines or reads slowly holds a bounded amount of memory. Runs on the connection's event loop.
 */
final class PostgresConnection extends ChannelInboundHandlerAdapter
    implements ConnectionLimiter.Client {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresConnection.class);
  private static final int MAX_MESSAGE_BYTES = 256 * 1024;
  private static final int MAX_STEPS_PER_TURN = 64;
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  /** A frame keeps its type byte and its length. A CopyData of any size becomes several. */
  private static final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    private int remainingCopyBytes;

    FrameDecoder() {
      super(MAX_MESSAGE_BYTES, 1, Integer.BYTES, -Integer.BYTES, 0);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input)
        throws Exception {
      int start = input.readerIndex();
      if (remainingCopyBytes == 0
          && input.readableBytes() >= HEADER_BYTES
          && input.getByte(start) == 'd'
          && input.getInt(start + 1) > Integer.BYTES) {
        remainingCopyBytes = input.skipBytes(1).readInt() - Integer.BYTES;
      }
      if (remainingCopyBytes == 0) {
        return super.decode(context, input);
      }
      int byteCount = Math.min(remainingCopyBytes, input.readableBytes());
      remainingCopyBytes -= byteCount;
      ByteBuf frame = context.alloc().buffer(HEADER_BYTES + byteCount);
      return frame.writeByte('d').writeInt(Integer.BYTES + byteCount).writeBytes(input, byteCount);
    }

    int getBufferedByteCount() {
      return actualReadableBytes();
    }
  }

  private final PostgresContext settings;
  private final FrameDecoder frameDecoder = new FrameDecoder();
  private final RequestContext inputContext;
  private final String token;
  private final Caller caller;
  private final int ownerHash;
  private final CommandProcessor processor;
  private final MessageWriter writer = MessageWriter.getForCurrentThread();
  private final Queue<ByteBuf> backlog = new ArrayDeque<>(8);
  private @Nullable Future<?> timer;
  private boolean isSuspended;
  private boolean isSending;
  private long sendStartNanos;
  private long backlogBytes;
  private long reservedInputBytes;
  private long lastTurnNanos = System.nanoTime();
  private boolean isClosed;

  /** Throws the refusal of an invalid token, or of a role that may not query. */
  PostgresConnection(PostgresContext settings, String token, int connectionId) {
    this.settings = settings;
    this.token = token;
    caller = authenticate();
    ownerHash = RequestOwners.computeHash(caller, connectionId);
    String owner = RequestOwners.formatName(caller, connectionId);
    inputContext = settings.sql().createContext(MemoryPool.REQUESTS, owner);
    processor = new CommandProcessor(settings, caller, owner);
  }

  Session getSession() {
    return processor.session();
  }

  LengthFieldBasedFrameDecoder getFrameDecoder() {
    return frameDecoder;
  }

  /** Any thread may call it. */
  void cancelStatement() {
    settings.eventLoop().execute(processor.session()::cancelStatement);
  }

  static void close(ChannelHandlerContext context) {
    var _ = context.close();
  }

  static void closeAfterFailure(ChannelHandlerContext context, Throwable cause) {
    // A failed TLS handshake arrives as the cause of a DecoderException.
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.warn("Closing a PostgreSQL connection", cause);
    }
    close(context);
  }

  @Override
  public ConnectionLimiter.Activity getActivity() {
    return new ConnectionLimiter.Activity(
        caller.getPrincipal().hashCode(), !isSuspended, lastTurnNanos);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    long millis = processor.session().getMaintenanceIntervalMillis();
    timer =
        context
            .executor()
            .scheduleWithFixedDelay(() -> maintain(context), millis, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    isClosed = true;
    requireNonNull(timer).cancel(false);
    backlog.forEach(ByteBuf::release);
    backlog.clear();
    processor.close();
    inputContext.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    backlog.add((ByteBuf) message);
    backlogBytes += ((ByteBuf) message).readableBytes() + MESSAGE_OVERHEAD_BYTES;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    process(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException && cause.getCause() == null) {
      terminate(
          context,
          MessageReader.createError(
              "a message's length is not from 4 to " + MAX_MESSAGE_BYTES + " bytes"));
    } else {
      closeAfterFailure(context, cause);
    }
  }

  private Caller authenticate() {
    TokenAuthenticator tokens = settings.tokens();
    return tokens == null ? Caller.LOCAL : tokens.authenticate(token);
  }

  private void maintain(ChannelHandlerContext context) {
    processor.session().maintain();
    try {
      authenticate();
    } catch (RequestException e) {
      terminate(context, SqlException.from(e));
    }
    if (isSending && System.nanoTime() - sendStartNanos > settings.timeout().toNanos()) {
      close(context);
    }
  }

  private void process(ChannelHandlerContext context) {
    if (!isSuspended && !isClosed && !settings.quota().hasQuota(ownerHash)) {
      isSuspended = true;
      Runnable deferred =
          () -> {
            isSuspended = false;
            processWithinQuota(context);
          };
      settings.quota().deferTask(ownerHash, deferred);
    }
    processWithinQuota(context);
  }

  private void processWithinQuota(ChannelHandlerContext context) {
    if (!isSuspended && !isClosed) {
      lastTurnNanos = System.nanoTime();
      try {
        authenticate();
        takeTurn(context);
      } catch (RuntimeException e) {
        terminate(context, SqlException.from(e));
      }
      settings.quota().recordUsage(ownerHash, System.nanoTime() - lastTurnNanos);
    }
    if (!isClosed) {
      reserveInput(context);
    }
    if (context.channel().config().isAutoRead() != backlog.isEmpty()) {
      context.channel().config().setAutoRead(backlog.isEmpty());
    }
  }

  private void reserveInput(ChannelHandlerContext context) {
    long inputBytes =
        frameDecoder.getBufferedByteCount() + backlogBytes + processor.getObjectByteCount();
    try {
      if (inputBytes > reservedInputBytes) {
        inputContext.reserve(inputBytes - reservedInputBytes);
      } else if (inputBytes < reservedInputBytes) {
        inputContext.release(reservedInputBytes - inputBytes);
      }
      reservedInputBytes = inputBytes;
    } catch (RequestException e) {
      terminate(context, SqlException.from(e));
    }
  }

  /** Works until it must wait, has a chunk to send, or should let other connections run. */
  private void takeTurn(ChannelHandlerContext context) {
    for (int i = 0;
        i < MAX_STEPS_PER_TURN && hasWork() && processor.findAwaited() == null && !writer.isFull();
        i++) {
      if (processor.isBusy()) {
        processor.resume();
        continue;
      }
      ByteBuf message = backlog.remove();
      backlogBytes -= message.readableBytes() + MESSAGE_OVERHEAD_BYTES;
      try {
        char type = (char) message.readUnsignedByte();
        if (type == 'X') {
          isClosed = true;
          break;
        }
        processor.handleMessage(type, new MessageReader(message.skipBytes(Integer.BYTES)));
      } finally {
        message.release();
      }
    }
    ChannelFuture sent =
        writer.isEmpty()
            ? context.newSucceededFuture()
            : context.writeAndFlush(writer.drain(context.alloc()));
    if (isClosed) {
      close(context);
    } else if (!sent.isSuccess() || hasWork()) {
      suspend(context, sent);
    }
  }

  private boolean hasWork() {
    return processor.isBusy() || !backlog.isEmpty();
  }

  /** A scheduled task, unlike a submitted one, lets the event loop serve its other connections. */
  private void suspend(ChannelHandlerContext context, ChannelFuture sent) {
    isSuspended = true;
    isSending = true;
    sendStartNanos = System.nanoTime();
    Runnable resumption =
        () -> {
          isSuspended = false;
          process(context);
        };
    sent.addListener(
        _ -> {
          isSending = false;
          CompletableFuture<?> awaited = processor.findAwaited();
          if (!sent.isSuccess()) {
            close(context);
          } else if (awaited != null) {
            var _ = awaited.whenCompleteAsync((_, _) -> resumption.run(), settings.eventLoop());
          } else {
            var _ = context.executor().schedule(resumption, 0, TimeUnit.NANOSECONDS);
          }
        });
  }

  private void terminate(ChannelHandlerContext context, SqlException error) {
    isClosed = true;
    writer.writeError(error, true);
    var _ = context.writeAndFlush(writer.drain(context.alloc()));
    close(context);
  }
}
