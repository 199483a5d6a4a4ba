package io.snaproll.query.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports that exceed the memory, on a node that moves to a new snapshot after each read. */
final class ExportTest {
  private static final int SHARD_COUNT = 16;
  private static final int PROCESSOR_COUNT = 4;

  private final ManualEnvironment environment =
      new ManualEnvironment() {
        @Override
        public int processorCount() {
          return PROCESSOR_COUNT;
        }
      };
  private final RollupFixture fixture = new RollupFixture(RollupFixture.SALES_DDL, SHARD_COUNT);
  private final Random random = new Random(1);
  private final Queue<Runnable> pendingReads = new ArrayDeque<>();
  private long newestSnapshotId;
  private int maxRowCount = 400;
  private int maxAdmittedReadCount = Integer.MAX_VALUE;
  private int maxPendingReadCount;
  private int scannedShardCount;

  @BeforeEach
  void addRows() {
    commitRows(3_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "group_by=seller_id,day,currency",
        "group_by=seller_id,day,currency&order_by=-net_cents",
        "group_by=day,currency",
        "group_by=day,currency&order_by=-day"
      })
  void scansEachShardOnceAfterTheFirstAttempt(String parameters) {
    checkExport(parameters);

    assertThat(scannedShardCount).isEqualTo(2 * SHARD_COUNT);
    assertThat(maxPendingReadCount).isEqualTo(PROCESSOR_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "group_by=seller_id,day,currency",
        "group_by=day,currency",
        "group_by=day,currency&limit=300",
        "group_by=day,currency&order_by=-net_cents"
      })
  void dividesAShardThatIsTooLarge(String parameters) {
    maxRowCount = 100;

    checkExport(parameters);
  }

  @Test
  void readsFewerPartsAtOnceIfTheyAreRefused() {
    maxAdmittedReadCount = 1;

    checkExport("group_by=day,currency");
  }

  private void checkExport(String parameters) {
    Query query = fixture.parser.parse("daily?format=csv&" + parameters);
    CompletableFuture<Answer> export =
        new Export(
                query,
                this::readPart,
                new ScanPool(environment),
                environment,
                SHARD_COUNT,
                Runnable::run,
                new RequestContext(
                    environment, new MemoryAccount(8L << 30), MemoryPool.QUERIES, "finance"))
            .start();
    while (!pendingReads.isEmpty()) {
      pendingReads.remove().run();
      environment.runTasks();
    }

    Answer answer = export.resultNow();
    assertThat(answer.snapshotId()).isLessThan(newestSnapshotId);
    assertThat(RollupFixture.formatCsv(answer.results().getFirst()))
        .isEqualTo(RollupFixture.formatCsv(fixture.runQuery(query, answer.snapshotId())));
  }

  private CompletableFuture<Answer> readPart(
      Query part, ReadOptions options, RequestContext context) {
    boolean isAdmitted = pendingReads.size() < maxAdmittedReadCount;
    CompletableFuture<Answer> answer =
        CompletableFuture.supplyAsync(
            () -> {
              if (!isAdmitted) {
                throw new RequestException(ErrorCode.OVERLOADED, "no memory");
              }
              return runPart(part, options.snapshot().orElse(newestSnapshotId));
            },
            pendingReads::add);
    maxPendingReadCount = Math.max(maxPendingReadCount, pendingReads.size());
    return answer;
  }

  private Answer runPart(Query part, long snapshotId) {
    scannedShardCount += part.shardIds(SHARD_COUNT).cardinality();
    QueryResult result = fixture.runQuery(part, snapshotId);
    commitRows(5);
    if (result.rowCount() > maxRowCount
        || (part.partition().isWhole() && !part.isRestrictedToShard())) {
      throw new RequestException(ErrorCode.UNPROCESSABLE, "too many rows");
    }
    return new Answer(snapshotId, 0, 0, List.of(result));
  }

  private void commitRows(int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      fixture.addRow(
          random.nextInt(500), random.nextInt(200), "C" + random.nextInt(4), random.nextInt(1_000));
    }
    newestSnapshotId = fixture.commitSnapshot();
  }
}
