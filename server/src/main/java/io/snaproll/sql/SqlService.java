package io.snaproll.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.access.RequestOwners;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.GrantLease;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.coordinate.ScanPool;
import io.snaproll.query.coordinate.SchemaRetry;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.engine.EnginePool;
import io.snaproll.sql.engine.PostgresEngine;
import io.snaproll.sql.engine.StatementTimer;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.EncodedValue;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Prepares statements, and answers SELECT through {@link ServeService}, which applies the caller's
 * filter and chooses the snapshot. Parsing runs on threads of its own, and a query is a tile, a
 * {@link NodeExecution} or an {@link EngineExecution}. A future that it returns completes on the
 * caller's single-threaded executor. Thread-safe.
 */
public final class SqlService {
  static final long ANALYST_TIMEOUT_MILLIS = 120_000;
  private static final int ANALYST_ENGINE_COUNT = 4;
  private static final int SELLER_ENGINE_COUNT = 2;
  private static final int MAX_STATEMENT_LENGTH = 64 * 1024;
  private static final Pattern INSERT = Pattern.compile("\\s*+insert\\s", Pattern.CASE_INSENSITIVE);
  private static final Pattern QUERY =
      Pattern.compile("\\s*+(select|with)\\s", Pattern.CASE_INSENSITIVE);
  private static final int MAX_STATEMENT_COUNT = 256;
  private static final int CACHE_HEAP_DIVISOR = 128;
  private static final int TAGGED_CACHE_HEAP_DIVISOR = 512;
  private static final long EVALUATION_TIMEOUT_MILLIS = 10_000;

  /** With this many groups on the node, a view is read shard by shard. */
  private static final long MIN_LARGE_GROUP_COUNT = 100_000;

  private static final int MAX_TAGGED_SCHEMA_COUNT = 2;

  /** An undefined or ambiguous operator, and a parameter of conflicting types. */
  private static final Set<String> TYPE_RESOLUTION_CODES =
      Set.of("42883", "42725", "42P08", "42804");

  /** Parsed statements, of which an engine may still describe one. */
  private record Preparation(CompletableFuture<List<Prepared>> statements) {}

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;
  private final GrantLease grantLease;
  private final Supplier<ServeService> serveSupplier;
  private final FairExecutor parseExecutor;
  private final EnginePool analystEngines;

  /** No process that has had an analyst's rows runs a seller's or a writer's SQL. */
  private final EnginePool sellerEngines;

