package io.snaproll.merge;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.snaproll.change.ChangeReader;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.dataflow.RestatementSchedule;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.BackfillStep;
import io.snaproll.lake.BackfillSteps;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.migration.ListedSteps;
import io.snaproll.merge.index.BackfillKeys;
import io.snaproll.merge.index.RankRange;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One bucket's part in the unfinished {@link Backfill}s: it knows their positions, defers the
 * changes of the groups that are not published yet, and publishes those of a step. All its state
 * between two snapshots is in the bucket's entries, so a restored replica continues like any other.
 * One thread at a time uses it.
 */
final class BucketBackfills implements RestatementSchedule {
  /** About 50 ms. So a small backfill needs no further steps for its restatements. */
  private static final long RESTATED_PAIR_COUNT_PER_STEP = 1 << 17;

  /** The rows that some views get after the events of a snapshot. */
  record Scan(List<View> views, RankRange ranks) {}

  private static final class UnfinishedView {
    final View view;
    final DeferredSums sums;

    /** That of the start of the snapshot, until its step is complete. */
    long position;

    boolean defersChanges;

    /** Collected, so that the tree gets large parts. */
    @Nullable ByteWriter unsavedChanges;

    UnfinishedView(View view, DeferredSums sums, long position) {
      this.view = view;
      this.sums = sums;
      this.position = position;
    }
  }

  private final Lake lake;
  private final BackfillSteps steps;
  private final BucketEntries entries;
  private final int bucketId;
  private final Int2ObjectMap<UnfinishedView> viewsById = new Int2ObjectLinkedOpenHashMap<>();
  private final List<Scan> scans = new ArrayList<>();
  private final Deque<DeferredSums.Reader> readers = new ArrayDeque<>();
  private int schemaVersion = -1;
  private long currentSnapshotId;
  private @Nullable BackfillStep step;
  private @Nullable ByteWriter publishedChunk;
  private long unsavedBytes;

  BucketBackfills(Lake lake, BackfillSteps steps, BucketEntries entries, int bucketId) {
    this.lake = lake;
    this.steps = steps;
    this.entries = entries;
    this.bucketId = bucketId;
  }

  /** Prepares for the changes of {@code snapshotId}, which follows the last finished snapshot. */
  void beginSnapshot(long snapshotId) throws IOException {
    currentSnapshotId = snapshotId;
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    Schema schema = versions.findSchema(snapshotId);
    if (schema.version() != schemaVersion) {
      schemaVersion = schema.version();
      viewsById.clear();
      for (View view : schema.views()) {
        Backfill backfill = versions.history().backfills().get(view.id());
        if (backfill != null && !backfill.hasAllSteps(snapshotId - 1)) {
          DeferredSums sums = new DeferredSums(lake, entries, view, bucketId);
          viewsById.put(
              view.id(), new UnfinishedView(view, sums, readPosition(backfill, snapshotId)));
        }
      }
    }
    scans.clear();
    if (viewsById.isEmpty()) {
      return;
    }
    for (UnfinishedView unfinished : List.copyOf(viewsById.values())) {
      Backfill backfill = requireNonNull(versions.history().backfills().get(unfinished.view.id()));
      if (backfill.hasAllSteps(snapshotId - 1)) {
        viewsById.remove(unfinished.view.id());
      } else {
        unfinished.defersChanges = hasStarted(backfill, snapshotId);
        addListedScan(unfinished, backfill.getListedSteps(), snapshotId);
      }
    }
    scans.sort(Comparator.comparingInt(scan -> scan.views().getFirst().tables().getFirst().id()));
    step = steps.readStep(snapshotId);
    if (step != null) {
      RankRange ranks = RankRange.clamp(step.startPosition(), step.endPosition());
      if (!ranks.isEmpty()) {
        scans.add(new Scan(listViews(step).stream().map(view -> view.view).toList(), ranks));
      }
    }
  }

  /** Returns the keys whose events in this snapshot reach a view. */
  RankRange getCoveredKeys(int viewId) {
    UnfinishedView unfinished = viewsById.get(viewId);
    return unfinished == null ? RankRange.ALL : RankRange.clamp(0, unfinished.position);
  }

  @Override
  public boolean isScanning(View view) {
    UnfinishedView unfinished = viewsById.get(view.id());
    BackfillStep own = findStep(view);
    return unfinished != null
        && (own == null ? unfinished.position : own.endPosition()) < Backfill.PHASE_LENGTH;
  }

  @Override
  public boolean hasBackfillStep(View view) {
    return viewsById.containsKey(view.id()) && findStep(view) != null;
  }

  @Override
  public long readStepPairCount(View view) throws IOException {
    return findStep(view) != null
        ? RESTATED_PAIR_COUNT_PER_STEP
        : steps.readRestatedPairCount(currentSnapshotId);
  }

  private @Nullable BackfillStep findStep(View view) {
    return step != null && step.viewIds().contains(view.id()) ? step : null;
  }

  List<Scan> listScans() {
    return scans;
  }

