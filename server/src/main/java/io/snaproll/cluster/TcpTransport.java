package io.snaproll.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.RateLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.snaproll.access.PeerTls;
import io.snaproll.lake.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Length-prefixed messages over one-way TCP connections that open on demand. A connection starts
 * with the TLS handshake if the node has a secret, then a signature that no web browser can send,
 * then a greeting that names the lake and the sender. Nodes talk if they share a feature level. A
 * message is dropped when its connection is down or its send buffer is full, so a slow peer cannot
 * exhaust this node's memory.
 */
public final class TcpTransport implements Transport, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TcpTransport.class);
  private static final long SIGNATURE = Longs.fromByteArray("\0snaprol".getBytes(US_ASCII));
  private static final int MAX_FRAME_BYTES = 1 << 30;
  private static final WriteBufferWaterMark SEND_BUFFER_LIMITS =
      new WriteBufferWaterMark(16 << 20, 32 << 20);
  private static final long RECONNECT_DELAY_MILLIS = 50;
  private static final int FLUSH_BATCH_SIZE = 64;

  /** Anyone can reach the port, and a misconfigured peer reconnects 20 times a second. */
  private static final RateLimiter WARNING_LIMITER = RateLimiter.create(1);

  record Greeting(String lakeId, Member sender) implements Message {}

  private record Route(String host, int port, boolean bulk) {}

  private final String lakeId;
  private final Member self;
  private final @Nullable PeerTls tls;
  private final EventLoopGroup eventLoops;
  private final MessageDispatcher dispatcher = new MessageDispatcher();
  private final Map<Route, ChannelFuture> connections = new ConcurrentHashMap<>();

  /**
   * Listens on {@code address} at the cluster port of {@code self}, in plain text if {@code tls} is
   * null.
   */
  public TcpTransport(
      String lakeId, Member self, InetAddress address, @Nullable PeerTls tls, int threadCount)
      throws IOException {
    this.lakeId = lakeId;
    this.self = self;
    this.tls = tls;
    eventLoops = Sockets.createEventLoops("cluster-io", threadCount);
    Sockets.listen(eventLoops, eventLoops, address, self.clusterPort(), this::initializeReceiver);
  }

  @Override
  public void send(Member recipient, Message message) {
    if (recipient.host().equals(self.host()) && recipient.port() == self.port()) {
      dispatcher.dispatch(self, message);
      return;
    }
    Route route =
        new Route(recipient.host(), recipient.clusterPort(), message.usesBulkConnection());
    ChannelFuture connection = connections.computeIfAbsent(route, this::connect);
    if (connection.isDone()) {
      write(connection.channel(), message);
    } else {
      connection.addListener(_ -> write(connection.channel(), message));
    }
  }

  @Override
  public <M extends Message> void register(
      Class<M> type, Executor executor, BiConsumer<Member, M> handler) {
    dispatcher.register(type, executor, handler);
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private ChannelFuture connect(Route route) {
    ChannelFuture connection =
        Sockets.connect(eventLoops, route.host(), route.port(), this::initializeSender);
    connection.addListener(
        _ -> {
          if (connection.isSuccess()) {
            connection.channel().closeFuture().addListener(_ -> scheduleRemoval(route, connection));
          } else {
            // A channel that got no file descriptor never completes its close future.
            scheduleRemoval(route, connection);
          }
        });
    return connection;
  }

  private void scheduleRemoval(Route route, ChannelFuture connection) {
    if (!eventLoops.isShuttingDown()) {
      Runnable removal = () -> connections.remove(route, connection);
      var _ = eventLoops.schedule(removal, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void initializeReceiver(Channel channel) {
    channel.pipeline().addLast(new SignatureDecoder(), createFrameDecoder(), new Receiver());
    if (tls != null) {
      tls.inbound().secure(channel);
    }
  }

  private void initializeSender(Channel channel) {
    channel.config().setWriteBufferWaterMark(SEND_BUFFER_LIMITS);
    channel
        .pipeline()
        .addLast(new FlushConsolidationHandler(FLUSH_BATCH_SIZE, true), new ClosingHandler());
    if (tls != null) {
      tls.outbound().secure(channel);
    }
    // Queued before the connection completes, so that they precede every message.
    var _ = channel.write(Unpooled.copyLong(SIGNATURE));
    var _ = channel.write(encode(new Greeting(lakeId, self)));
  }

  private static void write(Channel channel, Message message) {
    if (channel.isActive() && channel.isWritable()) {
      try {
        var _ = channel.writeAndFlush(encode(message));
      } catch (JacksonException e) {
        // Every protocol recovers from a lost message, whereas an exception would stop the node.
        if (WARNING_LIMITER.tryAcquire()) {
          LOG.error("Dropping a {} that cannot be encoded", message.getClass().getSimpleName(), e);
        }
      }
    }
  }

  private static ByteBuf encode(Message message) {
    ByteBuf frame = ByteBufAllocator.DEFAULT.ioBuffer().writeInt(0);
    try {
      MessageDispatcher.encode(message, new ByteBufOutputStream(frame));
    } catch (JacksonException e) {
      frame.release();
      throw e;
    }
    return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
  }

  private static LengthFieldBasedFrameDecoder createFrameDecoder() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  /** Passes on nothing, and buffers nothing, from a client of another protocol. */
  private static final class SignatureDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() < Long.BYTES) {
        return;
      }
      if (input.readLong() == SIGNATURE && context.channel().isOpen()) {
        context.pipeline().remove(this);
      } else {
        input.skipBytes(input.readableBytes());
        throw new DecoderException("the peer is not a node, or only it has a --secret-file");
      }
    }
  }

  /** Closes a connection after any error; the protocols above recover by retrying. */
  private static class ClosingHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      throw new IllegalStateException("the peer sent data on a one-way connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException) && WARNING_LIMITER.tryAcquire()) {
        LOG.atWarn()
            .addKeyValue("address", context.channel().remoteAddress())
            .addKeyValue("error", Throwables.getRootCause(cause))
            .log("Closing a link with a peer");
      }
      var _ = context.close();
    }
  }

  private final class Receiver extends ClosingHandler {
    private @Nullable Member sender;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (sender != null) {
        dispatcher.dispatchEncoded(sender, new ByteBufInputStream(frame));
      } else if (context.channel().isOpen()) {
        Greeting greeting = MessageDispatcher.decode(new ByteBufInputStream(frame), Greeting.class);
        if (!greeting.sender().featureLevels().overlaps(self.featureLevels())
            || !greeting.lakeId().equals(lakeId)) {
          throw new IllegalStateException(
              "the peer is of another lake, or shares no feature level: " + greeting);
        }
        sender = greeting.sender();
        ConnectionLimiter.PROCESS.removeChannel(context.channel());
      }
    }
  }
}
