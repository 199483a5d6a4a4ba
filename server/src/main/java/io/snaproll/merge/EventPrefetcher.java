package io.snaproll.merge;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.EventReader;
import io.snaproll.lake.datafile.SmallFiles;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive snapshots ahead of a pipeline, within a memory bound. Small files are read in
 * parallel, to hide the store's latency; packs are read by one sequential reader. A snapshot that
 * is large for the heap is read only when it is next, and nothing is read while it is merged. A
 * still larger one is spilled. The coordinator thread owns it.
 */
final class EventPrefetcher {
  private static final int MAX_RUNNING_READ_COUNT = 32;
  private static final int MAX_INLINE_DECODE_FILE_COUNT = 2;

  /** The decoder leaves 4 bytes for each row of a page with every thread that has used it. */
  private static final int MAX_INLINE_DECODE_ROW_COUNT = 16_384;

  private static final int BATCHES_PER_BUFFER = 3;
  private static final long ESTIMATED_KEY_BYTES = 64;

  /** A large heap reads further ahead: this is about a second of a million events a second. */
  private static final long MAX_BUFFERED_BYTES = 256 << 20;

  /** The rows of a merge are in memory as events and as overlay entries. */
  private static final int MERGED_ROW_COPY_COUNT = 2;

  private final MergeContext context;
  private final Environment environment;
  private final MemoryAccount memoryAccount;
  private final Lake lake;
  private final LogFollower log;
  private final LongSupplier lastSnapshotId;
  private final BufferLimits limits;
  private final MemoryAccount.Reservation largeBatchReservation;
  private final long targetBatchBytes;
  private final long maxBufferedBytes;
  private final Map<Long, SnapshotEvents> buffered = new HashMap<>();
  private List<SnapshotEvents> merging = List.of();
  private EventReader packReader;
  private long nextTakeSnapshotId;
  private long nextReadSnapshotId;
  private long bufferedBytes;
  private long mergingBytes;
  private long accountedBytes;
  private int runningReadCount;
  private boolean readingPack;
  private boolean closed;

  EventPrefetcher(MergeContext context, long firstSnapshotId, LongSupplier lastSnapshotId) {
    this.lastSnapshotId = lastSnapshotId;
    this.context = context;
    environment = context.environment();
    memoryAccount = context.memoryAccount();
    lake = context.lake();
    log = context.log();
    limits = BufferLimits.of(environment, lake);
    largeBatchReservation = memoryAccount.openReservation(MemoryPool.WRITES, EventPrefetcher.class);
    targetBatchBytes = limits.prefetchBytes() / BATCHES_PER_BUFFER;
    maxBufferedBytes =
        Math.clamp(
            limits.maxOverlappedBytes() - limits.prefetchBytes(),
            limits.prefetchBytes(),
            MAX_BUFFERED_BYTES);
    packReader = createReader();
    nextTakeSnapshotId = firstSnapshotId;
    nextReadSnapshotId = firstSnapshotId;
  }

  static long countRows(Snapshot snapshot) {
    return snapshot.files().stream().mapToLong(file -> file.file().rowCount()).sum();
  }

  /** Returns the last snapshot that {@link #take} returned. */
  long getTakenSnapshotId() {
    return nextTakeSnapshotId - 1;
  }

  /**
   * Removes and returns the next snapshots that have been read, up to the size of a batch. A
   * backfill step ends a batch, since it yields as many changes as one. The previous batch must
   * have been merged.
   */
  List<SnapshotEvents> take() {
    List<SnapshotEvents> taken = new ArrayList<>();
    long takenBytes = 0;
    boolean hasStep = false;
    while (takenBytes < targetBatchBytes
        && !hasStep
        && buffered.containsKey(nextTakeSnapshotId)
        && nextTakeSnapshotId <= lastSnapshotId.getAsLong()) {
      hasStep = context.backfillSteps().mayHaveStep(nextTakeSnapshotId);
      SnapshotEvents events = buffered.remove(nextTakeSnapshotId);
      taken.add(events);
      takenBytes += events.sizeBytes();
      nextTakeSnapshotId = findSuccessorId(nextTakeSnapshotId);
    }
    merging.forEach(SnapshotEvents::deleteSpillFile);
    merging = taken;
    bufferedBytes -= takenBytes;
    mergingBytes = takenBytes;
    updateReservation();
    return taken;
  }

