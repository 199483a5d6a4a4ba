package io.snaproll.tool.load;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.snaproll.lake.LoadStatus;
import io.snaproll.tool.load.LegacyLoads.StatusSource;
import io.snaproll.tool.load.LoadPlanner.EarlierLoad;
import io.snaproll.tool.load.LoadPlanner.Plan;
import io.snaproll.tool.load.LoadRequest.Mode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a plan skips a file whose rows an earlier run has loaded, sends it again, or is
 * refused. One thread uses it.
 */
final class LoadedFiles {
  /** Stands for a displaced cursor, whose file only {@code --reload} sends. */
  private static final FilePosition EXPIRED = new FilePosition(Long.MAX_VALUE, 0, "", 0, 0, true);

  /**
   * @param original has the position if the file was copied, moved or rewritten since
   * @param hasGrown whether only the file's first rows are known to be loaded
   */
  private record LoadedFile(
      SourceFile file, FilePosition position, @Nullable FileLink original, boolean hasGrown) {
    LoadedFile(SourceFile file, FilePosition position, @Nullable FileLink original) {
      this(file, position, original, false);
    }

    boolean isRewritten() {
      return original != null && original.hasSamePath(file);
    }

    String describeFile() {
      if (hasGrown) {
        return file
            + (isRewritten() ? ", which has grown since" : ", which starts with a loaded file");
      }
      return file + (original == null ? ", which is unchanged" : ", which equals a loaded file");
    }
  }

  private final LoadRequest request;
  private final ChunkSequence chunks;
  private final @Nullable EarlierLoad continued;
  private final FileLinkIds linkIds;
  private final StatusSource statuses;
  private final Map<String, LoadStatus> statusesById = new HashMap<>();
  private final Map<String, Integer> indexesByFileId = new HashMap<>();
  private final Table<SourceFile, FilePosition, Boolean> prefixMatches = HashBasedTable.create();
  private final Map<String, SourceFile> rotatedFilesByHeadId = new HashMap<>();
  private int unchangedFileCount;

  LoadedFiles(LoadRequest request, Plan plan, FileLinkIds linkIds, StatusSource statuses) {
    this.request = request;
    this.linkIds = linkIds;
    this.statuses = statuses;
    chunks = plan.chunks();
    continued = plan.continued();
    for (SourceFile file : request.files()) {
      indexesByFileId.putIfAbsent(request.computeFileId(file), indexesByFileId.size());
    }
  }

  /**
   * Skips loaded rows at the start of a rerun, and returns the files to send again. Throws
   * IllegalArgumentException if these could revert a correction.
   */
  PendingResends applyToPlan() throws IOException, InterruptedException {
    if (request.mode() == Mode.RELOAD) {
      return createResends(listLoadedFiles(), true);
    }
    if (continued != null && continued.position().hasPendingResends()) {
      List<LoadedFile> remaining = listLoadedFiles();
      PendingResends resends =
          createResends(remaining, PendingResends.isReload(continued.position().resendDigest()));
      if (remaining.isEmpty() || continuesResend(continued, remaining, resends)) {
        addPartialFile(resends);
        long digest = continued.position().resendDigest();
        if (PendingResends.isConditional(digest) || !resends.hasSameFiles(digest)) {
          for (LoadedFile loaded : remaining) {
            resends.addCondition(loaded.file, loaded.position.rowCount(), continued.commandId());
          }
        }
        return resends;
      }
      if (continued.position().requiresResends()) {
        throw createInterruptionError(remaining.getFirst().file());
      }
    }
    boolean isNewLoad = chunks.getPosition().rowCount() == 0 && hasOtherRows();
    if (continued != null || request.mode() == Mode.RESUME) {
      skipLoadedRows(isNewLoad);
    }
    List<LoadedFile> loadedFiles = listLoadedFiles();
    boolean hasChangedFile = isNewLoad && !loadedFiles.isEmpty() && hasChangedFile();
    List<LoadedFile> resent = new ArrayList<>();
    for (LoadedFile loaded : loadedFiles) {
      checkRetained(loaded);
      if (!isNewLoad || !isReplacement(loaded, hasChangedFile, isOfOnlyWriter(loaded.position))) {
        resent.add(loaded);
      }
    }
    if (!resent.isEmpty() && !revertsNothing(resent)) {
      LoadedFile refused = findRefusedFile(resent);
      if (refused.hasGrown) {
        throw createRefusal(
            refused,
            refused.file.entryName() == null && !extendsSiblingFile(refused)
                ? "load that file alone with --resume to skip its first %d rows and send all others"
                    .formatted(refused.position.rowCount())
                : "load its new rows from another file");
      }
      boolean isFirst = refused.file().equals(chunks.listPendingFiles().getFirst());
      throw createRefusal(
          refused,
          isFirst && request.mode() != Mode.RESUME
              ? "pass --resume to skip them"
              : "name only the new files");
    }
    PendingResends resends = createResends(loadedFiles, false);
    addPartialFile(resends);
    for (LoadedFile loaded : loadedFiles) {
      if (!isNewLoad || !isReplacement(loaded, hasChangedFile, false)) {
        resends.addCondition(loaded.file, loaded.position.rowCount(), loaded.position.commandId());
      }
    }
    return resends;
  }

