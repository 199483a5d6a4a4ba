package io.snaproll.merge;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.datafile.EventRange;
import io.snaproll.lake.datafile.TableScan;
import io.snaproll.merge.index.PartitionedEntries;
import io.snaproll.merge.index.SortedEntries;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current rows of some key buckets at one snapshot from the event files alone, without a
 * lookup. All threads first partition the events by bucket and rank on the local disk; then a
 * thread for each bucket selects the winners in index order. A failure of the store is retried, and
 * one of the disk ends the build. It keeps no progress across a restart. Thread-safe.
 */
final class BulkBuild {
  private static final int MAX_FILE_COUNT = 256;
  private static final int MIN_BLOCK_BYTES = 4 << 10;
  private static final int MAX_BLOCK_BYTES = 32 << 10;
  private static final int TYPICAL_RECORD_BYTES = 40;

  /** A thread holds a pack's file, a decoded row group and its blocks, or a sorted partition. */
  private static final long HEAP_BYTES_PER_THREAD = 512L << 20;

  private static final int PARTITIONING_PERCENT = 70;

  /** Takes the entries of one bucket, on a thread of the build. */
  interface BucketConsumer {
    void accept(int bucketId, SortedEntries entries, BulkCodecs codecs) throws IOException;
  }

  /** {@code executor} has {@link #computeThreadCount} threads. */
  record Context(
      Environment environment,
      Lake lake,
      LogFollower log,
      FailureLog failureLog,
      Executor executor,
      Executor coordinator) {
    Context(MergeContext context) {
      this(
          context.environment(),
          context.lake(),
          context.log(),
          context.failureLog(),
          context.bulkExecutor(),
          context.coordinator());
    }
  }

  private final Context context;
  private final Lake lake;
  private final Executor executor;
  private final long snapshotId;
  private final Predicate<Table> isIncluded;
  private final BucketConsumer bucketConsumer;
  private final Consumer<@Nullable IOException> endListener;
  private final long partitionBytes;
  private final int blockBytes;
  private final Map<Integer, PartitionedEntries> entriesByBucketId = new LinkedHashMap<>();
  private final Map<Integer, IntSupplier> sortPercentsByBucketId = new ConcurrentHashMap<>();
  private final AtomicInteger nextRangeIndex = new AtomicInteger();
  private final AtomicInteger runningTaskCount = new AtomicInteger();
  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
  private volatile List<EventRange> ranges = List.of();
  private volatile boolean cancelled;

  /** {@code endListener} runs on the coordinator once no task runs, with the failure if any. */
  BulkBuild(
      Context context,
      long snapshotId,
      Predicate<Table> isIncluded,
      List<Integer> bucketIds,
      BucketConsumer bucketConsumer,
      Consumer<@Nullable IOException> endListener) {
    this.context = context;
    this.snapshotId = snapshotId;
    this.isIncluded = isIncluded;
    this.bucketConsumer = bucketConsumer;
    this.endListener = endListener;
    lake = context.lake();
    executor = context.executor();
    partitionBytes =
        Math.min(lake.thresholds().replicaBytes(), context.environment().heapBytes() / 256);
    long bucketBytes =
        context.log().getState().getLatest().totalRowCount()
            * TYPICAL_RECORD_BYTES
            / lake.getBucketLayout().countBuckets();
    long partitionCount =
        Math.clamp(
            2 * bucketBytes / partitionBytes, 1, Math.max(1, MAX_FILE_COUNT / bucketIds.size()));
    int partitionBits = Long.numberOfTrailingZeros(Long.highestOneBit(partitionCount));
    blockBytes =
        Math.clamp(
            context.environment().heapBytes() / 128 / (bucketIds.size() << partitionBits),
            MIN_BLOCK_BYTES,
            MAX_BLOCK_BYTES);
    for (int bucketId : bucketIds) {
      entriesByBucketId.put(
          bucketId,
          new PartitionedEntries(context.environment().temporaryDirectory(), partitionBits));
    }
  }

  static int computeThreadCount(Environment environment) {
    return Math.clamp(
        environment.heapBytes() / HEAP_BYTES_PER_THREAD, 1, environment.processorCount());
  }

  /** Returns whether this node is the one owner that builds a bucket, as far as it knows. */
  static boolean isBuilder(MergeContext context, int bucketId) {
    List<Member> owners = context.bucketOwners().listHealthyOwners(bucketId);
    return !owners.isEmpty() && owners.get(bucketId % owners.size()).equals(context.self());
  }

  void start() {
    executor.execute(this::planRanges);
  }

  /** The build still reports its end. */
  void cancel() {
    cancelled = true;
  }

