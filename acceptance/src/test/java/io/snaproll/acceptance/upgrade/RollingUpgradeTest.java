package io.snaproll.acceptance.upgrade;

import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;

/** From this build to a copy of it that supports a further feature level. */
class RollingUpgradeTest extends RollingUpgradeContract {
  RollingUpgradeTest() {
    super(Launcher.SCRIPT);
  }

  @Override
  NextRelease prepareNextRelease() throws IOException {
    return NextRelease.build(cluster.getDirectory().resolve("next-release"));
  }
}
