package io.snaproll.acceptance.upgrade;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.nio.file.Path;
import java.time.Duration;

/** The lake that release 2 wrote; the README beside {@link #ARCHIVE} lists its content. */
public final class Release2Lake {
  public static final Path ARCHIVE =
      Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/lakes/release-2/lake.zip");
  static final String PIN_ID = "a1ccec9c-efe6-4d29-9106-b624b712dcab";
  static final long PINNED_SNAPSHOT_ID = 179_944_493_077_609L;
  static final long NEWEST_SNAPSHOT_ID = 179_944_493_077_625L;
  static final long LOST_SNAPSHOT_ID = 158;

  private Release2Lake() {}

  /** Returns a builder without nodes, whose cluster runs on a copy of the lake. */
  public static Cluster.Builder createBuilder(String name) {
    return Cluster.builder(name).setArchive(ARCHIVE).setRetention(Duration.ofSeconds(2));
  }
}
