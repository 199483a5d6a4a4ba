package io.snaproll.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.upgrade.Release1Lake;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputFailureTest {
  private static final File FULL_DEVICE = new File("/dev/full");

  @ParameterizedTest
  @ValueSource(strings = {"diff --from=0", "duckdb-view"})
  void commandFailsIfItsOutputCannotBeWritten(String arguments, @TempDir Path directory) {
    assumeTrue(FULL_DEVICE.exists(), "/dev/full must exist");
    Directories.extractArchive(Release1Lake.ARCHIVE, directory);
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addFirst(Launcher.ROOT_DIRECTORY.resolve("bin/snaproll").toString());
    command.addAll(List.of("--table=orders", "--lake=" + directory.resolve("lake")));

    Launcher.Result result =
        Launcher.runToCompletion(new ProcessBuilder(command).redirectOutput(FULL_DEVICE));

    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.standardError()).contains("cannot write to the standard output");
  }
}
