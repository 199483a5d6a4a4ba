package io.snaproll.sql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.sql.engine.EncodedValue;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.engine.EnginePool;
import io.snaproll.sql.engine.PostgresEngine;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.engine.UnitChecker;
import io.snaproll.sql.engine.ViewUsage;
import io.snaproll.sql.error.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Answers one query through the engine, in three steps: an engine plans it, the query path reads
 * its views at one snapshot with the caller's filter, and an engine runs it over those rows. No
 * engine is held during the reads. The steps run one after another, on different threads.
 */
final class EngineExecution {
  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of("random", "gen_random_uuid", "clock_timestamp");

  /** The query path, as one caller may use it. */
  interface Reader {
    /** Returns the views that the caller sees now. */
    Catalog getCatalog();

    QueryBuilder startQuery(View view);

    CompletableFuture<Answer> read(List<Query> queries, ReadOptions options);
  }

  private record EnginePlan(EngineConnection.Binding binding, List<ViewScan> scans) {}

  private final Prepared prepared;
  private final Statement.Read statement;
  private final Frame frame;
  private final Reader reader;
  private final RequestContext context;
  private final List<QueryResult> inputs = new ArrayList<>();

  EngineExecution(Prepared prepared, Frame frame, Reader reader, RequestContext context) {
    this.prepared = prepared;
    this.frame = frame;
    this.reader = reader;
    this.context = context;
    statement = (Statement.Read) prepared.statement;
  }

  CompletableFuture<Result> start(
      EnginePool engines, ReadOptions options, boolean[] isBinary, Executor executor) {
    return engines
        .submit(context, this::createPlan)
        .thenCompose(
            plan ->
                readViews(plan.scans(), options, executor)
                    .thenCompose(
                        answer ->
                            engines.submit(
                                context, engine -> runPlan(engine, plan, answer, isBinary))));
  }

  private EnginePlan createPlan(PostgresEngine engine) throws IOException {
    Catalog catalog = reader.getCatalog();
    EngineConnection connection = engine.connect(catalog.getEngineSql());
    try (RequestContext planning = context.createChild()) {
      EngineStatement parsed =
          EngineStatement.describe(
              connection, statement.query(), catalog, prepared.parameterTypes(), planning);
      if (!prepared.isCopy()
          && !listTypeOids(parsed.listColumns()).equals(listTypeOids(prepared.columns()))) {
        throw SqlState.FEATURE_NOT_SUPPORTED.createError(
            "the statement's view has other columns now; prepare it again");
      }
      List<@Nullable EncodedValue> values = new ArrayList<>();
      for (ParameterType type : prepared.parameterTypes()) {
        values.add(type.encodeValue(frame.parameters.get(values.size())));
      }
      var binding =
          new EngineConnection.Binding(parsed.sql(), parsed.description().parameterOids(), values);
      assignSession(connection, 0);
      JsonNode plan = connection.explain(binding, planning);
      Map<Integer, View> viewsByOid = readViewOids(connection, catalog);
      QueryTree tree = parsed.description().tree();
      boolean isDeterministic =
          statement.query().tokens().stream()
              .noneMatch(token -> VOLATILE_FUNCTIONS.contains(token.text()));
      List<ViewScan> scans = new ArrayList<>();
      ViewUsage.analyze(tree, viewsByOid)
          .forEach(
              (view, usage) ->
                  scans.add(
                      new ViewScan(
                          catalog.getRelation(view.name()), usage, plan, isDeterministic)));
      // The newest view chooses the snapshot, since it may not exist at one that the others have.
      scans.sort(Comparator.comparingInt(scan -> -scan.view().id()));
      UnitChecker.check(
          tree,
          viewsByOid,
          scans.stream()
              .filter(scan -> scan.hasSingleUnit(frame))
              .map(ViewScan::view)
              .collect(toSet()),
          planning);
      return new EnginePlan(binding, scans);
    }
  }

