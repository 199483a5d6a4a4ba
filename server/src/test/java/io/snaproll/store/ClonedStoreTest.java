package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lake's URL is switched to a block-level clone, which has the node's sentinel. */
class ClonedStoreTest {
  private static final byte[] CONTENT = {1};

  private final AtomicLong clockMillis = new AtomicLong();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicBoolean delaysNextRead = new AtomicBoolean();
  @TempDir private Path directory;
  private volatile ObjectStore target;
  private BoundStore store;

  @BeforeEach
  void bindStore() throws IOException {
    target = DirectoryStore.create(directory.resolve("original"));
    target.put("config", CONTENT);
    store = new BoundStore(createEndpoint(), "config", BoundStore.Latency.HIGH, clockMillis::get);
    store.setPeerStores(
        new PeerStores() {
          @Override
          public boolean isEmpty() {
            return false;
          }

          @Override
          public CompletableFuture<Presence> findSentinel(String key) {
            return CompletableFuture.completedFuture(Presence.UNKNOWN);
          }
        });
    store.renewSentinel();
  }

  @Test
  void nodeRefusesARecentCloneThatLacksItsAppend() throws IOException {
    ObjectStore original = target;
    ObjectStore clone = cloneStore();
    appendEntry(1);
    clockMillis.addAndGet(1_000);

    assertAppendIsRefused(clone);
    assertThatIOException().isThrownBy(store::renewSentinel);

    target = original;
    store.renewSentinel();
    appendEntry(2);
  }

  @Test
  void nodeRefusesACloneInWhichAnotherWriterHasAppendedTheSameId() throws IOException {
    ObjectStore clone = cloneStore();
    store.renewSentinel();
    appendEntry(1);
    clone.putIfAbsent(formatEntryKey(1), new byte[] {CONTENT[0], 2});

    assertAppendIsRefused(clone);
  }

  @Test
  void checkReadsTheLastAppendInsteadOfTheSentinel() throws IOException {
    requestCount.set(0);
    appendEntry(1);
    int firstCount = requestCount.getAndSet(0);

    appendEntry(2);

    assertThat(requestCount).hasValue(firstCount);
  }

  @Test
  void checkThatOutlastsItsSentinelRevealsNoClone() throws IOException {
    delaysNextRead.set(true);

    assertThat(store.list("log/")).isEmpty();
    assertThat(delaysNextRead).isFalse();
  }

  @Test
  void appendThatCleanupHasDeletedRevealsNoClone() throws IOException {
    appendEntry(1);
    target.putMarker("boundary/%016d".formatted(1));
    target.delete(formatEntryKey(1));

    appendEntry(2);
  }

  @Test
  @ExpectedFailure("the refusal of the append to the clone")
  void nodeWithSilentPeersRefusesACloneThatWasTakenDuringItsPause() throws IOException {
    clockMillis.addAndGet(60_000);
    ObjectStore clone = cloneStore();
    target.putIfAbsent(formatEntryKey(1), CONTENT);

    assertAppendIsRefused(clone);
  }

  private void assertAppendIsRefused(ObjectStore clone) {
    target = clone;
    Throwable refusal = catchThrowable(() -> appendEntry(2));
    assertThat(refusal)
        .as("the refusal of the append to the clone")
        .isInstanceOf(IOException.class);
  }

  /** These are the requests of CommitLog.tryAppend. */
  private void appendEntry(long snapshotId) throws IOException {
    assertThat(store.putIfAbsent(formatEntryKey(snapshotId), CONTENT)).isTrue();
    store.findLastMarker("boundary/");
  }

  private static String formatEntryKey(long snapshotId) {
    return "log/%016d".formatted(snapshotId);
  }

  private ObjectStore cloneStore() throws IOException {
    ObjectStore clone = DirectoryStore.create(directory.resolve("clone"));
    for (String key : target.list("")) {
      clone.put(key, target.get(key));
    }
    return clone;
  }

  /** Forwards to {@code target}. A block-level clone keeps the fingerprint. */
  private ObjectStore createEndpoint() {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          requestCount.incrementAndGet();
          if (method.getName().equals("get") && delaysNextRead.getAndSet(false)) {
            for (int i = 0; i < Sentinels.RETAINED_COUNT + Sentinels.RENEWALS_PER_DELETION; i++) {
              store.renewSentinel();
            }
          }
          try {
            return method.getName().equals("readFingerprint")
                ? ""
                : method.invoke(target, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
