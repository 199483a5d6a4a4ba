package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.store.ObjectCache;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SmallFileExchangeTest {
  private static final class RecordingTransport implements Transport {
    final List<Member> recipients = new ArrayList<>();

    @Override
    public void send(Member recipient, Message message) {
      recipients.add(recipient);
    }

    @Override
    public <M extends Message> void register(
        Class<M> type, Executor executor, BiConsumer<Member, M> handler) {}
  }

  @Test
  void pushesToAllMergeNodesWithinTheBytesOfEachSecond() {
    List<Member> members =
        IntStream.range(0, 17)
            .mapToObj(i -> new Member("node" + i, i, "host", i, List.of(Member.Role.MERGE)))
            .toList();
    var membership =
        new Membership(members, List.of(), List.of(), List.of(), List.of(), null, List.of());
    ObjectCache cache = new ObjectCache(2 << 20);
    cache.addObject("key", new byte[1 << 20]);
    RecordingTransport transport = new RecordingTransport();
    AtomicLong nowMillis = new AtomicLong();
    SmallFileExchange exchange =
        new SmallFileExchange(
            nowMillis::get, transport, cache, members.getFirst(), () -> membership);

    exchange.pushFile("key");
    assertThat(transport.recipients).isEqualTo(members.subList(1, 17));
    for (int i = 0; i < 20; i++) {
      exchange.pushFile("key");
    }
    assertThat(transport.recipients).hasSize(128);
    nowMillis.set(1_000);
    exchange.pushFile("key");
    assertThat(transport.recipients).hasSize(128 + 16);
  }
}
