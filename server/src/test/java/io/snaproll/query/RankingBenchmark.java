package io.snaproll.query;

import static io.snaproll.query.BenchmarkData.COMMIT_EVENT_COUNT;

import com.google.common.io.MoreFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.replica.CheckpointFixture;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Measures the CPU time of single top 10s, in any currency, wherever a snapshot can be stored. It
 * reports the tail too, because few ranges defeat the bounds. The arguments are shapes of {@link
 * RollupBenchmark}.
 */
final class RankingBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int CHECKPOINT_COUNT = 6;
  private static final int CHECKPOINT_EVENT_COUNT = 1_000_000;
  private static final int MAX_QUERY_COUNT = 20_000;
  private static final long MAX_ROUND_NANOS = 700_000_000;

  private final BenchmarkData data;
  private final ByteBuf output = Unpooled.buffer();
  private final long pinnedId;

  private RankingBenchmark(BenchmarkData.Shape shape) {
    data = new BenchmarkData(shape);
    applyEvents();
    pinnedId = data.snapshotId;
  }

  public static void main(String[] arguments) throws IOException {
    for (String name : arguments) {
      System.out.printf("%n%s%n", name);
      Path directory = Files.createTempDirectory("snaproll-bench-rollup");
      try {
        new RankingBenchmark(RollupBenchmark.getShape(name)).timeSnapshots(directory);
      } finally {
        MoreFiles.deleteRecursively(directory);
      }
    }
  }

  private void timeSnapshots(Path directory) throws IOException {
    CheckpointFixture checkpoints = new CheckpointFixture(data.fixture, directory);
    long checkpointId = 0;
    for (int i = 0; i < CHECKPOINT_COUNT; i++) {
      checkpointId = data.snapshotId;
      long start = THREADS.getCurrentThreadCpuTime();
      checkpoints.writeCheckpoints(checkpointId, i == 0 ? checkpointId : 0);
      long millis = (THREADS.getCurrentThreadCpuTime() - start) / 1_000_000;
      System.out.printf("checkpoint: %d ms, %s%n", millis, checkpoints.takeTraffic());
      data.fixture.release(checkpointId, pinnedId);
      applyEvents();
    }
    timeQueries("heap", data.fixture, data.snapshotId);
    timeQueries("pin", data.fixture, pinnedId);
    checkpoints.evictShards(checkpointId, 0);
    timeQueries("mapped", data.fixture, data.snapshotId);
    long taggedId = checkpointId - CHECKPOINT_EVENT_COUNT / COMMIT_EVENT_COUNT / 2;
    timeQueries("history", checkpoints.openArchived(taggedId), taggedId);
    checkpoints.separateHolds(data.snapshotId, taggedId);
    timeQueries("tag", checkpoints.openArchived(taggedId), taggedId);
  }

  private void applyEvents() {
    for (int i = 0; i < CHECKPOINT_EVENT_COUNT / COMMIT_EVENT_COUNT; i++) {
      data.applyChanges(data.drawChanges(COMMIT_EVENT_COUNT));
    }
  }

  private void timeQueries(String label, RollupFixture source, long snapshotId) {
    Supplier<String> top =
        () ->
            "group_by=seller_id&order_by=-net_cents&limit=10&currency=C"
                + data.random.nextInt(data.shape.currencyCount());
    Supplier<String> seller = () -> "seller_id=" + data.drawSellerId() + "&group_by=";
    timeQuery(
        label + ": top 10, 1 to 30 days",
        source,
        snapshotId,
        () -> top.get() + data.drawRange(1, 30));
    timeQuery(
        label + ": top 10, 365 days",
        source,
        snapshotId,
        () -> top.get() + data.drawRange(365, 365));
    timeQuery(
        label + ": seller series",
        source,
        snapshotId,
        () -> seller.get() + "day,currency" + data.drawRange(30, 30));
    timeQuery(
        label + ": seller total",
        source,
        snapshotId,
        () -> seller.get() + "currency" + data.drawRange(1, 365));
  }

  /** A release creates the coarse columns that earlier queries have requested. */
  private void timeQuery(
      String label, RollupFixture source, long snapshotId, Supplier<String> parameters) {
    long firstNanos = measureQueries(source, snapshotId, parameters)[0];
    for (int i = 0; i < 20; i++) {
      data.fixture.release(0, pinnedId);
    }
    measureQueries(source, snapshotId, parameters);
    long[] nanos = measureQueries(source, snapshotId, parameters);
    Arrays.sort(nanos);
    System.out.printf(
        "%-32s first %8.0f us, later mean %8.1f, p50 %8.1f, p99 %8.1f%n",
        label,
        firstNanos / 1e3,
        Arrays.stream(nanos).average().orElseThrow() / 1e3,
        nanos[nanos.length / 2] / 1e3,
        nanos[nanos.length * 99 / 100] / 1e3);
  }

  private long[] measureQueries(
      RollupFixture source, long snapshotId, Supplier<String> parameters) {
    long[] nanos = new long[MAX_QUERY_COUNT];
    int count = 0;
    for (long totalNanos = 0; count < nanos.length && totalNanos < MAX_ROUND_NANOS; count++) {
      Query query = data.fixture.parser.parse("revenue?" + parameters.get());
      long start = THREADS.getCurrentThreadCpuTime();
      source.runQuery(query, snapshotId).writeJson(output.clear());
      nanos[count] = THREADS.getCurrentThreadCpuTime() - start;
      totalNanos += nanos[count];
    }
    return Arrays.copyOf(nanos, count);
  }
}
