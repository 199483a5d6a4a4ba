package io.snaproll.node;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Message;
import io.snaproll.lake.Member;
import io.snaproll.query.plan.Query;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * A random sample of this node's recent tiles, which a starting node fetches for its {@link
 * WarmUp}. A node with under about 4,000 queries a second offers none, since a cold node can answer
 * that many. Thread-safe.
 */
public final class QuerySample {
  private static final int QUERIES_PER_SAMPLE = 256;
  private static final int SAMPLE_COUNT = 512;
  private static final long MAX_AGE_MILLIS = 30_000;
  private static final int MAX_TEXT_LENGTH = 1_024;
  private static final long REPLY_TIMEOUT_MILLIS = 500;

  record GetQuerySample() implements Message {}

  public record SampledQueries(List<String> queryTexts, long queriesPerSecond) implements Message {
    static final SampledQueries NONE = new SampledQueries(List.of(), 0);
  }

  private record Entry(String queryText, long timeMillis) {}

  private final Cluster cluster;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final BlockingQueue<SampledQueries> replies = new LinkedBlockingQueue<>();

  QuerySample(Cluster cluster) {
    this.cluster = cluster;
    cluster
        .transport()
        .register(
            GetQuerySample.class,
            Runnable::run,
            (sender, _) -> cluster.transport().send(sender, getSample()));
    cluster
        .transport()
        .register(SampledQueries.class, Runnable::run, (_, reply) -> replies.add(reply));
  }

  public void offer(Query query) {
    if (ThreadLocalRandom.current().nextInt(QUERIES_PER_SAMPLE) == 0
        && !query.options().fixesSnapshot()
        && !query.options().csv()
        && query.text().length() <= MAX_TEXT_LENGTH) {
      add(new Entry(query.text(), cluster.environment().monotonicMillis()));
    }
  }

  /** Blocks, and returns the first sample that a node offers, or NONE. */
  public SampledQueries fetchFromPeers() throws InterruptedException {
    List<Member> peers =
        cluster.state().getMembership().members().stream().filter(cluster.peers()::isLive).toList();
    peers.forEach(peer -> cluster.transport().send(peer, new GetQuerySample()));
    for (int i = 0; i < peers.size(); i++) {
      SampledQueries reply = replies.poll(REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      if (reply == null) {
        break;
      }
      if (reply.queriesPerSecond() > 0) {
        return reply;
      }
    }
    return SampledQueries.NONE;
  }

  private synchronized void add(Entry entry) {
    entries.addLast(entry);
    if (entries.size() > SAMPLE_COUNT) {
      entries.removeFirst();
    }
  }

  private synchronized SampledQueries getSample() {
    long ageMillis =
        entries.size() < SAMPLE_COUNT
            ? Long.MAX_VALUE
            : cluster.environment().monotonicMillis() - entries.getFirst().timeMillis();
    return ageMillis > MAX_AGE_MILLIS
        ? SampledQueries.NONE
        : new SampledQueries(
            entries.stream().map(Entry::queryText).toList(),
            1_000L * SAMPLE_COUNT * QUERIES_PER_SAMPLE / Math.max(ageMillis, 1));
  }
}
