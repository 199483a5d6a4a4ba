package io.snaproll.tool.cli;

import static io.snaproll.tool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that is damaged or lost passes for complete. */
class DamagedFilesTest {
  @TempDir Path directory;
  private Path lake;
  private Path backup;

  @BeforeEach
  void createLake() throws IOException {
    lake = OrderLake.createLake(directory.resolve("lake"));
    backup = directory.resolve("backup");
  }

  @ParameterizedTest
  @ValueSource(strings = {"small", "packed"})
  void toolsRefuseAnEventFileThatFailsItsChecksum(String kind) throws IOException {
    Path file = LocationTest.listFiles(lake.resolve("data/orders/" + kind)).getFirst();
    byte[] content = Files.readAllBytes(file);
    // Parquet readers ignore the leading magic number.
    content[0] ^= 1;
    Files.write(file, content);

    runCommand("diff", "--lake", lake, "--table=orders", "--from=0")
        .requireError(file + " failed its checksum");
    runCommand("duckdb-view", "--lake", lake, "--table=orders")
        .requireError(file + " failed its checksum");
  }

  @Test
  void backupReplacesEveryDamagedFileInItsTarget() throws IOException {
    Path segment = lake.resolve("changelog/0/0000000000000001-0000000000000001");
    Files.createDirectories(segment.getParent());
    Files.writeString(segment, "changes");
    runCommand("backup", "--lake", lake, "--to", backup).requireSuccess();
    List<Path> files = LocationTest.listFiles(backup);
    files = files.stream().filter(file -> Files.exists(locateOriginal(file))).toList();
    assertThat(files).hasSize(4);
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }

    runCommand("backup", "--lake", lake, "--to", backup).requireSuccess();

    files.forEach(file -> assertThat(file).hasSameBinaryContentAs(locateOriginal(file)));
  }

  @Test
  void duckDbViewRefusesASnapshotThatARestoreLost() {
    Path restored = directory.resolve("restored");
    runCommand("backup", "--lake", lake, "--to", backup).requireSuccess();
    runCommand("restore", "--from", backup, "--lake", restored).requireSuccess();
    runCommand("duckdb-view", "--lake", restored, "--table=orders", "--snapshot=3")
        .requireSuccess();
    runCommand("duckdb-view", "--lake", restored, "--table=orders", "--snapshot=4")
        .requireError("snapshot=4", "was lost");
  }

  private Path locateOriginal(Path backupFile) {
    return lake.resolve(backup.relativize(backupFile));
  }
}
