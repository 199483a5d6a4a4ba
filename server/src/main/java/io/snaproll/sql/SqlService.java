package io.snaproll.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.coordinate.Answer;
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
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.sql.engine.EnginePool;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares statements, and answers SELECT through {@link ServeService}, which applies the caller's
 * filter and chooses the snapshot. Parsing runs on threads of its own, and a query other than a
 * tile in an engine, or a large projection as a scan. A future that it returns completes on the
 * caller's single-threaded executor. Thread-safe.
 */
public final class SqlService {
  static final long ANALYST_TIMEOUT_MILLIS = 120_000;
  private static final int ANALYST_ENGINE_COUNT = 4;
  private static final int SELLER_ENGINE_COUNT = 2;
  private static final int MAX_STATEMENT_LENGTH = 64 * 1024;
  private static final int MAX_STATEMENT_COUNT = 256;
  private static final int MAX_CACHED_CHARACTER_COUNT = 1 << 20;
  private static final long EVALUATION_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_TAGGED_SCHEMA_COUNT = 2;

  /** Parsed statements, of which an engine may still describe some. */
  private record Preparation(CompletableFuture<List<Prepared>> statements) {}

  private record CacheKey(Catalog catalog, String text, List<ParameterType> declaredTypes) {}

  /** The statements that were prepared for one schema, which go when it changes. */
  private record PlanCache(
      Catalog catalog, Catalog sellerCatalog, Cache<CacheKey, List<Prepared>> statements) {
    PlanCache(Schema schema) {
      this(
          new Catalog(schema, schema.views()),
          new Catalog(schema, schema.sellerViews()),
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
              .weigher(
                  (CacheKey key, List<Prepared> statements) ->
                      key.text().length() + countEntries(statements))
              .build());
    }

    Catalog getCatalog(Caller caller) {
      return caller.role() == AccessRole.SELLER ? sellerCatalog : catalog;
    }
  }

  private final Cluster cluster;
  private final Supplier<ServeService> serveSupplier;
  private final FairExecutor parseExecutor;
  private final EnginePool analystEngines;

  /** No process that has had an analyst's rows runs a seller's SQL. */
  private final EnginePool sellerEngines;

