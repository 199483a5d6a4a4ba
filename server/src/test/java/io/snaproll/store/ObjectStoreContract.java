package io.snaproll.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the rest of the system relies on. Each kind of store has a subclass. */
abstract class ObjectStoreContract {
  private static final int PART_BYTES = S3Transfers.PART_BYTES;

  @TempDir Path directory;
  ObjectStore store;

  /** Opens the test's store, which is empty at first, as another process would. */
  abstract ObjectStore openStore() throws IOException;

  @BeforeEach
  void initializeStore() throws IOException {
    store = openStore();
  }

  static byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    return content;
  }

  static String formatMarker(int number) {
    return "boundary/%016d".formatted(number);
  }

  @Test
  void reportsTheTimeOfAWriteAndThePresent() throws IOException {
    long startMillis = System.currentTimeMillis();
    store.put("config", new byte[1]);

    ObjectStore.Times times = store.readTimes("config");

    assertThat(times.modifiedMillis()).isBetween(startMillis - 2_000, times.currentMillis());
    assertThat(times.currentMillis()).isLessThan(System.currentTimeMillis() + 1_000);
    assertThatIOException().isThrownBy(() -> store.readTimes("log/missing"));
  }

  @Test
  void putIfAbsentHasExactlyOneWinner() throws Exception {
    int threadCount = 4;
    CyclicBarrier barrier = new CyclicBarrier(threadCount);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int round = 0; round < 300; round++) {
        String key = "log/" + round;
        List<Callable<Boolean>> writers = new ArrayList<>();
        for (int i = 0; i < threadCount; i++) {
          byte[] content = {(byte) i};
          writers.add(
              () -> {
                barrier.await();
                return store.putIfAbsent(key, content);
              });
        }
        List<Boolean> created =
            executor.invokeAll(writers).stream().map(Futures::getUnchecked).toList();
        assertThat(created).containsOnlyOnce(true);
        assertThat(store.getDurable(key)).containsExactly(created.indexOf(true));
      }
    }
    assertThat(store.list("tmp/")).isEmpty();
  }

  @Test
  void putIfAbsentIsRefusedForEqualContentAndSucceedsAfterADelete() throws IOException {
    assertThat(store.putIfAbsent("log/1", new byte[] {1})).isTrue();
    assertThat(store.putIfAbsent("log/1", new byte[] {1})).isFalse();
    store.delete("log/1");
    assertThat(store.putIfAbsent("log/1", new byte[] {2})).isTrue();
    assertThat(openStore().get("log/1")).containsExactly(2);
  }

  @Test
  void putReplacesAnObject() throws IOException {
    store.put("a/1", new byte[] {1, 2});
    store.put("a/1", new byte[0]);

    assertThat(store.get("a/1")).isEmpty();
  }

  @Test
  void passesTheStartupCheckAndLeavesNoProbe() throws IOException {
    store.checkConditionalWrites();
    store.discardIncompleteWrites();

    assertThat(store.list("tmp/")).isEmpty();
  }

  @Test
  void listsNestedKeysInOrderAndForgetsDeletedOnes() throws IOException {
    for (String key : List.of("a/z", "a/b/2", "a/b/1", "a/b-1", "ab/1", "other/1")) {
      store.put(key, new byte[] {1});
    }
    store.delete("a/z");
    store.delete("a/z");

    assertThat(store.list("a/")).containsExactly("a/b-1", "a/b/1", "a/b/2");
    assertThat(store.list("a/", key -> key.endsWith("1"))).containsExactly("a/b-1", "a/b/1");
    assertThat(store.list("missing/")).isEmpty();
    assertThat(store.get("a/z")).isNull();
  }

  @Test
  void listsMoreKeysThanOnePageOfS3Holds() throws IOException {
    List<String> keys = IntStream.range(0, 1_003).mapToObj("data/%04d"::formatted).toList();
    putAll(keys);

    assertThat(store.list("data/")).isEqualTo(keys);
  }

  @Test
  void rangeEndsWithTheObject() throws IOException {
    store.put("a/1", new byte[] {0, 1, 2, 3});
    store.put("a/empty", new byte[0]);

    assertThat(store.getRange("a/1", 1, 2)).containsExactly(1, 2);
    assertThat(store.getRange("a/1", 3, 9)).containsExactly(3);
    assertThat(store.getRange("a/1", 1, 0)).isEmpty();
    assertThat(store.getRange("a/1", 4, 1)).isEmpty();
    assertThat(store.getRange("a/1", 5L << 30, 1)).isEmpty();
    assertThat(store.getRange("a/empty", 0, 1)).isEmpty();
    assertThat(store.getRange("a/missing", 0, 1)).isNull();
  }

  @Test
  void seriesEndsBeforeTheFirstMissingKey() throws IOException {
    putAll(IntStream.range(0, 100).filter(i -> i != 70).mapToObj(i -> "log/" + i).toList());

    for (int maxCount : new int[] {0, 1, 5, 70, 200}) {
      assertThat(store.getDurableSeries(i -> "log/" + i, maxCount))
          .map(content -> new String(content, UTF_8))
          .isEqualTo(IntStream.range(0, Math.min(maxCount, 70)).mapToObj(i -> "log/" + i).toList());
    }
    assertThat(store.getDurableSeries(i -> "log/" + (70 + i), 10)).isEmpty();
  }

  @Test
  void lastMarkerNeverGoesBackward() throws IOException {
    ObjectStore reader = openStore();
    store.put("boundary/stray", new byte[0]);
    assertThat(reader.findLastMarker("boundary/")).isEmpty();

    for (int number : new int[] {5, 20, 20, 7}) {
      store.putMarker(formatMarker(number));
    }
    store.delete(formatMarker(5));
    assertThat(reader.findLastMarker("boundary/")).isEqualTo(formatMarker(20));

    try (var requests = new ConcurrentRequests<Boolean>(3)) {
      for (int number = 21; number <= 50; number++) {
        String key = formatMarker(number);
        requests.submit(
            () -> {
              store.putMarker(key);
              return reader.findLastMarker("boundary/").compareTo(key) >= 0;
            });
      }
      assertThat(requests.awaitResults()).containsOnly(true);
    }
    assertThat(reader.findLastMarker("boundary/")).isEqualTo(formatMarker(50));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, PART_BYTES - 1, PART_BYTES, 2 * PART_BYTES + 1})
  void copiesFilesBothWays(int sizeBytes) throws IOException {
    Path source = Files.write(directory.resolve("source"), createContent(sizeBytes));
    store.putFile("index/file", source);

    assertThat(store.getFile("index/file", directory.resolve("copy"))).isTrue();
    assertThat(Files.mismatch(source, directory.resolve("copy"))).isEqualTo(-1);
  }

  @Test
  void getFileNeitherLeavesNorReplacesATarget() throws IOException {
    Path existing = Files.writeString(directory.resolve("existing"), "content");
    store.put("index/file", new byte[1]);

    assertThat(store.getFile("index/missing", directory.resolve("copy"))).isFalse();
    assertThat(directory.resolve("copy")).doesNotExist();
    assertThatIOException()
        .isThrownBy(() -> store.getFile("index/file", existing))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(existing).hasContent("content");
  }

  @Test
  void joinsPartsOfAnySize() throws IOException {
    byte[] content = createContent(2 * PART_BYTES + 100);
    Iterator<byte[]> parts =
        List.of(
                Arrays.copyOfRange(content, 0, 3),
                new byte[0],
                Arrays.copyOfRange(content, 3, 2 * PART_BYTES + 1),
                Arrays.copyOfRange(content, 2 * PART_BYTES + 1, content.length))
            .iterator();
    store.putParts("data/1", () -> parts.hasNext() ? parts.next() : null);

    assertThat(Arrays.mismatch(store.get("data/1"), content)).isEqualTo(-1);
    assertThat(store.getRange("data/1", PART_BYTES - 1, 2))
        .containsExactly(content[PART_BYTES - 1], content[PART_BYTES]);
  }

  @Test
  void failedSourceLeavesNoObject() throws IOException {
    IOException failure = new IOException("injected");
    Iterator<byte[]> parts = List.of(createContent(PART_BYTES + 1)).iterator();

    assertThatIOException()
        .isThrownBy(
            () ->
                store.putParts(
                    "data/1",
                    () -> {
                      if (parts.hasNext()) {
                        return parts.next();
                      }
                      throw failure;
                    }))
        .isSameAs(failure);
    assertThat(store.get("data/1")).isNull();
    assertThat(store.list("tmp/")).isEmpty();
  }

  /** Stores each key's text under it. */
  private void putAll(List<String> keys) throws IOException {
    try (var requests = new ConcurrentRequests<Boolean>(16)) {
      for (String key : keys) {
        requests.submit(() -> store.putIfAbsent(key, key.getBytes(UTF_8)));
      }
      requests.awaitResults();
    }
  }
}
