package io.snaproll.tool.load;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.UrlEscapers;
import io.snaproll.lake.LoadStatus;
import io.snaproll.schema.TableDescription;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.load.LegacyLoads.StatusSource;
import io.snaproll.tool.load.LoadPlanner.EarlierLoad;
import io.snaproll.tool.load.LoadPlanner.Plan;
import io.snaproll.tool.load.LoadRequest.Mode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads files into a table, in order, from the row that {@link LoadPlanner} selects. The lake has
 * the position of each command, which moves with the rows. One thread uses it.
 */
public final class FileLoader {
  private final NodeClient client;
  private final LoadRequest request;
  private final String tablePath;
  private final LongConsumer progressListener;
  private @Nullable Chunk lastSkipped;
  private @Nullable Chunk lastCommitted;

  /**
   * @param progressListener gets the number of the files' bytes that are loaded
   */
  public FileLoader(NodeClient client, LoadRequest request, LongConsumer progressListener) {
    this.client = client;
    this.request = request;
    this.progressListener = progressListener;
    tablePath = "/v1/tables/" + UrlEscapers.urlPathSegmentEscaper().escape(request.table());
  }

  /** Throws IllegalArgumentException if the request may be either a rerun or a new load. */
  public void load() throws IOException, InterruptedException {
    TableDescription table = client.callJson("GET", tablePath, Map.of(), TableDescription.class);
    try (ChunkSequence source = request.openChunks(table)) {
      Chunk firstRows = source.peekRows();
      String contentId = firstRows == null ? null : request.computeContentId(firstRows);
      // Every write expects this position, so no plan survives another run of the command.
      LoadStatus status = LoadPlanner.fetchStatus(client, request.computeCommandId());
      Set<String> legacyIds =
          status.upgradeTimeMillis() == null ? Set.of() : LegacyLoads.fetchIds(client);
      Plan firstPlan =
          new LoadPlanner(client, request, table, source, legacyIds).createPlan(contentId, status);
      FileLinkIds linkIds = new FileLinkIds(table, request.options());
      StatusSource statuses = id -> LoadPlanner.fetchStatus(client, id);
      Plan plan =
          new LoadedFiles(request, firstPlan, linkIds, statuses).skipsStartOfNewExport()
              ? new Plan(source.openCopy(), null)
              : firstPlan;
      try (ChunkSequence chunks = plan.chunks()) {
        LegacyFiles legacyFiles = new LegacyFiles(request, table, chunks, statuses, legacyIds);
        Long upgradeTimeMillis = status.upgradeTimeMillis();
        boolean isReload =
            request.mode() == Mode.RELOAD || (plan.continuesReload() && status.position() != null);
        if (upgradeTimeMillis != null && !isReload) {
          legacyFiles.applyToPlan(upgradeTimeMillis, linkIds, plan.continuesReload());
        }
        LoadedFiles loadedFiles = new LoadedFiles(request, plan, linkIds, statuses);
        PendingResends resends = loadedFiles.applyToPlan();
        if (upgradeTimeMillis != null && isReload) {
          legacyFiles.addResends(upgradeTimeMillis, resends);
        }
        if (request.mode() == Mode.DETECT) {
          checkSkippedConstants(chunks, table);
        }
        lastSkipped = chunks.getLastSkipped();
        if (lastSkipped != null) {
          progressListener.accept(lastSkipped.fileOffset());
        }
        recordSkippedPaths(chunks, linkIds, upgradeTimeMillis);
        checkSkippedValues(chunks, plan.continued());
        if (contentId == null || chunks.peekRows() == null) {
          checkHeaders(chunks);
        } else {
          for (Map.Entry<String, FileLink> cursor : loadedFiles.computePredecessors().entrySet()) {
            moveLinkCursor(cursor.getKey(), cursor.getValue());
          }
          sendRows(table, chunks, status, plan.continued(), contentId, linkIds, resends);
          moveHeadCursors(loadedFiles.getRotatedFiles());
        }
      }
    }
  }

