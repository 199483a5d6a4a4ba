package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DirectoryStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore openStore() throws IOException {
    return DirectoryStore.create(directory.resolve("lake"));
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
