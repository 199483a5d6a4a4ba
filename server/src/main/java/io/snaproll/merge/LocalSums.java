package io.snaproll.merge;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Lake;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.View;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link SnapshotSums} of some views without operators for all buckets, on this node
 * alone. It needs no key index, and writes nothing to the lake. Thread-safe.
 */
public final class LocalSums {
  /** A computation in progress. */
  public static final class Task {
    private final BulkBuild build;
    private final int bucketCount;

    private Task(BulkBuild build, int bucketCount) {
      this.build = build;
      this.bucketCount = bucketCount;
    }

    public int computePercent() {
      return IntStream.range(0, bucketCount).map(build::computePercent).sum() / bucketCount;
    }

    /** The task still reports its end. */
    public void cancel() {
      build.cancel();
    }
  }

  private final BulkBuild.Context context;

  public LocalSums(Environment environment, Lake lake, LogFollower log, FailureLog failureLog) {
    Executor executor =
        environment.createBackgroundExecutor(
            "local-sums", BulkBuild.computeThreadCount(environment));
    context = new BulkBuild.Context(environment, lake, log, failureLog, executor, executor);
  }

  /**
   * Passes the change arrays to {@code output}, from several threads at once, and then the failure,
   * if any, to {@code endListener}. Both may block.
   */
  public Task startTask(
      long snapshotId,
      List<View> views,
      Consumer<byte[]> output,
      Consumer<@Nullable IOException> endListener) {
    SnapshotSums sums = new SnapshotSums(context.lake(), snapshotId);
    AtomicInteger remainingBucketCount = new AtomicInteger(sums.countBuckets());
    BulkBuild build =
        new BulkBuild(
            context,
            snapshotId,
            table -> views.stream().anyMatch(view -> !view.listScans(table.id()).isEmpty()),
            IntStream.range(0, sums.countBuckets()).boxed().toList(),
            (bucketId, entries, codecs) -> {
              try {
                sums.sumBucket(
                    bucketId, entries, codecs, views, (_, _, changes) -> output.accept(changes));
                remainingBucketCount.decrementAndGet();
              } catch (ArithmeticException e) {
                // Ingestion has not validated the values that an erasure leaves.
                throw new IOException("a row exceeds a limit of its view", e);
              }
            },
            failure ->
                endListener.accept(
                    failure == null && remainingBucketCount.get() > 0
                        ? new InterruptedIOException("the sums were cancelled")
                        : failure));
    build.start();
    return new Task(build, sums.countBuckets());
  }
}
