package io.snaproll.tool.verify;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.PublishedRows;
import io.snaproll.schema.Column;
import io.snaproll.schema.Relation;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.verify.AnswerComparator.Comparison;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a cluster's answers with a recompute from the lake's event files at one pinned snapshot.
 * It shares no merge or rollup code with the cluster and reads nothing derived, so a bug cannot
 * cancel itself out. Whatever prevents a comparison is never a difference.
 */
public final class Verifier {
  private static final int MAX_LISTED_DIFFERENCE_COUNT = 100;

  /**
   * {@code differences} describes the first of the {@code differenceCount} differing groups. Each
   * of {@code omissions} names a view that could not be compared, and the cause.
   *
   * @param warnings name the views whose rows may differ from their text's at another snapshot
   * @param translatedViewCount the views whose recompute shares the binder with the cluster
   * @param coversLatestSchema whether the snapshot has every view that the newest schema has
   */
  public record Report(
      long snapshotId,
      long eventCount,
      long groupCount,
      long differenceCount,
      List<String> differences,
      List<String> omissions,
      List<String> warnings,
      int translatedViewCount,
      boolean coversLatestSchema) {}

  private final Lake lake;
  private final NodeClient client;
  private final RecomputeEngine.Factory engineFactory;
  private final PublishedRows.@Nullable Finder publishedRows;
  private final Workspace workspace;
  private final PrintWriter log;

  /** Without {@code publishedRows}, it checks no Iceberg table. */
  public Verifier(
      Lake lake,
      NodeClient client,
      RecomputeEngine.Factory engineFactory,
      PublishedRows.@Nullable Finder publishedRows,
      Workspace workspace,
      PrintWriter log) {
    this.lake = lake;
    this.client = client;
    this.engineFactory = engineFactory;
    this.publishedRows = publishedRows;
    this.workspace = workspace;
    this.log = log;
  }

