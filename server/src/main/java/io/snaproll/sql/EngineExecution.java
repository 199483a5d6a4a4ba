package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.engine.ColumnCondition;
import io.snaproll.sql.engine.EngineCatalog;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.engine.EnginePool;
import io.snaproll.sql.engine.PostgresEngine;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.engine.ScanConditions;
import io.snaproll.sql.engine.StatementConditions;
import io.snaproll.sql.engine.UnitChecker;
import io.snaproll.sql.engine.ViewUsage;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.EncodedValue;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Answers one query through the engine, in three steps: an engine plans it, the query path reads
 * its views at one snapshot with the caller's filter, and an engine runs it over those rows. No
 * engine is held during the reads. The steps run one after another, on different threads. If the
 * first step finds that the node can run the query, the others follow only if that fails.
 */
final class EngineExecution {
  /** Runs a plan in the node, and then {@code fallback} if the engine may do better. */
  interface NodeRunner {
    CompletableFuture<Result> runPlan(NodePlan plan, Supplier<CompletableFuture<Result>> fallback);
  }

  private record EnginePlan(
      EngineConnection.Binding binding,
      List<ViewScan> scans,
      boolean hasFollowedEquality,
      boolean keepsJoinOrder,
      @Nullable NodePlan nodePlan) {}

  private final Prepared prepared;
  private final Statement.Read statement;
  private final Frame frame;
  private final ViewReader reader;
  private final RequestContext context;
  private final LongAdder runCount;
  private UnaryOperator<Query> restriction = UnaryOperator.identity();
  private final List<QueryResult> inputs = new ArrayList<>();

  /** What EXPLAIN shows of the reads. */
  private final List<String> shardRequests = new ArrayList<>();

  EngineExecution(
      Prepared prepared,
      Frame frame,
      ViewReader reader,
      RequestContext context,
      LongAdder runCount) {
    this.runCount = runCount;
    this.prepared = prepared;
    this.frame = frame;
    this.reader = reader;
    this.context = context;
    statement = (Statement.Read) prepared.statement;
  }

  /** Makes it read only the shard of {@code part}. */
  EngineExecution restrictToShardOf(Query part) {
    restriction = query -> query.restrictToShardOf(part);
    return this;
  }

  /** {@code runner} is null if the node has already failed to run the query. */
  CompletableFuture<Result> start(
      EnginePool engines, SqlRequest request, boolean[] isBinary, @Nullable NodeRunner runner) {
    context.setTimeout(0, request.timer()::checkLimit);
    return engines
        .submit(context, request.timer(), engine -> createPlan(engine, true, runner != null))
        .thenComposeAsync(
            plan -> {
              Supplier<CompletableFuture<Result>> inEngine =
                  () ->
                      readViews(plan.scans(), request.options(), request.executor())
                          .thenCompose(
                              answer -> submitPlan(engines, request, plan, answer, isBinary));
              return runner == null || plan.nodePlan() == null || prepared.isExplain()
                  ? inEngine.get()
                  : runner.runPlan(plan.nodePlan(), inEngine);
            },
            request.executor());
  }

  /**
   * PostgreSQL may evaluate an expression for a row that a join rejects later. If the join's
   * equality has restricted the expression's input, that can fail, as in a division by a count.
   */
  private CompletableFuture<Result> submitPlan(
      EnginePool engines, SqlRequest request, EnginePlan plan, Answer answer, boolean[] isBinary) {
    CompletableFuture<Result> result =
        engines.submit(context, request.timer(), engine -> runPlan(engine, plan, answer, isBinary));
    return result.exceptionallyCompose(
        failure ->
            plan.hasFollowedEquality() && isExpressionError(failure)
                ? repeatWithoutEqualities(engines, request, answer, isBinary)
                    .exceptionallyCompose(
                        other ->
                            isTextError(other) ? result : CompletableFuture.failedFuture(other))
                : result);
  }

  private CompletableFuture<Result> repeatWithoutEqualities(
      EnginePool engines, SqlRequest request, Answer answer, boolean[] isBinary) {
    inputs.clear();
    shardRequests.clear();
    return engines
        .submit(context, request.timer(), engine -> createPlan(engine, false, false))
        .thenCompose(
            plan ->
                readAtSnapshot(plan.scans(), completedFuture(answer), request.executor())
                    .thenCompose(_ -> submitPlan(engines, request, plan, answer, isBinary)));
  }

  private static boolean isExpressionError(Throwable failure) {
    return failure.getCause() instanceof SqlException error
        && error.isDataException()
        && !isTextError(failure);
  }

