package io.snaproll.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.node.TestNode;
import io.snaproll.query.coordinate.ManualEnvironment;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.WorkLimits;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExchangeTest {
  private int chunkCount;
  private int abortCount;

  @Test
  void formatsAChunkOnlyAfterThePreviousOneWasWritten(@TempDir Path directory) throws Exception {
    try (TestNode node = new TestNode(directory, 60_000)) {
      Environment environment = new ManualEnvironment();
      NodeMetrics metrics = new NodeMetrics(node.getNode(), directory, new PrometheusRegistry());
      ApiRouter router =
          new ApiRouter(node.getNode(), metrics, new SameOriginAuthenticator("localhost"));
      EmbeddedChannel channel = new EmbeddedChannel();
      Exchange exchange =
          new BlockedExchange(
              new IdleConnection(
                  new HttpConnection.Services(
                      router,
                      environment,
                      new FairExecutor(environment, Runnable::run, 1),
                      Duration.ofMinutes(1)),
                  EventLoopState.start(channel.eventLoop(), environment)));

      exchange.sendResponse(
          ApiResponse.ofStream("text/csv", _ -> ++chunkCount < 100, WorkLimits.NONE));
      for (int expectedCount = 0; expectedCount < 3; expectedCount++) {
        channel.runPendingTasks();
        assertThat(chunkCount).isEqualTo(expectedCount);
        exchange.continueSending();
      }

      channel.runPendingTasks();
      exchange.abortExchange();
      exchange.continueSending();
      channel.runPendingTasks();
      assertThat(chunkCount).isEqualTo(3);
      assertThat(abortCount).isEqualTo(1);
    }
  }

  /** No write leaves until the test continues it. */
  private final class BlockedExchange extends Exchange {
    BlockedExchange(HttpConnection connection) {
      super(connection, new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
    }

    @Override
    void writeInterimResponse(HttpResponseStatus status) {}

    @Override
    boolean writeResponse(ApiResponse response, int contentLength) {
      return false;
    }

    @Override
    boolean writeChunk(ByteBuf chunk) {
      return false;
    }

    @Override
    void handleCompletion() {
      throw new AssertionError("a truncated response was reported as complete");
    }

    @Override
    void handleAbort() {
      abortCount++;
    }
  }

  private static final class IdleConnection extends HttpConnection {
    IdleConnection(Services services, EventLoopState eventLoop) {
      super(services, eventLoop);
    }

    @Override
    boolean isAnswering() {
      return false;
    }

    @Override
    boolean hasIncompleteHead() {
      return false;
    }

    @Override
    void checkStalls() {}

    @Override
    void resumeProcessing() {}
  }
}