  /** Throws IllegalArgumentException if other constants have replaced a skipped file's rows. */
  private void checkSkippedConstants(ChunkSequence chunks, TableDescription table)
      throws IOException, InterruptedException {
    for (SourceFile file : chunks.listConsumedFiles()) {
      String lastPathId =
          LoadPlanner.fetchStatus(client, request.computeConstantsId(file, table)).position();
      if (lastPathId != null
          && !lastPathId.equals(request.computePathId(file))
          && LoadPlanner.fetchStatus(client, request.computePathId(file)).position() != null) {
        throw LoadPlanner.createChoiceError(
            "an earlier load committed rows of %s, which was since loaded with other values of --set"
                .formatted(file));
      }
    }
  }

  /**
   * Throws IllegalArgumentException if another command has loaded other rows from the path of a
   * skipped file, or was interrupted in a resend that included it. {@code --resume} accepts other
   * rows, for later runs too.
   */
  private void checkSkippedValues(ChunkSequence chunks, @Nullable EarlierLoad continued)
      throws IOException, InterruptedException {
    if (continued != null && LoadPlanner.fetchStatus(client, continued.commandId()).onlyWriter()) {
      return;
    }
    String commandId = continued == null ? request.computeCommandId() : continued.commandId();
    for (SourceFile file : chunks.listConsumedFiles()) {
      String link = LoadPlanner.fetchStatus(client, request.computePathId(file)).position();
      String position =
          link == null
              ? null
              : LoadPlanner.fetchStatus(client, PathLink.parsePosition(link).fileId()).position();
      if (position == null) {
        continue;
      }
      FilePosition last = FilePosition.parsePosition(position);
      if (last.commandId().equals(commandId)) {
        continue;
      }
      String run = LoadPlanner.fetchStatus(client, last.commandId()).position();
      if (continued != null && run != null && LoadPosition.parsePosition(run).requiresResends()) {
        throw LoadedFiles.createInterruptionError(file);
      }
      if (chunks.startsWithRows(file, last) || !chunks.mayHaveRows(file)) {
        continue;
      }
      String acceptedId = request.computeAcceptedPositionId(file);
      String acceptedPosition = LoadPlanner.fetchStatus(client, acceptedId).position();
      if (request.mode() == Mode.RESUME) {
        createSender(acceptedId, acceptedPosition).moveCursor(position);
      } else if (!position.equals(acceptedPosition)) {
        throw LoadPlanner.createChoiceError(
            "an earlier load committed rows of %s, which was since loaded with other options or content"
                .formatted(file));
      }
    }
  }

  /** Lets a later run recognize a moved file, or one of an earlier release, that has grown. */
  private void recordSkippedPaths(
      ChunkSequence chunks, FileLinkIds linkIds, @Nullable Long upgradeTimeMillis)
      throws IOException, InterruptedException {
    int pendingCount = chunks.peekRows() == null ? 0 : chunks.listPendingFiles().size();
    for (SourceFile file : request.files().subList(0, request.files().size() - pendingCount)) {
      String pathId = request.computePathId(file);
      boolean isUpgraded = upgradeTimeMillis != null && upgradeTimeMillis != Long.MAX_VALUE;
      boolean precedesUpgrade =
          isUpgraded && file.modifiedMillis() <= Objects.requireNonNull(upgradeTimeMillis);
      if (request.mode() != Mode.RESUME && !precedesUpgrade) {
        continue;
      }
      String pathLink = LoadPlanner.fetchStatus(client, pathId).position();
      if (pathLink != null
          && (precedesUpgrade
              || LoadPlanner.fetchStatus(client, request.computeFileId(file)).position() != null)) {
        continue;
      }
      FileLink link = findOriginal(file, linkIds);
      if (pathLink != null && (link == null || link.hasSamePath(file))) {
        continue;
      }
      String fileId = link != null ? link.fileId() : pathId + ".rows";
      if (link != null || (isUpgraded && tryRecordRows(chunks, file, fileId))) {
        PathLink original = new PathLink(fileId, linkIds.countContentBytes(file));
        createSender(pathId, pathLink).moveCursor(original.formatPosition());
      }
    }
  }