  /**
   * Verifies snapshot {@code requestedId}, or the newest one if it is null. Without {@code
   * viewNames} it verifies every view.
   */
  public Report verifySnapshot(@Nullable Long requestedId, List<String> viewNames)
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
                  || DeclaredShape.listTables(view.relation()).stream()
                      .allMatch(
                          table ->
                              snapshot.countStoredRows(table)
                                  <= AnswerDownloads.MAX_PART_GROUP_COUNT);
      var selection = new ViewSelection(lake, snapshot, snapshotId, viewNames, log);
      try (var downloads =
          new AnswerDownloads(client, selection.views, isPrefetched, snapshotId, directory)) {
        DuckDb database = workspace.openDatabase();
        try (RecomputeEngine engine =
            engineFactory.openEngine(
                new RecomputeEngine.Context(
                    lake.store(), snapshot.getSchema(), workspace, database, log))) {
          return compareViews(
              database, snapshot, snapshotId, engine, downloads, selection, viewNames.isEmpty());
        }
      }
    }
  }

  private Report compareViews(
      DuckDb database,
      SnapshotSql snapshot,
      long snapshotId,
      RecomputeEngine engine,
      AnswerDownloads downloads,
      ViewSelection selection,
      boolean readsEveryTable)
      throws IOException, InterruptedException {
    Findings findings = new Findings(database, downloads, engine);
    findings.omissions.addAll(selection.omissions);
    findings.differenceCount = selection.defects.size();
    selection.defects.stream()
        .limit(MAX_LISTED_DIFFERENCE_COUNT)
        .forEach(findings.differences::add);
    Map<Boolean, List<View>> viewsByAdditivity =
        downloads.listViews().stream()
            .collect(Collectors.partitioningBy(view -> new DeclaredShape(view).isAdditive()));
    List<View> additiveViews = viewsByAdditivity.getOrDefault(true, List.of());
    List<View> otherViews = viewsByAdditivity.getOrDefault(false, List.of());
    long eventCount = 0;
    for (Table table : snapshot.getSchema().namedTables()) {
      Predicate<View> readsTable =
          view -> view.relation().streamTables().anyMatch(read -> read.id() == table.id());
      if (!readsEveryTable && downloads.listViews().stream().noneMatch(readsTable)) {
        continue;
      }
      RecomputeEngine.TableEvents events = engine.openTable(table, snapshot.listSources(table));
      long tableEventCount = events.countEvents();
      eventCount += tableEventCount;
      log.printf("%s: merging %,d events at snapshot %d%n", table, tableEventCount, snapshotId);
      for (View view : additiveViews.stream().filter(readsTable).toList()) {
        log.printf("%s: recomputing%n", view);
        findings.recordMethod(view, events.evaluateView(view));
        findings.compareAnswers(view);
      }
      if (otherViews.stream().anyMatch(readsTable)) {
        events.retainRows();
      }
    }
    for (View view : otherViews) {
      findings.compareWholeView(view);
    }
    for (View view : otherViews) {
      if (view.findRowKey() != null) {
        findings.comparePublishedRows(view.name(), snapshotId);
      }
    }
    return new Report(
        snapshotId,
        eventCount,
        findings.groupCount,
        findings.differenceCount,
        findings.differences,
        findings.omissions,
        selection.warnings,
        findings.translatedViewCount,
        selection.coversLatestSchema);
  }

  /** The result of the comparisons so far. */
  private final class Findings {
    final List<String> differences = new ArrayList<>();
    final List<String> omissions = new ArrayList<>();
    long groupCount;
    long differenceCount;
    int translatedViewCount;
    private final DuckDb database;
    private final AnswerDownloads downloads;
    private final RecomputeEngine engine;
    private final AnswerComparator comparator;

    Findings(DuckDb database, AnswerDownloads downloads, RecomputeEngine engine) {
      this.database = database;
      this.downloads = downloads;
      this.engine = engine;
      comparator = new AnswerComparator(database);
    }

    void recordMethod(View view, boolean ranText) {
      if (!ranText) {
        translatedViewCount++;
        log.printf("%s: recomputed from the view compiler's translation of its text%n", view);
      }
    }

    /**
     * Such a view may have committed rows that overflow. Then the recompute fails or the cluster
     * refuses the read, and the other views can still be compared.
     */
    void compareWholeView(View view) throws IOException, InterruptedException {
      log.printf("%s: recomputing%n", view);
      try {
        recordMethod(view, engine.evaluateView(view));
      } catch (IOException e) {
        omissions.add("%s: not compared: %s".formatted(view, e.getMessage()));
        return;
      }
      try {
        compareAnswers(view);
      } catch (NodeClient.ConflictException e) {
        omissions.add("%s: not compared: %s".formatted(view, e.getMessage()));
      }
    }

    /** It replaces the table's rows in the database, so it follows all views. */
    void comparePublishedRows(String tableName, long snapshotId) {
      try {
        PublishedRows rows =
            publishedRows == null
                ? null
                : publishedRows.findRows(lake.store(), tableName, snapshotId);
        if (rows == null) {
          log.printf("%s: no Iceberg table is compared%n", tableName);
          return;
        }
        Comparison result =
            new PublishedRowsCheck(lake, workspace, database, log)
                .compareRows(tableName, rows, MAX_LISTED_DIFFERENCE_COUNT - differences.size());
        differenceCount += result.differenceCount();
        differences.addAll(result.differences());
      } catch (IOException e) {
        omissions.add("iceberg-current/%s: not compared: %s".formatted(tableName, e.getMessage()));
      }
    }

    /** The database must have the view's recomputed groups. */
    void compareAnswers(View view) throws IOException, InterruptedException {
      for (AnswerDownloads.Answer answer : downloads.listAnswers(view)) {
        List<Column> dimensions = answer.grouping().dimensions();
        List<String> names = dimensions.stream().map(Column::name).toList();
        log.printf("%s: comparing by %s%n", view, names);
        Relation relation = answer.grouping().relation();
        if (relation != null) {
          engine.evaluateRelation(view, relation);
        }
        int maxListedCount = MAX_LISTED_DIFFERENCE_COUNT - differences.size();
        Comparison result =
            comparator.compareAnswer(
                view, answer.grouping(), answer.awaitFile(database), maxListedCount);
        groupCount += dimensions.equals(view.dimensions()) ? result.groupCount() : 0;
        differenceCount += result.differenceCount();
        differences.addAll(result.differences());
      }
    }
  }
}
