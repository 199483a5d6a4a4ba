package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.snaproll.cluster.Message;
import io.snaproll.cluster.MessageDispatcher;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Member;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;

/**
 * Delivers messages in their wire form to whichever process has the recipient's port by then. It
 * delays, reorders, loses and duplicates them, and cuts links in one direction at a time.
 */
final class SimulatedNetwork {
  private static final long REGION_DELAY_MICROS = 40 * MILLISECOND;

  private record Link(String sourceHost, String targetHost) {}

  private final Scheduler scheduler;
  private final Scenario scenario;
  private final Map<Integer, Endpoint> endpointsByPort = new HashMap<>();
  private final Map<Link, Long> cutEndMicrosByLink = new HashMap<>();
  private final Multiset<String> messageCountsByNodeId = HashMultiset.create();
  private final Multiset<String> shardReadCountsByRecipientId = HashMultiset.create();
  private BiPredicate<String, Integer> dropFilter = (_, _) -> false;
  private long bulkDelayMicros;
  private ToLongFunction<String> queueDelayMicros = _ -> 0;

  SimulatedNetwork(Scheduler scheduler, Scenario scenario) {
    this.scheduler = scheduler;
    this.scenario = scenario;
  }

  Transport connect(Member member, SimulatedProcess process) {
    Endpoint endpoint = new Endpoint(member, process.createExecutor("network", 2));
    endpointsByPort.put(member.port(), endpoint);
    return endpoint;
  }

  void cutLink(String sourceHost, String targetHost, long endMicros) {
    cutEndMicrosByLink.merge(new Link(sourceHost, targetHost), endMicros, Math::max);
  }

  /** Drops each message whose type name and encoded size satisfy {@code dropFilter}. */
  void setDropFilter(BiPredicate<String, Integer> dropFilter) {
    this.dropFilter = dropFilter;
  }

  /** Models a queue on every bulk connection. */
  void setBulkDelayMicros(long bulkDelayMicros) {
    this.bulkDelayMicros = bulkDelayMicros;
  }

  /** Models a queue of received messages on each node, whose id the function takes. */
  void setQueueDelayMicros(ToLongFunction<String> queueDelayMicros) {
    this.queueDelayMicros = queueDelayMicros;
  }

  /** Returns how many requests for remote shards were sent. */
  long getShardReadCount() {
    return shardReadCountsByRecipientId.size();
  }

  int getShardReadCount(String recipientId) {
    return shardReadCountsByRecipientId.count(recipientId);
  }

  /** Returns how many messages {@code nodeId} has sent, or been sent, over the network. */
  int getMessageCount(String nodeId) {
    return messageCountsByNodeId.count(nodeId);
  }

  private void transmit(Member sender, Member recipient, byte[] encoded) {
    double faultRate = scenario.getFaultRate(scenario.messageFaultRate(), scheduler);
    Link link = new Link(sender.host(), recipient.host());
    if (cutEndMicrosByLink.getOrDefault(link, 0L) > scheduler.getNowMicros()
        || scheduler.drawChance(faultRate)) {
      return;
    }
    long delayMicros =
        scheduler.drawChance(faultRate)
            ? scheduler.drawDuration(10 * MILLISECOND, 15 * SECOND)
            : scheduler.random().nextLong(50, scenario.networkLatencyMicros());
    delayMicros += queueDelayMicros.applyAsLong(recipient.nodeId());
    scheduler.schedule(
        delayMicros + (sender.region().equals(recipient.region()) ? 0 : REGION_DELAY_MICROS),
        () -> endpointsByPort.get(recipient.port()).receive(sender, encoded));
    if (scheduler.drawChance(faultRate)) {
      transmit(sender, recipient, encoded);
    }
  }

  private final class Endpoint implements Transport {
    private final Member self;
    private final Executor networkExecutor;
    private final MessageDispatcher dispatcher = new MessageDispatcher();

    Endpoint(Member self, Executor networkExecutor) {
      this.self = self;
      this.networkExecutor = networkExecutor;
    }

    @Override
    public void send(Member recipient, Message message) {
      String type = message.getClass().getSimpleName();
      if (type.equals("ReadShards")) {
        shardReadCountsByRecipientId.add(recipient.nodeId());
      } else if (type.equals("RegenerateChunks")) {
        scheduler.count(Coverage.REGENERATION);
        scheduler.trace("%s sends %s to %s", self.nodeId(), message, recipient.nodeId());
      } else if (type.equals("BuildSums")) {
        scheduler.count(Coverage.TAG_BUILT_IN_BULK);
        scheduler.trace("%s sends %s to %s", self.nodeId(), message, recipient.nodeId());
      }
      if (recipient.equals(self)) {
        dispatcher.dispatch(self, message);
        return;
      }
      ByteArrayOutputStream output = new ByteArrayOutputStream(256);
      MessageDispatcher.encode(message, output);
      byte[] encoded = output.toByteArray();
      scheduler.addToTraceHash(Arrays.hashCode(encoded));
      messageCountsByNodeId.add(self.nodeId());
      messageCountsByNodeId.add(recipient.nodeId());
      if (!dropFilter.test(type, encoded.length)) {
        if (bulkDelayMicros > 0 && message.usesBulkConnection()) {
          scheduler.schedule(bulkDelayMicros, () -> transmit(self, recipient, encoded));
        } else {
          transmit(self, recipient, encoded);
        }
      }
    }

    @Override
    public <M extends Message> void register(
        Class<M> type, Executor executor, BiConsumer<Member, M> handler) {
      dispatcher.register(type, executor, handler);
    }

    void receive(Member sender, byte[] encoded) {
      networkExecutor.execute(
          () -> dispatcher.dispatchEncoded(sender, new ByteArrayInputStream(encoded)));
    }
  }
}
