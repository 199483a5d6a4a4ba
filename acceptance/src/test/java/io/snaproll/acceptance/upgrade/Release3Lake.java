package io.snaproll.acceptance.upgrade;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.nio.file.Path;
import java.time.Duration;

/** The lake that release 3 wrote; the README beside {@link #ARCHIVE} lists its content. */
public final class Release3Lake {
  public static final Path ARCHIVE =
      Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/lakes/release-3/lake.zip");
  static final String PIN_ID = "f36071f5-eac1-4c98-8880-1baff3e4669b";
  static final long PINNED_SNAPSHOT_ID = 443;
  static final long NEWEST_SNAPSHOT_ID = 615;

  private Release3Lake() {}

  /** Returns a builder without nodes, whose cluster runs on a copy of the lake. */
  public static Cluster.Builder createBuilder(String name) {
    return Cluster.builder(name).setArchive(ARCHIVE).setRetention(Duration.ofSeconds(2));
  }
}
