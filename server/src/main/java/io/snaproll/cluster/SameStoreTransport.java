package io.snaproll.cluster;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.store.BoundStore;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers only the messages of processes that share this one's store. A copy of a lake has the
 * lake id, the secret and the members' addresses, so none of them proves that.
 *
 * <p>Each process writes a challenge, an empty object with a random name. A peer is admitted once
 * each of the two has read the other's challenge in its own store. A copy lacks the challenge of
 * the later process, and a replica that is kept current carries challenges in one direction only.
 * The result holds for the two incarnations, because a {@link BoundStore} keeps each on its store.
 *
 * <p>State belongs to the admission executor; an admitted peer's messages bypass it.
 */
final class SameStoreTransport implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(SameStoreTransport.class);
  private static final long RESEND_INTERVAL_MILLIS = 100;
  private static final long BUFFER_TIMEOUT_MILLIS = 1_000;
  private static final long MAX_REPLICATION_DELAY_MILLIS = 86_400_000;
  private static final int MAX_BUFFERED_MESSAGE_COUNT = 64;
  private static final int MAX_PEER_COUNT = 10_000;
  private static final int STORE_THREAD_COUNT = 8;

  /** The sender has durably written the challenge {@code nonce}. */
  record FindChallenge(long nonce) implements Message {}

  record ChallengeResult(long nonce, boolean found) implements Message {}

  /** What a peer has reported about this process's challenge. */
  private enum Reply {
    NONE,
    FOUND,
    MISSING
  }

  private static final class Peer {
    final List<Runnable> bufferedDeliveries = new ArrayList<>();
    volatile Reply reply = Reply.NONE;
    volatile @Nullable Long foundNonce;
    long lastRequestMillis = Freshness.NEVER;
    boolean reading;
    boolean confirmingMiss;

    boolean isAdmitted() {
      return reply == Reply.FOUND && foundNonce != null;
    }
  }

  private interface StoreCall {
    boolean call() throws IOException;
  }

  private final Environment environment;
  private final Transport network;
  private final ObjectStore store;
  private final Member self;
  private final Executor executor;
  private final Executor storeExecutor;
  private final FailureLog failureLog;
  private final LoadingCache<Long, Peer> peersByIncarnation =
      CacheBuilder.newBuilder().maximumSize(MAX_PEER_COUNT).build(CacheLoader.from(Peer::new));
  private @Nullable Long ownNonce;
  private boolean writing;
  private volatile long lastReceiveMillis = Freshness.NEVER;

  SameStoreTransport(Environment environment, Transport network, ObjectStore store, Member self) {
    this.environment = environment;
    this.network = network;
    this.store = store;
    this.self = self;
    executor = environment.createExecutor("admission", 1);
    storeExecutor = environment.createExecutor("admission-store", STORE_THREAD_COUNT);
    failureLog = new FailureLog(environment);
    network.register(FindChallenge.class, executor, this::findChallenge);
    network.register(ChallengeResult.class, executor, this::recordResult);
  }

  /** Writes the challenge ahead of the first contact. */
  void start() {
    executor.execute(this::writeChallenge);
  }

  @Override
  public void send(Member recipient, Message message) {
    network.send(recipient, message);
  }

  @Override
  public <M extends Message> void register(
      Class<M> type, Executor handlerExecutor, BiConsumer<Member, M> handler) {
    network.register(
        type,
        Runnable::run,
        (sender, message) -> {
          Runnable delivery = () -> handlerExecutor.execute(() -> handler.accept(sender, message));
          if (sender.incarnation() == self.incarnation() || !message.requiresSameStore()) {
            delivery.run();
          } else if (getPeer(sender).isAdmitted()) {
            lastReceiveMillis = environment.monotonicMillis();
            delivery.run();
          } else {
            executor.execute(() -> bufferDelivery(sender, delivery));
          }
        });
  }

  /** Returns the time since the last message of any admitted peer. */
  long getReceiveIdleMillis() {
    return environment.monotonicMillis() - lastReceiveMillis;
  }

  /** Returns whether {@code member} has sent a message, and is not known to use another store. */
  boolean hasReceivedFrom(Member member) {
    Peer peer = peersByIncarnation.getIfPresent(member.incarnation());
    return peer != null && peer.reply != Reply.MISSING;
  }

  boolean isAdmitted(Member member) {
    Peer peer = peersByIncarnation.getIfPresent(member.incarnation());
    return peer != null && peer.isAdmitted();
  }

  /** Returns whether the store of {@code member} lacks the challenge of this process. */
  boolean isOnOtherStore(Member member) {
    Peer peer = peersByIncarnation.getIfPresent(member.incarnation());
    return peer != null && peer.reply == Reply.MISSING;
  }

  private Peer getPeer(Member member) {
    return peersByIncarnation.getUnchecked(member.incarnation());
  }

  private void bufferDelivery(Member sender, Runnable delivery) {
    List<Runnable> deliveries = getPeer(sender).bufferedDeliveries;
    if (deliveries.isEmpty()) {
      environment.schedule(BUFFER_TIMEOUT_MILLIS, executor, deliveries::clear);
    }
    if (deliveries.size() < MAX_BUFFERED_MESSAGE_COUNT) {
      deliveries.add(delivery);
    }
    advanceAdmission(sender);
  }

  /** Each message of the peer calls this, so its heartbeats drive the retries. */
  private void advanceAdmission(Member member) {
    Peer peer = getPeer(member);
    long nowMillis = environment.monotonicMillis();
    if (peer.isAdmitted()) {
      peer.bufferedDeliveries.forEach(Runnable::run);
      peer.bufferedDeliveries.clear();
    } else if (ownNonce == null) {
      writeChallenge();
    } else if (peer.reply != Reply.MISSING
        && nowMillis - peer.lastRequestMillis >= RESEND_INTERVAL_MILLIS) {
      peer.lastRequestMillis = nowMillis;
      network.send(member, new FindChallenge(ownNonce));
    }
  }

  private void writeChallenge() {
    if (!writing) {
      writing = true;
      long nonce = environment.nextRandomLong();
      callStore(
          () -> createObject(formatChallengeKey(self, nonce)),
          _ -> ownNonce = nonce,
          () -> writing = false);
    }
  }

  private void findChallenge(Member sender, FindChallenge request) {
    Peer peer = getPeer(sender);
    Long nonce = request.nonce();
    if (nonce.equals(peer.foundNonce)) {
      network.send(sender, new ChallengeResult(nonce, true));
    } else if (!peer.reading && peer.reply != Reply.MISSING) {
      peer.reading = true;
      callStore(
          () -> {
            boolean found = hasObject(formatChallengeKey(sender, nonce));
            if (!found) {
              createObject(formatMissKey(sender, nonce));
            }
            return found;
          },
          found -> {
            if (found) {
              peer.foundNonce = nonce;
            }
            network.send(sender, new ChallengeResult(nonce, found));
            advanceAdmission(sender);
          },
          () -> peer.reading = false);
    }
    advanceAdmission(sender);
  }

  private void recordResult(Member sender, ChallengeResult result) {
    Peer peer = getPeer(sender);
    Long nonce = result.nonce();
    if (!nonce.equals(ownNonce) || peer.reply != Reply.NONE) {
      return;
    }
    if (result.found()) {
      peer.reply = Reply.FOUND;
      advanceAdmission(sender);
    } else {
      confirmMiss(sender, nonce);
    }
  }

  /** Cleanup deletes old challenges, so a miss counts only if the challenge still exists. */
  private void confirmMiss(Member member, Long nonce) {
    Peer peer = getPeer(member);
    if (!peer.confirmingMiss) {
      peer.confirmingMiss = true;
      callStore(
          () -> hasObject(formatChallengeKey(self, nonce)),
          exists -> {
            if (exists) {
              rejectPeer(member, nonce);
            } else if (nonce.equals(ownNonce)) {
              ownNonce = null;
            }
          },
          () -> peer.confirmingMiss = false);
    }
  }

  private void rejectPeer(Member member, long nonce) {
    getPeer(member).reply = Reply.MISSING;
    LOG.atWarn()
        .addKeyValue("member_id", member.nodeId())
        .addKeyValue("url", member.formatUrl())
        .log("Ignoring a node that runs on another copy of this lake");
    watchForReplication(member, nonce, RESEND_INTERVAL_MILLIS);
  }

  /**
   * The peer recorded the miss in its own store. If that record appears here, replication would
   * also overwrite the log entries of this node, which therefore stops.
   */
  private void watchForReplication(Member member, long nonce, long delayMillis) {
    callStore(
        () -> hasObject(formatMissKey(self, nonce)),
        replicated -> {
          if (replicated) {
            throw new IllegalStateException(
                ("--lake %s is a replica of the lake of node %s at %s; use that lake, or stop the"
                        + " replication first")
                    .formatted(store.locate(""), member.nodeId(), member.formatUrl()));
          }
        },
        () -> {
          if (delayMillis < MAX_REPLICATION_DELAY_MILLIS) {
            environment.schedule(
                delayMillis,
                executor,
                () -> watchForReplication(member, nonce, delayMillis + delayMillis / 8));
          }
        });
  }

  /** Continues on the admission executor; {@code onEnd} also runs after a failure. */
  private void callStore(StoreCall call, Consumer<Boolean> onSuccess, Runnable onEnd) {
    storeExecutor.execute(
        () -> {
          try {
            boolean result = call.call();
            executor.execute(() -> onSuccess.accept(result));
          } catch (IOException e) {
            failureLog.report("check that a peer shares the lake", e);
          }
          executor.execute(onEnd);
        });
  }

  private boolean createObject(String key) throws IOException {
    store.put(key, new byte[0]);
    return true;
  }

  private boolean hasObject(String key) throws IOException {
    return store.getDurable(key) != null;
  }

  private static String formatChallengeKey(Member writer, long nonce) {
    HexFormat hex = HexFormat.of();
    return "%schallenge-%s-%s"
        .formatted(
            BoundStore.PREFIX, hex.toHexDigits(writer.incarnation()), hex.toHexDigits(nonce));
  }

  private static String formatMissKey(Member writer, long nonce) {
    return formatChallengeKey(writer, nonce) + "-missing";
  }
}
