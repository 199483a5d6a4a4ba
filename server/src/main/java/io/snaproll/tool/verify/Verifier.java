package io.snaproll.tool.verify;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.verify.AnswerComparator.Comparison;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares a cluster's answers with a recompute from the lake's event files at one pinned snapshot.
 * It shares no merge or rollup code with the cluster and reads nothing derived, so a bug cannot
 * cancel itself out. Whatever prevents a comparison is an exception, never a difference.
 */
public final class Verifier {
  private static final int MAX_LISTED_DIFFERENCE_COUNT = 100;

  /** {@code differences} describes the first of the {@code differenceCount} differing groups. */
  public record Report(
      long snapshotId,
      long eventCount,
      long groupCount,
      long differenceCount,
      List<String> differences) {}

  private final Lake lake;
  private final NodeClient client;
  private final RecomputeEngine.Factory engineFactory;
  private final Workspace workspace;
  private final PrintWriter log;

  public Verifier(
      Lake lake,
      NodeClient client,
      RecomputeEngine.Factory engineFactory,
      Workspace workspace,
      PrintWriter log) {
    this.lake = lake;
    this.client = client;
    this.engineFactory = engineFactory;
    this.workspace = workspace;
    this.log = log;
  }

  /** Verifies snapshot {@code requestedId}, or the newest one if it is null. */
  public Report verifySnapshot(@Nullable Long requestedId)
      throws IOException, InterruptedException {
    NodeClient.Status status = client.fetchStatus();
    String servedLakeId = status.lakeId();
    if (!lake.config().lakeId().equals(servedLakeId)) {
      throw new IOException(
          "%s serves lake_id %s, but %s has lake_id %s"
              .formatted(client, servedLakeId, lake.store().locate(""), lake.config().lakeId()));
    }
    Path directory = workspace.getDirectory();
    // The pin comes first: it keeps the files that are listed afterwards from deletion.
    try (SnapshotPin pin = new SnapshotPin(client, requestedId, log)) {
      long snapshotId = pin.getSnapshotId();
      SnapshotSql snapshot = SnapshotSql.load(lake, snapshotId);
      LakeMatch.checkSnapshot(lake, new CommitLog(lake).loadLatestState(), client, snapshotId);
      // A node that lacks a shard cannot stream an export: it first collects the other nodes' rows.
      boolean hasEveryShard = status.countOwnShards() == lake.config().shardCount();
      Predicate<View> isPrefetched =
          view ->
              hasEveryShard
                  || JoinRecompute.listTables(view).stream()
                      .allMatch(
                          table ->
                              snapshot.countStoredRows(table)
                                  <= AnswerDownloads.MAX_PART_GROUP_COUNT);
      try (var downloads =
          new AnswerDownloads(
              client, selectViews(snapshot, snapshotId), isPrefetched, snapshotId, directory)) {
        DuckDb database = workspace.openDatabase();
        try (RecomputeEngine engine =
            engineFactory.openEngine(
                new RecomputeEngine.Context(
                    lake.store(), snapshot.getSchema(), workspace, database, log))) {
          return compareViews(database, snapshot, snapshotId, engine, downloads);
        }
      }
    }
  }

  /** A view that became ready after the snapshot has no answer at it. */
  private List<View> selectViews(SnapshotSql snapshot, long snapshotId) throws IOException {
    List<View> views = snapshot.listReadableViews();
    for (View view : lake.schema().views()) {
      if (views.stream().noneMatch(readable -> readable.id() == view.id())) {
        log.printf("%s: skipped, because it was not ready at snapshot %d%n", view, snapshotId);
      }
    }
    if (views.isEmpty()) {
      throw new IOException("no view can be compared at snapshot " + snapshotId);
    }
    return views;
  }

  private Report compareViews(
      DuckDb database,
      SnapshotSql snapshot,
      long snapshotId,
      RecomputeEngine engine,
      AnswerDownloads downloads)
      throws IOException, InterruptedException {
    Findings findings = new Findings(database, downloads);
    long eventCount = 0;
    for (Table table : snapshot.getSchema().tables()) {
      RecomputeEngine.TableEvents events = engine.openTable(table, snapshot.listSources(table));
      long tableEventCount = events.countEvents();
      eventCount += tableEventCount;
      log.printf("%s: merging %,d events at snapshot %d%n", table, tableEventCount, snapshotId);
      boolean isJoined = false;
      for (View view : downloads.listViews()) {
        if (JoinRecompute.listTables(view).stream().noneMatch(read -> read.id() == table.id())) {
          continue;
        }
        if (view.formula().hasJoin()) {
          isJoined = true;
        } else {
          log.printf("%s: recomputing%n", view);
          events.evaluateView(view);
          findings.compareAnswers(view);
        }
      }
      if (isJoined) {
        events.retainRows();
      }
    }
    for (View view : downloads.listViews()) {
      if (view.formula().hasJoin()) {
        log.printf("%s: recomputing%n", view);
        engine.evaluateJoin(view);
        findings.compareAnswers(view);
      }
    }
    return new Report(
        snapshotId,
        eventCount,
        findings.groupCount,
        findings.differenceCount,
        findings.differences);
  }

  /** The result of the comparisons so far. */
  private final class Findings {
    final List<String> differences = new ArrayList<>();
    long groupCount;
    long differenceCount;
    private final DuckDb database;
    private final AnswerDownloads downloads;
    private final AnswerComparator comparator;

    Findings(DuckDb database, AnswerDownloads downloads) throws IOException {
      this.database = database;
      this.downloads = downloads;
      comparator = new AnswerComparator(database);
    }

    /** The database must have the view's recomputed groups. */
    void compareAnswers(View view) throws IOException, InterruptedException {
      for (AnswerDownloads.Answer answer : downloads.listAnswers(view)) {
        List<Column> dimensions = answer.dimensions();
        List<String> names = dimensions.stream().map(Column::name).toList();
        log.printf("%s: comparing by %s%n", view, names);
        int maxListedCount = MAX_LISTED_DIFFERENCE_COUNT - differences.size();
        Comparison result =
            comparator.compareAnswer(view, dimensions, answer.awaitFile(database), maxListedCount);
        groupCount += dimensions.equals(view.dimensions()) ? result.groupCount() : 0;
        differenceCount += result.differenceCount();
        differences.addAll(result.differences());
      }
    }
  }
}
