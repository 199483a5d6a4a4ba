package io.snaproll.query.coordinate;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.replica.ArchivedShards;
import io.snaproll.rollup.replica.CheckpointCatalog;
import io.snaproll.rollup.replica.Checkpointer;
import io.snaproll.rollup.replica.DiskReserve;
import io.snaproll.rollup.replica.RecomputedRows;
import io.snaproll.rollup.replica.RollupMemory;
import io.snaproll.rollup.replica.RollupStorage;
import io.snaproll.rollup.replica.SegmentPrefetcher;
import io.snaproll.rollup.replica.ShardReplay;
import io.snaproll.rollup.replica.ShardReplicator;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The serve role: this node's rollup shards, and answers to any query. Thread-safe. */
public final class ServeService {
  private static final int MAX_INLINE_RANKING_COUNT = 2;
  private static final int CACHE_HEAP_DIVISOR = 128;
  private static final long MAX_CACHE_BYTES = 16 << 20;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;
  private final OwnMembership ownMembership;
  private final ShardLocator locator;
  private final long checkpointIntervalMillis;
  private final ReadableViews views;
  private final ViewExplainer viewExplainer;
  private final GapFallback gapFallback;
  private final ShardReplicator replicator;
  private final Checkpointer checkpointer;
  private final SegmentPrefetcher prefetcher;
  private final DiskReserve diskReserve;
  private final CoordinatedRead.Context readContext;
  private final ScanCache scanCache;
  private final InlineReader inlineReader;
  private final AtomicInteger readCount = new AtomicInteger();
  private final LongAdder inlineAttemptCount = new LongAdder();

  public ServeService(
      Cluster cluster,
      ShardLocator locator,
      SnapshotSelector selector,
      ChangeFeed feed,
      RollupStorage storage,
      long checkpointIntervalMillis,
      ViewExplainer viewExplainer) {
    this.viewExplainer = viewExplainer;
    environment = cluster.environment();
    lake = cluster.lake();
    log = cluster.log();
    peers = cluster.peers();
    self = cluster.self();
    ownMembership = cluster.ownMembership();
    this.locator = locator;
    this.checkpointIntervalMillis = checkpointIntervalMillis;
    views = new ReadableViews(cluster.lake(), cluster.log(), cluster.grantLease());
    gapFallback = new GapFallback(cluster.lake(), cluster.log(), locator);
    CheckpointCatalog catalog =
        new CheckpointCatalog(
            cluster.environment(), cluster.lake(), cluster.log(), storage.directory());
    RollupMemory memory =
        new RollupMemory(cluster.environment(), cluster.memory(), storage.maxHeapBytes());
    diskReserve =
        new DiskReserve(
            storage.freeDiskBytes(), () -> cluster.memory().getReservedBytes(MemoryPool.ROLLUPS));
    replicator =
        new ShardReplicator(
            new ShardReplay.Context(
                cluster.environment(),
                cluster.lake(),
                cluster.log(),
                cluster.proposer(),
                cluster.transport(),
                cluster.peers(),
                cluster.self(),
                cluster.ownMembership(),
                cluster.stableSnapshots(),
                feed,
                catalog,
                memory),
            diskReserve);
    checkpointer =
        new Checkpointer(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.peers(),
            cluster.self(),
            cluster.ownMembership(),
            catalog,
            replicator);
    long cacheBytes =
        Math.min(MAX_CACHE_BYTES, cluster.environment().heapBytes() / CACHE_HEAP_DIVISOR);
    cluster.memory().openReservation(MemoryPool.CACHES, this).setSizeBytes(2 * cacheBytes);
    inlineReader = new InlineReader(selector, locator, replicator, cacheBytes);
    scanCache =
        new ScanCache(cluster.environment(), cluster.lake(), cluster.log(), selector, cacheBytes);
    ScanPool scanPool = new ScanPool(cluster.environment());
    ArchivedShards archivedShards =
        new ArchivedShards(cluster.environment(), cluster.lake(), catalog, checkpointer);
    RecomputedRows recomputedRows = new RecomputedRows(replicator, diskReserve);
    prefetcher =
        new SegmentPrefetcher(
            cluster.environment(),
            catalog,
            replicator,
            archivedShards,
            recomputedRows,
            diskReserve);
    CoarseTimer timer = new CoarseTimer(cluster.environment());
    LocalReader localReader =
        new LocalReader(
            cluster.environment(),
            cluster.log(),
            cluster.self(),
            replicator,
            archivedShards,
            recomputedRows,
            scanPool,
            timer);
    readContext =
        new CoordinatedRead.Context(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.peers(),
            cluster.self(),
            cluster.health(),
            cluster.relayLinks(),
            selector,
            locator,
            localReader,
            views,
            new RemoteReads(
                cluster.environment(),
                cluster.memory(),
                cluster.log(),
                cluster.transport(),
                cluster.self(),
                views,
                localReader,
                timer),
            scanPool,
            timer,
            new PendingReads());
  }

