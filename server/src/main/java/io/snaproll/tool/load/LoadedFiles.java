package io.snaproll.tool.load;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import io.snaproll.lake.LoadStatus;
import io.snaproll.tool.load.LegacyLoads.StatusSource;
import io.snaproll.tool.load.LoadPlanner.EarlierLoad;
import io.snaproll.tool.load.LoadPlanner.Plan;
import io.snaproll.tool.load.LoadRequest.Mode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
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
   * @param firstRowIndex is above 0 for a loaded file that was appended to the loaded rows of
   *     {@code file}
   */
  private record LoadedFile(
      SourceFile file,
      FilePosition position,
      @Nullable FileLink original,
      boolean hasGrown,
      long firstRowIndex) {
    LoadedFile(SourceFile file, FilePosition position, @Nullable FileLink original) {
      this(file, position, original, false, 0);
    }

    long getEndRowIndex() {
      return firstRowIndex + position.rowCount();
    }

    boolean isRewritten() {
      return original != null && original.hasSamePath(file);
    }

    String describeFile() {
      if (firstRowIndex > 0) {
        return "%s, whose rows %d to %d equal a loaded file"
            .formatted(file, firstRowIndex + 1, getEndRowIndex());
      }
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
  private final HeadHistory headHistory = new HeadHistory(this::fetchStatus);
  private final Map<SourceFile, @Nullable FileLink> predecessorsByFile = new HashMap<>();
  private final Map<LoadedFile, List<LoadedFile>> appendedFilesByPrefix = new HashMap<>();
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
            resends.addCondition(loaded.file, loaded.getEndRowIndex(), continued.commandId());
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
        throw createRefusal(refused, describeGrowthRemedy(refused, loadedFiles));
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
        resends.addCondition(loaded.file, loaded.getEndRowIndex(), loaded.position.commandId());
      }
    }
    return resends;
  }

  private String describeGrowthRemedy(LoadedFile refused, List<LoadedFile> loadedFiles)
      throws IOException, InterruptedException {
    if (refused.firstRowIndex > 0) {
      return "remove those rows from the file";
    }
    long endRowIndex =
        loadedFiles.stream()
            .filter(loaded -> loaded.file.equals(refused.file))
            .mapToLong(LoadedFile::getEndRowIndex)
            .max()
            .orElseThrow();
    return refused.file.entryName() == null
            && endRowIndex == refused.getEndRowIndex()
            && !mayBeNewExport(refused)
        ? "load that file alone with --resume to skip its first %d rows and send all others"
            .formatted(endRowIndex)
        : "load its rows after row %d from another file".formatted(endRowIndex);
  }

  /**
   * Returns whether the plan continues another command into a file that may be a new export. Such a
   * command needs a plan from its first row instead.
   */
  boolean skipsStartOfNewExport() throws IOException, InterruptedException {
    if (continued == null
        || continued.commandId().equals(request.computeCommandId())
        || continued.position().hasPendingResends()
        || chunks.peekRows() == null
        || chunks.countConsumedFileRows() == 0) {
      return false;
    }
    LoadedFile loaded = findLoadedFile(chunks.getFile());
    // A corrected copy continues a load that stopped at an invalid row.
    return loaded != null && loaded.position.complete() && mayBeNewExport(loaded);
  }

  /** Returns the cursors that keep the files known whose head cursors the pending files take. */
  Map<String, FileLink> computePredecessors() throws IOException, InterruptedException {
    for (SourceFile file : chunks.listPendingFiles()) {
      LoadedFile loaded = findLoadedFile(file);
      List<String> headIds = linkIds.listHeadIds(file);
      for (String headId : headIds) {
        if (headId.equals(headIds.getLast()) || file.equals(rotatedFilesByHeadId.get(headId))) {
          headHistory.addFile(
              headId, FileLink.createLink(request, file), loaded == null ? null : loaded.original);
        }
      }
    }
    return headHistory.getAddedPredecessors();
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
      if (followsEqualFile(next) || mayBeNewExport(next)) {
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
        if (extendsLastLine(next.file)) {
          throw new IllegalArgumentException(
              "an earlier load committed an incomplete last row of %s, which may have had the key of another row, so --resume cannot continue; load that row and the later ones from a new file if its key was complete, or pass --reload to send all rows, which replace later rows of an equal version"
                  .formatted(next.describeFile()));
        }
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
      long skippedRowCount = i == 0 ? chunks.countConsumedFileRows() : 0;
      if (loaded != null && loaded.getEndRowIndex() > skippedRowCount) {
        loadedFiles.add(loaded);
      }
      if (loaded != null && loaded.hasGrown) {
        if (!appendedFilesByPrefix.containsKey(loaded)) {
          appendedFilesByPrefix.put(loaded, listAppendedFiles(loaded));
        }
        appendedFilesByPrefix.get(loaded).stream()
            .filter(appended -> appended.getEndRowIndex() > skippedRowCount)
            .forEach(loadedFiles::add);
      }
    }
    return loadedFiles;
  }

  /** Returns the loaded files of other paths whose rows directly follow those of {@code prefix}. */
  private List<LoadedFile> listAppendedFiles(LoadedFile prefix)
      throws IOException, InterruptedException {
    List<LoadedFile> appendedFiles = new ArrayList<>();
    try (FileLinkIds.RangeReader ranges = linkIds.new RangeReader(prefix.file)) {
      if (ranges.trySkipRows(prefix.getEndRowIndex())) {
        for (LoadedFile next = readAppendedFile(ranges, prefix);
            next != null;
            next = readAppendedFile(ranges, next)) {
          // A log may repeat rows that were once all of its content.
          if (!next.isRewritten()) {
            appendedFiles.add(next);
          }
        }
      }
    }
    return appendedFiles;
  }

  private @Nullable LoadedFile readAppendedFile(FileLinkIds.RangeReader ranges, LoadedFile previous)
      throws IOException, InterruptedException {
    List<FileLink> candidates = new ArrayList<>();
    for (String headId : ranges.peekHeadIds()) {
      candidates.addAll(headHistory.listFiles(headId));
    }
    for (long rowCount : collectRowCounts(candidates)) {
      FileLink original = fetchLink(ranges.extendRange(rowCount));
      FilePosition position = original == null ? null : fetchPosition(original.fileId());
      if (position != null && position.rowCount() == rowCount) {
        ranges.startRange();
        return new LoadedFile(previous.file, position, original, true, previous.getEndRowIndex());
      }
    }
    return null;
  }

  private SortedSet<Long> collectRowCounts(List<FileLink> links)
      throws IOException, InterruptedException {
    SortedSet<Long> rowCounts = new TreeSet<>();
    for (FileLink link : links) {
      FilePosition position = fetchPosition(link.fileId());
      if (position != null && !position.equals(EXPIRED)) {
        rowCounts.add(position.rowCount());
      }
    }
    return rowCounts;
  }

  private @Nullable FileLink fetchLink(Optional<String> linkId)
      throws IOException, InterruptedException {
    String link = linkId.isEmpty() ? null : fetchStatus(linkId.get()).position();
    return link == null ? null : FileLink.parsePosition(link);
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
    String sharedHeadId = null;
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
        sharedHeadId = headId;
        break;
      }
    }
    LoadedFile loaded = grown != null ? grown : findRenamedFile(file);
    if (loaded != null || sharedHeadId == null) {
      return loaded;
    }
    if (!predecessorsByFile.containsKey(file)) {
      predecessorsByFile.put(file, findPredecessor(file, sharedHeadId));
    }
    FileLink predecessor = predecessorsByFile.get(file);
    return predecessor == null ? null : findRotatedFile(file, sharedHeadId, predecessor, 0);
  }

  /** Returns the longest file that starts {@code file} and whose head cursor another has taken. */
  private @Nullable FileLink findPredecessor(SourceFile file, String headId)
      throws IOException, InterruptedException {
    List<FileLink> candidates = new ArrayList<>();
    for (FileLink link : Iterables.skip(headHistory.listFiles(headId), 1)) {
      // An unchanged file has not grown, so this one is an export that returns to its values.
      if (!link.hasSamePath(file) && !link.isUnchangedSibling(file)) {
        candidates.add(link);
      }
    }
    FileLink longest = null;
    if (!candidates.isEmpty()) {
      try (FileLinkIds.RangeReader ranges = linkIds.new RangeReader(file)) {
        for (long rowCount : collectRowCounts(candidates)) {
          FileLink link = fetchLink(ranges.extendRange(rowCount));
          longest = link != null ? link : longest;
        }
      }
    }
    return longest;
  }

  private @Nullable LoadedFile findRenamedFile(SourceFile file)
      throws IOException, InterruptedException {
    Optional<String> inodeId = linkIds.findInodeId(file);
    FileLink link = fetchLink(inodeId);
    return link == null ? null : findRotatedFile(file, inodeId.orElseThrow(), link, 0);
  }

  private @Nullable LoadedFile findGrownFile(SourceFile file)
      throws IOException, InterruptedException {
    String link = fetchStatus(request.computePathId(file)).position();
    if (link == null) {
      return null;
    }
    PathLink last = PathLink.parsePosition(link);
    FilePosition position = fetchPosition(last.fileId());
    if (position == null) {
      return null;
    }
    if (!startsWithBytes(file, last, position) && !startsWithFile(file, position)) {
      if (position.rowCount() == 1 || !extendsLastLine(file)) {
        return null;
      }
      position = position.withoutLastRow();
    }
    return new LoadedFile(file, position, FileLink.createLink(request, file), true, 0);
  }

  /** Returns whether the bytes that were last loaded from the path now end within a line. */
  private boolean extendsLastLine(SourceFile file) throws IOException, InterruptedException {
    String link = fetchStatus(request.computePathId(file)).position();
    if (link == null) {
      return false;
    }
    PathLink last = PathLink.parsePosition(link);
    FilePosition position = fetchPosition(last.fileId());
    return position != null
        && position.complete()
        && !position.equals(EXPIRED)
        && leadsToPosition(linkIds.computePrefixId(file, last.sizeBytes(), false), position);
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
    return new LoadedFile(file, position, original, true, 0);
  }

  /**
   * Returns whether a file starts with a loaded file of another path, and nothing shows that it is
   * that file. It may then be a new export, whose rows must not be skipped.
   */
  private boolean mayBeNewExport(LoadedFile loaded) throws IOException, InterruptedException {
    return loaded.hasGrown
        && findGrownFile(loaded.file) == null
        && !leadsToPosition(linkIds.findInodeId(loaded.file), loaded.position)
        && !hasTruncatedOriginal(loaded);
  }

  /**
   * Returns whether the original's path, in the same directory, now lacks the rows that were last
   * loaded from it, as after a rotation by a copy.
   */
  private boolean hasTruncatedOriginal(LoadedFile loaded) throws IOException, InterruptedException {
    Path path = loaded.original == null ? null : loaded.original.findSiblingPath(loaded.file);
    List<SourceFile> siblings = new ArrayList<>();
    if (path != null) {
      SourceFile.addFiles(path, siblings);
    }
    for (SourceFile sibling : siblings) {
      String link = fetchStatus(request.computePathId(sibling)).position();
      if (link != null
          && loaded.position.equals(fetchPosition(PathLink.parsePosition(link).fileId()))
          && findGrownFile(sibling) == null) {
        return true;
      }
    }
    return false;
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
    return leadsToPosition(linkIds.computePrefixId(file, last.sizeBytes(), true), position);
  }

  /** Unlike the hash of the rows, this does not depend on the header and the notations. */
  private boolean startsWithValues(SourceFile file, FilePosition position)
      throws IOException, InterruptedException {
    return leadsToPosition(linkIds.computeValueId(file, position.rowCount()), position);
  }

  private boolean leadsToPosition(Optional<String> linkId, FilePosition position)
      throws IOException, InterruptedException {
    FileLink link = fetchLink(linkId);
    return link != null && position.equals(fetchPosition(link.fileId()));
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

  static IllegalArgumentException createInterruptionError(SourceFile file) {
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