  /** Continues a file in which a resend was interrupted, or throws after another write. */
  private void addPartialFile(PendingResends resends) throws IOException, InterruptedException {
    LoadedFile loaded =
        chunks.peekRows() == null || chunks.countConsumedFileRows() == 0
            ? null
            : findLoadedFile(chunks.getFile());
    if (loaded == null || loaded.position.equals(EXPIRED)) {
      return;
    }
    String commandId = loaded.position.commandId();
    LoadPosition run = fetchRun(commandId);
    if (run != null
        && run.rowCount() == loaded.position.runRowCount()
        && PendingResends.hasPartialFile(run.resendDigest())) {
      if (!fetchStatus(commandId).onlyWriter()) {
        throw createInterruptionError(loaded.file);
      }
      resends.addPartialFile(loaded.file, commandId);
    }
  }

  /** Returns the files that start with a loaded file of another path, by that file's head. */
  Map<String, SourceFile> getRotatedFiles() {
    return rotatedFilesByHeadId;
  }

  private LoadedFile findRefusedFile(List<LoadedFile> resent)
      throws IOException, InterruptedException {
    for (LoadedFile loaded : resent) {
      if (!isOfOnlyWriter(loaded.position)) {
        return loaded;
      }
    }
    return resent.getFirst();
  }

  /** Returns whether the reason of the interrupted run to send {@code remaining} still holds. */
  private boolean continuesResend(
      EarlierLoad interrupted, List<LoadedFile> remaining, PendingResends resends)
      throws IOException, InterruptedException {
    long digest = interrupted.position().resendDigest();
    boolean isReload = PendingResends.isReload(digest);
    boolean onlyWriter = fetchStatus(interrupted.commandId()).onlyWriter();
    if (!resends.hasSameFiles(digest)) {
      return interrupted.commandId().equals(request.computeCommandId())
          && ((isReload && onlyWriter) || hasOnlyOwnWritesSince(remaining));
    }
    return isReload
        || onlyWriter
        || (!PendingResends.isConditional(digest)
            && remaining.stream().allMatch(loaded -> loaded.isRewritten() && !loaded.hasGrown));
  }

