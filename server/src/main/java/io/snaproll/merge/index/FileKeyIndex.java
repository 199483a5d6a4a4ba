package io.snaproll.merge.index;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.snaproll.common.ByteReader;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.index.IndexCheckpoints.FileDigest;
import io.snaproll.merge.index.IndexCheckpoints.Manifest;
import io.snaproll.merge.index.IndexCheckpoints.StoredFile;
import io.snaproll.merge.index.RunLayout.Footer;
import io.snaproll.merge.index.RunLayout.Identity;
import io.snaproll.merge.index.RunLayout.Range;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A key index as a log-structured merge tree of run files in one directory.
 *
 * <p>A run is named by its range of snapshots, and any chain of runs from snapshot 0 is the index
 * at the end of that chain. So there is no manifest and no write-ahead log, and a lost file only
 * takes the index back. Merging is deterministic, so the runs of another replica continue the chain
 * too: a restore downloads only those that end after the local snapshot. Of a large run it
 * downloads only the directory and the footer; see {@link RunDownload}.
 */
final class FileKeyIndex implements KeyIndex {
  private static final Logger LOG = LoggerFactory.getLogger(FileKeyIndex.class);

  private interface FileCreator {
    void create(Path file) throws IOException;
  }

  private final Lake lake;
  private final int bucketId;
  private final Path directory;
  private final IndexCheckpoints checkpoints;
  private final DirectoryCache directoryCache;
  private final DownloadSettings downloadSettings;
  private final RunSet runSet = new RunSet();
  private final int initialErasureCount;
  private final DeadEntries deadEntries;
  private volatile @Nullable PendingErasure scheduledErasure;
  private volatile boolean cancelled;

  FileKeyIndex(
      Lake lake,
      int bucketId,
      Path directory,
      IndexCheckpoints checkpoints,
      DirectoryCache directoryCache,
      DownloadSettings downloadSettings) {
    this.downloadSettings = downloadSettings;
    this.directoryCache = directoryCache;
    this.lake = lake;
    this.bucketId = bucketId;
    this.directory = directory;
    this.checkpoints = checkpoints;
    initialErasureCount = lake.catalog().getErasures().countRequired();
    deadEntries = new DeadEntries(() -> cancelled);
  }

