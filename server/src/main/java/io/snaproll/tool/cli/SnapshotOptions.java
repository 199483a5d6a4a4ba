package io.snaproll.tool.cli;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --snapshot} and {@code --tag} options. */
final class SnapshotOptions {
  @Option(names = "--snapshot", paramLabel = "S", description = "Snapshot id. Default: the newest.")
  private @Nullable Long snapshotId;

  @Option(names = "--tag", paramLabel = "NAME", description = "Selects the snapshot of this tag.")
  private @Nullable String tag;

  boolean isPresent() {
    return snapshotId != null || tag != null;
  }

  /** Returns the selected snapshot id, or null for the newest. */
  @Nullable Long resolveSnapshotId(Lake lake) throws IOException {
    if (snapshotId != null && tag != null) {
      throw new IllegalArgumentException("--snapshot and --tag exclude each other");
    }
    if (snapshotId != null && snapshotId < 0) {
      throw new IllegalArgumentException("--snapshot " + snapshotId + " must not be negative");
    }
    if (tag == null) {
      return snapshotId;
    }
    return new CommitLog(lake)
        .loadLatestState().toManifest().tags().stream()
            .filter(hold -> hold.name().equals(tag))
            .map(Hold::snapshotId)
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("--tag '" + tag + "' does not exist"));
  }
}
