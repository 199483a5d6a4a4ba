package io.snaproll.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import io.snaproll.query.coordinate.ManualEnvironment;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseSenderTest {
  private final List<ChannelPromise> writes = new ArrayList<>();
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(
                ChannelHandlerContext context, Object message, ChannelPromise promise) {
              ReferenceCountUtil.release(message);
              writes.add(promise);
            }
          },
          new ChannelInboundHandlerAdapter());
  private int chunkCount;

  @Test
  void formatsAChunkOnlyAfterThePreviousOneWasWritten() {
    Environment environment = new ManualEnvironment();
    RequestContext context =
        new RequestContext(environment, new MemoryAccount(1 << 30), MemoryPool.QUERIES, "owner");
    ChannelFuture sent =
        new ResponseSender(new FairExecutor(environment, Runnable::run, 1))
            .send(
                channel.pipeline().lastContext(),
                ApiResponse.ofStream("text/csv", _ -> ++chunkCount < 100, context),
                ResponseSender.Framing.CHUNKED,
                false,
                () -> context);
    channel.runPendingTasks();
    assertThat(chunkCount).isEqualTo(1);

    writes.getLast().setSuccess();
    channel.runPendingTasks();
    assertThat(chunkCount).isEqualTo(2);

    writes.getLast().setFailure(new IOException("the client disconnected"));
    channel.runPendingTasks();
    assertThat(chunkCount).isEqualTo(2);
    assertThat(sent.cause()).isInstanceOf(IOException.class);
  }
}