  private final SessionZones zones = new SessionZones();
  private final MemoryAccount memory;
  private final long minLargeGroupCount;
  private final LongAdder engineRunCount = new LongAdder();
  private final SchemaRetry schemaRetry;
  private final WriteService writeService;
  private final Cache<Schema, PlanCache> taggedPlanCaches =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_TAGGED_SCHEMA_COUNT)
          .softValues()
          .build();
  private volatile PlanCache planCache;

  /** {@code serveSupplier} throws the refusal while the node cannot answer queries. */
  public SqlService(Cluster cluster, Supplier<ServeService> serveSupplier, WritePath writePath) {
    this(cluster, serveSupplier, writePath, cluster.memory(), MIN_LARGE_GROUP_COUNT);
  }

  /** Sessions reserve from {@code memory}. */
  public SqlService(
      Cluster cluster,
      Supplier<ServeService> serveSupplier,
      WritePath writePath,
      MemoryAccount memory,
      long minLargeGroupCount) {
    this.memory = memory;
    this.minLargeGroupCount = minLargeGroupCount;
    environment = cluster.environment();
    lake = cluster.lake();
    log = cluster.log();
    proposer = cluster.proposer();
    peers = cluster.peers();
    grantLease = cluster.grantLease();
    this.serveSupplier = serveSupplier;
    schemaRetry = new SchemaRetry(cluster.log(), cluster.lake().catalog());
    analystEngines = new EnginePool(environment, "sql-engine", ANALYST_ENGINE_COUNT);
    sellerEngines = new EnginePool(environment, "seller-sql-engine", SELLER_ENGINE_COUNT);
    int threadCount = 2 * environment.processorCount();
    parseExecutor =
        new FairExecutor(
            environment, environment.createExecutor("sql-parse", threadCount), threadCount);
    writeService = new WriteService(writePath, lake.catalog(), environment, parseExecutor);
    planCache = createPlanCache(cluster.lake().schema(), CACHE_HEAP_DIVISOR);
  }

  CompletableFuture<List<String>> explainView(Schema schema, View view) {
    return serveSupplier.get().getViewExplainer().explainView(schema, view);
  }

  /** Starts the time limit of a statement of {@code caller}. */
  public StatementTimer startTimer(Caller caller) {
    return new StatementTimer(
        environment,
        caller.role() == AccessRole.SELLER ? EVALUATION_TIMEOUT_MILLIS : ANALYST_TIMEOUT_MILLIS);
  }

  /** Returns the context of a new request of {@code owner}, which the caller closes. */
  public RequestContext createContext(MemoryPool pool, String owner) {
    return new RequestContext(environment, memory, pool, owner);
  }

  /**
   * Prepares {@code text} for the views that the caller now sees at the request's snapshot. A view
   * or a column is unknown only once this node has applied every earlier commit. Completing the
   * result stops the work.
   */
  public CompletableFuture<List<Prepared>> prepare(
      SqlRequest request, String text, List<ParameterType> declaredTypes) {
    // Clients put a thousand rows in an INSERT, which only the size of a message limits.
    if (text.length() > MAX_STATEMENT_LENGTH && !INSERT.matcher(text).lookingAt()) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the SQL has %d characters; the limit is %d"
              .formatted(text.length(), MAX_STATEMENT_LENGTH));
    }
    Caller caller = request.caller();
    PlanCache cache = getPlanCache(request.options());
    List<Prepared> cached =
        cache
            .statements()
            .getIfPresent(new PlanCache.Key(cache.getCatalog(caller), text, declaredTypes));
    if (cached != null) {
      return completedFuture(cached);
    }
    RequestContext context =
        createContext(RequestOwners.selectQueryPool(caller), caller.getPrincipal().toString());
    context.setTimeout(0, request.timer()::checkLimit);
    Supplier<CompletableFuture<List<Prepared>>> attempt =
        () ->
            parseExecutor
                .submit(context, () -> parse(request, text, declaredTypes, context))
                .thenCompose(Preparation::statements);
    CompletableFuture<List<Prepared>> result =
        resumeOn(
            request.executor(),
            attempt
                .get()
                .exceptionallyCompose(
                    failure -> {
                      SqlException error = SqlException.from(failure);
                      return error.mayDependOnSchema()
                          ? schemaRetry.retryAfterSync(request.executor(), attempt)
                          : CompletableFuture.failedFuture(error);
                    }));
    var _ = result.whenComplete((_, _) -> context.close());
    return result;
  }

  /** Returns false if the schema has changed, so that the text must be prepared again. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isCurrent(Prepared prepared, ReadOptions options) {
    return prepared.schema == findSchema(options);
  }

  /**
   * Answers a SELECT. If it fails because a view was replaced, renamed or dropped after it was
   * prepared, it is prepared and run again, since its names mean the views of the answer's
   * snapshot.
   *
   * @param isBinary the format of each column of {@link EncodedRows}; empty for text
   * @param timeMillis the value of {@code now()}
   * @param context is closed by {@link Result#release}
   * @param snapshotListener may get the snapshot, on the executor, long before the result, and
   *     another one if the first read is repeated
   */
  public CompletableFuture<Result> select(
      SqlRequest request,
      Prepared prepared,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      long timeMillis,
      RequestContext context,
      LongConsumer snapshotListener) {
    CompletableFuture<Result> attempt;
    try {
      attempt =
          selectOnce(
              request, prepared, parameters, isBinary, timeMillis, context, snapshotListener);
    } catch (SqlException | RequestException e) {
      attempt = CompletableFuture.failedFuture(e);
    }
    return attempt.state() == Future.State.SUCCESS
        ? attempt
        : attempt.exceptionallyCompose(
            failure ->
                prepareAfterFailure(request, prepared, failure)
                    .thenCompose(
                        current ->
                            select(
                                request,
                                current,
                                parameters,
                                isBinary,
                                timeMillis,
                                context,
                                snapshotListener)));
  }

  /** Fails with {@code failure} unless a schema change may have caused it. */
  private CompletableFuture<Prepared> prepareAfterFailure(
      SqlRequest request, Prepared outdated, Throwable failure) {
    SqlException error = SqlException.from(failure);
    if (outdated.source == null
        || !(error.mayDependOnSchema() || error.state() == SqlState.UNAVAILABLE)
        || isCurrent(outdated, request.options())) {
      return CompletableFuture.failedFuture(failure);
    }
    return prepare(request, outdated.source.text(), outdated.source.declaredTypes())
        .thenApply(
            statements -> {
              Prepared current = statements.getFirst();
              if (!current.columns().equals(outdated.columns())
                  || !current.parameterTypes().equals(outdated.parameterTypes())) {
                throw SqlState.UNAVAILABLE.createError(
                    "a view has just been replaced, and the result has other columns now; send the"
                        + " statement again");
              }
              return current;
            });
  }

  private CompletableFuture<Result> selectOnce(
      SqlRequest request,
      Prepared prepared,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      long timeMillis,
      RequestContext context,
      LongConsumer snapshotListener) {
    if (prepared.instance instanceof Prepared.Instance(Prepared template, var literals)) {
      return selectOnce(
          request, template, literals, isBinary, timeMillis, context, snapshotListener);
    }
    Frame frame =
        new Frame(
            request.caller(), parameters, timeMillis, request.settings(), request.literalZone());
    CompletableFuture<Result> tile =
        trySelectTile(request, prepared, frame, isBinary, context, snapshotListener);
    if (tile != null && tile.state() == Future.State.SUCCESS) {
      return tile;
    }
    Supplier<CompletableFuture<Result>> engine =
        () ->
            frame.zone.needsOffsets() || frame.literalZone.needsOffsets()
                ? loadOffsets(request, context)
                    .thenComposeAsync(
                        _ ->
                            selectOnce(
                                request,
                                prepared,
                                decodeParameters(prepared, frame),
                                isBinary,
                                timeMillis,
                                context,
                                snapshotListener),
                        request.executor())
                : selectBeyondTile(request, prepared, frame, isBinary, context, snapshotListener);
    CompletableFuture<Result> evaluation =
        tile == null
            ? engine.get()
            : tile.exceptionallyCompose(
                failure -> exceedsTileLimit(failure.getCause()) ? engine.get() : tile);
    return evaluation.state() == Future.State.SUCCESS
        ? evaluation
        : resumeOn(
            request.executor(),
            evaluation.thenComposeAsync(
                result -> measureStaleness(request, result, context), request.executor()));
  }

  /** An engine analyzes the query, unless one has before. It runs what the node cannot. */
  private CompletableFuture<Result> selectBeyondTile(
      SqlRequest request,
      Prepared prepared,
      Frame frame,
      boolean[] isBinary,
      RequestContext context,
      LongConsumer snapshotListener) {
    ViewReader reader = createReader(request, snapshotListener);
    Function<EngineExecution.@Nullable NodeRunner, CompletableFuture<Result>> engine =
        nodeRunner ->
            new EngineExecution(prepared, frame, reader, context, engineRunCount)
                .start(selectEngines(request.caller()), request, isBinary, nodeRunner);
    if (prepared.isCopy()
        || !frame.settings.printsExactFloats()
        || Iterables.any(frame.parameters, EncodedValue.class::isInstance)) {
      return engine.apply(null);
    }
    ShardedRead.PartFallback partFallback =
        (part, snapshotId, failure) ->
            !mayPassInEngine(failure.getCause())
                ? CompletableFuture.failedFuture(failure)
                : new EngineExecution(
                        prepared, frame, reader, context.createChild(), engineRunCount)
                    .restrictToShardOf(part)
                    .start(
                        selectEngines(request.caller()),
                        request.fixSnapshot(snapshotId),
                        isBinary,
                        null)
                    .thenApply(Result::rows);
    EngineExecution.NodeRunner runner =
        (plan, fallback) ->
            runInNode(
                attempt ->
                    new NodeExecution(plan, frame, request, reader, attempt)
                        .start(prepared.plan != null, partFallback),
                request,
                context,
                fallback);
    PlanCache cache = reader.getPlanCache();
    NodePlan cached = cache.findNodePlan(prepared, frame, context);
    return cached != null
        ? runner.runPlan(cached, () -> engine.apply(null))
        : engine.apply(
            (plan, fallback) -> {
              cache.addNodePlan(prepared, plan);
              return runner.runPlan(plan, fallback);
            });
  }

  /** The engine decides whether an error is PostgreSQL's too, and spills what exceeds the heap. */
  private static CompletableFuture<Result> runInNode(
      Function<RequestContext, CompletableFuture<Result>> execution,
      SqlRequest request,
      RequestContext context,
      Supplier<CompletableFuture<Result>> fallback) {
    RequestContext attempt = context.createChild();
    CompletableFuture<Result> result =
        completedFuture(attempt)
            .thenCompose(execution)
            .thenApply(rows -> rows.withContext(context));
    return result.state() == Future.State.SUCCESS
        ? result
        : result.exceptionallyComposeAsync(
            failure -> {
              attempt.close();
              return mayPassInEngine(failure.getCause()) ? fallback.get() : result;
            },
            request.executor());
  }

  private static boolean mayPassInEngine(@Nullable Throwable cause) {
    return cause instanceof RequestException refusal
        ? refusal.code() == ErrorCode.UNPROCESSABLE || refusal.code() == ErrorCode.OVERLOADED
        : cause instanceof SqlException error && error.state() != SqlState.QUERY_CANCELED;
  }

  /** Returns whether a tile lists a large view in no order, which is quicker shard by shard. */
  private boolean listsLargeView(SqlRequest request, Pushdown pushdown) {
    View view = pushdown.relation().view();
    return !pushdown.shape().isGrouped()
        && pushdown.shape().orderBy().isEmpty()
        && request.caller().filter() == null
        && view.findRowKey() == null
        && pushdown.conditions().stream()
            .allMatch(
                condition ->
                    request.isPaged()
                        && !(condition.listsValues()
                            && condition.dimensionIndex() == view.shardDimensionIndex()))
        && isLarge(view);
  }

  private boolean isLarge(View view) {
    return serveSupplier.get().countGroups(view) >= minLargeGroupCount;
  }

  /** Returns a future that is complete or completes on the request's executor. */
  CompletableFuture<SessionZone> resolveZone(SqlRequest request, String spelling) {
    SessionZone known = zones.findZone(spelling);
    if (known != null) {
      return completedFuture(known);
    }
    Caller caller = request.caller();
    RequestContext context =
        createContext(RequestOwners.selectQueryPool(caller), caller.getPrincipal().toString());
    CompletableFuture<SessionZone> result =
        resumeOn(
            request.executor(),
            selectEngines(caller)
                .submit(
                    context,
                    request.timer(),
                    engine -> zones.resolveZone(spelling, engine.connectWithAnyViews(), context)));
    var _ = result.whenComplete((_, _) -> context.close());
    return result;
  }

  /** Returns how often an engine has run a statement over its rows. */
  public long getEngineRunCount() {
    return engineRunCount.sum();
  }

  WriteService getWriteService() {
    return writeService;
  }

  /** Loads those of the request's zones that need it. */
  CompletableFuture<SessionZone> loadOffsets(SqlRequest request, RequestContext context) {
    SessionZone zone = request.settings().zone();
    if (!zone.needsOffsets() && !request.literalZone().needsOffsets()) {
      return completedFuture(zone);
    }
    return selectEngines(request.caller())
        .submit(
            context,
            request.timer(),
            engine -> {
              SessionZones.loadOffsets(zone, engine.connectWithAnyViews(), context);
              SessionZones.loadOffsets(
                  request.literalZone(), engine.connectWithAnyViews(), context);
              return zone;
            });
  }

  /** Reads the text parameters that needed the offsets of the zone. */
  private static List<@Nullable Object> decodeParameters(Prepared prepared, Frame frame) {
    List<@Nullable Object> parameters = new ArrayList<>(frame.parameters);
    for (int i = 0; i < parameters.size(); i++) {
      if (parameters.get(i) instanceof EncodedValue(ByteBuffer bytes, boolean isBinary)
          && !isBinary
          && prepared.parameterTypes().get(i).type() == SqlType.TIMESTAMPTZ) {
        String text = UTF_8.decode(bytes.duplicate()).toString();
        parameters.set(i, prepared.parameterTypes().get(i).parseOrEncode(text, frame.zone));
      }
    }
    return parameters;
  }

  /** Returns null if the engine must answer. */
  private @Nullable CompletableFuture<Result> trySelectTile(
      SqlRequest request,
      Prepared prepared,
      Frame frame,
      boolean[] isBinary,
      RequestContext context,
      LongConsumer snapshotListener) {
    Plan plan = prepared.plan;
    try {
      return plan == null
              || prepared.isExplain()
              || Iterables.any(frame.parameters, EncodedValue.class::isInstance)
              || (plan.pushdown() != null
                  && (!plan.pushdown().canRun(frame) || listsLargeView(request, plan.pushdown())))
          ? null
          : selectTile(request, plan, frame, isBinary, context, snapshotListener);
    } catch (SqlException e) {
      if (exceedsTileLimit(e)) {
        return null;
      }
      throw e;
    }
  }

  /**
   * The engine reads exports, which have no row limit, and has wider numbers and dates, and every
   * offset of a zone.
   */
  private static boolean exceedsTileLimit(@Nullable Throwable cause) {
    return (cause instanceof RequestException refusal && refusal.code() == ErrorCode.UNPROCESSABLE)
        || (cause instanceof SqlException error
            && (error.state() == SqlState.DATETIME_FIELD_OVERFLOW
                || error.state() == SqlState.NUMERIC_VALUE_OUT_OF_RANGE));
  }

  /** The snapshot has aged during the evaluation. Only a limit that the caller set applies now. */
  private CompletableFuture<Result> measureStaleness(
      SqlRequest request, Result result, RequestContext context) {
    Answer answer = result.answer();
    long stalenessMillis = log.getStalenessMillis(answer.snapshotId());
    if (stalenessMillis <= request.options().maxStalenessMillis().orElse(Long.MAX_VALUE)) {
      return completedFuture(
          result.withAnswer(
              new Answer(
                  answer.snapshotId(), answer.commitTimeMillis(), stalenessMillis, List.of())));
    }
    // The query path refuses, unless the log's end shows that the snapshot is still the newest.
    return serveSupplier
        .get()
        .read(
            List.of(),
            fixSnapshot(request.options(), answer.snapshotId()),
            request.executor(),
            context)
        .thenApply(result::withAnswer);
  }

  /** Returns the options of a read at {@code snapshotId}, with the same limit of staleness. */
  static ReadOptions fixSnapshot(ReadOptions options, long snapshotId) {
    return new ReadOptions(
        0, OptionalLong.of(snapshotId), Optional.empty(), options.maxStalenessMillis(), false);
  }

  private CompletableFuture<Result> selectTile(
      SqlRequest request,
      Plan plan,
      Frame frame,
      boolean[] isBinary,
      RequestContext context,
      LongConsumer snapshotListener) {
    ReadOptions options = request.options();
    Executor executor = request.executor();
    long startRow = Plan.evaluateCount(plan.offset(), 0, frame);
    long endRow =
        LongMath.saturatedAdd(startRow, Plan.evaluateCount(plan.limit(), Long.MAX_VALUE, frame));
    ServeService serve = serveSupplier.get();
    Pushdown pushdown = plan.pushdown();
    List<Query> queries =
        pushdown == null
            ? List.of()
            : List.of(
                pushdown
                    .buildQuery(startQuery(request, pushdown.relation().view()), frame, endRow)
                    .keepRows());
    return resumeOn(executor, serve.read(queries, options, executor, context, snapshotListener))
        .thenCompose(
            answer -> {
              RowSet source =
                  pushdown == null
                      ? RowSet.createNullRow(0)
                      : pushdown.wrapRows(answer.results().getFirst().getRows());
              frame.snapshotId = answer.snapshotId();
              context.reserve((long) source.rowCount() * 2 * Long.BYTES);
              limitTime(context, EVALUATION_TIMEOUT_MILLIS);
              return resumeOn(
                  executor,
                  serve
                      .getScanPool()
                      .run(
                          !plan.projection().isCheap(source.rowCount()),
                          context,
                          limits -> {
                            RowSet rows =
                                plan.projection().evaluate(source, startRow, endRow, frame, limits);
                            plan.checkOffsets(rows, isBinary, frame.zone);
                            return new Result(rows, answer, context);
                          }));
            });
  }

  private ViewReader createReader(SqlRequest request, LongConsumer snapshotListener) {
    ServeService serve = serveSupplier.get();
    return new ViewReader() {
      @Override
      public PlanCache getPlanCache() {
        // The catalog shows the granted views, also to a statement that reads none.
        if (request.caller().role() == AccessRole.SELLER && grantLease.isExpired()) {
          throw grantLease.createExpiryError();
        }
        return SqlService.this.getPlanCache(request.options());
      }

      @Override
      public Catalog getCatalog() {
        return getPlanCache().getCatalog(request.caller());
      }

      @Override
      public List<Query> splitByShard(Query export) {
        BitSet shardIds = export.shardIds(lake.config().shardCount());
        return export.hasShardLocalRows() && shardIds.cardinality() > 1 && isLarge(export.view())
            ? shardIds.stream().mapToObj(export::restrictToShard).toList()
            : List.of(export);
      }

      @Override
      public ScanPool getScanPool() {
        return serve.getScanPool();
      }

      @Override
      public int getProcessorCount() {
        return environment.processorCount();
      }

      @Override
      public QueryBuilder startQuery(View view) {
        return SqlService.this.startQuery(request, view);
      }

      @Override
      public CompletableFuture<Answer> read(
          List<Query> queries, List<View> allViews, ReadOptions options, RequestContext context) {
        return serve.readPart(
            queries, allViews, options, request.executor(), context, snapshotListener);
      }

      @Override
      public void handleSnapshot(long snapshotId) {
        snapshotListener.accept(snapshotId);
      }
    };
  }

  private QueryBuilder startQuery(SqlRequest request, View view) {
    if (request.hasUncommittedWrites()) {
      throw SqlState.ACTIVE_TRANSACTION.createError(
          "view %s would not show what this transaction has written; send COMMIT first"
              .formatted(view));
    }
    QueryBuilder builder =
        serveSupplier
            .get()
            .startQuery(request.caller(), findSchema(request.options()), view.name());
    checkSameView(view, builder.view());
    return builder;
  }

  static void checkSameView(View planned, View current) {
    if (planned.id() != current.id()) {
      throw SqlState.UNAVAILABLE.createError(
          "view " + planned + " has just been replaced; send the statement again");
    }
  }

  Environment environment() {
    return environment;
  }

  Lake lake() {
    return lake;
  }

  LogFollower log() {
    return log;
  }

  Proposer proposer() {
    return proposer;
  }

  Peers peers() {
    return peers;
  }

  @SuppressWarnings("ReferenceEquality")
  private PlanCache getPlanCache(ReadOptions options) {
    Schema schema = findSchema(options);
    if (schema != lake.schema()) {
      return taggedPlanCaches.get(schema, _ -> createPlanCache(schema, TAGGED_CACHE_HEAP_DIVISOR));
    }
    PlanCache cache = planCache;
    if (cache.catalog().schema() != schema) {
      cache = createPlanCache(schema, CACHE_HEAP_DIVISOR);
      planCache = cache;
    }
    return cache;
  }

  private PlanCache createPlanCache(Schema schema, int heapDivisor) {
    return new PlanCache(schema, environment.heapBytes() / heapDivisor);
  }

  private Schema findSchema(ReadOptions options) {
    return log.getState().findReadSchema(options.findFixedSnapshotId(log.getState()));
  }

  private Preparation parse(
      SqlRequest request, String text, List<ParameterType> declaredTypes, RequestContext context) {
    PlanCache cache = getPlanCache(request.options());
    PlanCache.Key key = new PlanCache.Key(cache.getCatalog(request.caller()), text, declaredTypes);
    List<Prepared> statements = tryPrepareWithoutEngine(request.caller(), key, context);
    CompletableFuture<List<Prepared>> preparation =
        statements != null
            ? completedFuture(statements)
            : describeQuery(request, cache, key, context);
    return new Preparation(
        preparation.thenApply(prepared -> cache.addStatements(key, addSource(prepared, key))));
  }

  private static List<Prepared> addSource(List<Prepared> statements, PlanCache.Key key) {
    return statements.size() == 1 && statements.getFirst().statement instanceof Statement.Read
        ? List.of(
            new Prepared(
                statements.getFirst(), new Prepared.Source(key.text(), key.declaredTypes())))
        : statements;
  }

  /** The query's own text has the last word if its template is refused. */
  private CompletableFuture<List<Prepared>> describeQuery(
      SqlRequest request, PlanCache cache, PlanCache.Key key, RequestContext context) {
    Function<PlanCache.Key, CompletableFuture<List<Prepared>>> describer =
        other ->
            selectEngines(request.caller())
                .submit(
                    context,
                    request.timer(),
                    engine ->
                        List.of(describeInEngine(engine, other, request.settings(), context)));
    QueryTemplate template = null;
    if (key.declaredTypes().isEmpty() && QUERY.matcher(key.text()).lookingAt()) {
      try (RequestContext parsing = context.createChild()) {
        parsing.reserve(SqlMemory.estimateParseBytes(key.text()));
        template = QueryTemplate.tryCreate(key.text(), key.catalog());
      }
    }
    if (template == null) {
      return describer.apply(key);
    }
    PlanCache.Key templateKey =
        new PlanCache.Key(key.catalog(), template.text(), template.declaredTypes());
    List<Prepared> cached = cache.statements().getIfPresent(templateKey);
    Function<List<ParameterType>, @Nullable List<@Nullable Object>> parser =
        template::tryParseLiterals;
    CompletableFuture<List<Prepared>> described =
        cached != null
            ? completedFuture(cached)
            : describer
                .apply(templateKey)
                .thenApply(statements -> cache.addStatements(templateKey, statements))
                .exceptionally(
                    failure -> {
                      SqlException error = SqlException.from(failure);
                      if (error.state() == SqlState.UNAVAILABLE) {
                        throw error;
                      }
                      return List.of();
                    });
    return described.thenCompose(
        statements -> {
          Prepared prepared = Iterables.getFirst(statements, null);
          var values = prepared == null ? null : parser.apply(prepared.parameterTypes());
          return prepared == null || prepared.plan != null || values == null
              ? describer.apply(key)
              : completedFuture(List.of(new Prepared(new Prepared.Instance(prepared, values))));
        });
  }

  /** Returns null if the text is one query that an engine must describe. */
  private static @Nullable List<Prepared> tryPrepareWithoutEngine(
      Caller caller, PlanCache.Key key, RequestContext context) {
    try (RequestContext parsing = context.createChild()) {
      parsing.reserve(SqlMemory.estimateParseBytes(key.text()));
      List<Statement> statements = StatementParser.parseScript(key.text());
      if (statements.size() > MAX_STATEMENT_COUNT) {
        throw SqlState.STATEMENT_TOO_COMPLEX.createError(
            "the SQL has %d statements; the limit is %d"
                .formatted(statements.size(), MAX_STATEMENT_COUNT));
      }
      List<Prepared> results = new ArrayList<>();
      for (Statement statement : statements) {
        if (statement instanceof Statement.Insert || statement instanceof Statement.CopyIn) {
          // A refusal names the tables.
          caller.checkPermission(Permission.WRITE_EVENTS);
        }
        Prepared prepared =
            Prepared.tryCreate(
                statement,
                key.catalog(),
                statement instanceof Statement.Deferred ? List.of() : key.declaredTypes());
        if (prepared == null) {
          return null;
        }
        results.add(prepared);
      }
      return results;
    }
  }

  /** The text is parsed again, so that no syntax tree waits for an engine. */
  private static Prepared describeInEngine(
      PostgresEngine engine, PlanCache.Key key, Settings settings, RequestContext context)
      throws IOException {
    context.reserve(SqlMemory.estimateParseBytes(key.text()));
    Statement statement = StatementParser.parseScript(key.text()).getFirst();
    if (statement instanceof Statement.Insert insert) {
      return describeInsert(engine, insert, key, settings, context);
    }
    Statement.Read read = (Statement.Read) statement;
    EngineConnection connection = engine.connect(key.catalog().getEngineSql(read.query()));
    EngineStatement parsed;
    try {
      parsed =
          EngineStatement.describe(
              connection, read.query(), key.catalog(), key.declaredTypes(), settings, context);
    } catch (SqlException e) {
      // A tile can type parameters that PostgreSQL cannot, as in SUM(n) / $1 ... CURRENT_DATE - $1.
      Prepared tile =
          TYPE_RESOLUTION_CODES.contains(e.code())
              ? Prepared.tryCreateTile(read, key.catalog(), key.declaredTypes(), true)
              : null;
      if (tile == null) {
        throw e;
      }
      return tile;
    }
    Prepared tile =
        read.destination() instanceof Statement.ToExplain
            ? Prepared.tryCreateTile(read, key.catalog(), key.declaredTypes(), false)
            : null;
    return new Prepared(
        read,
        key.catalog(),
        tile == null ? null : tile.plan,
        parsed.listParameterTypes(),
        parsed.columns());
  }

  private static Prepared describeInsert(
      PostgresEngine engine,
      Statement.Insert insert,
      PlanCache.Key key,
      Settings settings,
      RequestContext context)
      throws IOException {
    Catalog catalog = key.catalog();
    List<ParameterType> types = new ArrayList<>(key.declaredTypes());
    InsertPlan.assignParameterTypes(insert, catalog.schema(), types);
    EngineConnection connection = engine.connect(catalog.getEngineSql(insert.query()));
    EngineStatement parsed =
        EngineStatement.describe(connection, insert.query(), catalog, types, settings, context);
    EventTarget target =
        EventTarget.resolve(insert.name(), catalog.schema(), parsed.columns().size());
    return new Prepared(
        new Statement.Read(insert.query(), null, new Statement.ToTable(target)),
        catalog,
        null,
        parsed.listParameterTypes(),
        parsed.columns());
  }

  private EnginePool selectEngines(Caller caller) {
    return caller.hasPermission(Permission.READ_ROWS) ? analystEngines : sellerEngines;
  }

  private static void limitTime(RequestContext context, long timeoutMillis) {
    context.setTimeout(
        timeoutMillis,
        () -> {
          throw SqlState.QUERY_CANCELED.createError(
              "evaluating the statement takes more than " + timeoutMillis + " ms");
        });
  }

  static <T> CompletableFuture<T> resumeOn(Executor executor, CompletableFuture<T> future) {
    return future.isDone() ? future : future.whenCompleteAsync((_, _) -> {}, executor);
  }
}