  /** Returns whether a file has new rows, or was rewritten to others than this command last had. */
  private boolean hasOtherRows() throws IOException, InterruptedException {
    LoadPosition lastRun = fetchRun(request.computeCommandId());
    for (SourceFile file : request.files()) {
      LoadedFile loaded = findLoadedFile(file);
      if (loaded == null
          ? chunks.mayHaveRows(file)
          : loaded.isRewritten()
              && !loaded.hasGrown
              && lastRun != null
              && lastRun.runId() != loaded.position.runId()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a file lacks the rows that were last loaded from its path. */
  private boolean hasChangedFile() throws IOException, InterruptedException {
    for (; unchangedFileCount < request.files().size(); unchangedFileCount++) {
      SourceFile file = request.files().get(unchangedFileCount);
      if (fetchStatus(request.computePathId(file)).position() != null
          && findGrownFile(file) == null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a file of a new load only happens to equal the part that it replaces: it was
   * written in that part's path beside a changed file, or anywhere while that part's load is the
   * table's only writer. With {@code --resume} it must be the only file, which then differs from
   * this command's last run, or of the table's only writer.
   */
  private boolean isReplacement(LoadedFile loaded, boolean hasChangedFile, boolean isOfOnlyWriter) {
    if (loaded.hasGrown) {
      // The changed file may be a log that was rotated, and this one a log that was not.
      return loaded.isRewritten() && hasChangedFile && isOfOnlyWriter;
    }
    if (request.mode() == Mode.RESUME) {
      return loaded.isRewritten() && (request.files().size() == 1 || isOfOnlyWriter);
    }
    return (loaded.isRewritten() && hasChangedFile)
        || (loaded.original != null
            && loaded.original.modifiedMillis() != loaded.file.modifiedMillis()
            && isOfOnlyWriter);
  }

  private boolean isOfOnlyWriter(FilePosition loaded) throws IOException, InterruptedException {
    LoadPosition run = fetchRun(loaded.commandId());
    return run != null
        && run.runId() == loaded.runId()
        && fetchStatus(loaded.commandId()).onlyWriter();
  }

  /** Returns whether this command loaded all {@code files} and has been the only writer since. */
  private boolean hasOnlyOwnWritesSince(List<LoadedFile> files)
      throws IOException, InterruptedException {
    String commandId = request.computeCommandId();
    LoadPosition run = fetchRun(commandId);
    return run != null
        && fetchStatus(commandId).onlyWriter()
        && files.stream()
            .map(LoadedFile::position)
            .allMatch(
                loaded ->
                    loaded.commandId().equals(commandId) && run.hasSameSeries(loaded.runId()));
  }

  /** Returns whether the continued command loaded a pending file, and then sent rows without it. */
  private boolean isSuperseded(FilePosition loaded) {
    return continued != null
        && continued.position().rowCount() > 0
        && loaded.commandId().equals(continued.commandId())
        && (loaded.runId() != continued.position().runId()
            || loaded.runRowCount() < continued.position().rowCount());
  }

  private void skipLoadedRows(boolean isNewLoad) throws IOException, InterruptedException {
    LoadPosition interruptedRun = null;
    while (chunks.peekRows() != null) {
      LoadedFile next = findLoadedFile(chunks.listPendingFiles().getFirst());
      if (next == null || (next.original != null && request.mode() != Mode.RESUME)) {
        return;
      }
      checkRetained(next);
      FilePosition loaded = next.position;
      boolean canResend = hasOnlyOwnWritesSince(List.of(next));
      if (followsEqualFile(next) || extendsSiblingFile(next)) {
        return;
      }
      if (isNewLoad && next.isRewritten() && (!next.hasGrown || hasChangedFile())) {
        // Any command may have loaded other rows from this path in between.
        return;
      }
      if (isSuperseded(loaded) && (request.mode() != Mode.RESUME || canResend)) {
        return;
      }
      LoadPosition run = fetchRun(loaded.commandId());
      if (interruptedRun == null && run != null && run.requiresResends()) {
        interruptedRun = run;
      }
      if (interruptedRun != null && interruptedRun.runId() != loaded.runId()) {
        throw createInterruptionError(next.file);
      }
      if (loaded.complete() && !next.hasGrown && request.mode() == Mode.RESUME) {
        // Other options may give other values, and another number of rows.
        chunks.skipFile();
        if (!loaded.hasSameRows(chunks.getFilePosition())) {
          next.file.checkUnchanged();
        }
        continue;
      }
      if (loaded.rowCount() <= chunks.countConsumedFileRows()) {
        return;
      }
      chunks.skipRows(
          chunks.getPosition().rowCount() + loaded.rowCount() - chunks.countConsumedFileRows());
      if (!loaded.hasSameRows(chunks.getFilePosition()) && !startsWithValues(next.file, loaded)) {
        throw new IllegalArgumentException(
            "an earlier load committed rows of %s, with other options or columns; name only the new files, or pass --reload to send all rows, which replace later rows of an equal version"
                .formatted(next.describeFile()));
      }
    }
  }

  /**
   * Returns whether the files are of the table's only writer, and either are its last ones in its
   * order, or this command is that writer and replaces its own earlier runs.
   */
  private boolean revertsNothing(List<LoadedFile> resent) throws IOException, InterruptedException {
    if (hasOnlyOwnWritesSince(resent)) {
      return true;
    }
    String commandId = resent.getFirst().position.commandId();
    LoadPosition run = fetchRun(commandId);
    if (run == null || !fetchStatus(commandId).onlyWriter()) {
      return false;
    }
    long endRowCount = run.rowCount();
    for (LoadedFile file : resent.reversed()) {
      FilePosition loaded = file.position;
      if (loaded.runId() != run.runId() || loaded.runRowCount() != endRowCount) {
        return false;
      }
      endRowCount -= loaded.rowCount();
    }
    return true;
  }

  /** Returns the files that have loaded rows which the plan does not skip. */
  private List<LoadedFile> listLoadedFiles() throws IOException, InterruptedException {
    List<SourceFile> files = chunks.peekRows() == null ? List.of() : chunks.listPendingFiles();
    List<LoadedFile> loadedFiles = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      LoadedFile loaded = findLoadedFile(files.get(i));
      if (loaded != null
          && loaded.position.rowCount() > (i == 0 ? chunks.countConsumedFileRows() : 0)) {
        loadedFiles.add(loaded);
      }
    }
    return loadedFiles;
  }

  /** Returns null too for a repeat of an earlier file of the list, which a first run would send. */
  private @Nullable LoadedFile findLoadedFile(SourceFile file)
      throws IOException, InterruptedException {
    String fileId = request.computeFileId(file);
    FilePosition position = fetchPosition(fileId);
    if (position != null) {
      return isNamedAgain(file, position) ? null : new LoadedFile(file, position, null);
    }
    String linkId = linkIds.tryComputeId(file);
    if (linkId == null) {
      return null;
    }
    LoadStatus link = fetchStatus(linkId);
    if (link.position() == null && !link.expired()) {
      link = fetchStatus(linkIds.computeValueId(file).orElse(linkId));
    }
    if (link.position() == null) {
      return link.expired() ? new LoadedFile(file, EXPIRED, null) : findLoadedPrefix(file);
    }
    FileLink original = FileLink.parsePosition(link.position());
    position = fetchPosition(original.fileId());
    boolean followsOriginal =
        indexesByFileId.getOrDefault(original.fileId(), Integer.MAX_VALUE)
            < indexesByFileId.getOrDefault(fileId, 0);
    if (position == null || followsOriginal) {
      return null;
    }
    LoadedFile loaded = new LoadedFile(file, position, original);
    boolean isUnloadedRepeat =
        isInContinuedRows(position)
            && followsEqualFile(loaded)
            && (position.commandId().equals(request.computeCommandId())
                || isOfOnlyWriter(position));
    return isAppendedAgain(loaded) || isUnloadedRepeat ? null : loaded;
  }

  private @Nullable LoadedFile findLoadedPrefix(SourceFile file)
      throws IOException, InterruptedException {
    LoadedFile grown = findGrownFile(file);
    for (String headId : linkIds.listHeadIds(file).reversed()) {
      String link = fetchStatus(headId).position();
      if (link != null) {
        LoadedFile rotated =
            findRotatedFile(
                file,
                headId,
                FileLink.parsePosition(link),
                grown == null ? 0 : grown.position.rowCount());
        // The file of a shorter head is already a part of this head's file.
        grown = rotated != null ? rotated : grown;
        break;
      }
    }
    return grown != null ? grown : findRenamedFile(file);
  }

  private @Nullable LoadedFile findRenamedFile(SourceFile file)
      throws IOException, InterruptedException {
    Optional<String> inodeId = linkIds.findInodeId(file);
    String link = inodeId.isEmpty() ? null : fetchStatus(inodeId.get()).position();
    return link == null
        ? null
        : findRotatedFile(file, inodeId.orElseThrow(), FileLink.parsePosition(link), 0);
  }

  private @Nullable LoadedFile findGrownFile(SourceFile file)
      throws IOException, InterruptedException {
    String link = fetchStatus(request.computePathId(file)).position();
    if (link == null) {
      return null;
    }
    PathLink last = PathLink.parsePosition(link);
    FilePosition position = fetchPosition(last.fileId());
    return position != null
            && (startsWithBytes(file, last, position) || startsWithFile(file, position))
        ? new LoadedFile(file, position, FileLink.createLink(request, file), true)
        : null;
  }

  /**
   * Finds a file of another path, with over {@code knownRowCount} loaded rows that start {@code
   * file}.
   */
  private @Nullable LoadedFile findRotatedFile(
      SourceFile file, String headId, FileLink original, long knownRowCount)
      throws IOException, InterruptedException {
    if (original.hasSamePath(file) || indexesByFileId.containsKey(original.fileId())) {
      return null;
    }
    FilePosition position = fetchPosition(original.fileId());
    if (position == null
        || position.rowCount() <= knownRowCount
        || !startsWithFile(file, position)
        || repeatsListedFile(file, position, original)) {
      return null;
    }
    rotatedFilesByHeadId.put(headId, file);
    return new LoadedFile(file, position, original, true);
  }

  /**
   * Returns whether a file in a new path starts with a loaded file that is unchanged in the same
   * directory. It is then no rotated log, and may be a new export whose rows must not be skipped.
   */
  private boolean extendsSiblingFile(LoadedFile loaded) throws IOException, InterruptedException {
    return loaded.hasGrown
        && loaded.original != null
        && fetchStatus(request.computePathId(loaded.file)).position() == null
        && loaded.original.isUnchangedSibling(loaded.file);
  }

  /** Returns whether the list has the original's rows in their own path or in an earlier file. */
  private boolean repeatsListedFile(SourceFile file, FilePosition position, FileLink original)
      throws IOException, InterruptedException {
    Optional<String> headId = linkIds.findHeadId(file, position.rowCount());
    boolean isEarlier = true;
    for (SourceFile other : request.files()) {
      isEarlier &= !other.equals(file);
      if ((isEarlier || original.hasSamePath(other))
          && linkIds.findHeadId(other, position.rowCount()).equals(headId)
          && startsWithFile(other, position)) {
        return true;
      }
    }
    return false;
  }

  private boolean startsWithFile(SourceFile file, FilePosition position)
      throws IOException, InterruptedException {
    Boolean isPrefix = prefixMatches.get(file, position);
    if (isPrefix == null) {
      isPrefix = chunks.startsWithRows(file, position) || startsWithValues(file, position);
      prefixMatches.put(file, position, isPrefix);
    }
    return isPrefix;
  }

  /** Unlike the hash of the rows, this does not depend on the options and the table's columns. */
  private boolean startsWithBytes(SourceFile file, PathLink last, FilePosition position)
      throws IOException, InterruptedException {
    return leadsToPosition(linkIds.computePrefixId(file, last.sizeBytes()), position);
  }

  /** Unlike the hash of the rows, this does not depend on the header and the notations. */
  private boolean startsWithValues(SourceFile file, FilePosition position)
      throws IOException, InterruptedException {
    return leadsToPosition(linkIds.computeValueId(file, position.rowCount()), position);
  }

  private boolean leadsToPosition(Optional<String> linkId, FilePosition position)
      throws IOException, InterruptedException {
    String link = linkId.isEmpty() ? null : fetchStatus(linkId.get()).position();
    return link != null && position.equals(fetchPosition(FileLink.parsePosition(link).fileId()));
  }

  /**
   * Returns whether the link that led to the position may be that of an earlier file of the list.
   */
  private boolean followsEqualFile(LoadedFile loaded) {
    return loaded.original != null
        && !loaded.isRewritten()
        && linkIds.followsEqualFile(loaded.file, request.files());
  }

  /** Returns whether the continued run loaded a shortened file that has now regained its rows. */
  private boolean isAppendedAgain(LoadedFile loaded) {
    return continued != null
        && continued.position().rowCount() > 0
        && loaded.isRewritten()
        && loaded.file.equals(chunks.getFile())
        && loaded.position.commandId().equals(continued.commandId())
        && loaded.position.runId() != continued.position().runId();
  }

  private boolean isInContinuedRows(FilePosition loaded) {
    return continued != null
        && loaded.runId() == continued.position().runId()
        && loaded.runRowCount() <= continued.position().rowCount();
  }

  private boolean isNamedAgain(SourceFile file, FilePosition loaded) {
    return continued != null
        && isInContinuedRows(loaded)
        && continued.commandId().equals(request.computeCommandId())
        && Collections.frequency(request.files(), file) > 1;
  }

  private @Nullable FilePosition fetchPosition(String fileId)
      throws IOException, InterruptedException {
    LoadStatus status = fetchStatus(fileId);
    if (status.position() == null) {
      return status.expired() ? EXPIRED : null;
    }
    return FilePosition.parsePosition(status.position());
  }

  private @Nullable LoadPosition fetchRun(String commandId)
      throws IOException, InterruptedException {
    String position = fetchStatus(commandId).position();
    return position == null ? null : LoadPosition.parsePosition(position);
  }

  private LoadStatus fetchStatus(String loadId) throws IOException, InterruptedException {
    LoadStatus status = statusesById.get(loadId);
    if (status == null) {
      status = statuses.fetchStatus(loadId);
      statusesById.put(loadId, status);
    }
    return status;
  }

  private static void checkRetained(LoadedFile loaded) {
    if (loaded.position.equals(EXPIRED)) {
      throw LoadPlanner.createExpiryError();
    }
  }

  private static PendingResends createResends(List<LoadedFile> files, boolean isReload) {
    PendingResends resends = new PendingResends(isReload);
    files.forEach(loaded -> resends.addFile(loaded.file, loaded.position));
    return resends;
  }

  private static IllegalArgumentException createInterruptionError(SourceFile file) {
    return new IllegalArgumentException(
        "an interrupted load was sending files again and may have replaced rows of %s, and the table, the files or the command have changed since; pass --reload to send all rows again, which replace later rows of an equal version"
            .formatted(file));
  }

  private IllegalArgumentException createRefusal(LoadedFile loaded, String remedy) {
    String cause =
        isSuperseded(loaded.position)
            ? "a later run without that file or another writer may have replaced them"
            : "later writes to the table may have replaced them";
    return new IllegalArgumentException(
        "an earlier load committed rows of %s, and %s; %s, or pass --reload to send all rows again, which replace later rows of an equal version"
            .formatted(loaded.describeFile(), cause, remedy));
  }
}
