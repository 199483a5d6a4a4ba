package io.snaproll.ingest.source;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static io.snaproll.ingest.source.SourceFixture.SOURCE_DDL;
import static io.snaproll.ingest.source.SourceFixture.TIMEOUT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.source.FakeDatabase.Change;
import io.snaproll.ingest.source.FakeDatabase.Row;
import io.snaproll.ingest.source.FakeDatabase.RowKey;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.SourceState.AbsentRows;
import io.snaproll.lake.SourceState.Phase;
import io.snaproll.lake.SourceStep;
import io.snaproll.lake.SourceVerification;
import io.snaproll.node.NodeSourceLake;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The life of a source, from its creation over existing rows to its removal. */
final class SourceTest {
  private static final SourceLimits LIMITS = new SourceLimits(1 << 20, 20, 2);
  private static final String KEEPING_DDL = SOURCE_DDL + " WITH (dropped_partitions = 'keep')";

  @TempDir private Path directory;

  @Test
  void sourceReplacesExistingRowsAndExcludesOtherWritersUntilItIsDropped() throws Exception {
    try (var fixture = new SourceFixture(directory, "", LIMITS)) {
      String line = "{\"id\":%d,\"version\":%d,\"amount\":7}\n";
      long earlierId = fixture.testNode.commitLines(line.formatted(1, 900) + line.formatted(99, 5));
      fixture.database.putRows(createRows(0, 50, 1));
      fixture.changeSchema(SOURCE_DDL);

      assertThat(fixture.readRows(fixture.getLatestId())).isEmpty();
      assertThat(fixture.readRows(earlierId).orElseThrow()).hasSize(2);
      assertThatThrownBy(() -> fixture.testNode.commitLines(line.formatted(1, 901)))
          .hasMessageContaining("table t0 follows source shop, which is its only writer");
      fixture.startOwner();
      fixture.waitUntilEqual();
      assertThat(fixture.getState().progress().version()).isGreaterThan(900);

      fixture.database.cleanupFault =
          () -> {
            throw new IOException("the connection was refused");
          };
      fixture.changeSchema("DROP SOURCE shop");
      NodeSourceLake lake = new NodeSourceLake(fixture.node);
      waitUntil(() -> !lake.listFailedDrops().isEmpty(), TIMEOUT);
      assertThat(lake.listFailedDrops().getFirst().error()).contains("was dropped", "was refused");
      fixture.database.cleanupFault = () -> {};
      waitUntil(() -> fixture.node.getCluster().state().getSources().states().isEmpty(), TIMEOUT);
      assertThat(fixture.database.slotGenerations).isEmpty();
      long laterId = fixture.testNode.commitLines(line.formatted(99, 5_000));
      assertThat(fixture.readRows(laterId).orElseThrow()).hasSize(51);
    }
  }

  @Test
  void invalidRowOfALargeTransactionStopsTheSourceAtAReadableState() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      Map<RowKey, Row> validRows = fixture.database.getRows();
      fixture.database.putRows(
          LongStream.range(0, 200).mapToObj(id -> createRow(id, id == 150 ? -1 : 2)).toList());

