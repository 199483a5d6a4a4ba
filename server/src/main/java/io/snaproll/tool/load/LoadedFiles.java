package io.snaproll.tool.load;

import io.snaproll.lake.LoadStatus;
import io.snaproll.tool.load.LegacyLoads.StatusSource;
import io.snaproll.tool.load.LoadPlanner.Plan;
import io.snaproll.tool.load.LoadRequest.Mode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a plan from sending the rows of an unchanged file that another command has loaded. One
 * thread uses it.
 */
final class LoadedFiles {
  private final LoadRequest request;
  private final StatusSource statuses;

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
    int firstLoadedIndex = -1;
    List<FilePosition> resent = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      FilePosition loaded = fetchPosition(files.get(i));
      if (loaded != null && loaded.rowCount() > (i == 0 ? chunks.countConsumedFileRows() : 0)) {
        firstLoadedIndex = resent.isEmpty() ? i : firstLoadedIndex;
        resent.add(loaded);
      }
    }
    if (!resent.isEmpty() && !revertsNothing(resent)) {
      throw createRefusal(
          files.get(firstLoadedIndex),
          firstLoadedIndex == 0 ? "pass --resume to skip them" : "name only the new files");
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

  /**
   * Returns whether the files are of the table's only writer, and either are its last ones in its
   * order, or this command is that writer and replaces its own earlier run.
   */
  private boolean revertsNothing(List<FilePosition> resent)
      throws IOException, InterruptedException {
    String commandId = resent.getFirst().commandId();
    LoadStatus status = statuses.fetchStatus(commandId);
    if (!status.onlyWriter() || status.position() == null) {
      return false;
    }
    LoadPosition run = LoadPosition.parsePosition(status.position());
    boolean isSameCommand = commandId.equals(request.computeCommandId());
    long endRowCount = run.rowCount();
    for (FilePosition loaded : resent.reversed()) {
      if (loaded.runId() != run.runId()
          || (!isSameCommand && loaded.runRowCount() != endRowCount)) {
        return false;
      }
      endRowCount -= loaded.rowCount();
    }
    return true;
  }

  private @Nullable FilePosition fetchPosition(SourceFile file)
      throws IOException, InterruptedException {
    String position = statuses.fetchStatus(request.computeFileId(file)).position();
    return position == null ? null : FilePosition.parsePosition(position);
  }

  private static IllegalArgumentException createRefusal(SourceFile file, String remedy) {
    return new IllegalArgumentException(
        "an earlier load committed rows of %s, which is unchanged, and the table has had later writes; %s, or pass --reload to send all rows again, which replace later rows of an equal version"
            .formatted(file, remedy));
  }
}