  private static List<Integer> listTypeOids(List<ResultColumn> columns) {
    return columns.stream().map(column -> column.field().typeOid()).toList();
  }

  private Map<Integer, View> readViewOids(EngineConnection connection, Catalog catalog)
      throws IOException {
    String sql =
        "SELECT oid::int, relname FROM pg_class WHERE relnamespace = 'public'::regnamespace";
    EncodedRows rows =
        readRows(
            connection, new EngineConnection.Binding(sql, List.of(), List.of()), new boolean[0]);
    Map<Integer, View> viewsByOid = new HashMap<>();
    for (int row = 0; row < rows.rowCount(); row++) {
      viewsByOid.put(
          Integer.valueOf(requireNonNull(rows.getValue(row, 0))),
          catalog.getRelation(requireNonNull(rows.getValue(row, 1))).view());
    }
    return viewsByOid;
  }

  /** Returns the first answer, whose snapshot the others have too. */
  private CompletableFuture<Answer> readViews(
      List<ViewScan> scans, ReadOptions options, Executor executor) {
    CompletableFuture<Answer> result =
        completedFuture(options)
            .thenComposeAsync(
                _ ->
                    scans.isEmpty()
                        ? reader.read(List.of(), options)
                        : readView(scans.getFirst(), options),
                executor);
    for (ViewScan scan : Iterables.skip(scans, 1)) {
      result =
          result.thenComposeAsync(
              first ->
                  readView(
                          scan,
                          new ReadOptions(
                              0,
                              OptionalLong.of(first.snapshotId()),
                              Optional.empty(),
                              OptionalLong.empty(),
                              false))
                      .thenApply(_ -> first),
              executor);
    }
    return result;
  }

  private CompletableFuture<Answer> readView(ViewScan scan, ReadOptions options) {
    Query query = scan.buildQuery(() -> reader.startQuery(scan.view()), frame, options);
    return reader
        .read(List.of(query), query.options())
        .thenApply(
            answer -> {
              inputs.addAll(answer.results());
              return answer;
            });
  }

  private Result runPlan(PostgresEngine engine, EnginePlan plan, Answer answer, boolean[] isBinary)
      throws IOException {
    // A view may have been revoked while the reads waited for their snapshot.
    Catalog catalog = reader.getCatalog();
    EngineConnection connection = engine.connect(catalog.getEngineSql());
    for (int i = 0; i < inputs.size(); i++) {
      ViewScan scan = plan.scans().get(i);
      SqlService.checkSameView(scan.view(), catalog.getRelation(scan.view().name()).view());
      scan.writeRows(inputs.get(i), engine, context);
    }
    assignSession(connection, answer.snapshotId());
    EngineConnection.Binding binding = plan.binding();
    if (prepared.isCopy()) {
      binding =
          new EngineConnection.Binding(
              "COPY (%s) TO STDOUT %s".formatted(binding.sql(), statement.copyOptions()),
              List.of(),
              List.of());
    }
    return new Result(readRows(connection, binding, isBinary), answer, context);
  }

  private EncodedRows readRows(
      EngineConnection connection, EngineConnection.Binding binding, boolean[] isBinary)
      throws IOException {
    EncodedRows rows = new EncodedRows();
    connection.execute(
        binding,
        isBinary,
        context,
        (type, body) -> {
          if (type == 'D' || type == 'd') {
            rows.addRow(body, context);
          } else if (type == 'C') {
            rows.setCommandTag(EngineConnection.readString(body));
          }
        });
    return rows;
  }

  private void assignSession(EngineConnection connection, long snapshotId) throws IOException {
    connection.runScript(
        "SET snaproll.time = '%s'; SET snaproll.principal = '%s'; SET snaproll.version = 'PostgreSQL %s'; SET snaproll.snapshot_id = '%d'"
            .formatted(
                ValueText.format(ColumnType.TIMESTAMPTZ, frame.timeMicros),
                frame.caller.getPrincipal().toString().replace("'", "''"),
                Settings.SERVER_VERSION,
                snapshotId));
  }
}