      assertThat(fixture.waitUntilStopped()).contains("public.t0 (id='150')", "amount >= 0");
      assertThat(fixture.readRows(fixture.getLatestId())).contains(validRows);
      assertThat(fixture.database.slotGenerations).isEmpty();
      fixture.database.putRows(List.of(createRow(150, 3)));
      fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.DEFAULT));
      fixture.waitUntilEqual();
    }
  }

  @Test
  void nextOwnerFinishesAPartlyWrittenTransactionWithoutACopy() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      long generation = fixture.getState().claim().generation();
      AtomicInteger commitCount = new AtomicInteger();
      fixture.commitFault =
          commit -> commitCount.incrementAndGet() > 3 ? new CompletableFuture<>() : commit.get();
      fixture.database.putRows(createRows(0, 200, 2));
      waitUntil(() -> fixture.getState().progress().pendingChanges() != null, TIMEOUT);
      fixture.database.putRows(createRows(0, 1, 3));
      assertThat(fixture.readRows(fixture.getLatestId())).isEmpty();

      assertThat(fixture.proposeChange("DROP SOURCE shop").toString()).contains("only a part");
      waitUntil(() -> commitCount.get() > 3, TIMEOUT);
      fixture.commitFault = commit -> commit.get();
      fixture.startOwner();
      fixture.waitUntilEqual();
      assertThat(fixture.getState().claim().generation()).isEqualTo(generation);
    }
  }

  @Test
  void verificationFindsChangesThatBypassedTheLogAndResyncWritesOnlyThose() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      assertThat(verifySource(fixture).differences()).isEmpty();
      Map<RowKey, Row> rows = new TreeMap<>(fixture.database.getRows());
      rows.remove(new RowKey(0, 1));
      List.of(createRow(2, 8), createRow(77, 1)).forEach(row -> rows.put(row.key(), row));
      fixture.database.commit(List.of(), rows);

      SourceVerification.Result result = verifySource(fixture);
      assertThat(result.rowCount()).isEqualTo(10);
      assertThat(result.differences())
          .containsExactlyInAnyOrder(
              "public.t0 (id='1'): only in the lake",
              "public.t0 (id='2'): differs in amount",
              "public.t0 (id='77'): only in the database");

      long eventCount = countEvents(fixture);
      fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.DEFAULT));
      fixture.waitUntilEqual();
      assertThat(countEvents(fixture)).isEqualTo(eventCount + 3);
    }
  }

  @Test
  void sourceContinuesIfTheSnapshotOfAVerificationDoesNotOpen() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      fixture.database.temporarySnapshotFault =
          () -> new CompletableFuture<>().orTimeout(30, SECONDS).join();
      fixture.proposeStep(new SourceStep.RequestVerification());
      waitUntil(() -> getVerification(fixture).result() != null, TIMEOUT);

      assertThat(Objects.requireNonNull(getVerification(fixture).result()).error())
          .contains("opened no snapshot in 10 s");
      fixture.database.putRows(createRows(0, 1, 5));
      fixture.waitUntilEqual();
    }
  }

  @Test
  void addedColumnHidesOnlyLaterViewsUntilItIsCopied() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      fixture.database.fault =
          () -> {
            throw new IOException("jdbc:fake://db refused " + SourceFixture.PASSWORD);
          };
      fixture.changeSchema(
          """
          ALTER TABLE t0 ADD COLUMN extra BIGINT;
          CREATE MATERIALIZED VIEW later AS SELECT extra, COUNT(*) AS n FROM t0 GROUP BY 1
          """);
      waitUntil(
          () ->
              fixture
                  .node
                  .getCluster()
                  .lake()
                  .catalog()
                  .getVersions()
                  .listActiveBackfills()
                  .isEmpty(),
          TIMEOUT);
      waitUntil(() -> fixture.getStatus().error() != null, TIMEOUT);

      assertThat(fixture.getStatus().state()).isEqualTo("copying");
      assertThat(fixture.getStatus().error()).endsWith("[redacted] refused [redacted]");
      assertThat(fixture.readRows(fixture.getLatestId())).contains(fixture.database.getRows());
      assertThat(fixture.queryView("later", fixture.getLatestId())).isEmpty();
      fixture.database.fault = () -> {};
      fixture.waitUntilEqual();
      assertThat(fixture.queryView("later", fixture.getLatestId())).isPresent();
    }
  }

  @Test
  void copyStopsAtAMissingColumnThatAnEarlierCopyHasFound() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      fixture.database.hasAddedColumns = false;
      fixture.changeSchema("ALTER TABLE t0 ADD COLUMN extra BIGINT");
      assertThat(resyncSource(fixture, false)).isEqualTo(Phase.STREAMING);
      assertThat(resyncSource(fixture, true)).isEqualTo(Phase.STREAMING);

      resyncSource(fixture, false);

      assertThat(fixture.waitUntilStopped()).contains("has no column extra");
    }
  }

  /** The empty list is the state that a copy of release 4 leaves. */
  @Test
  @ExpectedFailure("the phase after the resync")
  void copyStopsAtAMissingColumnThatRelease4HasFound() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      fixture.changeSchema("ALTER TABLE t0 ADD COLUMN extra BIGINT");
      resyncSource(fixture, true);
      fixture.proposeStep(
          new SourceStep.RecordColumns(fixture.getState().claim().epoch(), Map.of()));

      assertThat(resyncSource(fixture, false))
          .as("the phase after the resync")
          .isNotEqualTo(Phase.STREAMING);
    }
  }

  /** Returns the phase in which the copy ends. */
  @CanIgnoreReturnValue
  private static Phase resyncSource(SourceFixture fixture, boolean hasAddedColumns)
      throws Exception {
    fixture.database.hasAddedColumns = hasAddedColumns;
    fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.DEFAULT));
    waitUntil(() -> fixture.getState().phase() != Phase.COPYING, TIMEOUT);
    return fixture.getState().phase();
  }

  @Test
  void copyDeletesNoKeptRowUnlessTheOperatorChoosesThat() throws Exception {
    try (var fixture = startStreaming(KEEPING_DDL)) {
      Map<RowKey, Row> allRows = fixture.database.getRows();
      fixture.database.commit(List.of(), Map.of());
      assertThat(verifySource(fixture).keptRowCount()).isEqualTo(10);

      fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.DEFAULT));
      assertThat(fixture.waitUntilStopped()).contains("--absent-rows");
      fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.KEEP));
      waitUntil(() -> fixture.getStatus().state().equals("streaming"), TIMEOUT);
      assertThat(fixture.readRows(fixture.getLatestId())).contains(allRows);
      fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.DELETE));
      fixture.waitUntilEqual();
    }
  }

  @Test
  void erasureIsRefusedWhileTheDatabaseHasTheValue() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      ErasureCheck check = new ErasureCheck(new NodeSourceLake(fixture.node));
      List<List<String>> keys = List.of(List.of("1"), List.of("2"));
      var command = new Command.StartErasure(new Erasure(0, List.of(3), keys), 0);
      Map<RowKey, Row> rows = new TreeMap<>(fixture.database.getRows());
      fixture.database.commit(List.of(new Change(rows.remove(new RowKey(0, 1)), null, true)), rows);
      fixture.waitUntilEqual();

      assertThatThrownBy(() -> check.checkErasure(command).join())
          .hasCauseInstanceOf(RequestException.class)
          .hasMessageContainingAll("row [2] of table t0 still has a value of note", "to NULL");
      fixture.database.putRows(List.of(new Row(new RowKey(0, 2), 1, null)));
      fixture.waitUntilEqual();
      assertThat(check.checkErasure(command)).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void partOfAFirstCopyStaysHiddenAfterDropsUntilAnotherSourceCompletesIt() throws Exception {
    try (var fixture = new SourceFixture(directory, SOURCE_DDL, LIMITS)) {
      fixture.database.putRows(createRows(0, 200, 1));
      fixture.blockAfterCommits(2, fixture::startOwner);
      fixture.changeSchema("DROP SOURCE shop");
      assertThat(fixture.readRows(fixture.getLatestId())).isEmpty();
      assertThatThrownBy(() -> fixture.testNode.commitLines("{\"id\":1,\"version\":9}\n"))
          .hasMessageContaining("source shop was dropped after a part");

      fixture.changeSchema(SOURCE_DDL);
      fixture.changeSchema("DROP SOURCE shop");
      assertThat(fixture.readRows(fixture.getLatestId())).isEmpty();

      waitUntil(() -> fixture.node.getCluster().state().getSources().states().isEmpty(), TIMEOUT);
      fixture.commitFault = Supplier::get;
      fixture.changeSchema(SOURCE_DDL);
      fixture.waitUntilEqual();
    }
  }

  @Test
  void copyAfterADroppedColumnWritesNoRow() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      long eventCount = fixture.node.getCluster().state().getLatest().totalRowCount();
      long copyId = fixture.getState().progress().copySnapshotId();
      fixture.changeSchema("ALTER TABLE t0 DROP amount CASCADE");
      waitUntil(() -> fixture.getState().progress().copySnapshotId() > copyId, TIMEOUT);

      assertThat(fixture.node.getCluster().state().getLatest().totalRowCount())
          .isEqualTo(eventCount);
    }
  }

  @Test
  void sourceThatWroteNothingLeavesItsTablesReadable() throws Exception {
    try (var fixture = new SourceFixture(directory, SOURCE_DDL, LIMITS)) {
      fixture.changeSchema("DROP SOURCE shop");
      assertThat(fixture.readRows(fixture.getLatestId())).contains(Map.of());
    }
  }

  @Test
  void dailyTagInALargeTransactionAnswersWithAllOfIt() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      fixture.blockAfterCommits(3, () -> fixture.database.putRows(createRows(0, 200, 2)));
      fixture.propose(new Command.CreateTag("daily-2027-01-05", null));
      fixture.database.putRows(createRows(0, 1, 3));
      fixture.commitOrdinaryRows("{\"id\":1,\"version\":1,\"amount\":7}\n");
      finishWithNextOwner(fixture);

      JsonNode rows = fixture.queryPage("tag=daily-2027-01-05", "v0", "v1").orElseThrow();
      assertThat(rows).hasSize(200).allMatch(row -> row.get(2).asLong() == 2);
      assertThat(fixture.queryPage("tag=daily-2027-01-05", "v2").orElseThrow()).isEmpty();
      assertThat(fixture.queryPage("tag=daily-2027-01-05", "v0", "v2")).isEmpty();
      assertThat(fixture.queryPage("tag=daily-2027-01-05.shop", "v2", "v0").orElseThrow())
          .hasSize(1);
    }
  }

  /** Only the next entry creates the companion. */
  @Test
  void dailyTagAnswersAsSoonAsItsGapHasEnded() throws Exception {
    try (var fixture = startStreaming(SOURCE_DDL)) {
      // An unrelated entry may precede one read, so there are several gaps.
      for (int day = 1; day <= 9; day++) {
        List<Row> rows = createRows(0, 200, day + 1);
        fixture.blockAfterCommits(3, () -> fixture.database.putRows(rows));
        String tagName = "daily-2027-01-0" + day;
        fixture.propose(new Command.CreateTag(tagName, null));
        long epoch = fixture.getState().claim().epoch();
        fixture.commitFault =
            commit ->
                fixture.getState().claim().epoch() > epoch
                    ? commit.get()
                    : new CompletableFuture<>();
        fixture.startOwner();
        fixture.waitUntilEqual();

        assertThat(fixture.queryPage("tag=" + tagName, "v0"))
            .as("the read at the end of the gap")
            .isPresent();
      }
    }
  }

  @Test
  void dailyTagNeverAnswersWithACopyThatBeganAfterIt() throws Exception {
    try (var fixture = new SourceFixture(directory, SOURCE_DDL, LIMITS)) {
      fixture.database.putRows(createRows(0, 200, 1));
      fixture.blockAfterCommits(2, fixture::startOwner);
      fixture.propose(new Command.CreateTag("daily-2027-01-05", null));
      fixture.database.putRows(createRows(0, 200, 2));
      finishWithNextOwner(fixture);

      assertThat(fixture.queryPage("tag=daily-2027-01-05", "v0")).isEmpty();
      assertThat(fixture.node.getCluster().state().getRetention().tags()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER TABLE t0 ADD COLUMN extra BIGINT", "DROP SOURCE shop; " + KEEPING_DDL})
  void schemaChangeDeletesNoKeptRow(String ddl) throws Exception {
    try (var fixture = startStreaming(KEEPING_DDL)) {
      Map<RowKey, Row> allRows = fixture.database.getRows();
      fixture.database.commit(List.of(), Map.of());
      // The fake has one set of slots, which the cleanup of a dropped source would share.
      fixture.database.slotGenerations.clear();
      fixture.changeSchema(ddl);

      assertThat(fixture.waitUntilStopped()).contains("--absent-rows");
      fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.KEEP));
      waitUntil(() -> fixture.getStatus().state().equals("streaming"), TIMEOUT);
      assertThat(fixture.readRows(fixture.getLatestId())).contains(allRows);
    }
  }

  @Test
  void restartedFirstCopyNeedsNoOperatorAlthoughItKeepsPartitions() throws Exception {
    try (var fixture = new SourceFixture(directory, KEEPING_DDL, LIMITS)) {
      fixture.database.putRows(createRows(0, 200, 1));
      fixture.blockAfterCommits(2, fixture::startOwner);
      fixture.database.commit(List.of(), Map.of());
      finishWithNextOwner(fixture);
    }
  }

  @Test
  void resyncDuringFirstCopyRetainsTheChoiceToKeepRows() throws Exception {
    try (var fixture = startStreaming(KEEPING_DDL)) {
      Map<RowKey, Row> allRows = new TreeMap<>(fixture.database.getRows());
      fixture.database.commit(List.of(), Map.of());
      fixture.database.slotGenerations.clear();
      fixture.changeSchema("DROP SOURCE shop; " + KEEPING_DDL);
      assertThat(fixture.waitUntilStopped()).contains("--absent-rows");
      fixture.database.putRows(createRows(100, 300, 1));
      allRows.putAll(fixture.database.getRows());
      fixture.blockAfterCommits(
          2, () -> fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.KEEP)));

      fixture.proposeStep(new SourceStep.RequestResync(AbsentRows.DEFAULT));
      fixture.commitFault = Supplier::get;
      fixture.startOwner();

      waitUntil(() -> fixture.getStatus().state().equals("streaming"), TIMEOUT);
      assertThat(fixture.readRows(fixture.getLatestId())).contains(allRows);
    }
  }

  private static void finishWithNextOwner(SourceFixture fixture) throws Exception {
    long epoch = fixture.getState().claim().epoch();
    fixture.commitFault =
        commit ->
            fixture.getState().claim().epoch() > epoch ? commit.get() : new CompletableFuture<>();
    fixture.startOwner();
    fixture.waitUntilEqual();
    fixture.propose(new Command.Barrier());
  }

  private SourceFixture startStreaming(String ddl) throws Exception {
    SourceFixture fixture = new SourceFixture(directory, ddl, LIMITS);
    fixture.database.putRows(createRows(0, 10, 1));
    fixture.startOwner();
    fixture.waitUntilEqual();
    return fixture;
  }

  private static SourceVerification.Result verifySource(SourceFixture fixture) throws Exception {
    fixture.proposeStep(new SourceStep.RequestVerification());
    waitUntil(() -> getVerification(fixture).result() != null, TIMEOUT);
    SourceVerification.Result result = Objects.requireNonNull(getVerification(fixture).result());
    assertThat(result.error()).isNull();
    return result;
  }

  private static SourceVerification getVerification(SourceFixture fixture) {
    return Objects.requireNonNull(fixture.getState().verification());
  }

  private static long countEvents(SourceFixture fixture) {
    return fixture.node.getCluster().state().getLatest().totalRowCount();
  }

  private static List<Row> createRows(long firstId, long endId, long amount) {
    return LongStream.range(firstId, endId).mapToObj(id -> createRow(id, amount)).toList();
  }

  private static Row createRow(long id, long amount) {
    return new Row(new RowKey(0, id), amount, "note");
  }
}