  /** Opens the longest chain of runs in the directory, and deletes the other runs. */
  void openRuns() throws IOException {
    List<RunName> names = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(Files.createDirectories(directory))) {
      RunName name = RunName.parse(file.getFileName().toString());
      if (name != null && getFile(name).equals(file)) {
        names.add(name);
      } else if (RunName.isOwned(file.getFileName().toString())) {
        Files.delete(file);
      }
    }
    names.sort(
        Comparator.comparingLong((RunName name) -> name.range().baseSnapshotId())
            .thenComparingLong(name -> -name.range().lastSnapshotId())
            .thenComparingInt(name -> -name.localBlockCount()));
    for (RunName name : names) {
      if (!name.range().continues(getSnapshotId()) || !tryAddRun(name)) {
        Files.delete(getFile(name));
      }
    }
    // A deleted run may be of another history, and must not return after a power loss.
    syncFile(directory);
  }

  @Override
  public long getSnapshotId() {
    return runSet.getSnapshotId();
  }

  @Override
  public int getAll(KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values)
      throws IOException {
    try (RunSet.Lease lease = runSet.leaseAll()) {
      return new Lookup(lease.runs, keys, firstKeyIndex, values).run();
    }
  }

  @Override
  public void addToScan(IndexScan scan) {
    scan.addRuns(runSet.leaseAll(), () -> cancelled);
  }

  @Override
  public void write(long snapshotId, Overlay overlay) throws IOException {
    Range range = new Range(getSnapshotId(), snapshotId);
    checkArgument(snapshotId > range.baseSnapshotId(), "%s is empty", range);
    createRun(
        RunName.ofCompleteRun(range),
        file -> {
          try (RunWriter writer =
              new RunWriter(
                  file,
                  getIdentity(range),
                  overlay.estimateTotalEntryCount(),
                  overlay.getEntryBytes())) {
            writer.setErasure(range.baseSnapshotId() == 0 ? initialErasureCount : 0, null);
            overlay.writeEntries(writer);
            writer.finish();
          }
        });
    loadDirectories(Tier.SMALL);
  }

  /** Gives an empty index its first run, which has {@code entries}. */
  void writeInBulk(long snapshotId, SortedEntries entries) throws IOException {
    checkState(getSnapshotId() == 0, "bucket_id=%s is not empty", bucketId);
    Range range = new Range(0, snapshotId);
    createRun(
        RunName.ofCompleteRun(range),
        file -> {
          try (RunWriter writer =
              new RunWriter(
                  file, getIdentity(range), entries.estimateCount(), entries.estimateBytes())) {
            writer.setErasure(initialErasureCount, null);
            writer.setBulkSnapshotId(snapshotId);
            while (entries.advance()) {
              writer.append(entries);
            }
            writer.finish();
          }
        });
  }

  @Override
  public int getErasureCount() {
    Run first = runSet.findFirstRun();
    return first == null ? initialErasureCount : first.footer().erasureCount();
  }

  @Override
  public void scheduleErasure(PendingErasure erasure) {
    scheduledErasure = erasure;
  }

  @Override
  public void compact(Tier tier) throws IOException {
    long freeDiskBytes = directory.toFile().getUsableSpace();
    PendingErasure erasure = findPendingErasure();
    RunSet.Lease erasureLease =
        erasure == null ? null : runSet.tryLeaseFirstRuns(tier, erasure.startSnapshotId());
    RunSet.Lease fullLease =
        erasureLease != null ? erasureLease : tryLeaseRunsOfDroppedTable(tier, freeDiskBytes);
    try (RunSet.Lease lease =
        fullLease != null
            ? fullLease
            : runSet.leaseCompactionInputs(bucketId, tier, freeDiskBytes, this::computeDepth)) {
      if (!lease.runs.isEmpty()) {
        // Checked again, so that no input has an event after the erasure's cutoff.
        mergeRuns(
            lease.runs,
            sumOwnShare(lease.runs, Footer::entryCount),
            sumOwnShare(lease.runs, Footer::entryBytes),
            erasureLease == null ? null : findPendingErasure());
      }
    }
    deleteUnusedRuns();
    if (tier == Tier.LARGE && tryRemoveDeadEntries()) {
      deleteUnusedRuns();
      loadDirectories(Tier.SMALL);
    }
    loadDirectories(tier);
  }

  /** It needs free space only for the entries that stay. */
  private boolean tryRemoveDeadEntries() throws IOException {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    try (RunSet.Lease free = runSet.leaseFreeRuns()) {
      List<Run> runs = free.runs;
      if (runs.size() < 2 || versions.getLatest().version() == 0) {
        return false;
      }
      DeadEntries.Plan plan =
          deadEntries.planCompaction(
              runs,
              versions,
              selectLiveViews(runs.getLast().range().lastSnapshotId()),
              Compaction.computeMaxOutputBytes(Tier.LARGE, directory.toFile().getUsableSpace()));
      if (plan == null) {
        return false;
      }
      try (RunSet.Lease inputs =
          runSet.tryLeaseInputs(runs.subList(runs.size() - plan.inputCount(), runs.size()))) {
        if (inputs != null) {
          mergeRuns(inputs.runs, plan.entryCount(), plan.entryBytes(), null);
        }
        return inputs != null;
      }
    }
  }

  @Override
  public void checkpoint() throws IOException {
    try (RunSet.Lease lease = runSet.leaseAll()) {
      Map<FileDigest, Run> runs = Maps.uniqueIndex(lease.runs, Run::getDigest);
      checkpoints.upload(
          lease.runs.getLast().range().lastSnapshotId(),
          lease.runs.getFirst().footer().erasureCount(),
          lease.runs.getFirst().footer().bulkSnapshotId(),
          storedRuns -> CheckpointPlan.selectRuns(storedRuns, List.copyOf(runs.keySet())),
          file -> {
            Run run = Objects.requireNonNull(runs.get(file.digest()));
            if (run.getDownload() != null) {
              throw new IOException(
                  "cannot upload " + file.key() + " until its download has ended");
            }
            // Otherwise one damaged block would be in both retained checkpoints.
            RunScan.verifyFile(run, () -> cancelled);
            lake.store().putFile(file.key(), getFile(run));
          });
    }
    deleteUnusedRuns();
  }

  @Override
  public void cancelScans() {
    cancelled = true;
  }

  @Override
  public void restore(long maxSnapshotId, long maxDownloadBytes) throws IOException {
    checkpoints.restore(maxSnapshotId, manifest -> download(manifest, maxDownloadBytes));
    deleteUnusedRuns();
  }

  @Override
  public long estimateEntryBytes() {
    try (RunSet.Lease lease = runSet.leaseAll()) {
      return sumOwnShare(lease.runs, Footer::entryBytes);
    }
  }

  @Override
  public long getMissingBytes() {
    return runSet.getMissingBytes();
  }

  /**
   * Newest first: those runs expire soonest, and each saves as many false positives as a larger
   * one.
   */
  @Override
  public void downloadNextBlocks() throws IOException {
    try (RunSet.Lease lease = runSet.leaseAll()) {
      for (Run run : lease.runs.reversed()) {
        RunDownload download = run.getDownload();
        if (download != null) {
          if (download.downloadNextBlocks(() -> cancelled)) {
            run.setDownload(null);
          }
          return;
        }
      }
    }
  }

  void close() {
    runSet.listOpenRuns().forEach(this::closeRun);
  }

  private void closeRun(Run run) {
    directoryCache.evict(run);
    run.close();
  }

  /** Newest first, because those are the smallest. */
  private void loadDirectories(Tier tier) throws IOException {
    try (RunSet.Lease lease = runSet.leaseAll()) {
      for (Run run : lease.runs.reversed()) {
        if (Compaction.getTier(run.sizeBytes()) == tier && !cancelled) {
          directoryCache.load(run);
        }
      }
    }
  }

  private boolean tryAddRun(RunName name) throws IOException {
    try {
      runSet.add(openRun(name));
      return true;
    } catch (CorruptDataException e) {
      LOG.atWarn()
          .addKeyValue("bucket_id", bucketId)
          .addKeyValue("error", e.getMessage())
          .log("Discarding a part of the key index");
      return false;
    }
  }

  private @Nullable PendingErasure findPendingErasure() {
    PendingErasure erasure = scheduledErasure;
    return erasure != null
            && erasure.number() == getErasureCount() + 1
            && erasure.number() > lake.catalog().getErasures().countRequired()
        ? erasure
        : null;
  }

  /** {@code entryCount} and {@code entryBytes} estimate the output. */
  private void mergeRuns(
      List<Run> inputs, long entryCount, long entryBytes, @Nullable PendingErasure erasure)
      throws IOException {
    Range range =
        new Range(
            inputs.getFirst().range().baseSnapshotId(), inputs.getLast().range().lastSnapshotId());
    // An empty value deletes a page, which needs no entry once no older run exists.
    Predicate<EntryCursor> filter =
        BucketLayout.isOperator(bucketId)
            ? entry -> entry.valueOffset < entry.end || range.baseSnapshotId() > 0
            : selectOwnKeys(inputs, range).and(selectLiveTables(range));
    createRun(
        RunName.ofCompleteRun(range),
        file -> {
          try (RunWriter writer = new RunWriter(file, getIdentity(range), entryCount, entryBytes)) {
            writer.setBulkSnapshotId(inputs.getFirst().footer().bulkSnapshotId());
            if (erasure == null) {
              writer.setErasure(inputs.getFirst().footer().erasureCount(), null);
            } else {
              writer.setErasure(erasure.number(), erasure.factory().createRewriter());
            }
            Compaction.merge(
                inputs,
                filter.and(selectLiveViews(range.lastSnapshotId())),
                writer,
                () -> cancelled);
            writer.finish();
          }
        });
    inputs.forEach(directoryCache::evict);
  }

  /** Leases all runs once after the drop of a table, whose keys may be in any of them. */
  private RunSet.@Nullable Lease tryLeaseRunsOfDroppedTable(Tier tier, long freeDiskBytes) {
    Run first = runSet.findFirstRun();
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    if (first == null || BucketLayout.isOperator(bucketId)) {
      return null;
    }
    int firstVersion = versions.history().findVersion(first.range().lastSnapshotId());
    int dropVersion =
        firstVersion == versions.getLatest().version()
            ? 0
            : versions.getLatest().tables().stream()
                .mapToInt(Table::getDropVersion)
                .max()
                .orElse(0);
    RunSet.Lease lease =
        dropVersion <= firstVersion
            ? null
            : runSet.tryLeaseFirstRuns(tier, versions.history().getFirstSnapshotId(dropVersion));
    if (lease != null && lease.runs.stream().mapToLong(Run::sizeBytes).sum() > freeDiskBytes / 2) {
      lease.close();
      return null;
    }
    return lease;
  }

  private Predicate<EntryCursor> selectLiveTables(Range range) {
    BitSet droppedIds = new BitSet();
    for (Table table : lake.catalog().getVersions().findSchema(range.lastSnapshotId()).tables()) {
      droppedIds.set(table.id() + 1, table.isDropped());
    }
    if (droppedIds.isEmpty()) {
      return _ -> true;
    }
    return entry -> !droppedIds.get(findTableId(entry) + 1);
  }

  /**
   * A row's key starts with its table's id plus one. A text dictionary's is a zero, the table's id
   * and a column's index. Returns -1 for any other entry.
   */
  private static int findTableId(EntryCursor entry) {
    ByteReader key = new ByteReader(entry.array);
    key.seek(entry.keyOffset);
    int prefix = key.readUnsignedInt();
    if (prefix > 0 || key.position() == entry.keyEnd || BackfillKeys.findViewId(entry) >= 0) {
      return prefix - 1;
    }
    int tableId = key.readUnsignedInt();
    return key.position() < entry.keyEnd ? tableId : -1;
  }

  /** Rejects the entries of the backfills and arrangements that end by {@code snapshotId}. */
  private Predicate<EntryCursor> selectLiveViews(long snapshotId) {
    return BucketLayout.isOperator(bucketId)
        ? selectLivePages(snapshotId).and(selectUnfinishedBackfills(snapshotId))
        : selectUnfinishedBackfills(snapshotId);
  }

  /** No later snapshot reads the entries of a view that has all its steps or is dropped. */
  private Predicate<EntryCursor> selectUnfinishedBackfills(long snapshotId) {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    return entry -> {
      int viewId = BackfillKeys.findViewId(entry);
      Backfill backfill = viewId < 0 ? null : versions.history().backfills().get(viewId);
      return backfill == null
          || (!backfill.hasAllSteps(snapshotId)
              && versions.findSchema(snapshotId).findView(viewId).isPresent());
    };
  }

  /** A key that starts with a zero byte is not that of a row, and belongs to every bucket. */
  private Predicate<EntryCursor> selectOwnKeys(List<Run> inputs, Range range) {
    boolean wasSplit = computeDepth(inputs.getLast()) > 0;
    KeyRange keys = KeyRange.ofBucket(lake.getBucketLayout(), bucketId, range.lastSnapshotId());
    return entry -> !wasSplit || entry.array[entry.keyOffset] == 0 || keys.containsHash(entry.hash);
  }

  /** An operator bucket's key starts with its arrangement's id, or with 0. */
  private Predicate<EntryCursor> selectLivePages(long snapshotId) {
    Schema.Dataflow dataflow = lake.catalog().getVersions().findSchema(snapshotId).dataflow();
    return entry -> {
      ByteReader key = new ByteReader(entry.array);
      key.seek(entry.keyOffset);
      int arrangementId = key.readUnsignedInt();
      return arrangementId == 0 || !dataflow.isDropped(arrangementId);
    };
  }

  private void download(Manifest manifest, long maxDownloadBytes) throws IOException {
    Run first = runSet.findFirstRun();
    if (manifest.erasureCount() < getErasureCount()
        || (first != null && !first.footer().bulkSnapshotId().equals(manifest.bulkSnapshotId()))) {
      return;
    }
    List<StoredFile> files = new ArrayList<>();
    for (StoredFile file : manifest.files()) {
      if (parseRange(file).lastSnapshotId() > getSnapshotId()) {
        files.add(file);
      }
    }
    if (files.stream().mapToLong(file -> file.digest().sizeBytes()).sum() > maxDownloadBytes) {
      return;
    }
    for (StoredFile file : files) {
      Range range = parseRange(file);
      if (!range.continues(getSnapshotId())) {
        throw new CorruptDataException(file.key() + " does not continue " + getSnapshotId());
      }
      if (file.digest().sizeBytes() < downloadSettings.minLazyRunBytes()) {
        createRun(
            RunName.ofCompleteRun(range),
            target -> checkpoints.verifyDownload(file, downloadRun(file, range, target)));
      } else {
        createRun(
            new RunName(range, file.key(), 0),
            target -> checkpoints.verifyDownload(file, downloadDirectory(file, range, target)));
      }
    }
  }

  /** Returns null if the object is missing or damaged. */
  private @Nullable FileDigest downloadRun(StoredFile file, Range range, Path target)
      throws IOException {
    if (!lake.store().getFile(file.key(), target)) {
      return null;
    }
    syncFile(target);
    try (Run run = Run.open(target, getIdentity(range))) {
      RunScan.verifyFile(run, () -> cancelled);
      return run.getDigest();
    } catch (CorruptDataException e) {
      return null;
    }
  }

  /** Like {@link #downloadRun}, but leaves a hole for the blocks. */
  private @Nullable FileDigest downloadDirectory(StoredFile file, Range range, Path target)
      throws IOException {
    StoredRun source = new StoredRun(lake.store(), file.key(), downloadSettings);
    long sizeBytes = file.digest().sizeBytes();
    Files.createFile(target);
    try {
      source.copyRange(
          Math.max(0, sizeBytes - Run.MAX_FOOTER_BYTES), sizeBytes, target, () -> cancelled);
      try (Run run = Run.open(target, getIdentity(range))) {
        source.copyRange(0, run.getDirectoryBytes(), target, () -> cancelled);
        for (long offset = 0; offset < run.getDirectoryBytes(); ) {
          offset += run.readSlots((int) (offset / Slots.SLOT_BYTES)).byteSize();
        }
        return run.getDigest();
      }
    } catch (CorruptDataException e) {
      return null;
    }
  }

  /** {@code creator} syncs the content before the file gets its name. */
  private void createRun(RunName name, FileCreator creator) throws IOException {
    Path temporaryFile = directory.resolve(name.format() + ".tmp");
    try {
      creator.create(temporaryFile);
      Files.move(temporaryFile, getFile(name), ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    runSet.add(openRun(name));
  }

  private Run openRun(RunName name) throws IOException {
    Run run = Run.open(getFile(name), getIdentity(name.range()));
    try {
      if (name.objectKey() != null) {
        StoredRun source = new StoredRun(lake.store(), name.objectKey(), downloadSettings);
        run.setDownload(new RunDownload(run, source, directory, name));
      }
      return run;
    } catch (IOException e) {
      run.close();
      throw e;
    }
  }

  private void deleteUnusedRuns() throws IOException {
    List<Run> unused = runSet.takeUnusedRuns();
    if (unused.isEmpty()) {
      return;
    }
    unused.forEach(this::closeRun);
    // The name of their replacement must be durable first.
    syncFile(directory);
    for (Run run : unused) {
      Files.delete(getFile(run));
    }
  }

  private Path getFile(RunName name) {
    return directory.resolve(name.format());
  }

  private Path getFile(Run run) {
    RunDownload download = run.getDownload();
    return download == null ? getFile(RunName.ofCompleteRun(run.range())) : download.getPath();
  }

  /** Up to a split, the runs of both buckets are interchangeable, and so have the parent's id. */
  private Identity getIdentity(Range range) {
    int activeId = lake.getBucketLayout().findActiveBucketId(bucketId, range.lastSnapshotId());
    return new Identity(lake.config().findOriginId(), activeId, range);
  }

  private int computeDepth(Run run) {
    return lake.getBucketLayout().computeDepth(bucketId, run.range().lastSnapshotId());
  }

  /**
   * Estimates the sum of {@code measure} over the keys that the bucket has at the last of {@code
   * runs}.
   */
  private long sumOwnShare(List<Run> runs, ToLongFunction<Footer> measure) {
    long sum = 0;
    for (Run run : runs) {
      sum +=
          measure.applyAsLong(run.footer()) >> (computeDepth(runs.getLast()) - computeDepth(run));
    }
    return sum;
  }

  private static Range parseRange(StoredFile file) throws CorruptDataException {
    Range range = Range.parseFileName(file.digest().name());
    if (range == null) {
      throw new CorruptDataException(file.key() + " is not a run");
    }
    return range;
  }

  private static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
