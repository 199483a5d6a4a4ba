package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Observes each fsync through the JDK's flight recorder. */
class DirectoryStoreDurabilityTest {
  private static final String TEMPORARY_FILE = "tmp/*";

  @TempDir Path directory;
  private Path root;
  private ObjectStore store;

  @BeforeEach
  void createStore() throws IOException {
    root = directory.resolve("lake");
    store = DirectoryStore.create(root);
    store.put("log/1", new byte[1]);
  }

  @Test
  void everyWriteSyncsTheFileAndThenItsDirectory() throws Throwable {
    Path source = Files.write(directory.resolve("source"), new byte[1]);

    assertThat(
            listSyncedPaths(
                () -> {
                  store.putIfAbsent("log/2", new byte[1]);
                  store.put("log/3", new byte[1]);
                  store.putFile("log/4", source);
                }))
        .containsExactly(TEMPORARY_FILE, "log", TEMPORARY_FILE, "log", TEMPORARY_FILE, "log");
  }

  @Test
  void writeSyncsTheParentOfADirectoryThatAnotherProcessCreated() throws Throwable {
    Files.createDirectories(root.resolve("data/small"));

    assertThat(listSyncedPaths(() -> store.put("data/small/1", new byte[1])))
        .containsExactly(TEMPORARY_FILE, "", "data", "data/small");
  }

  @Test
  void durableReadSyncsTheDirectoryOfAnEntryThatAnotherProcessWrote() throws Throwable {
    Files.write(root.resolve("log/2"), new byte[1]);

    assertThat(listSyncedPaths(() -> store.getDurable("log/2"))).containsExactly("log");
  }

  @Test
  void startupCheckRefusesAStoreThatOverwrites() throws IOException {
    ObjectStore overwriting =
        new InterceptedStore(store, (_, key) -> Files.deleteIfExists(root.resolve(key)));

    store.checkConditionalWrites();
    assertThatIOException().isThrownBy(overwriting::checkConditionalWrites);
  }

  private List<String> listSyncedPaths(Executable operation) throws Throwable {
    Path recordingFile = directory.resolve("recording.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      operation.execute();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(root))
        .map(path -> root.relativize(path).toString().replaceFirst("tmp/.+", TEMPORARY_FILE))
        .toList();
  }
}
