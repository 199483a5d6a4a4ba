package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.join.View.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Two writers of all tables and a reader of each query, in the background. */
final class ShopLoad implements AutoCloseable {
  private static final int WRITER_COUNT = 2;
  private static final List<Query> QUERIES =
      List.of(
          Shop.SELLER_REFUNDS.selectAllGroups(),
          Shop.SELLER_REFUNDS.selectGroups("seller_id", 0),
          Shop.REGION_REFUNDS.selectAllGroups());

  private record Task(CompletableFuture<Void> completion, AtomicLong successCount) {}

  private final List<Task> tasks = new ArrayList<>();
  private volatile boolean isStopped;

  ShopLoad(JoinClient client) {
    this(client, Shop.TABLES, QUERIES);
  }

  /** Writes every row once before it returns. */
  ShopLoad(JoinClient client, List<Table> tables, List<Query> queries) {
    for (int index = 0; index < WRITER_COUNT; index++) {
      RandomEvents events = new RandomEvents(new Random(index), tables, index);
      if (index == 0) {
        tables.forEach(table -> client.commitEvents(events.drawAllRows(table)));
      }
      startTask(() -> client.commitEvents(events.drawRequest(60)), 30);
    }
    queries.forEach(query -> startTask(() -> client.readLatest(query), 100));
  }

  /** Waits until each writer and reader has had ten more successes. */
  void waitForProgress() {
    List<Long> startCounts = tasks.stream().map(task -> task.successCount().get()).toList();
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      long expectedCount = startCounts.get(index) + 10;
      waitUntil(
          "task=%d of the load makes progress".formatted(index),
          () -> {
            var _ = task.completion().getNow(null);
            return task.successCount().get() >= expectedCount;
          });
    }
  }

  private void startTask(Runnable request, long intervalMillis) {
    AtomicLong successCount = new AtomicLong();
    Runnable loop =
        () -> {
          while (!isStopped) {
            request.run();
            successCount.incrementAndGet();
            Waiting.sleepMillis(intervalMillis);
          }
        };
    tasks.add(
        new Task(
            CompletableFuture.runAsync(loop, task -> Thread.ofPlatform().daemon().start(task)),
            successCount));
  }

  /** Waits for the outcome of each request, and throws a task's failure. */
  @Override
  public void close() {
    isStopped = true;
    tasks.forEach(task -> task.completion().join());
  }
}
