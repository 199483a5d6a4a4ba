package io.snaproll.tool.load;

import io.snaproll.lake.LoadStatus;
import io.snaproll.schema.TableDescription;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.load.LoadRequest.Mode;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a command continues an earlier load or is a new one. Between equal versions the
 * later row wins, so a row that is sent again reverts corrections, and a skipped new row is lost.
 * Where the files allow both readings and the results could differ, it throws an
 * IllegalArgumentException that names the options that decide. One thread uses it.
 */
final class LoadPlanner {
  /** The cursor of a command, and its position. */
  record EarlierLoad(String commandId, LoadPosition position) {}

  /**
   * @param chunks is behind the rows that are skipped; the caller closes it
   * @param continued null for a new load, and for one that an earlier release began
   */
  record Plan(ChunkSequence chunks, @Nullable EarlierLoad continued) {
    boolean continuesReload() {
      return continued != null && PendingResends.isReload(continued.position.resendDigest());
    }
  }

  private final NodeClient client;
  private final LoadRequest request;
  private final TableDescription table;
  private final ChunkSequence chunks;
  private final Set<String> legacyIds;

  /** {@code chunks} is at its start, and becomes the plan's unless rows were read in vain. */
  LoadPlanner(
      NodeClient client,
      LoadRequest request,
      TableDescription table,
      ChunkSequence chunks,
      Set<String> legacyIds) {
    this.client = client;
    this.request = request;
    this.table = table;
    this.chunks = chunks;
    this.legacyIds = legacyIds;
  }

  static LoadStatus fetchStatus(NodeClient client, String loadId)
      throws IOException, InterruptedException {
    return client.callJson("GET", "/v1/loads/" + loadId + "/status", Map.of(), LoadStatus.class);
  }

  /** {@code status} is that of this command's cursor. */
  Plan createPlan(@Nullable String contentId, LoadStatus status)
      throws IOException, InterruptedException {
    if (request.mode() == Mode.RELOAD || contentId == null) {
      return new Plan(chunks, null);
    }
    return planByCommand(contentId, requireRetained(status));
  }

  private Plan planByCommand(String contentId, LoadStatus ownStatus)
      throws IOException, InterruptedException {
    String commandId = request.computeCommandId();
    LoadStatus status = ownStatus;
    boolean sharesFirstFile = true;
    if (status.position() == null) {
      String link = fetchRetainedStatus(contentId).position();
      if (link == null) {
        return planAfterUpgrade(status);
      }
      commandId = link.substring(0, link.indexOf('-'));
      sharesFirstFile = link.endsWith(request.formatFirstFileSuffix());
      status = fetchRetainedStatus(commandId);
    }
    if (status.position() == null) {
      return new Plan(chunks, null);
    }
    EarlierLoad earlier = new EarlierLoad(commandId, LoadPosition.parsePosition(status.position()));
    if (continuesLoad(earlier, status.onlyWriter(), sharesFirstFile)) {
      return new Plan(chunks, earlier);
    }
    chunks.close();
    return new Plan(chunks.openCopy(), null);
  }

  /** With {@code onlyWriter}, skipping equal rows and sending them again have the same result. */
  private boolean continuesLoad(EarlierLoad earlier, boolean onlyWriter, boolean sharesFirstFile)
      throws IOException, InterruptedException {
    LoadPosition loaded = earlier.position;
    chunks.skipRows(loaded.rowCount());
    boolean sameFiles = chunks.getPosition().filesHash() == loaded.filesHash();
    boolean resume = request.mode() == Mode.RESUME;
    if (chunks.getPosition().hasSameRows(loaded)) {
      if (sameFiles
          || onlyWriter
          || resume
          || (earlier.commandId.equals(request.computeCommandId()) && chunks.peekRows() != null)) {
        return true;
      }
      throw createChoiceError(
          "an earlier load committed the same rows from other or since rewritten files");
    }
    if (sameFiles && chunks.getPosition().rowCount() == loaded.rowCount() && !onlyWriter) {
      for (SourceFile file : chunks.listConsumedFiles()) {
        file.checkUnchanged();
      }
      if (resume) {
        return true;
      }
      throw createChoiceError(
          "an earlier load committed other values from files of the same name, size and"
              + " modification time, for example before a column was added");
    }
    if (!onlyWriter
        && sharesFirstFile
        && request.files().size() > 1
        && !(resume
            && !loaded.hasPendingResends()
            && areAllKnownFilesLoaded(loaded.modifiedMillis()))) {
      checkModifiedAfter(loaded.modifiedMillis());
    }
    return false;
  }

