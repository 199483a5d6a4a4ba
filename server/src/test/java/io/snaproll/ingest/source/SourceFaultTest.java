package io.snaproll.ingest.source;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.RequestException;
import io.snaproll.ingest.source.FakeDatabase.Change;
import io.snaproll.ingest.source.FakeDatabase.Row;
import io.snaproll.ingest.source.FakeDatabase.RowKey;
import io.snaproll.lake.SourceState.AbsentRows;
import io.snaproll.lake.SourceStep;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Random transactions under takeovers, resyncs, lost connections and commits of unknown outcome.
 * The seed draws the limits, so a few rows reach each spill and gap; the threads' order still
 * varies.
 */
final class SourceFaultTest {
  private static final int TRANSACTION_COUNT = 150;
  private static final int KEY_COUNT = 120;
  private static final String JOINS_DDL =
      """
      CREATE MATERIALIZED VIEW inner_join AS
      SELECT a.id, SUM(a.amount) AS left_amount, SUM(b.amount) AS right_amount
      FROM t0 a JOIN t1 b ON b.id = a.id GROUP BY 1;
      CREATE MATERIALIZED VIEW mixed_join AS
      SELECT a.id, SUM(a.amount) AS left_amount, SUM(b.amount) AS right_amount
      FROM t2 a JOIN t1 b ON b.id = a.id GROUP BY 1;
      """;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("source.seeds", 6));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void everyReadableSnapshotEqualsTheDatabaseAfterSomeTransaction(
      long seed, @TempDir Path directory) throws Exception {
    Random random = new Random(seed);
    SourceLimits limits =
        new SourceLimits(300L << random.nextInt(8), 8 + random.nextInt(60), 1 + random.nextInt(4));
    try (var fixture = new SourceFixture(directory, JOINS_DDL + SourceFixture.SOURCE_DDL, limits)) {
      FakeDatabase database = fixture.database;
      commitTransaction(database, random, KEY_COUNT);
      injectFaults(fixture, new Random(seed));
      fixture.startOwner();
      for (int i = 0; i < TRANSACTION_COUNT; i++) {
        commitTransaction(database, random, random.nextInt(15) == 0 ? 2 * KEY_COUNT : 4);
        long snapshotId = fixture.getLatestId();
        if (random.nextInt(3) == 0) {
          waitUntil(() -> fixture.getLatestId() > snapshotId, SourceFixture.TIMEOUT);
        }
        if (i % 5 == 0) {
          fixture.commitOrdinaryRows(
              "{\"id\":%d,\"version\":%d,\"amount\":%d}\n".formatted(i % 35, i, i));
        }
        switch (random.nextInt(60)) {
          case 0, 1, 2, 3 -> fixture.startOwner();
          case 4 -> fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.DEFAULT));
          default -> {}
        }
      }
      database.fault = () -> {};
      fixture.waitUntilEqual();
      checkSnapshots(fixture);
    }
  }

  private static void injectFaults(SourceFixture fixture, Random random) {
    fixture.database.fault =
        () -> {
          if (random.nextInt(1_500) == 0) {
            throw new IOException("the connection was lost");
          }
        };
    RequestException unknown = RequestException.unavailable("the outcome is unknown");
    fixture.commitFault =
        commit ->
            switch (random.nextInt(40)) {
              case 0 -> CompletableFuture.failedFuture(unknown);
              case 1 -> commit.get().thenCompose(_ -> CompletableFuture.failedFuture(unknown));
              case 2 -> {
                var _ = commit.get();
                yield CompletableFuture.failedFuture(unknown);
              }
              case 3 -> CompletableFuture.failedFuture(new IOException("the owner has crashed"));
              default -> commit.get();
            };
  }

  /** The readable snapshots must follow the database's states in their order. */
  private static void checkSnapshots(SourceFixture fixture) throws Exception {
    FakeDatabase database = fixture.database;
    int transactionCount = 1;
    int refusedCount = 0;
    long lastId = fixture.getLatestId();
    for (long snapshotId = 1; snapshotId <= lastId; snapshotId++) {
      Optional<Map<RowKey, Row>> rows = fixture.readRows(snapshotId);
      refusedCount += rows.isEmpty() ? 1 : 0;
      while (rows.isPresent() && !rows.get().equals(database.getRows(transactionCount))) {
        assertThat(++transactionCount)
            .as("snapshot %d equals no later state of the database", snapshotId)
            .isLessThanOrEqualTo(database.countTransactions());
      }
      Optional<JsonNode> ordinaryRows = fixture.queryView("v2", snapshotId);
      assertThat(ordinaryRows).as("the view of another table").isPresent();
      assertThat(fixture.queryView("inner_join", snapshotId).map(JsonNode::toString))
          .isEqualTo(
              fixture.queryView("v0", snapshotId).map(left -> joinRows(left, rows.orElseThrow())));
      assertThat(fixture.queryView("mixed_join", snapshotId).map(JsonNode::toString))
          .isEqualTo(rows.map(right -> joinRows(ordinaryRows.orElseThrow(), right)));
    }
    assertThat(refusedCount).isBetween(1, (int) lastId - 1);
  }

  /** Returns the JSON of the join of a view's groups with table 1. */
  private static String joinRows(JsonNode leftGroups, Map<RowKey, Row> rows) {
    StringJoiner joined = new StringJoiner(",", "[", "]");
    for (JsonNode left : leftGroups) {
      Row right = rows.get(new RowKey(1, left.get(0).asLong()));
      if (right != null) {
        joined.add("[%s,%s,%d]".formatted(left.get(0), left.get(2), right.amount()));
      }
    }
    return joined.toString();
  }

  /** Table 0 has a deferrable key and old values in its log, and table 1 has neither. */
  private static void commitTransaction(FakeDatabase database, Random random, int maxChangeCount) {
    Map<RowKey, Row> rows = new TreeMap<>(database.getRows());
    List<Change> changes = new ArrayList<>();
    for (int i = random.nextInt(maxChangeCount); i >= 0; i--) {
      RowKey key = new RowKey(random.nextInt(2), random.nextInt(KEY_COUNT));
      RowKey freeKey = new RowKey(key.tableIndex(), random.nextInt(KEY_COUNT));
      Row oldRow = rows.remove(key);
      Row newRow = null;
      int operation = random.nextInt(10);
      if (oldRow == null || operation < 3) {
        newRow = new Row(key, random.nextInt(3), drawNote(random));
      } else if (operation < 6) {
        newRow = new Row(key, random.nextInt(3), oldRow.note());
      } else if (operation == 6 && !rows.containsKey(freeKey)) {
        // A moved key with an omitted value costs a copy, so it is rare.
        boolean keepsNote = key.tableIndex() == 0 || random.nextInt(20) == 0;
        newRow = new Row(freeKey, oldRow.amount(), keepsNote ? oldRow.note() : null);
      }
      if (newRow != null) {
        rows.put(newRow.key(), newRow);
      }
      changes.add(new Change(oldRow, newRow, key.tableIndex() == 0));
    }
    if (random.nextInt(8) == 0) {
      rotateKeys(rows, changes, random.nextInt(KEY_COUNT), 2 + random.nextInt(20));
    }
    database.commit(changes, rows);
  }

  /** One statement moves each row of a range to the next key, which another row still has. */
  private static void rotateKeys(
      Map<RowKey, Row> rows, List<Change> changes, int first, int count) {
    List<Row> movedRows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Row oldRow = rows.remove(new RowKey(0, first + i));
      if (oldRow != null) {
        movedRows.add(
            new Row(new RowKey(0, first + (i + 1) % count), oldRow.amount(), oldRow.note()));
        changes.add(new Change(oldRow, movedRows.getLast(), true));
      }
    }
    movedRows.forEach(row -> rows.put(row.key(), row));
  }

  private static @Nullable String drawNote(Random random) {
    return random.nextInt(3) == 0 ? null : "é" + random.nextInt(2);
  }
}