  /**
   * Returns the records of a change array that the shards get now, and keeps the others.
   *
   * @throws UncheckedIOException if the bucket's entries fail
   */
  byte[] deferChanges(byte[] changes) {
    if (viewsById.isEmpty()) {
      return changes;
    }
    ByteWriter published = new ByteWriter();
    for (ChangeReader change = new ChangeReader(changes); change.nextRecord(); ) {
      UnfinishedView unfinished = viewsById.get(change.viewId());
      if (unfinished == null || isPublished(unfinished, change)) {
        change.copyRecord(published);
      } else {
        if (unfinished.unsavedChanges == null) {
          unfinished.unsavedChanges = new ByteWriter();
        }
        change.copyRecord(unfinished.unsavedChanges);
      }
    }
    unsavedBytes += changes.length - published.size();
    if (unsavedBytes >= lake.thresholds().chunkBytes()) {
      try {
        saveChanges();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return published.toByteArray();
  }

  /**
   * Publishes the sums of the snapshot's step until {@link ChunkWriter#shouldYield}, and returns
   * whether it has finished the snapshot. All other changes of the snapshot must be appended.
   */
  boolean finishSnapshot(ChunkWriter chunks) throws IOException {
    BackfillStep current = step;
    if (current != null) {
      if (!resumePublication(current, chunks)) {
        return false;
      }
      ByteWriter value = new ByteWriter();
      value.writeUnsigned(current.endPosition());
      for (UnfinishedView unfinished : listViews(current)) {
        unfinished.position = current.endPosition();
        entries.putBackfillEntry(BackfillKeys.createPositionKey(unfinished.view.id()), value);
      }
      step = null;
    }
    chunks.finishSnapshot();
    saveChanges();
    return true;
  }

  private boolean resumePublication(BackfillStep current, ChunkWriter chunks) throws IOException {
    RankRange ranks =
        RankRange.clamp(
            current.startPosition() - Backfill.PHASE_LENGTH,
            current.endPosition() - Backfill.PHASE_LENGTH);
    if (ranks.isEmpty() || !chunks.isPublishing()) {
      return true;
    }
    if (publishedChunk == null) {
      chunks.cutChunk();
      saveChanges();
      listViews(current).forEach(unfinished -> readers.add(unfinished.sums.openReader(ranks)));
      publishedChunk = new ByteWriter();
    }
    while (!readers.isEmpty()) {
      if (chunks.shouldYield()) {
        return false;
      }
      byte[] sums = readers.getFirst().readNextSums();
      if (sums == null) {
        readers.removeFirst();
      } else {
        appendSums(sums, publishedChunk, chunks);
      }
    }
    chunks.appendChunk(publishedChunk.toByteArray());
    publishedChunk = null;
    return true;
  }

  private static void appendSums(byte[] sums, ByteWriter chunk, ChunkWriter chunks) {
    for (ChangeReader change = new ChangeReader(sums); change.nextRecord(); ) {
      change.copyRecord(chunk);
      if (chunk.size() >= chunks.getTypicalChunkBytes()) {
        chunks.appendChunk(chunk.toByteArray());
        chunk.clear();
      }
    }
  }

  /** A record without a series key counts an error of the whole view. */
  private static boolean isPublished(UnfinishedView unfinished, ChangeReader change) {
    int keyLength = change.readSeriesKey();
    long endRank = unfinished.position - Backfill.PHASE_LENGTH;
    return !unfinished.defersChanges
        || keyLength == 0
        || (endRank > 0 && unfinished.sums.readRank(change, keyLength) < endRank);
  }

  private void saveChanges() throws IOException {
    if (unsavedBytes > 0) {
      unsavedBytes = 0;
      for (UnfinishedView unfinished : viewsById.values()) {
        if (unfinished.unsavedChanges != null) {
          unfinished.sums.addChanges(unfinished.unsavedChanges);
          unfinished.unsavedChanges = null;
        }
      }
    }
  }

  /** The entry of a step may drop some of its views afterwards. */
  private List<UnfinishedView> listViews(BackfillStep current) {
    return current.viewIds().stream()
        .filter(viewsById::containsKey)
        .map(viewId -> viewsById.get(viewId.intValue()))
        .toList();
  }

  private void addListedScan(UnfinishedView unfinished, ListedSteps listed, long snapshotId) {
    long startRank = listed.computeEndRank(snapshotId - 1);
    unfinished.position = Math.max(unfinished.position, startRank);
    if (listed.hasStep(snapshotId)) {
      RankRange ranks = new RankRange(startRank, listed.computeEndRank(snapshotId));
      scans.add(new Scan(List.of(unfinished.view), ranks));
    }
  }

  private long readPosition(Backfill backfill, long snapshotId) throws IOException {
    byte[] value =
        hasStarted(backfill, snapshotId - 1)
            ? entries.get(BackfillKeys.createPositionKey(backfill.viewId()), 0)
            : new byte[] {0};
    // The bucket of a stage that a later change added has no part in the view.
    checkState(
        value != null || BucketLayout.isOperator(bucketId),
        "bucket_id=%s lacks the position of view_id=%s at snapshot=%s",
        bucketId,
        backfill.viewId(),
        snapshotId);
    return value == null ? 0 : new ByteReader(value).readUnsigned();
  }

  private static boolean hasStarted(Backfill backfill, long snapshotId) {
    return backfill.progress() != null && backfill.progress().firstSnapshotId() <= snapshotId;
  }
}
