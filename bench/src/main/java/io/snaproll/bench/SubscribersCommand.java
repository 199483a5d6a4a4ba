package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One process of the subscribers of a {@link SubscriptionLoad}, which sends it a {@link Page} for
 * each subscription and gets {@link Report}s. It ends with that connection.
 */
@Command(name = "subscribers", hidden = true)
final class SubscribersCommand implements Callable<Integer> {
  private static final int MAX_OPENING_COUNT = 32;
  private static final int THREAD_COUNT = 2;
  private static final long MAX_RECONNECT_DELAY_MILLIS = 1_000;

  /** The events of a page with a {@code sampleIndex} of at least 0 are reported. */
  record Page(int sampleIndex, String token, String body) {}

  /** A report of no sample has an empty event. The counts are those of the whole process. */
  record Report(
      int sampleIndex,
      long timeMillis,
      String event,
      String failure,
      long openCount,
      long eventCount,
      long reconnectCount) {}

  @Option(names = "--url", required = true)
  private URI url = URI.create("");

  @Option(names = "--report-port", required = true)
  private int reportPort;

  private final Semaphore openingPermits = new Semaphore(MAX_OPENING_COUNT);
  private final LongAdder openCount = new LongAdder();
  private final LongAdder eventCount = new LongAdder();
  private final LongAdder reconnectCount = new LongAdder();

  @Override
  public Integer call() throws IOException, InterruptedException {
    SslContext tls = Credentials.readEnvironment(System.getenv()).http1Context();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(new MultiThreadIoEventLoopGroup(THREAD_COUNT, NioIoHandler.newFactory()))
            .channel(NioSocketChannel.class);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), reportPort)) {
      PrintWriter reports = new PrintWriter(socket.getOutputStream(), true, UTF_8);
      var pages = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      for (String line = pages.readLine(); line != null; line = pages.readLine()) {
        openingPermits.acquire();
        new Receiver(bootstrap, tls, ApiClient.JSON.readValue(line, Page.class), reports, -1)
            .connect();
      }
    }
    return 0;
  }

  /**
   * One connection of a subscription, which opens the next when it ends. Owned by its event loop.
   */
  private final class Receiver extends SimpleChannelInboundHandler<HttpObject> {
    private final Bootstrap bootstrap;
    private final SslContext tls;
    private final Page page;
    private final PrintWriter reports;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private int status;
    private long snapshotId;
    private boolean hasEvent;

    Receiver(Bootstrap bootstrap, SslContext tls, Page page, PrintWriter reports, long snapshotId) {
      this.bootstrap = bootstrap;
      this.tls = tls;
      this.page = page;
      this.reports = reports;
      this.snapshotId = snapshotId;
    }

    void connect() {
      Channel channel =
          bootstrap
              .clone()
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                      opened
                          .pipeline()
                          .addLast(
                              tls.newHandler(opened.alloc(), url.getHost(), url.getPort()),
                              new HttpClientCodec(),
                              Receiver.this);
                    }
                  })
              .connect(url.getHost(), url.getPort())
              .channel();
      channel.closeFuture().addListener(_ -> scheduleReconnect());
    }

    private void scheduleReconnect() {
      input.release();
      reconnectCount.increment();
      Receiver next = new Receiver(bootstrap, tls, page, reports, snapshotId);
      long delayMillis = ThreadLocalRandom.current().nextLong(MAX_RECONNECT_DELAY_MILLIS);
      var _ =
          bootstrap.config().group().schedule(next::connect, delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      FullHttpRequest request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.POST,
              "/v1/queries",
              Unpooled.copiedBuffer(page.body(), UTF_8));
      request
          .headers()
          .set("Host", url.getAuthority())
          .set("Accept", "text/event-stream")
          .set("Last-Event-ID", Math.max(0, snapshotId))
          .set("Authorization", "Bearer " + page.token())
          .setInt("Content-Length", request.content().readableBytes());
      var _ = context.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpResponse response) {
        status = response.status().code();
      } else if (message instanceof HttpContent chunk && status == 200) {
        input =
            ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
                context.alloc(), input, chunk.content().retain());
        readEvents();
      } else if (message instanceof HttpContent chunk && status != 429 && status < 500) {
        sendReport("", "status " + status + ": " + chunk.content().toString(UTF_8));
      }
      if (message instanceof LastHttpContent) {
        var _ = context.close();
      }
    }

    private void readEvents() {
      String text = input.toString(UTF_8);
      int start = 0;
      for (int end = text.indexOf("\n\n"); end >= 0; end = text.indexOf("\n\n", start)) {
        if (text.startsWith("id: ", start)) {
          handleEvent(text.substring(start, end));
        }
        start = end + 2;
      }
      // The pages have only ASCII.
      if (!input.skipBytes(start).isReadable()) {
        input.release();
        input = Unpooled.EMPTY_BUFFER;
      }
    }

    private void handleEvent(String event) {
      long eventId = Long.parseLong(event, "id: ".length(), event.indexOf('\n'), 10);
      if (eventId < snapshotId + (hasEvent ? 1 : 0)) {
        sendReport("", "after snapshot " + snapshotId + " it got: " + event);
        return;
      }
      boolean isFirst = snapshotId < 0;
      hasEvent = true;
      snapshotId = eventId;
      eventCount.increment();
      if (isFirst) {
        openCount.increment();
        openingPermits.release();
      }
      if (isFirst || page.sampleIndex() >= 0) {
        sendReport(page.sampleIndex() >= 0 ? event.substring(event.indexOf('{')) : "", "");
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
        sendReport("", cause.toString());
      }
      var _ = context.close();
    }

    void sendReport(String event, String failure) {
      reports.println(
          ApiClient.JSON.writeValueAsString(
              new Report(
                  page.sampleIndex(),
                  System.currentTimeMillis(),
                  event,
                  failure,
                  openCount.sum(),
                  eventCount.sum(),
                  reconnectCount.sum())));
    }
  }
}
