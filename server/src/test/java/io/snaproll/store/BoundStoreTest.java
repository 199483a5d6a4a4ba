package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.snaproll.cluster.LocalCluster;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BoundStoreTest {
  private static final byte[] CONTENT = {1};

  private final AtomicLong clockMillis = new AtomicLong();
  private final AtomicBoolean peerIsSilent = new AtomicBoolean();
  private final AtomicInteger challengeCount = new AtomicInteger();
  private volatile CompletableFuture<?> peerDelay = CompletableFuture.completedFuture(true);
  @TempDir Path directory;
  private ObjectStore original;
  private ObjectStore copy;
  private ObjectStore linked;

  @BeforeEach
  void createStores() throws IOException {
    original = DirectoryStore.create(directory.resolve("original"));
    original.put("config", CONTENT);
    copy = DirectoryStore.create(directory.resolve("copy"));
    pointLinkAt("original");
    linked = DirectoryStore.open(directory.resolve("link"));
  }

  @ParameterizedTest
  @EnumSource
  void refusesAReplicaThatHasEveryObject(BoundStore.Latency latency) throws Throwable {
    BoundStore store = new BoundStore(linked, "config", latency, clockMillis::get);
    store.renewSentinel();
    copyObjects();

    assertRefusesCopy(store);
  }

  @ParameterizedTest
  @EnumSource
  void refusesACloneThatHasTheSameFingerprint(BoundStore.Latency latency) throws Throwable {
    BoundStore store = bindWithoutFingerprint(linked, latency);
    store.renewSentinel();
    copyObjects();
    store.renewSentinel();

    assertRefusesCopy(store);
  }

  @Test
  void leavesACopiedDirectoryUnchanged() throws IOException {
    BoundStore store = ObjectStores.bind(linked, "config");
    copyObjects();
    pointLinkAt("copy");

    assertThatIOException().isThrownBy(() -> store.putIfAbsent("log/1", CONTENT));
    assertThatIOException().isThrownBy(() -> store.delete("config"));
    assertThat(copy.list("")).containsExactly("config");
  }

  @Test
  void cleanupDeletesOnlyTheSentinelsThatWereNotRenewed() throws IOException {
    BoundStore running = ObjectStores.bind(linked, "config");
    ObjectStores.bind(linked, "config").renewSentinel();
    for (int i = 0; i < Sentinels.RETAINED_COUNT + Sentinels.RENEWALS_PER_DELETION; i++) {
      running.renewSentinel();
    }
    assertThat(original.list(BoundStore.PREFIX)).hasSize(1 + Sentinels.RETAINED_COUNT);

    running.deleteOldObjects();

    assertThat(running.list(BoundStore.PREFIX)).hasSize(Sentinels.RETAINED_COUNT);
  }

  @Test
  void refusesACloneThatLacksTheSentinelOfAPeer() throws Throwable {
    BoundStore store = bindWithoutFingerprint(linked, BoundStore.Latency.HIGH);
    BoundStore peer = bindWithoutFingerprint(original, BoundStore.Latency.HIGH);
    peer.setSentinelListener(key -> assertThat(store.requireSentinel(key)).isTrue());
    store.renewSentinel();
    peer.renewSentinel();
    copyObjects();

    assertRefusesCopy(store, peer::renewSentinel);
  }

  @Test
  void keepsItsStoreAfterAPeerHasDeletedTheLastAnnouncedSentinel() throws Throwable {
    BoundStore store = bindWithoutFingerprint(linked, BoundStore.Latency.HIGH);
    BoundStore peer = bindWithoutFingerprint(original, BoundStore.Latency.HIGH);
    List<String> keys = new ArrayList<>();
    peer.setSentinelListener(keys::add);
    peer.renewSentinel();
    copyObjects();
    for (int i = 0; i < 2 * Sentinels.RENEWALS_PER_DELETION; i++) {
      peer.renewSentinel();
    }
    assertThat(store.requireSentinel(keys.get(1))).isTrue();
    assertThat(store.requireSentinel(keys.get(0))).isFalse();
    Iterator<String> laterKeys = keys.listIterator(2);

    assertRefusesCopy(
        store,
        () -> {
          String key = laterKeys.next();
          assertThat(original.get(key)).isNull();
          assertThat(store.requireSentinel(key)).isTrue();
        });
  }

  @Test
  void delayedAnnouncementDoesNotMakeAnOldClonePass() throws Throwable {
    BoundStore store = bindWithoutFingerprint(linked, BoundStore.Latency.HIGH);
    BoundStore peer = bindWithoutFingerprint(original, BoundStore.Latency.HIGH);
    List<String> keys = new ArrayList<>();
    peer.setSentinelListener(keys::add);
    peer.renewSentinel();
    copyObjects();
    store.renewSentinel();
    store.requireSentinel(keys.getFirst());

    assertRefusesCopy(store);
  }

  @Test
  void laterAnnouncementReplacesOneFromAPeerOnAClone() throws IOException {
    BoundStore store = bindWithoutFingerprint(original, BoundStore.Latency.HIGH);
    BoundStore peerOnClone = bindWithoutFingerprint(copy, BoundStore.Latency.HIGH);
    BoundStore peer = bindWithoutFingerprint(original, BoundStore.Latency.HIGH);
    peerOnClone.setSentinelListener(store::requireSentinel);
    peer.setSentinelListener(store::requireSentinel);
    peerOnClone.renewSentinel();
    assertThatIOException().isThrownBy(() -> store.get("missing"));

    peer.renewSentinel();

    assertThat(store.get("missing")).isNull();
  }

  @Test
  void followerRefusesACloneThatWasTakenDuringItsPause() throws IOException {
    BoundStore store = resumeOnClone();

    assertThatIOException().isThrownBy(() -> store.put("data/a", CONTENT));
  }

  @Test
  void formerLeaderDoesNotAppendToACloneThatWasTakenDuringItsPause() throws IOException {
    BoundStore store = resumeOnClone();

    // These are the requests of CommitLog.tryAppend.
    assertThatIOException()
        .isThrownBy(
            () -> {
              store.putIfAbsent("log/1", CONTENT);
              store.findLastMarker("boundary/");
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "putIfAbsent", "putFile", "putMarker"})
  void writeThatSpansAPauseDoesNotCountOnAClone(String methodName) throws Throwable {
    AtomicBoolean pauses = new AtomicBoolean();
    BoundStore store =
        bindWithPeer(
            new InterceptedStore(
                linked,
                (operation, _) -> {
                  if (operation.startsWith("put") && pauses.getAndSet(false)) {
                    cloneDuringGap();
                  }
                }));
    Path file = Files.write(directory.resolve("file"), CONTENT);
    pauses.set(true);

    assertThatIOException()
        .isThrownBy(
            () -> {
              switch (methodName) {
                case "put" -> store.put("data/a", CONTENT);
                case "putIfAbsent" -> store.putIfAbsent("log/1", CONTENT);
                case "putFile" -> store.putFile("data/a", file);
                default -> store.putMarker("boundary/0000000000000001");
              }
            })
        .withMessageContaining("no longer the store");
  }

  @Test
  void entryThatOnlyACloneHasIsNotReadAfterAGap() throws IOException {
    BoundStore store = bindWithPeer(linked);
    cloneDuringGap();
    copy.putIfAbsent("log/1", CONTENT);

    assertThatIOException().isThrownBy(() -> store.getDurableSeries(i -> "log/" + (i + 1), 2));
  }

  @Test
  void refusedCloneStaysRefusedWithoutPeersUntilTheLinkIsRestored() throws IOException {
    BoundStore store = resumeOnClone();
    assertThatIOException().isThrownBy(store::renewSentinel);
    peerIsSilent.set(true);
    assertThatIOException().isThrownBy(store::renewSentinel);
    assertThatIOException().isThrownBy(() -> store.findLastMarker("boundary/"));

    peerIsSilent.set(false);
    pointLinkAt("original");
    store.renewSentinel();

    assertThat(store.putIfAbsent("log/2", CONTENT)).isTrue();
    assertThat(copy.list("log/")).isEmpty();
  }

  @Test
  void cloneOfAGapIsRefusedAlsoAfterTheGapEndedOnTheOriginal() throws IOException {
    BoundStore store = resumeOnClone();
    pointLinkAt("original");
    store.put("data/a", CONTENT);

    pointLinkAt("copy");

    assertThatIOException().isThrownBy(() -> store.put("data/b", CONTENT));
  }

  @Test
  void slowRenewalsAreNoGap() throws IOException {
    BoundStore store = bindToSlowStore();

    for (int index = 0; index < 3; index++) {
      store.renewSentinel();
    }

    assertThat(challengeCount).hasValue(0);
  }

  @Test
  void cloneOfASlowStoreIsRefusedAfterALongerGap() throws IOException {
    BoundStore store = bindToSlowStore();
    clockMillis.addAndGet(Sentinels.MAX_SLOW_AGE_MILLIS - Sentinels.MAX_AGE_MILLIS);
    cloneDuringGap();

    assertThatIOException()
        .isThrownBy(() -> store.putIfAbsent("log/1", CONTENT))
        .withMessageContaining("no longer the store");
  }

  @Test
  void pauseWithinARenewalIsNotTakenForASlowStore() throws IOException {
    AtomicBoolean pauses = new AtomicBoolean();
    Thread testThread = Thread.currentThread();
    BoundStore store =
        bindWithPeer(
            new InterceptedStore(
                linked,
                (operation, _) -> {
                  if (operation.equals("get")
                      && Thread.currentThread().equals(testThread)
                      && pauses.getAndSet(false)) {
                    cloneDuringGap();
                  }
                }));
    pauses.set(true);
    store.renewSentinel();

    assertThatIOException()
        .isThrownBy(() -> store.putIfAbsent("log/1", CONTENT))
        .withMessageContaining("no longer the store");
  }

  /** The write of a renewal includes a check, and so takes longer than one request. */
  @Test
  void pauseWithinAReadBackDoesNotRaiseTheLimitToThatOfTheWrite() throws IOException {
    AtomicBoolean pauses = new AtomicBoolean();
    Thread testThread = Thread.currentThread();
    BoundStore store =
        bindWithPeer(
            new InterceptedStore(
                linked,
                (operation, _) -> {
                  if (Thread.currentThread().equals(testThread) && pauses.get()) {
                    if (operation.equals("get")) {
                      pauses.set(false);
                      cloneDuringGap();
                    } else {
                      clockMillis.addAndGet(1_500);
                    }
                  }
                }));
    pauses.set(true);
    store.renewSentinel();

    assertThatIOException()
        .isThrownBy(() -> store.putIfAbsent("log/1", CONTENT))
        .withMessageContaining("no longer the store");
  }

  @Test
  void challengeFromBeforeAPauseDoesNotCoverAWriteAfterIt() throws Exception {
    BoundStore store = bindWithPeer(linked);
    peerDelay = new CompletableFuture<>();
    clockMillis.addAndGet(Sentinels.MAX_AGE_MILLIS + 1);
    var _ = startBlockedWrite(store, "data/a");
    LocalCluster.waitUntil(() -> challengeCount.get() == 1, Duration.ofSeconds(30));
    cloneDuringGap();

    FutureTask<Throwable> failure = startBlockedWrite(store, "data/b");
    peerDelay.complete(null);

    assertThat(failure.get()).hasMessageContaining("no longer the store");
  }

  @Test
  void lastSurvivorContinuesAfterOneChallenge() throws IOException {
    BoundStore store = bindWithPeer(linked);
    peerIsSilent.set(true);
    clockMillis.addAndGet(Sentinels.MAX_AGE_MILLIS + 1);

    assertThat(store.putIfAbsent("log/1", CONTENT)).isTrue();
    store.renewSentinel();
    store.put("data/a", CONTENT);

    assertThat(challengeCount).hasValue(1);
  }

  @Test
  void readOnlyStoreStaysReadableAfterAGap() throws IOException {
    original.putIfAbsent("log/1", CONTENT);
    AtomicBoolean isReadOnly = new AtomicBoolean();
    BoundStore store =
        bindWithPeer(
            new InterceptedStore(
                linked,
                (operation, _) -> {
                  if (isReadOnly.get() && operation.startsWith("put")) {
                    throw new IOException("read-only");
                  }
                }));
    isReadOnly.set(true);
    clockMillis.addAndGet(Sentinels.MAX_AGE_MILLIS + 1);

    assertThat(store.getDurableSeries(i -> "log/" + (i + 1), 2)).containsExactly(CONTENT);
    assertThatIOException()
        .isThrownBy(() -> store.putIfAbsent("log/2", CONTENT))
        .withMessage("read-only");
  }

  @Test
  void renewalsThatReachACloneDoNotMakeItPass() throws IOException {
    AtomicBoolean failsReads = new AtomicBoolean();
    ObjectStore unreadable =
        new InterceptedStore(
            linked,
            (operation, _) -> {
              if (failsReads.get() && operation.equals("get")) {
                throw new IOException("injected");
              }
            });
    BoundStore store = bindWithoutFingerprint(unreadable, BoundStore.Latency.HIGH);
    copyObjects();
    store.renewSentinel();
    pointLinkAt("copy");
    failsReads.set(true);
    for (int i = 0; i < 2 * Sentinels.RETAINED_COUNT; i++) {
      assertThatIOException().isThrownBy(store::renewSentinel);
    }
    failsReads.set(false);

    assertThatIOException()
        .isThrownBy(() -> store.list("data/"))
        .withMessageContaining("no longer the store");
  }

  @Test
  void derivedWritesStopSoonAfterTheyReachACopy() throws Exception {
    BoundStore store = new BoundStore(linked, "config", BoundStore.Latency.HIGH, clockMillis::get);
    copyObjects();
    pointLinkAt("copy");

    LocalCluster.waitUntil(
        () -> catchThrowable(() -> store.put("rollups/a", CONTENT)) instanceof IOException,
        Duration.ofSeconds(30));

    assertThatIOException().isThrownBy(() -> store.put("rollups/b", CONTENT));
    assertThat(copy.get("rollups/b")).isNull();
  }

  /** Returns the store of a process that was paused while a peer appended log/1. */
  private BoundStore resumeOnClone() throws IOException {
    BoundStore store = bindWithPeer(linked);
    cloneDuringGap();
    original.putIfAbsent("log/1", CONTENT);
    return store;
  }

  /** The write and the read-back of each renewal take 1.5 s. Checks run on other threads. */
  private BoundStore bindToSlowStore() throws IOException {
    Thread testThread = Thread.currentThread();
    return bindWithPeer(
        new InterceptedStore(
            linked,
            (_, _) ->
                clockMillis.addAndGet(Thread.currentThread().equals(testThread) ? 1_500 : 0)));
  }

  /** Returns once the write waits for a challenge. The result is its failure, or null. */
  private static FutureTask<Throwable> startBlockedWrite(BoundStore store, String key)
      throws Exception {
    FutureTask<Throwable> failure =
        new FutureTask<>(() -> catchThrowable(() -> store.put(key, CONTENT)));
    Thread thread = Thread.ofPlatform().daemon().start(failure);
    LocalCluster.waitUntil(
        () ->
            Arrays.stream(thread.getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("checkContinuity"))
                && thread.getState() == Thread.State.WAITING,
        Duration.ofSeconds(30));
    return failure;
  }

  private void cloneDuringGap() throws IOException {
    copyObjects();
    clockMillis.addAndGet(Sentinels.MAX_AGE_MILLIS + 1);
    pointLinkAt("copy");
  }

  /** Returns a store that has renewed its sentinel, and whose one peer uses the original. */
  private BoundStore bindWithPeer(ObjectStore target) throws IOException {
    BoundStore store = bindWithoutFingerprint(target, BoundStore.Latency.HIGH);
    BoundStore peer = bindWithoutFingerprint(original, BoundStore.Latency.HIGH);
    store.setPeerStores(
        new PeerStores() {
          @Override
          public boolean isEmpty() {
            return false;
          }

          @Override
          public CompletableFuture<Presence> findSentinel(String key) {
            challengeCount.incrementAndGet();
            if (peerIsSilent.get()) {
              clockMillis.addAndGet(Sentinels.MAX_AGE_MILLIS + 1);
              return CompletableFuture.completedFuture(Presence.UNKNOWN);
            }
            return peer.findPeerSentinel(key)
                .thenCombine(
                    peerDelay, (lookup, _) -> lookup.found() ? Presence.FOUND : Presence.MISSING);
          }
        });
    store.renewSentinel();
    return store;
  }

  private BoundStore bindWithoutFingerprint(ObjectStore store, BoundStore.Latency latency)
      throws IOException {
    ObjectStore cloned =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              try {
                return method.getName().equals("readFingerprint")
                    ? ""
                    : method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    return new BoundStore(cloned, "config", latency, clockMillis::get);
  }

  private void assertRefusesCopy(BoundStore store) throws Throwable {
    assertRefusesCopy(store, () -> {});
  }

  /** Each operation is the first after the link changes, and works once the link is restored. */
  private void assertRefusesCopy(BoundStore store, ThrowingCallable beforeEachSwitch)
      throws Throwable {
    Path file = Files.write(directory.resolve("file"), CONTENT);
    List<ThrowingCallable> operations =
        List.of(
            () -> store.put("data/a", CONTENT),
            () -> store.putFile("data/b", file),
            () -> store.putParts("data/c", () -> null),
            () -> store.putMarker("boundary/0000000000000001"),
            () -> store.findLastMarker("boundary/"),
            () -> store.list("data/"),
            () -> store.get("missing"),
            () -> store.getRange("missing", 0, 1),
            () -> store.getFile("missing", directory.resolve("target")),
            () -> store.getDurable("config"),
            store::renewSentinel);
    for (ThrowingCallable operation : operations) {
      beforeEachSwitch.call();
      pointLinkAt("copy");
      assertThatIOException().isThrownBy(operation).withMessageContaining("no longer the store");
      pointLinkAt("original");
      operation.call();
    }
  }

  private void copyObjects() throws IOException {
    for (String key : original.list("")) {
      copy.put(key, original.get(key));
    }
  }

  private void pointLinkAt(String name) throws IOException {
    Files.deleteIfExists(directory.resolve("link"));
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve(name));
  }
}