  public void start() {
    replicator.start();
    scanCache.start();
    checkpointer.start(checkpointIntervalMillis);
    prefetcher.start(checkpointIntervalMillis, ownMembership::drawOptionalRefresh);
  }

  /**
   * Parses a view's name followed by a URL query string, into a query that reads only what {@code
   * caller} may.
   */
  public Query parse(Caller caller, String queryText) {
    caller.checkPermission(Permission.QUERY);
    if (!lake.schema().hasFormerViewNames()) {
      return views.getParser().parse(queryText, caller.filter());
    }
    String snapshot = QueryParser.findParameter(queryText, "snapshot");
    return views
        .findParser(
            snapshot == null ? null : Longs.tryParse(snapshot),
            QueryParser.findParameter(queryText, "tag"))
        .parse(queryText, caller.filter());
  }

  /** Like {@link #parse}, for a query of a page that has {@code options}. */
  public Query parseForPage(Caller caller, String queryText, ReadOptions options) {
    if (!options.fixesSnapshot() || !lake.schema().hasFormerViewNames()) {
      return parse(caller, queryText);
    }
    caller.checkPermission(Permission.QUERY);
    return views
        .findParser(options.snapshot().orElse(0), options.tag().orElse(null))
        .parse(queryText, caller.filter());
  }

  /** Starts a query of typed parts, which reads only what {@code caller} may. */
  public QueryBuilder startQuery(Caller caller, Schema schema, String viewName) {
    caller.checkPermission(Permission.QUERY);
    return views.getParser(schema).startQuery(viewName, caller.filter());
  }

  /**
   * Answers {@code queries} at one snapshot. The caller runs on {@code executor}, which is
   * single-threaded. The future is already complete if the queries are cheap, name no tag, and this
   * node has their shards; otherwise it completes on any thread. The rows stay reserved until
   * {@code context} ends.
   */
  public CompletableFuture<Answer> read(
      List<Query> queries, ReadOptions options, Executor executor, RequestContext context) {
    return read(queries, options, executor, context, _ -> {});
  }

  /**
   * Like {@link #read}. Unless the answer is immediate or shared, {@code snapshotListener} gets the
   * snapshot of each attempt before it starts, on {@code executor}.
   */
  public CompletableFuture<Answer> read(
      List<Query> queries,
      ReadOptions options,
      Executor executor,
      RequestContext context,
      LongConsumer snapshotListener) {
    return readPart(
        queries,
        Lists.transform(queries, Query::view),
        options,
        executor,
        context,
        snapshotListener);
  }

  /** Like {@link #read}, for a part of a request that reads {@code requestViews} in all. */
  public CompletableFuture<Answer> readPart(
      List<Query> queries,
      List<View> requestViews,
      ReadOptions options,
      Executor executor,
      RequestContext context,
      LongConsumer snapshotListener) {
    Supplier<CompletableFuture<Answer>> reader =
        () -> {
          ReadOptions resolved = views.resolveTag(requestViews, options);
          Answer inline =
              tryReadInline(queries, gapFallback.resolveOptions(requestViews, resolved));
          return inline != null
              ? retain(inline)
              : readOutsideGaps(
                  queries, requestViews, resolved, executor, context, snapshotListener);
        };
    // A tag can be deleted and created again, so only the end of the log tells its snapshot.
    return options.tag().isPresent()
        ? log.confirmState().thenComposeAsync(_ -> reader.get(), executor)
        : reader.get();
  }

