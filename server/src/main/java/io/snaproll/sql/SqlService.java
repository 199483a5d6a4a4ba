package io.snaproll.sql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.math.LongMath;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.cluster.Cluster;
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
import io.snaproll.sql.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares statements, and answers SELECT through {@link ServeService}, which applies the caller's
 * filter and chooses the snapshot. Parsing runs on threads of its own, and a large evaluation as a
 * scan. A future that it returns completes on the caller's single-threaded executor. Thread-safe.
 */
public final class SqlService {
  private static final int MAX_STATEMENT_LENGTH = 64 * 1024;
  private static final int MAX_STATEMENT_COUNT = 256;
  private static final int MAX_CACHED_CHARACTER_COUNT = 1 << 20;
  private static final long EVALUATION_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_TAGGED_SCHEMA_COUNT = 2;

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
            parseExecutor.submit(
                createContext(MemoryPool.REQUESTS, caller.getPrincipal().toString()),
                () -> parse(caller, text, declaredTypes, options));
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
   * @param timeMillis the value of {@code now()}
   * @param context is closed by {@link Result#release}
   */
  public CompletableFuture<Result> select(
      Caller caller,
      Prepared prepared,
      List<@Nullable Object> parameters,
      ReadOptions options,
      long timeMillis,
      Executor executor,
      RequestContext context) {
    caller.checkPermission(Permission.QUERY);
    Plan plan = requireNonNull(prepared.plan);
    Frame frame = new Frame(caller, parameters, timeMillis);
    long startRow = Plan.evaluateCount(plan.offset(), 0, frame);
    long endRow =
        LongMath.saturatedAdd(startRow, Plan.evaluateCount(plan.limit(), Long.MAX_VALUE, frame));
    ServeService serve = serveSupplier.get();
    List<Query> queries = List.of();
    if (plan.pushdown() != null) {
      View view = plan.pushdown().relation().view();
      QueryBuilder builder = serve.startQuery(caller, findSchema(options), view.name());
      if (builder.view().id() != view.id()) {
        throw SqlState.UNAVAILABLE.createError(
            "view " + view + " has just been replaced; send the statement again");
      }
      queries = List.of(plan.pushdown().buildQuery(builder, frame, endRow).keepRows());
    }
    return resumeOn(executor, serve.read(queries, options, executor, context))
        .thenCompose(
            answer ->
                resumeOn(
                    executor,
                    evaluate(
                        refreshPlan(caller, prepared, options),
                        answer,
                        startRow,
                        endRow,
                        frame,
                        serve.getScanPool(),
                        context)));
  }

  /** A plan over a catalog holds its rows, so it may name a view that has since been revoked. */
  private Plan refreshPlan(Caller caller, Prepared prepared, ReadOptions options) {
    Plan plan = requireNonNull(prepared.plan);
    if (plan.pushdown() != null || isCurrent(prepared, options)) {
      return plan;
    }
    Catalog catalog = getPlanCache(options).getCatalog(caller);
    return requireNonNull(
        new Prepared(prepared.statement, catalog, prepared.parameterTypes()).plan);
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

  private List<Prepared> parse(
      Caller caller, String text, List<ParameterType> declaredTypes, ReadOptions options) {
    PlanCache cache = getPlanCache(options);
    CacheKey key = new CacheKey(cache.getCatalog(caller), text, declaredTypes);
    List<List<Token>> texts = Lexer.split(key.text());
    if (texts.size() > MAX_STATEMENT_COUNT) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the SQL has %d statements; the limit is %d"
              .formatted(texts.size(), MAX_STATEMENT_COUNT));
    }
    List<Prepared> statements = new ArrayList<>();
    Catalog assignedCatalog = null;
    for (List<Token> tokens : texts) {
      Statement statement = StatementParser.parse(ClientQueries.translate(tokens));
      statements.add(
          new Prepared(
              statement,
              assignedCatalog == null ? key.catalog() : assignedCatalog,
              key.declaredTypes()));
      if (statements.size() < texts.size()
          && statement instanceof Statement.Assign assign
          && assign.name().matches("snaproll\\.(tag|snapshot)")) {
        String value = assign.value() instanceof Literal literal ? (String) literal.value() : null;
        assignedCatalog =
            getPlanCache(Settings.DEFAULT.assign(assign.name(), value).toReadOptions(0))
                .getCatalog(caller);
      }
    }
    if (assignedCatalog == null) {
      cache.statements().put(key, statements);
    }
    return statements;
  }

  private CompletableFuture<Result> evaluate(
      Plan plan,
      Answer answer,
      long startRow,
      long endRow,
      Frame frame,
      ScanPool scanPool,
      RequestContext context) {
    RowSet source =
        switch (plan.relation()) {
          case ViewRelation view -> view.wrap(answer.results().getFirst().getRows());
          case Relation.Constant constant -> constant.rows();
        };
    frame.snapshotId = answer.snapshotId();
    context.reserve((long) source.rowCount() * 2 * Long.BYTES);
    context.setTimeout(EVALUATION_TIMEOUT_MILLIS, SqlService::refuseTimeout);
    return scanPool.run(
        !plan.residual().isCheap(source.rowCount()),
        context,
        limits ->
            new Result(
                plan.residual().evaluate(source, startRow, endRow, frame, limits),
                answer,
                context));
  }

  private static void refuseTimeout() {
    throw SqlState.QUERY_CANCELED.createError(
        "evaluating the statement takes more than " + EVALUATION_TIMEOUT_MILLIS + " ms");
  }

  private static <T> CompletableFuture<T> resumeOn(Executor executor, CompletableFuture<T> future) {
    return future.isDone() ? future : future.whenCompleteAsync((_, _) -> {}, executor);
  }
}
