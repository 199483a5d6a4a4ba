package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lake's URL is switched to a block-level clone, which has the node's sentinel. */
class ClonedStoreTest {
  private static final byte[] CONTENT = {1};

  private final AtomicLong clockMillis = new AtomicLong();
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
  @ExpectedFailure("the refusal of the append to the clone")
  void nodeRefusesARecentCloneThatLacksItsAppend() throws IOException {
    ObjectStore clone = cloneStore();
    assertThat(store.putIfAbsent("log/1", CONTENT)).isTrue();
    clockMillis.addAndGet(1_000);

    assertAppendIsRefused(clone);
  }

  @Test
  @ExpectedFailure("the refusal of the append to the clone")
  void nodeWithSilentPeersRefusesACloneThatWasTakenDuringItsPause() throws IOException {
    clockMillis.addAndGet(60_000);
    ObjectStore clone = cloneStore();
    target.putIfAbsent("log/1", CONTENT);

    assertAppendIsRefused(clone);
  }

  private void assertAppendIsRefused(ObjectStore clone) {
    target = clone;
    // These are the requests of CommitLog.tryAppend.
    Throwable refusal =
        catchThrowable(
            () -> {
              store.putIfAbsent("log/2", CONTENT);
              store.findLastMarker("boundary/");
            });
    assertThat(refusal)
        .as("the refusal of the append to the clone")
        .isInstanceOf(IOException.class);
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