  /** Returns whether a view has text that the engine cannot read. */
  private static boolean isTextError(Throwable failure) {
    return failure.getCause() instanceof SqlException error
        && error.state() == SqlState.CHARACTER_NOT_IN_REPERTOIRE;
  }

  private EnginePlan createPlan(PostgresEngine engine, boolean followsEqualities, boolean triesNode)
      throws IOException {
    Catalog catalog = reader.getCatalog();
    EngineConnection connection = engine.connect(catalog.getEngineSql(statement.query()));
    try (RequestContext planning = context.createChild()) {
      planning.reserve(SqlMemory.estimateParseBytes(statement.query()));
      EngineStatement parsed =
          EngineStatement.describe(
              connection,
              statement.query(),
              catalog,
              prepared.parameterTypes(),
              frame.settings.assignZone(frame.literalZone),
              planning);
      if (!prepared.hasColumns(parsed.columns())) {
        throw SqlException.createResultTypeError();
      }
      List<@Nullable EncodedValue> values = new ArrayList<>();
      for (ParameterType type : prepared.parameterTypes()) {
        values.add(type.encodeValue(frame.parameters.get(values.size())));
      }
      var binding =
          new EngineConnection.Binding(
              parsed.sql(),
              parsed.description().parameterOids(),
              values,
              frame.literalZone.equals(frame.zone)
                  ? null
                  : new EngineConnection.Assignments(
                      SessionZones.formatAssignment(frame.literalZone),
                      SessionZones.formatAssignment(frame.zone)));
      assignSession(connection, 0, false);
      QueryTree tree = parsed.description().tree();
      EngineCatalog objects =
          EngineCatalog.read(connection, tree, name -> catalog.getRelation(name).view(), planning);
      StatementConditions constants =
          StatementConditions.evaluate(connection, binding, tree, objects, planning);
      ScanConditions conditions =
          new ScanConditions(constants, objects, followsEqualities, planning);
      List<ViewUsage> usages = new ArrayList<>(ViewUsage.analyze(tree, objects, conditions));
      // The newest view chooses the snapshot, since it may not exist at one that the others have.
      usages.sort(Comparator.comparingInt(usage -> -usage.view().id()));
      List<ViewScan> scans = new ArrayList<>();
      for (ViewUsage usage : usages) {
        ViewRelation relation = catalog.getRelation(usage.view().name());
        scans.add(new ViewScan(relation, usage, UnaryOperator.identity(), frame, context));
      }
      Consumer<Set<ColumnCondition>> unitCheck =
          unknown ->
              UnitChecker.check(
                  tree,
                  objects,
                  conditions,
                  condition ->
                      unknown.contains(condition) ? null : findSingleValue(condition, planning),
                  planning);
      // The first plan has checked the units of a statement that is repeated.
      if (followsEqualities) {
        unitCheck.accept(Set.of());
      }
      NodePlan nodePlan =
          triesNode && !parsed.hasClockLiteral()
              ? NodePlan.tryCreate(
                  catalog,
                  new NodePlan.Analysis(tree, objects, constants, usages),
                  frame,
                  unknown -> passesCheck(unitCheck, unknown),
                  planning)
              : null;
      return new EnginePlan(
          switch (statement.destination()) {
            case Statement.ToCopy(String options) ->
                new EngineConnection.Binding(
                    "COPY (%s) TO STDOUT %s".formatted(parsed.formatWithColumnNames(), options),
                    List.of(),
                    List.of());
            case Statement.ToExplain explain ->
                new EngineConnection.Binding(
                    explain.prefix() + " " + binding.sql(),
                    binding.oids(),
                    binding.values(),
                    binding.assignments());
            default -> binding;
          },
          scans,
          conditions.hasFollowedEquality(),
          tree.countOuterJoins() > 1,
          nodePlan);
    }
  }