  private final MemoryAccount memory;
  private final SchemaRetry schemaRetry;
  private final Cache<Schema, PlanCache> taggedPlanCaches =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_TAGGED_SCHEMA_COUNT).build();
  private volatile PlanCache planCache;

  /** {@code serveSupplier} throws the refusal while the node cannot answer queries. */
  public SqlService(Cluster cluster, Supplier<ServeService> serveSupplier) {
    this(cluster, serveSupplier, cluster.memory());
  }

  /** Sessions reserve from {@code memory}. */
  public SqlService(Cluster cluster, Supplier<ServeService> serveSupplier, MemoryAccount memory) {
    this.memory = memory;
    this.cluster = cluster;
    this.serveSupplier = serveSupplier;
    schemaRetry = new SchemaRetry(cluster.log(), cluster.lake().catalog());
    Environment environment = cluster.environment();
    analystEngines = new EnginePool(environment, "sql-engine", ANALYST_ENGINE_COUNT);
    sellerEngines = new EnginePool(environment, "seller-sql-engine", SELLER_ENGINE_COUNT);
    int threadCount = 2 * environment.processorCount();
    parseExecutor =
        new FairExecutor(
            environment, environment.createExecutor("sql-parse", threadCount), threadCount);
    planCache = new PlanCache(cluster.lake().schema());
  }

  /** Counts the columns and parameters, which {@code *} and {@code $999} give in few characters. */
  public static int countEntries(List<Prepared> statements) {
    return statements.stream()
        .mapToInt(prepared -> prepared.columns().size() + prepared.parameterTypes().size())
        .sum();
  }

  /** Returns the context of a new request of {@code owner}, which the caller closes. */
  public RequestContext createContext(MemoryPool pool, String owner) {
    return new RequestContext(cluster.environment(), memory, pool, owner);
  }

  /**
   * Prepares each statement of {@code text} for the views that {@code caller} now sees at the
   * snapshot of {@code options}. A view is unknown only once this node has applied every earlier
   * commit.
   */
  public CompletableFuture<List<Prepared>> prepare(
      Caller caller,
      String text,
      List<ParameterType> declaredTypes,
      ReadOptions options,
      Executor executor) {
    if (text.length() > MAX_STATEMENT_LENGTH) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the SQL has %d characters; the limit is %d"
              .formatted(text.length(), MAX_STATEMENT_LENGTH));
    }
    List<Prepared> cached = findCached(caller, text, declaredTypes, options);
    if (cached != null) {
      return completedFuture(cached);
    }
    Supplier<CompletableFuture<List<Prepared>>> attempt =
        () ->
            parseExecutor
                .submit(
                    createContext(MemoryPool.REQUESTS, caller.getPrincipal().toString()),
                    () -> parse(caller, text, declaredTypes, options))
                .thenCompose(Preparation::statements);
    return resumeOn(
        executor,
        attempt
            .get()
            .exceptionallyCompose(
                failure -> {
                  SqlException error = SqlException.from(failure);
                  return error.state() == SqlState.UNDEFINED_TABLE
                      ? schemaRetry.retryAfterSync(executor, attempt)
                      : CompletableFuture.failedFuture(error);
                }));
  }

  private @Nullable List<Prepared> findCached(
      Caller caller, String text, List<ParameterType> declaredTypes, ReadOptions options) {
    PlanCache cache = getPlanCache(options);
    return cache
        .statements()
        .getIfPresent(new CacheKey(cache.getCatalog(caller), text, declaredTypes));
  }

  /** Returns false if the schema has changed, so that the text must be prepared again. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isCurrent(Prepared prepared, ReadOptions options) {
    return prepared.schema == findSchema(options);
  }

  /**
   * Answers a SELECT.
   *
   * @param isBinary the format of each column of {@link EncodedRows}; empty for text
   * @param timeMillis the value of {@code now()}
   * @param context is closed by {@link Result#release}
   */
  public CompletableFuture<Result> select(
      Caller caller,
      Prepared prepared,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      ReadOptions options,
      long timeMillis,
      Executor executor,
      RequestContext context) {
    caller.checkPermission(Permission.QUERY);
    Frame frame = new Frame(caller, parameters, timeMillis);
    Plan plan = prepared.plan;
    if (plan == null || (plan.pushdown() != null && !plan.pushdown().separatesUnits(frame))) {
      return selectInEngine(prepared, frame, isBinary, options, executor, context);
    }
    CompletableFuture<Result> tile = selectTile(plan, frame, options, executor, context);
    // The engine reads exports, which have no row limit.
    return tile.exceptionallyCompose(
        failure ->
            failure.getCause() instanceof RequestException refusal
                    && refusal.code() == ErrorCode.UNPROCESSABLE
                ? selectInEngine(prepared, frame, isBinary, options, executor, context)
                : tile);
  }

  private CompletableFuture<Result> selectTile(
      Plan plan, Frame frame, ReadOptions options, Executor executor, RequestContext context) {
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
                    .buildQuery(
                        startQuery(frame.caller, pushdown.relation().view(), options),
                        frame,
                        endRow)
                    .keepRows());
    return resumeOn(executor, serve.read(queries, options, executor, context))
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
                          limits ->
                              new Result(
                                  plan.projection()
                                      .evaluate(source, startRow, endRow, frame, limits),
                                  answer,
                                  context)));
            });
  }

  private CompletableFuture<Result> selectInEngine(
      Prepared prepared,
      Frame frame,
      boolean[] isBinary,
      ReadOptions options,
      Executor executor,
      RequestContext context) {
    Caller caller = frame.caller;
    ServeService serve = serveSupplier.get();
    EngineExecution.Reader reader =
        new EngineExecution.Reader() {
          @Override
          public Catalog getCatalog() {
            return getPlanCache(options).getCatalog(caller);
          }

          @Override
          public QueryBuilder startQuery(View view) {
            return SqlService.this.startQuery(caller, view, options);
          }

          @Override
          public CompletableFuture<Answer> read(List<Query> queries, ReadOptions readOptions) {
            return serve.read(queries, readOptions, executor, context);
          }
        };
    limitTime(
        context,
        caller.role() == AccessRole.SELLER ? EVALUATION_TIMEOUT_MILLIS : ANALYST_TIMEOUT_MILLIS);
    return resumeOn(
        executor,
        new EngineExecution(prepared, frame, reader, context)
            .start(selectEngines(caller), options, isBinary, executor));
  }

  private QueryBuilder startQuery(Caller caller, View view, ReadOptions options) {
    QueryBuilder builder = serveSupplier.get().startQuery(caller, findSchema(options), view.name());
    checkSameView(view, builder.view());
    return builder;
  }

  static void checkSameView(View planned, View current) {
    if (planned.id() != current.id()) {
      throw SqlState.UNAVAILABLE.createError(
          "view " + planned + " has just been replaced; send the statement again");
    }
  }

  Cluster cluster() {
    return cluster;
  }

  @SuppressWarnings("ReferenceEquality")
  private PlanCache getPlanCache(ReadOptions options) {
    Schema schema = findSchema(options);
    if (schema != cluster.lake().schema()) {
      return taggedPlanCaches.get(schema, PlanCache::new);
    }
    PlanCache cache = planCache;
    if (cache.catalog().schema() != schema) {
      cache = new PlanCache(schema);
      planCache = cache;
    }
    return cache;
  }

  private Schema findSchema(ReadOptions options) {
    return cluster.state().findReadSchema(options.findFixedSnapshotId(cluster.state()));
  }

  private Preparation parse(
      Caller caller, String text, List<ParameterType> declaredTypes, ReadOptions options) {
    PlanCache cache = getPlanCache(options);
    CacheKey key = new CacheKey(cache.getCatalog(caller), text, declaredTypes);
    List<Statement> parsedStatements = StatementParser.parseScript(key.text());
    if (parsedStatements.size() > MAX_STATEMENT_COUNT) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the SQL has %d statements; the limit is %d"
              .formatted(parsedStatements.size(), MAX_STATEMENT_COUNT));
    }
    List<Prepared> statements = new ArrayList<>();
    Catalog assignedCatalog = null;
    CompletableFuture<?> preparation = completedFuture(statements);
    for (int i = 0; i < parsedStatements.size(); i++) {
      Statement statement = parsedStatements.get(i);
      Catalog catalog = assignedCatalog == null ? key.catalog() : assignedCatalog;
      preparation =
          preparation
              .thenCompose(_ -> prepareStatement(caller, statement, catalog, declaredTypes))
              .thenAccept(statements::add);
      if (i + 1 < parsedStatements.size()
          && statement instanceof Statement.Assign assign
          && assign.name().matches("snaproll\\.(tag|snapshot)")) {
        String value = assign.value() instanceof StringLiteral literal ? literal.text() : null;
        assignedCatalog =
            getPlanCache(Settings.DEFAULT.assign(assign.name(), value).toReadOptions(0))
                .getCatalog(caller);
      }
    }
    boolean isCacheable = assignedCatalog == null;
    return new Preparation(
        preparation.thenApply(
            _ -> {
              if (isCacheable) {
                cache.statements().put(key, statements);
              }
              return statements;
            }));
  }

  private CompletableFuture<Prepared> prepareStatement(
      Caller caller, Statement statement, Catalog catalog, List<ParameterType> declaredTypes) {
    Prepared prepared = Prepared.tryCreate(statement, catalog, declaredTypes);
    if (prepared != null) {
      return completedFuture(prepared);
    }
    RequestContext context =
        createContext(
            caller.role() == AccessRole.SELLER ? MemoryPool.SELLER_QUERIES : MemoryPool.QUERIES,
            caller.getPrincipal().toString());
    return selectEngines(caller)
        .submit(
            context,
            engine -> {
              limitTime(context, EVALUATION_TIMEOUT_MILLIS);
              EngineStatement parsed =
                  EngineStatement.describe(
                      engine.connect(catalog.getEngineSql()),
                      ((Statement.Read) statement).query(),
                      catalog,
                      declaredTypes,
                      context);
              return new Prepared(
                  statement,
                  catalog,
                  null,
                  Lists.transform(parsed.description().parameterOids(), ParameterType::ofEncoded),
                  parsed.listColumns());
            })
        .whenComplete((_, _) -> context.close());
  }

  private EnginePool selectEngines(Caller caller) {
    return caller.role() == AccessRole.SELLER ? sellerEngines : analystEngines;
  }

  private static void limitTime(RequestContext context, long timeoutMillis) {
    context.setTimeout(
        timeoutMillis,
        () -> {
          throw SqlState.QUERY_CANCELED.createError(
              "evaluating the statement takes more than " + timeoutMillis + " ms");
        });
  }

  private static <T> CompletableFuture<T> resumeOn(Executor executor, CompletableFuture<T> future) {
    return future.isDone() ? future : future.whenCompleteAsync((_, _) -> {}, executor);
  }
}