  /**
   * Like {@link #read}, for an answer that only {@code encoder} uses, and only during its call.
   * That spares a point query a copy of its JSON.
   */
  public <T> CompletableFuture<T> readAndEncode(
      List<Query> queries,
      ReadOptions options,
      Executor executor,
      Supplier<RequestContext> contextSupplier,
      BiFunction<Answer, Supplier<RequestContext>, T> encoder) {
    boolean hasTag = options.tag().isPresent();
    Answer inline = hasTag ? null : tryReadInline(queries, options);
    if (inline != null) {
      return CompletableFuture.completedFuture(encoder.apply(inline, contextSupplier));
    }
    RequestContext context = contextSupplier.get();
    return (hasTag
            ? read(queries, options, executor, context)
            : readOutsideGaps(
                queries,
                Lists.transform(queries, Query::view),
                options,
                executor,
                context,
                _ -> {}))
        .thenApply(answer -> encoder.apply(answer, () -> context));
  }

  /** See {@link Export#spillResult}. */
  public CompletableFuture<QueryResult> spillExport(
      Query query, QueryResult result, RequestContext resultContext, RequestContext context) {
    return Export.spillResult(
        query, result, getScanPool(), environment.temporaryDirectory(), resultContext, context);
  }

  /** Returns whether each query's view exists for its caller, and is exact at that snapshot. */
  public boolean canRead(List<Query> queries, long snapshotId) {
    return views.canRead(queries, snapshotId);
  }

  /** Returns the snapshot of this node's shards or, if it has none, that of its peers. */
  public long getServedSnapshotId() {
    long snapshotId = replicator.getServed().snapshotId();
    return snapshotId >= 0 ? snapshotId : locator.getVisibleSnapshotId();
  }

  public void addChangeListener(ShardReplicator.ChangeListener listener) {
    replicator.addChangeListener(listener);
  }

  public ViewExplainer getViewExplainer() {
    return viewExplainer;
  }

  public ScanPool getScanPool() {
    return readContext.scanPool();
  }

  /** A gap may open, or the snapshot before it may expire, during the first attempt. */
  private CompletableFuture<Answer> readOutsideGaps(
      List<Query> queries,
      List<View> requestViews,
      ReadOptions options,
      Executor executor,
      RequestContext context,
      LongConsumer snapshotListener) {
    ReadOptions first = gapFallback.resolveOptions(requestViews, options);
    CompletableFuture<Answer> read =
        readOrExport(queries, first, executor, context, snapshotListener);
    if (options.fixesSnapshot() || log.getState().getSources().gaps().isEmpty()) {
      return read;
    }
    return read.exceptionallyComposeAsync(
        failure -> {
          ReadOptions second = gapFallback.resolveOptions(requestViews, options);
          return second.equals(first)
              ? CompletableFuture.failedFuture(failure)
              : readOrExport(queries, second, executor, context, snapshotListener);
        },
        executor);
  }

  private CompletableFuture<Answer> readOrExport(
      List<Query> queries,
      ReadOptions options,
      Executor executor,
      RequestContext context,
      LongConsumer snapshotListener) {
    if (!options.csv()) {
      return readCoordinated(queries, options, executor, context, snapshotListener);
    }
    Export.Reader reader =
        (query, partOptions, partContext) ->
            readCoordinated(
                List.of(query),
                partOptions.snapshot().isPresent() ? partOptions : options,
                executor,
                partContext,
                snapshotListener);
    return new Export(
            queries.getFirst(),
            reader,
            getScanPool(),
            environment,
            lake.config().shardCount(),
            executor,
            context)
        .start();
  }

  private @Nullable Answer tryReadInline(List<Query> queries, ReadOptions options) {
    inlineAttemptCount.increment();
    // A ranking by itself first tries the scan cache, which a page at one snapshot cannot use.
    Answer answer =
        inlineReader.tryRead(queries, options, queries.size() > 1 ? MAX_INLINE_RANKING_COUNT : 0);
    return answer != null && views.canRead(queries, answer.snapshotId()) ? answer : null;
  }