  /** Returns the loaded file that has the bytes of {@code file}, or else its values. */
  private @Nullable FileLink findOriginal(SourceFile file, FileLinkIds linkIds)
      throws IOException, InterruptedException {
    String linkId = linkIds.computeId(file);
    String link = LoadPlanner.fetchStatus(client, linkId).position();
    if (link == null) {
      link =
          LoadPlanner.fetchStatus(client, linkIds.computeValueId(file).orElse(linkId)).position();
    }
    return link == null ? null : FileLink.parsePosition(link);
  }

  /** Stores the position of a skipped file, unless it has no rows or has changed since. */
  private boolean tryRecordRows(ChunkSequence chunks, SourceFile file, String fileId)
      throws IOException, InterruptedException {
    LoadPosition end;
    try (ChunkSequence single = chunks.openFiles(List.of(file))) {
      single.skipRows(Long.MAX_VALUE);
      end = single.getPosition();
    }
    if (end.rowCount() == 0 || file.hasChanged()) {
      return false;
    }
    FilePosition position =
        new FilePosition(
            end.rowCount(),
            end.rowsHash(),
            request.computeCommandId(),
            end.runId(),
            end.rowCount(),
            true);
    createSender(fileId, LoadPlanner.fetchStatus(client, fileId).position())
        .moveCursor(position.formatPosition());
    return true;
  }

  /** Otherwise a short file, such as a sample, would match every later export with its rows. */
  private void moveHeadCursors(Map<String, SourceFile> filesByHeadId)
      throws IOException, InterruptedException {
    for (Map.Entry<String, SourceFile> head : filesByHeadId.entrySet()) {
      FileLink link = FileLink.createLink(request, head.getValue());
      if (LoadPlanner.fetchStatus(client, link.fileId()).position() != null) {
        moveLinkCursor(head.getKey(), link);
      }
    }
  }

  private void moveLinkCursor(String id, FileLink link) throws IOException, InterruptedException {
    createSender(id, LoadPlanner.fetchStatus(client, id).position())
        .moveCursor(link.formatPosition());
  }