  void startReads(MergeContext.Workers workers) {
    LakeState state = log.getState();
    while (!readingPack
        && runningReadCount < MAX_RUNNING_READ_COUNT
        && canAdmit(0)
        && nextReadSnapshotId <= Math.min(state.getLatest().id(), lastSnapshotId.getAsLong())) {
      // In this order: a snapshot leaves the state only after it has been packed.
      Snapshot snapshot = state.findSnapshot(nextReadSnapshotId);
      Pack pack = state.findPack(nextReadSnapshotId);
      if (pack != null) {
        readingPack = true;
        readPack(workers.readExecutor(), nextReadSnapshotId, pack.lastSnapshotId());
      } else if (snapshot == null) {
        throw new IllegalStateException("snapshot " + nextReadSnapshotId + " is not in the log");
      } else if (snapshot.files().isEmpty()) {
        add(partitionRows(nextReadSnapshotId++, List.of()));
      } else {
        long reservedBytes =
            countRows(snapshot) * ESTIMATED_KEY_BYTES
                + snapshot.files().stream()
                    .mapToLong(file -> file.file().estimateDecodedBytes())
                    .sum();
        boolean isLarge = reservedBytes > limits.maxSnapshotBytes();
        reservedBytes = Math.min(reservedBytes, limits.maxSnapshotBytes());
        if (!canAdmit(reservedBytes)) {
          return;
        }
        runningReadCount++;
        bufferedBytes += reservedBytes;
        updateReservation();
        new SnapshotRead(workers, snapshot, reservedBytes).start(isLarge);
        nextReadSnapshotId++;
      }
    }
  }

  void close() {
    closed = true;
    merging.forEach(SnapshotEvents::deleteSpillFile);
    buffered.values().forEach(SnapshotEvents::deleteSpillFile);
    largeBatchReservation.close();
  }

  private boolean canAdmit(long sizeBytes) {
    return mergingBytes <= limits.maxOverlappedBytes()
        && (nextReadSnapshotId == nextTakeSnapshotId
            || (bufferedBytes < maxBufferedBytes && sizeBytes <= limits.maxOverlappedBytes()));
  }

  /** While the merge holds more than its own share, the node admits fewer new events. */
  private void updateReservation() {
    long heldBytes = bufferedBytes + mergingBytes;
    long sizeBytes =
        heldBytes > limits.maxOverlappedBytes() ? MERGED_ROW_COPY_COUNT * heldBytes : 0;
    if (sizeBytes != accountedBytes) {
      accountedBytes = sizeBytes;
      largeBatchReservation.setSizeBytes(sizeBytes);
    }
  }

  private void readPack(Executor executor, long firstSnapshotId, long lastPackedId) {
    EventReader reader = packReader;
    IoTask.submit(
        executor,
        context.coordinator(),
        () -> {
          List<SnapshotEvents> batch = new ArrayList<>();
          long batchBytes = 0;
          for (long id = firstSnapshotId;
              id <= lastPackedId && batchBytes < targetBatchBytes;
              id = findSuccessorId(id)) {
            batch.add(read(reader, id));
            batchBytes += batch.getLast().sizeBytes();
          }
          return () -> {
            readingPack = false;
            nextReadSnapshotId = findSuccessorId(batch.getLast().snapshotId());
            batch.forEach(this::add);
            if (nextReadSnapshotId > lastPackedId) {
              // A reader keeps its last pack in memory.
              packReader = createReader();
            }
          };
        },
        failure -> {
          packReader = createReader();
          retry(firstSnapshotId, failure, () -> readingPack = false);
        });
  }