  private static boolean passesCheck(
      Consumer<Set<ColumnCondition>> unitCheck, Set<ColumnCondition> unknownConditions) {
    try {
      unitCheck.accept(unknownConditions);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Returns null unless {@code condition} admits at most one value. */
  private static @Nullable String findSingleValue(
      ColumnCondition condition, RequestContext context) {
    String text = requireNonNullElse(condition.value(), "");
    if (condition.operator() != Operator.EQUALS_ANY) {
      return condition.operator() == Operator.IN || condition.operator() == Operator.IS_NULL
          ? text
          : null;
    }
    try (RequestContext decoding = context.createChild()) {
      decoding.reserve(SqlMemory.estimateDecodedBytes(text.length()));
      Object array =
          text.isEmpty()
              ? List.of()
              : new ParameterType(SqlType.TEXT, true).parseOrEncode(text, SessionZone.UTC);
      if (!(array instanceof List<?> elements)) {
        return null;
      }
      List<?> values = elements.stream().filter(Objects::nonNull).distinct().toList();
      return values.size() > 1
          ? null
          : values.isEmpty() ? "" : Values.format(SqlType.TEXT, values.getFirst());
    }
  }

  /** Returns the first answer, whose snapshot the others have too. */
  private CompletableFuture<Answer> readViews(
      List<ViewScan> scans, ReadOptions options, Executor executor) {
    CompletableFuture<Answer> result =
        completedFuture(options)
            .thenComposeAsync(
                _ ->
                    scans.isEmpty()
                        ? reader.read(List.of(), List.of(), options, context)
                        : readView(
                            scans.getFirst(), Lists.transform(scans, ViewScan::view), options),
                executor)
            .thenApplyAsync(
                first -> {
                  reader.handleSnapshot(first.snapshotId());
                  return first;
                },
                executor);
    return readAtSnapshot(Iterables.skip(scans, 1), result, executor);
  }

  /** Returns {@code answer} once {@code scans} have been read at its snapshot. */
  private CompletableFuture<Answer> readAtSnapshot(
      Iterable<ViewScan> scans, CompletableFuture<Answer> answer, Executor executor) {
    CompletableFuture<Answer> result = answer;
    for (ViewScan scan : scans) {
      result =
          result.thenComposeAsync(
              first ->
                  readView(scan, List.of(), ViewReader.createOptions(first.snapshotId(), false))
                      .thenApply(_ -> first),
              executor);
    }
    return result;
  }

  private CompletableFuture<Answer> readView(
      ViewScan scan, List<View> allViews, ReadOptions options) {
    Query query =
        restriction.apply(
            scan.buildQuery(() -> reader.startQuery(scan.view()), frame).toExport(options));
    if (statement.destination() instanceof Statement.ToExplain explain) {
      shardRequests.add(query.text());
      if (!explain.analyzes()) {
        return reader.read(List.of(), List.of(), options, context);
      }
    }
    return reader
        .read(List.of(query), allViews, query.options(), context)
        .thenApply(
            answer -> {
              inputs.addAll(answer.results());
              return answer;
            });
  }

  private Result runPlan(PostgresEngine engine, EnginePlan plan, Answer answer, boolean[] isBinary)
      throws IOException {
    runCount.increment();
    // A view may have been revoked while the reads waited for their snapshot.
    Catalog catalog = reader.getCatalog();
    EngineConnection connection = engine.connect(catalog.getEngineSql(statement.query()));
    for (int i = 0; i < inputs.size(); i++) {
      ViewScan scan = plan.scans().get(i);
      SqlService.checkSameView(scan.view(), catalog.getRelation(scan.view().name()).view());
      scan.writeRows(inputs.get(i), engine, context);
    }
    assignSession(connection, answer.snapshotId(), plan.keepsJoinOrder());
    EncodedRows rows = readRows(connection, plan.binding(), isBinary);
    if (statement.destination() instanceof Statement.ToExplain explain
        && explain.format().equals("text")) {
      String evaluation =
          prepared.plan != null ? "tile" : plan.nodePlan != null ? "node" : "engine";
      rows.addTextRow("Evaluation: " + evaluation, context);
      shardRequests.forEach(request -> rows.addTextRow("Shards: " + request, context));
    }
    return new Result(rows, answer, context);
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

  /** PostgreSQL 18.6 can lose an equality when it reorders outer joins on a constant column. */
  private void assignSession(EngineConnection connection, long snapshotId, boolean keepsJoinOrder)
      throws IOException {
    connection.runScript(
        frame.settings.formatEngineScript()
            + frame.settings.formatVisibleValues()
            + "SET snaproll.time = '%s'; SET snaproll.principal = '%s'; SET snaproll.version = 'PostgreSQL %s'; SET snaproll.snapshot_id = '%d'; SET join_collapse_limit = %s"
                .formatted(
                    ValueText.format(ColumnType.TIMESTAMPTZ, frame.timeMicros),
                    frame.caller.getPrincipal().toString().replace("'", "''"),
                    Setting.SERVER_VERSION.defaultValue,
                    snapshotId,
                    keepsJoinOrder ? "1" : "DEFAULT"));
  }
}