  private void sendRows(
      TableDescription table,
      ChunkSequence chunks,
      LoadStatus status,
      @Nullable EarlierLoad continued,
      String contentId,
      FileLinkIds linkIds,
      PendingResends resends)
      throws IOException, InterruptedException {
    chunks.listPendingFiles().forEach(linkIds::tryComputeId);
    String commandId = request.computeCommandId();
    long runId = chunks.getPosition().runId();
    long startDigest = resends.computeDigest();
    String onlyWriterId = resends.findOnlyWriterId();
    ChunkSender sender;
    if (continued != null && continued.commandId().equals(commandId)) {
      // A request of the interrupted run may still commit, and then has this run's position.
      runId = continued.position().runId();
      sender = createSender(commandId, continued.position().formatPosition());
    } else {
      if (continued != null) {
        // No request of the other command may commit the rows that this one now sends.
        createSender(continued.commandId(), continued.position().formatPosition())
            .requireOnlyWriter(onlyWriterId)
            .moveCursor(continued.position().withRunId(runId).formatPosition());
      }
      sender = createSender(commandId, status.position()).requireOnlyWriter(onlyWriterId);
      if (status.position() != null
          && status.onlyWriter()
          && chunks.getPosition().rowCount() == 0
          && request.mode() != Mode.RELOAD) {
        // A start position would discard the lake's record that the last run had no other writer.
        runId = LoadPosition.parsePosition(status.position()).deriveRunId(runId);
      } else {
        sender.moveCursor(chunks.getPosition().withResendDigest(startDigest).formatPosition());
      }
    }
    createSender(contentId, LoadPlanner.fetchStatus(client, contentId).position())
        .requireOnlyWriter(onlyWriterId)
        .moveCursor(request.formatContentPosition());
    while (true) {
      Chunk chunk;
      try {
        chunk = chunks.readChunk();
      } catch (IOException e) {
        sender.awaitAll();
        throw e;
      }
      if (chunk == null) {
        break;
      }
      if (chunk.countRows() == 0) {
        sender.checkHeader(chunk);
        continue;
      }
      LoadPosition inFile = chunks.getFilePosition();
      FilePosition filePosition =
          new FilePosition(
              inFile.rowCount(),
              inFile.rowsHash(),
              commandId,
              runId,
              chunks.getPosition().rowCount(),
              chunks.isFileComplete());
      SourceFile file = chunks.getFile();
      if (inFile.rowCount() == chunk.countRows() || chunks.isFileComplete()) {
        linkIds.checkNotReplaced(file);
      }
      sender.requireOnlyWriter(resends.findOnlyWriterId());
      resends.removeRows(file, inFile.rowCount(), chunks.isFileComplete());
      String link = FileLink.createLink(request, file).formatPosition();
      ImmutableMap.Builder<String, String> fileCursors =
          ImmutableMap.<String, String>builder()
              .put(request.computeFileId(file), filePosition.formatPosition())
              .put(
                  request.computePathId(file),
                  new PathLink(request.computeFileId(file), linkIds.countContentBytes(file))
                      .formatPosition())
              .put(request.computeConstantsId(file, table), request.computePathId(file))
              .put(linkIds.computeId(file), link);
      linkIds.computeValueId(file).ifPresent(id -> fileCursors.put(id, link));
      linkIds.findHeadId(file, inFile.rowCount()).ifPresent(id -> fileCursors.put(id, link));
      linkIds.findInodeId(file).ifPresent(id -> fileCursors.put(id, link));
      sender.send(
          chunk,
          chunks
              .getPosition()
              .withRunId(runId)
              .withResendDigest(resends.computeDigest())
              .formatPosition(),
          fileCursors.buildOrThrow());
    }
    sender.awaitAll();
    if (continued != null && !continued.commandId().equals(commandId)) {
      // This run has sent the files that the other command had yet to send again.
      LoadPosition position = continued.position().withRunId(runId);
      if (position.resendDigest() == startDigest) {
        createSender(continued.commandId(), position.formatPosition())
            .moveCursor(position.withResendDigest(PendingResends.EMPTY_DIGEST).formatPosition());
      }
    }
  }

  /** Sends the chunks without rows, whose header may be a row without a header. */
  private void checkHeaders(ChunkSequence chunks) throws IOException, InterruptedException {
    ChunkSender sender = createSender(request.computeCommandId(), null);
    for (Chunk chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
      sender.checkHeader(chunk);
    }
  }

  private ChunkSender createSender(String loadId, @Nullable String position) {
    return new ChunkSender(client, tablePath + "/events", loadId, position, this::recordCommit);
  }

  private void recordCommit(Chunk chunk) {
    if (chunk.countRows() > 0) {
      lastCommitted = chunk;
      progressListener.accept(chunk.fileOffset());
    }
  }

  public boolean hasCommittedRows() {
    return lastCommitted != null;
  }

  /** Says which rows are known to be in the lake. */
  public String describeResult() {
    if (lastCommitted == null) {
      return lastSkipped == null
          ? "no rows were loaded"
          : "an earlier run has loaded all rows up to " + lastSkipped.locateLastRow();
    }
    return "loaded all rows up to "
        + lastCommitted.locateLastRow()
        + (lastSkipped == null
            ? ""
            : " (an earlier run, up to " + lastSkipped.locateLastRow() + ")");
  }
}
