package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore openStore() throws IOException {
    return DirectoryStore.create(directory.resolve("lake"));
  }

  @Test
  void cachedFailedLookupDoesNotHideAnObjectOfAnotherMachine() throws IOException {
    ObjectStore reader = DirectoryStore.open(new CachingFileSystem().getPath(store.locate("")));
    assertThat(reader.list("boundary/")).isEmpty();
    store.putMarker("boundary/0000000000000001");
    assertThat(reader.findLastMarker("boundary/")).isEqualTo("boundary/0000000000000001");

    for (String key : List.of("log/1", "log/2", "data/orders/small/1", "data/refunds/small/1")) {
      assertThat(reader.getDurable(key)).isNull();
      store.put(key, new byte[] {1});
      assertThat(reader.getDurable(key)).containsExactly(1);
    }

    assertThat(reader.getRange("log/3", 0, 1)).isNull();
    store.put("log/3", new byte[] {3});
    assertThat(reader.getRange("log/3", 0, 1)).containsExactly(3);

    assertThat(reader.getFile("log/4", directory.resolve("target"))).isFalse();
    store.put("log/4", new byte[] {4});
    assertThat(reader.getFile("log/4", directory.resolve("target"))).isTrue();
  }

  @Test
  void failedReadOfADirectoryIsACheckedException() throws IOException {
    store.put("log/1", new byte[1]);
    CachingFileSystem fileSystem = new CachingFileSystem();
    ObjectStore reader = DirectoryStore.open(fileSystem.getPath(store.locate("")));

    fileSystem.failDirectoryReads();

    assertThatIOException().isThrownBy(() -> reader.get("log/2"));
    assertThatIOException().isThrownBy(() -> reader.list("log/"));
  }

  @Test
  void failedReadOfAttributesDoesNotShortenAListing() throws IOException {
    store.put("checkpoints/0/1", new byte[1]);
    CachingFileSystem fileSystem = new CachingFileSystem();
    ObjectStore reader = DirectoryStore.open(fileSystem.getPath(store.locate("")));

    fileSystem.failAttributeReads();

    assertThatIOException().isThrownBy(() -> reader.list("checkpoints/"));
  }

  @Test
  void missingRootIsAnErrorAndIsNotRecreated() throws IOException {
    Path root = directory.resolve("lake");
    store.put("log/1", new byte[1]);
    Files.move(root, directory.resolve("unmounted"));

    assertThatIOException().isThrownBy(() -> store.get("log/2"));
    assertThatIOException().isThrownBy(() -> store.list("log/"));
    assertThatIOException().isThrownBy(() -> store.putIfAbsent("log/1", new byte[1]));
    assertThat(root).doesNotExist();

    Files.createDirectory(root);
    assertThatIOException().isThrownBy(() -> store.putIfAbsent("log/1", new byte[1]));
  }
}
