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

  /** The events of a page with a {@code sampleIndex} of at least 0 are reported. */
  record Page(int sampleIndex, String token, String body) {}

  /** A report of no sample has an empty event. The counts are those of the whole process. */
  record Report(
      int sampleIndex,
      long timeMillis,
      String event,
      String failure,
      long openCount,
      long eventCount) {}

  @Option(names = "--url", required = true)
  private URI url = URI.create("");

  @Option(names = "--report-port", required = true)
  private int reportPort;

  private final Semaphore openingPermits = new Semaphore(MAX_OPENING_COUNT);
  private final LongAdder openCount = new LongAdder();
  private final LongAdder eventCount = new LongAdder();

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
        Receiver receiver = new Receiver(ApiClient.JSON.readValue(line, Page.class), reports);
        openingPermits.acquire();
        bootstrap
            .clone()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            tls.newHandler(channel.alloc(), url.getHost(), url.getPort()),
                            new HttpClientCodec(),
                            receiver);
                  }
                })
            .connect(url.getHost(), url.getPort())
            .addListener(
                connection -> {
                  if (!connection.isSuccess()) {
                    receiver.sendReport("", "cannot connect: " + connection.cause());
                  }
                });
      }
    }
    return 0;
  }

  /** One subscription. Owned by its event loop. */
  private final class Receiver extends SimpleChannelInboundHandler<HttpObject> {
    private final Page page;
    private final PrintWriter reports;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private int status;
    private long snapshotId = -1;

    Receiver(Page page, PrintWriter reports) {
      this.page = page;
      this.reports = reports;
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
          .set("Authorization", "Bearer " + page.token())
          .setInt("Content-Length", request.content().readableBytes());
      var _ = context.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpResponse response) {
        status = response.status().code();
      } else if (message instanceof HttpContent chunk && status != 200) {
        sendReport("", "status " + status + ": " + chunk.content().toString(UTF_8));
      } else if (message instanceof HttpContent chunk) {
        input =
            ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
                context.alloc(), input, chunk.content().retain());
        readEvents();
      }
    }

    private void readEvents() {
      String text = input.toString(UTF_8);
      int start = 0;
      for (int end = text.indexOf("\n\n"); end >= 0; end = text.indexOf("\n\n", start)) {
        if (text.charAt(start) != ':') {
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
      long eventId =
          event.startsWith("id: ") ? Long.parseLong(event, 4, event.indexOf('\n'), 10) : -1;
      if (eventId <= snapshotId) {
        sendReport("", "after snapshot " + snapshotId + " it got: " + event);
        return;
      }
      boolean isFirst = snapshotId < 0;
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
    public void channelInactive(ChannelHandlerContext context) {
      sendReport("", "its connection was closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      sendReport("", cause.toString());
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
                  eventCount.sum())));
    }
  }
}
