package io.snaproll.tool.load;

import io.snaproll.schema.TableDescription;
import io.snaproll.tool.load.LegacyLoads.Match;
import io.snaproll.tool.load.LegacyLoads.StatusSource;
import io.snaproll.tool.load.LoadRequest.Mode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a plan from sending a later file of its list with which a load of release 1 or 2 began.
 * Those releases recorded no files. One thread uses it.
 */
final class LegacyFiles {
  private final LoadRequest request;
  private final TableDescription table;
  private final ChunkSequence chunks;
  private final StatusSource statuses;
  private final Set<String> legacyIds;

  LegacyFiles(
      LoadRequest request,
      TableDescription table,
      ChunkSequence chunks,
      StatusSource statuses,
      Set<String> legacyIds) {
    this.request = request;
    this.table = table;
    this.chunks = chunks;
    this.statuses = statuses;
    this.legacyIds = legacyIds;
  }

  /** Skips such loads at the start of a {@code --resume}, or throws IllegalArgumentException. */
  void applyToPlan(long upgradeTimeMillis, FileLinkIds linkIds, boolean followsReload)
      throws IOException, InterruptedException {
    int index = 0;
    while (chunks.peekRows() != null && index < chunks.listPendingFiles().size()) {
      List<SourceFile> pending = chunks.listPendingFiles();
      SourceFile file = pending.get(index);
      Match match =
          index == 0 && chunks.countConsumedFileRows() > 0
              ? null
              : findMatch(pending.subList(index, pending.size()), upgradeTimeMillis);
      if (match == null) {
        index++;
        continue;
      }
      boolean canSkip =
          index == 0
              && !followsReload
              && match.rowCount() > 0
              && !linkIds.followsEqualFile(file, request.files());
      if (!canSkip || request.mode() != Mode.RESUME) {
        throw new IllegalArgumentException(
            "an earlier release loaded rows of %s, or equal ones; %s, or pass --reload to send all rows again, which replace later rows of an equal version"
                .formatted(
                    file, canSkip ? "pass --resume to skip them" : "name only the new files"));
      }
      chunks.skipRows(chunks.getPosition().rowCount() + match.rowCount());
    }
  }

  /** Lets the rerun of an interrupted {@code --reload} send the files that it would refuse. */
  void addResends(long upgradeTimeMillis, PendingResends resends) throws IOException {
    if (chunks.peekRows() != null) {
      chunks.listPendingFiles().stream()
          .filter(file -> file.modifiedMillis() <= upgradeTimeMillis && chunks.mayHaveRows(file))
          .forEach(resends::addUnrecordedFile);
    }
  }

  /** A file from after the upgrade matches only if it has grown and its path has no cursor. */
  private @Nullable Match findMatch(List<SourceFile> files, long upgradeTimeMillis)
      throws IOException, InterruptedException {
    SourceFile file = files.getFirst();
    boolean precedesUpgrade = file.modifiedMillis() <= upgradeTimeMillis;
    if ((precedesUpgrade && hasCursor(request.computeFileId(file))) || !chunks.mayHaveRows(file)) {
      return null;
    }
    Match match =
        new LegacyLoads(request, table, chunks.openFiles(files), legacyIds).findMatch(statuses);
    return precedesUpgrade
            || (match != null && match.hasGrown() && !hasCursor(request.computePathId(file)))
        ? match
        : null;
  }

  private boolean hasCursor(String loadId) throws IOException, InterruptedException {
    return statuses.fetchStatus(loadId).position() != null;
  }
}