  /** Returns whether the list has loaded, unchanged files, and behind them only new paths. */
  private boolean areAllKnownFilesLoaded(long loadedMillis)
      throws IOException, InterruptedException {
    boolean hasNewFile = false;
    for (SourceFile file : request.files()) {
      hasNewFile |= fetchRetainedStatus(request.computeFileId(file)).position() == null;
      if (hasNewFile
          && (file.modifiedMillis() <= loadedMillis
              || fetchRetainedStatus(request.computePathId(file)).position() != null)) {
        return false;
      }
    }
    return true;
  }

  /** Earlier releases recorded no files, so only a file that is older than the upgrade is known. */
  private Plan planAfterUpgrade(LoadStatus status) throws IOException, InterruptedException {
    Long upgradeTimeMillis = status.upgradeTimeMillis();
    LegacyLoads.Match match =
        upgradeTimeMillis == null
            ? null
            : new LegacyLoads(request, table, chunks, legacyIds)
                .findMatch(this::fetchRetainedStatus);
    if (upgradeTimeMillis == null || match == null) {
      checkNotForgotten(status.unrecordedExpiryMillis());
      return new Plan(chunks, null);
    }
    if (!match.hasSameRows()) {
      checkModifiedAfter(match.hasGrown() ? Long.MAX_VALUE : upgradeTimeMillis);
      return new Plan(chunks, null);
    }
    chunks.skipRows(match.rowCount());
    if (match.hasGrown() && request.mode() != Mode.RESUME) {
      throw createChoiceError(
          "an earlier release loaded the first rows of %s, which has grown since, or equal ones"
              .formatted(chunks.getFile()));
    }
    if (chunks.getPosition().modifiedMillis() > upgradeTimeMillis
        && request.mode() != Mode.RESUME) {
      throw createChoiceError(
          "an earlier release loaded the same rows, and the files were written after the upgrade");
    }
    return new Plan(chunks, null);
  }

  private void checkNotForgotten(@Nullable Long expiryMillis) {
    for (SourceFile file : request.files()) {
      if (expiryMillis != null && file.modifiedMillis() <= expiryMillis) {
        throw new IllegalArgumentException(
            "%s is older than the lake's upgrade, and the earlier release kept only its last 1,000 loads, so it may have loaded the file; name only files that were not loaded, with --reload, which sends all rows and replaces later rows of an equal version"
                .formatted(file));
      }
    }
  }

  private void checkModifiedAfter(long loadedMillis) {
    for (SourceFile file : request.files()) {
      if (file.modifiedMillis() <= loadedMillis) {
        throw new IllegalArgumentException(
            "the files differ from those of an earlier load, which may have committed the rows of %s, and the table has had other writes; name only the new and changed files, or pass --reload to send all rows again, which replace later rows of an equal version"
                .formatted(file));
      }
    }
  }

  private LoadStatus fetchRetainedStatus(String loadId) throws IOException, InterruptedException {
    return requireRetained(fetchStatus(client, loadId));
  }

  private static LoadStatus requireRetained(LoadStatus status) {
    if (status.expired()) {
      throw createExpiryError();
    }
    return status;
  }

  static IllegalArgumentException createExpiryError() {
    return new IllegalArgumentException(
        "an earlier load probably had these files or rows, but later loads have displaced its"
            + " position; pass --reload to send all rows, which replace later rows of an equal"
            + " version");
  }

  static IllegalArgumentException createChoiceError(String cause) {
    return new IllegalArgumentException(
        cause
            + ", and the table may have had other writes; pass --resume to skip those rows as a"
            + " rerun, or --reload to send them as a new load, which replaces later rows of an"
            + " equal version");
  }
}
