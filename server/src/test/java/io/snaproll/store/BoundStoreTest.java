package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BoundStoreTest {
  private static final byte[] CONTENT = {1};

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
    BoundStore store = new BoundStore(linked, "config", latency);
    store.renewSentinel();
    copyObjects();

    assertRefusesCopy(store);
  }

  @ParameterizedTest
  @EnumSource
  void refusesACloneThatHasTheSameFingerprint(BoundStore.Latency latency) throws Throwable {
    ObjectStore cloned =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.getName().equals("readFingerprint") ? "" : method.invoke(linked, arguments));
    BoundStore store = new BoundStore(cloned, "config", latency);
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
    for (int i = 0; i <= BoundStore.RENEWALS_PER_DELETION; i++) {
      running.renewSentinel();
    }
    assertThat(original.list(BoundStore.PREFIX)).hasSize(2);

    running.deleteOldObjects();

    assertThat(running.list(BoundStore.PREFIX)).hasSize(1);
  }

  /** Each operation is the first after the link changes, and works once the link is restored. */
  private void assertRefusesCopy(BoundStore store) throws Throwable {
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