  private long findSuccessorId(long snapshotId) {
    return lake.config().findSuccessorId(snapshotId);
  }

  private void retry(long snapshotId, IOException failure, Runnable retry) {
    if (!closed) {
      context.failureLog().report("read the events of snapshot " + snapshotId, failure);
      context.scheduleRetry(retry);
    }
  }

  private void add(SnapshotEvents events) {
    buffered.put(events.snapshotId(), events);
    bufferedBytes += events.sizeBytes();
    if (closed) {
      events.deleteSpillFile();
    }
  }

  private SnapshotEvents read(EventReader reader, long snapshotId) throws IOException {
    return new SnapshotLoader(lake, snapshotId, limits, environment.temporaryDirectory())
        .load(reader);
  }

  private SnapshotEvents partitionRows(long snapshotId, List<RowBatch> batches) {
    return SnapshotEvents.partition(snapshotId, batches, lake.getBucketLayout());
  }

  private EventReader createReader() {
    return new EventReader(lake, log::getState);
  }

  /**
   * Reads each small file of a snapshot in a task of its own; the last one wakes the coordinator.
   */
  private final class SnapshotRead {
    private final Executor executor;
    private final Executor decodeExecutor;
    private final Snapshot snapshot;
    private final long reservedBytes;
    private final SnapshotEvents[] parts;
    private final AtomicInteger unreadFileCount;
    private volatile @Nullable IOException failure;

    SnapshotRead(MergeContext.Workers workers, Snapshot snapshot, long reservedBytes) {
      executor = workers.readExecutor();
      decodeExecutor = workers.mergeExecutor();
      this.snapshot = snapshot;
      this.reservedBytes = reservedBytes;
      parts = new SnapshotEvents[snapshot.files().size()];
      unreadFileCount = new AtomicInteger(parts.length);
    }

    void start(boolean isLarge) {
      if (isLarge) {
        readSequentially();
        return;
      }
      for (int i = 0; i < parts.length; i++) {
        int fileIndex = i;
        executor.execute(() -> readFile(fileIndex));
      }
    }

    /** Decoding on the many read threads would take the processors from queries and heartbeats. */
    private void readFile(int fileIndex) {
      try {
        SmallFiles.FetchedFile file = SmallFiles.fetch(lake, snapshot.files().get(fileIndex));
        if (parts.length <= MAX_INLINE_DECODE_FILE_COUNT
            && countRows(snapshot) <= MAX_INLINE_DECODE_ROW_COUNT) {
          decodeFile(fileIndex, file);
        } else {
          decodeExecutor.execute(() -> decodeFile(fileIndex, file));
        }
      } catch (IOException e) {
        failure = e;
        finishFile();
      }
    }

    private void decodeFile(int fileIndex, SmallFiles.FetchedFile file) {
      try {
        RowBatch rows = file.decode();
        parts[fileIndex] = partitionRows(snapshot.id(), List.of(rows));
      } catch (IOException e) {
        failure = e;
      }
      finishFile();
    }

    private void finishFile() {
      if (unreadFileCount.decrementAndGet() == 0) {
        context.coordinator().execute(this::finishFiles);
      }
    }

    private void finishFiles() {
      IOException lastFailure = failure;
      if (lastFailure == null) {
        finish(SnapshotEvents.concatenate(List.of(parts)));
      } else {
        retry(snapshot.id(), lastFailure, this::readSequentially);
      }
    }

    /** Starts from the current state, because a pack may have replaced the files. */
    private void readSequentially() {
      IoTask.submit(
          executor,
          context.coordinator(),
          () -> {
            SnapshotEvents events = read(createReader(), snapshot.id());
            return () -> finish(events);
          },
          cause -> retry(snapshot.id(), cause, this::readSequentially));
    }

    private void finish(SnapshotEvents events) {
      runningReadCount--;
      bufferedBytes -= reservedBytes;
      add(events);
    }
  }
}
