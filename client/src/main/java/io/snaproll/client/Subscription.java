package io.snaproll.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The answers of a page as it changes, at ascending snapshots. A virtual thread receives them and
 * keeps only the newest. Whenever its stream ends, it subscribes again from the session's snapshot;
 * only the refusal of that request ends the subscription. Thread-safe.
 */
public final class Subscription implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Subscription.class.getName());

  /** A node sends a heartbeat within 5 s. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(12);

  /** Spreads the requests of the subscribers of a failed node. */
  private static final long MAX_RECONNECT_DELAY_MILLIS = 1_000;

  private static final String ID_PREFIX = "id: ";
  private static final String DATA_PREFIX = "data: ";

  private record Outcome(@Nullable Answer answer, @Nullable RuntimeException failure) {}

  private final Nodes nodes;
  private final Query[] queries;
  private final AtomicLong sessionToken;
  private final BlockingQueue<Outcome> outcomes = new ArrayBlockingQueue<>(1);
  private final Thread receiver;
  private InputStream body;
  private long snapshotId = -1;

  /** Guarded by {@link #outcomes}. */
  private boolean hasEnded;

  private Subscription(Nodes nodes, Query[] queries, AtomicLong sessionToken) {
    this.nodes = nodes;
    this.queries = queries.clone();
    this.sessionToken = sessionToken;
    body = openStream();
    receiver = Thread.ofVirtual().name("snaproll-subscription").unstarted(this::receiveUntilClosed);
  }

  static Subscription open(Nodes nodes, Query[] queries, AtomicLong sessionToken) {
    Subscription subscription = new Subscription(nodes, queries, sessionToken);
    subscription.receiver.start();
    return subscription;
  }

  /**
   * Returns the newest answer that no call has returned, or nothing if none arrives in time.
   *
   * @throws SnaprollException if the page was refused, as after a REVOKE, or no node answered
   *     within the retry timeout
   * @throws IllegalStateException if the subscription is closed
   */
  public Optional<Answer> pollAnswer(Duration timeout) throws InterruptedException {
    Outcome outcome = outcomes.poll(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    if (outcome != null && outcome.failure() != null) {
      outcomes.add(outcome);
      throw outcome.failure();
    }
    return Optional.ofNullable(outcome).map(Outcome::answer);
  }

  @Override
  public void close() {
    setOutcome(new Outcome(null, new IllegalStateException("the subscription is closed")));
    receiver.interrupt();
  }

  private void setOutcome(Outcome outcome) {
    synchronized (outcomes) {
      if (!hasEnded) {
        hasEnded = outcome.failure() != null;
        outcomes.clear();
        outcomes.add(outcome);
      }
    }
  }

  private InputStream openStream() {
    Nodes.Request request = PageReader.createRequest("min_snapshot", sessionToken.get(), queries);
    return new TimedInputStream(
        nodes.openStream(request, "text/event-stream", nodes.getAttemptTimeout(), queries),
        READ_TIMEOUT);
  }

  private void receiveUntilClosed() {
    try {
      while (true) {
        receiveEvents();
        Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_RECONNECT_DELAY_MILLIS) + 1);
        body = openStream();
      }
    } catch (InterruptedException e) {
      LOG.log(Level.DEBUG, "The subscription is closed");
    } catch (RuntimeException e) {
      setOutcome(new Outcome(null, e));
    }
  }

  private void receiveEvents() {
    try (BufferedReader reader = new BufferedReader(new InputStreamReader(body, UTF_8))) {
      boolean hasId = false;
      String data = null;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.startsWith(DATA_PREFIX)) {
          data = line.substring(DATA_PREFIX.length());
        } else if (line.isEmpty()) {
          handleEvent(hasId, data);
          hasId = false;
          data = null;
        } else {
          hasId |= line.startsWith(ID_PREFIX);
        }
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "The stream of a subscription failed: {0}", e);
    }
  }

  private void handleEvent(boolean hasId, @Nullable String data) {
    if (data == null) {
      return;
    }
    if (!hasId) {
      LOG.log(Level.DEBUG, "The node ended a subscription: {0}", data);
      return;
    }
    Answer answer = PageReader.parseAnswer(data.getBytes(UTF_8));
    if (answer.snapshotId() > snapshotId) {
      snapshotId = answer.snapshotId();
      sessionToken.accumulateAndGet(snapshotId, Math::max);
      setOutcome(new Outcome(answer, null));
    }
  }
}
