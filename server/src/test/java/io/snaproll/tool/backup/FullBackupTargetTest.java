package io.snaproll.tool.backup;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.testing.ExpectedFailure;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullBackupTargetTest {
  private static final String DDL =
      """
      CREATE TABLE t (id BIGINT NOT NULL PRIMARY KEY, v BIGINT NOT NULL)
        WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW w AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1;
      """;

  @TempDir private Path directory;

  @Test
  @ExpectedFailure("the backup that fits")
  void backupReusesTheSpaceOfAFailedOne() throws IOException {
    LakeBuilder builder = new LakeBuilder(directory.resolve("lake"), DDL);
    for (int id = 0; id < 10; id++) {
      builder.commitEvents("{\"id\":%d,\"v\":1}".formatted(id));
    }
    assertThatIOException().isThrownBy(() -> writeBackup(builder, "reused"));
    builder.commitPack();
    writeBackup(builder, "new");

    assertThatCode(() -> writeBackup(builder, "reused"))
        .as("the backup that fits")
        .doesNotThrowAnyException();
  }

  /** The target has space for ten event files, and then none for the backup's manifest. */
  private void writeBackup(LakeBuilder builder, String targetName) throws IOException {
    ObjectStore store = DirectoryStore.create(directory.resolve(targetName));
    Semaphore freeSlots = new Semaphore(10 - store.list("data/").size());
    ObjectStore target =
        new InterceptedStore(
            store,
            (operation, key) -> {
              if (key.startsWith("data/") && operation.equals("delete")) {
                freeSlots.release();
              } else if (key.matches("(data|backups)/.*")
                  && operation.startsWith("put")
                  && !freeSlots.tryAcquire()) {
                throw new IOException("No space left on device");
              }
            });
    new BackupWriter(builder.lake, target, new PrintWriter(Writer.nullWriter())).writeBackup();
  }
}
