package io.snaproll.tool.load;

import io.snaproll.lake.LoadStatus;
import io.snaproll.tool.load.LegacyLoads.StatusSource;
import io.snaproll.tool.load.LoadPlanner.Plan;
import io.snaproll.tool.load.LoadRequest.Mode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a plan from sending the rows of an unchanged file that another command has loaded. One
 * thread uses it.
 */
final class LoadedFiles {
  private final LoadRequest request;
  private final StatusSource statuses;
  private final Map<String, LoadStatus> commandStatuses = new HashMap<>();

  LoadedFiles(LoadRequest request, StatusSource statuses) {
    this.request = request;
    this.statuses = statuses;
  }

  /** Skips such rows at the start of a rerun, and throws IllegalArgumentException for others. */
  void applyToPlan(Plan plan) throws IOException, InterruptedException {
    ChunkSequence chunks = plan.chunks();
    if (plan.continued() != null || request.mode() == Mode.RESUME) {
      skipLoadedRows(chunks);
    }
    if (chunks.peekRows() == null) {
      return;
    }
    List<SourceFile> files = chunks.listPendingFiles();
    for (int i = 0; i < files.size(); i++) {
      FilePosition loaded = fetchPosition(files.get(i));
      if (loaded != null
          && loaded.rowCount() > (i == 0 ? chunks.countConsumedFileRows() : 0)
          && !isOnlyWriter(loaded)) {
        throw createRefusal(
            files.get(i), i == 0 ? "pass --resume to skip them" : "name only the new files");
      }
    }
  }

  private void skipLoadedRows(ChunkSequence chunks) throws IOException, InterruptedException {
    while (chunks.peekRows() != null) {
      SourceFile file = chunks.listPendingFiles().getFirst();
      FilePosition loaded = fetchPosition(file);
      if (loaded != null && loaded.complete() && request.mode() == Mode.RESUME) {
        // Other options may give other values, and another number of rows.
        chunks.skipFile();
        continue;
      }
      if (loaded == null || loaded.rowCount() <= chunks.countConsumedFileRows()) {
        return;
      }
      chunks.skipRows(
          chunks.getPosition().rowCount() + loaded.rowCount() - chunks.countConsumedFileRows());
      LoadPosition skipped = chunks.getFilePosition();
      if (skipped.rowCount() != loaded.rowCount() || skipped.rowsHash() != loaded.rowsHash()) {
        throw new IllegalArgumentException(
            "an earlier load committed rows of %s, which is unchanged, with other options or columns; name only the new files, or pass --reload to send all rows, which replace later rows of an equal version"
                .formatted(file));
      }
    }
  }

  /** Sending the rows again then reverts nothing but what that load has written. */
  private boolean isOnlyWriter(FilePosition loaded) throws IOException, InterruptedException {
    LoadStatus status = commandStatuses.get(loaded.commandId());
    if (status == null) {
      status = statuses.fetchStatus(loaded.commandId());
      commandStatuses.put(loaded.commandId(), status);
    }
    return status.onlyWriter()
        && status.position() != null
        && LoadPosition.parsePosition(status.position()).runId() == loaded.runId();
  }

  private @Nullable FilePosition fetchPosition(SourceFile file)
      throws IOException, InterruptedException {
    String position = statuses.fetchStatus(request.computeFileId(file)).position();
    return position == null ? null : FilePosition.parsePosition(position);
  }

  private static IllegalArgumentException createRefusal(SourceFile file, String remedy) {
    return new IllegalArgumentException(
        "an earlier load committed rows of %s, which is unchanged, and the table has had other writes; %s, or pass --reload to send all rows again, which replace later rows of an equal version"
            .formatted(file, remedy));
  }
}