  private CompletableFuture<Answer> readCoordinated(
      List<Query> queries,
      ReadOptions requestedOptions,
      Executor executor,
      RequestContext context,
      LongConsumer snapshotListener) {
    // The catch-up takes seconds, and reads that wait for it would take its processors.
    if (isCatchingUp() && requestedOptions.minSnapshot() > locator.getVisibleSnapshotId()) {
      return CompletableFuture.failedFuture(
          RequestException.unavailable(
              "node %s is catching up, and lacks min_snapshot=%d"
                  .formatted(self.nodeId(), requestedOptions.minSnapshot())));
    }
    ReadOptions options;
    try {
      options = views.restrict(queries, requestedOptions);
    } catch (RequestException e) {
      return CompletableFuture.failedFuture(e);
    }
    Supplier<CompletableFuture<Answer>> reader =
        () ->
            new CoordinatedRead(
                    readContext,
                    queries,
                    options,
                    executor,
                    context,
                    readCount.getAndIncrement(),
                    snapshotListener)
                .start();
    CompletableFuture<Answer> read =
        queries.size() == 1 && (queries.getFirst().isScan() || options.fixesSnapshot())
            ? scanCache.read(
                queries.getFirst(), options, executor, () -> rankOrRead(queries, options, reader))
            : reader.get();
    return read.handle(
        (answer, failure) -> {
          if (failure != null) {
            throw convertFailure(failure, options);
          }
          views.checkReadable(queries, answer.snapshotId());
          return answer;
        });
  }

  /** A restatement ends by itself, so a read that fixes no snapshot may be repeated. */
  private static RuntimeException convertFailure(Throwable failure, ReadOptions options) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RequestException refusal
            && refusal.code() == ErrorCode.VIEW_RESTATING
            && !options.fixesSnapshot()
        ? RequestException.unavailable(refusal.detail())
        : new CompletionException(cause);
  }

  private CompletableFuture<Answer> rankOrRead(
      List<Query> queries, ReadOptions options, Supplier<CompletableFuture<Answer>> reader) {
    Answer ranking = inlineReader.tryRead(queries, options, 1);
    return ranking != null ? retain(ranking) : reader.get();
  }

  private static CompletableFuture<Answer> retain(Answer inline) {
    inline.results().forEach(QueryResult::retainJson);
    return CompletableFuture.completedFuture(inline);
  }

  /** Returns whether this node serves its assigned shards and some node serves each other one. */
  public boolean isCaughtUp() {
    BitSet assignedIds = log.getState().getMembership().getShardIds(self.nodeId());
    return replicator.getServed().findShards(assignedIds) != null
        && !isCatchingUp()
        && locator.getVisibleSnapshotId() >= 0;
  }

  /** Returns whether this node answers from shards that have not been current since its start. */
  public boolean isCatchingUp() {
    return peers.getServeProgress(self).servesBeforeCatchUp();
  }

  /** Returns whether this node is assigned shards and serves none yet. */
  public boolean isRestoring() {
    return replicator.getServed().snapshotId() < 0
        && !log.getState().getMembership().getShardIds(self.nodeId()).isEmpty();
  }

  /**
   * Returns whether this node's shards were the newest within {@code millis}. Without shards, those
   * of the other nodes must have been the newest since its start.
   */
  public boolean isFresh(long millis) {
    long snapshotId = replicator.getServed().snapshotId();
    return snapshotId < 0
        ? isCaughtUp()
            && log.getStalenessMillis(locator.getVisibleSnapshotId())
                != LogFollower.UNBOUNDED_STALENESS_MILLIS
        : log.wasNewestWithin(snapshotId, millis);
  }

  /** Counts the groups of {@code view} in this node's shards. */
  public long countGroups(View view) {
    return replicator.getServed().listShards().stream()
        .mapToLong(shard -> shard.countGroups(view))
        .sum();
  }

  public int countSlices() {
    return replicator.getServed().slices().countSlices();
  }

  public long getInlineAttemptCount() {
    return inlineAttemptCount.sum();
  }

  public long getRemoteReadCount() {
    return readContext.remoteReads().getPeerLoad().getRequestCount();
  }

  public DiskReserve getDiskReserve() {
    return diskReserve;
  }

  public long estimateSizeBytes() {
    return replicator.getServed().listShards().stream().mapToLong(Shard::estimateSizeBytes).sum();
  }
}
