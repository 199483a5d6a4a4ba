package io.snaproll.tool.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.snaproll.lake.Backup;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A target that acknowledges some writes without storing them. */
class UnconfirmedCopyTest {
  private static final PrintWriter LOG = new PrintWriter(Writer.nullWriter());

  @TempDir private Path directory;
  private LakeBuilder builder;
  private ObjectStore backup;

  @BeforeEach
  void createLake() throws IOException {
    builder =
        new LakeBuilder(
            directory.resolve("lake"),
            "CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column ="
                + " 'v');");
    builder.commitEvents("{\"id\":1,\"v\":1}");
    builder.commitPack();
    backup = DirectoryStore.create(directory.resolve("backup"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"data/t/", "data/_index/", "backups/"})
  void backupFails(String prefix) throws IOException {
    assertThatIOException()
        .isThrownBy(
            () -> new BackupWriter(builder.lake, dropWrites(backup, prefix), LOG).writeBackup())
        .withMessageContaining("after it was written");
    assertThat(Backup.readNewest(backup)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"data/t/", "data/_index/", "manifests/", "config"})
  void restoreFails(String prefix) throws IOException {
    new BackupWriter(builder.lake, backup, LOG).writeBackup();
    ObjectStore target = DirectoryStore.create(directory.resolve("restored"));

    assertThatIOException()
        .isThrownBy(() -> new Restorer(backup, dropWrites(target, prefix), LOG).restoreLake());
  }

  private static ObjectStore dropWrites(ObjectStore store, String prefix) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) ->
                method.getName().startsWith("put") && arguments[0].toString().startsWith(prefix)
                    ? true
                    : method.invoke(store, arguments));
  }
}
