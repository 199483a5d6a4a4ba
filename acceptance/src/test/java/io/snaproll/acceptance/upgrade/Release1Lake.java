package io.snaproll.acceptance.upgrade;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.nio.file.Path;
import java.time.Duration;

/** The lake that release 1 wrote; the README in {@link #DIRECTORY} lists its content. */
public final class Release1Lake {
  public static final Path DIRECTORY =
      Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/lakes/release-1");
  public static final Path ARCHIVE = DIRECTORY.resolve("lake.zip");
  public static final String PIN_ID = "dc279078-75c6-4ec1-90fc-e529ac0d4d70";
  public static final long PINNED_SNAPSHOT_ID = 131;

  private Release1Lake() {}

  /** Returns a builder without nodes, whose cluster runs on a copy of the lake. */
  public static Cluster.Builder createBuilder(String name) {
    return Cluster.builder(name).setArchive(ARCHIVE).setRetention(Duration.ofSeconds(2));
  }
}