  /** Returns the share of a bucket's work that is done. */
  int computePercent(int bucketId) {
    IntSupplier sortPercent = sortPercentsByBucketId.get(bucketId);
    int rangeCount = Math.max(1, ranges.size());
    return sortPercent != null
        ? PARTITIONING_PERCENT + (100 - PARTITIONING_PERCENT) * sortPercent.getAsInt() / 100
        : PARTITIONING_PERCENT * Math.min(nextRangeIndex.get(), rangeCount) / rangeCount;
  }

  private void planRanges() {
    if (cancelled) {
      finishBuild();
      return;
    }
    // A state that is being loaded publishes its catalog, and so a rebuild, before its snapshots.
    if (context.log().getState().getLatest().id() < snapshotId) {
      context.environment().schedule(IoTask.RETRY_DELAY_MILLIS, executor, this::planRanges);
      return;
    }
    BulkCodecs codecs;
    try {
      ranges = EventRange.listRanges(lake, context.log().getState(), snapshotId);
      codecs = new BulkCodecs(lake, context.log()::getState, snapshotId, ranges);
    } catch (IOException e) {
      retryRead(e, this::planRanges);
      return;
    }
    try {
      for (PartitionedEntries entries : entriesByBucketId.values()) {
        PartitionedEntries.Writer writer = entries.new Writer(blockBytes);
        writer.addEntries(codecs.getCommonEntries());
        writer.flush();
      }
    } catch (IOException e) {
      recordFailure(e);
    }
    List<Integer> tableIds =
        codecs.listTables().stream().filter(isIncluded).map(Table::id).toList();
    TableScan scan = new TableScan(lake, context.log()::getState, tableIds);
    int taskCount = computeThreadCount(context.environment());
    runningTaskCount.set(taskCount);
    for (int i = 0; i < taskCount; i++) {
      EventPartitioner partitioner =
          new EventPartitioner(
              codecs, lake.getBucketLayout(), snapshotId, entriesByBucketId, blockBytes);
      executor.execute(() -> partitionRange(scan, partitioner, nextRangeIndex.getAndIncrement()));
    }
  }

  /** A retry repeats the range's events in their order, after those that it has added. */
  private void partitionRange(TableScan scan, EventPartitioner partitioner, int rangeIndex) {
    if (cancelled || rangeIndex >= ranges.size()) {
      finishPartitioning(partitioner);
      return;
    }
    EventRange range = ranges.get(rangeIndex);
    try {
      scan.readEvents(
          range.firstSnapshotId(),
          range.lastSnapshotId(),
          rows -> addEvents(partitioner, rangeIndex, rows));
    } catch (UncheckedIOException e) {
      recordFailure(Objects.requireNonNull(e.getCause()));
    } catch (IOException e) {
      retryRead(e, () -> partitionRange(scan, partitioner, rangeIndex));
      return;
    }
    executor.execute(() -> partitionRange(scan, partitioner, nextRangeIndex.getAndIncrement()));
  }

  private static void addEvents(EventPartitioner partitioner, int rangeIndex, RowBatch rows) {
    try {
      partitioner.addEvents(rangeIndex, rows);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void finishPartitioning(EventPartitioner partitioner) {
    try {
      partitioner.flush();
    } catch (IOException e) {
      recordFailure(e);
    }
    if (runningTaskCount.decrementAndGet() == 0) {
      runningTaskCount.set(entriesByBucketId.size());
      entriesByBucketId.forEach(
          (id, entries) ->
              executor.execute(() -> sortBucket(id, entries, partitioner.getCodecs())));
    }
  }

  private void sortBucket(int bucketId, PartitionedEntries entries, BulkCodecs codecs) {
    try (SortedEntries sorted =
        new SortedEntries(entries, RowCodec::compareVersions, partitionBytes, () -> cancelled)) {
      sortPercentsByBucketId.put(bucketId, sorted::computePercent);
      if (!cancelled) {
        bucketConsumer.accept(bucketId, sorted, codecs);
      }
    } catch (IOException e) {
      recordFailure(e);
    }
    sortPercentsByBucketId.put(bucketId, () -> 100);
    if (runningTaskCount.decrementAndGet() == 0) {
      finishBuild();
    }
  }

  private void retryRead(IOException cause, Runnable task) {
    context.failureLog().report("read the events up to snapshot " + snapshotId, cause);
    context.environment().schedule(IoTask.RETRY_DELAY_MILLIS, executor, task);
  }

  /** A shutdown interrupts the threads, which closes their files. */
  private void recordFailure(IOException cause) {
    if (!cancelled
        && !Thread.currentThread().isInterrupted()
        && !(cause instanceof ClosedChannelException)) {
      failure.compareAndSet(null, cause);
    }
    cancelled = true;
  }

  private void finishBuild() {
    entriesByBucketId.values().forEach(PartitionedEntries::close);
    context.coordinator().execute(() -> endListener.accept(failure.get()));
  }
}
