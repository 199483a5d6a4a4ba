package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A tag on the end of the history that nobody has read, and the model's answers at it. */
final class UnreadTag {
  private static final String NAME = "end-of-history";

  private final ApiClient client;
  private final RunMonitor monitor;
  private final Map<String, List<?>> expectedRowsByTarget = new LinkedHashMap<>();
  private final long createdNanos;

  /** Must be called before the live events start. */
  UnreadTag(Workload workload, ApiClient client) throws InterruptedException {
    this.client = client;
    monitor = workload.monitor;
    client.callJson(
        0, "PUT", "/v1/tags/" + NAME, "{\"snapshot_id\":" + workload.checker.catchUp() + "}");
    Marketplace marketplace = workload.marketplace;
    SplittableRandom random = new SplittableRandom();
    for (TileType type : workload.tileTypes) {
      Tile tile =
          Tile.draw(marketplace, random, type, type.maxDayCount, marketplace.drawSellerId(random));
      expectedRowsByTarget.put(
          tile.formatTarget() + "&tag=" + NAME, workload.model.computeRows(tile));
    }
    createdNanos = System.nanoTime();
  }

  void awaitRetentionExpiry() throws InterruptedException {
    monitor.sleep(RetainedAnswers.MIN_AGE.minusNanos(System.nanoTime() - createdNanos));
  }

  /** Checks one tile of each type, in the order of the types, and returns their milliseconds. */
  List<Long> readTiles() throws InterruptedException {
    List<Long> latenciesMillis = new ArrayList<>();
    for (var entry : expectedRowsByTarget.entrySet()) {
      long startNanos = System.nanoTime();
      String body = client.query(0, entry.getKey(), -1).body();
      latenciesMillis.add((System.nanoTime() - startNanos) / 1_000_000);
      Map<?, ?> answer = AnswerChecker.ANSWER_READER.readValue(body);
      List<?> rows = (List<?>) requireNonNull(answer.get("rows"));
      AnswerChecker.requireEqualRows(entry.getKey(), entry.getValue(), rows);
    }
    return latenciesMillis;
  }
}
