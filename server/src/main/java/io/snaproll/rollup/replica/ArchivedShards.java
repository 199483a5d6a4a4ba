package io.snaproll.rollup.replica;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardLoader;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares reads that need the lake, on threads of its own, so that neither event loops nor scans
 * wait for the store. A snapshot that a served shard lacks is read in place from the segments of
 * the checkpoint that covers it, and only the pages that a query reads are fetched. Thread-safe.
 */
public final class ArchivedShards {
  private static final Logger LOG = LoggerFactory.getLogger(ArchivedShards.class);
  private static final Duration IDLE_LIFETIME = Duration.ofMinutes(5);
  private static final int THREAD_COUNT = 32;
  private static final int MAX_PENDING_COUNT = 16_384;

  /** By then the read has timed out, and its fetches would only delay those of later reads. */
  private static final long MAX_QUEUE_MILLIS = 10_000;

  // A shard weighs at least what it takes on the heap; the weights bound the mappings too.
  private static final int VIEW_WEIGHT_BYTES = 4 * 1024;
  private static final int SEGMENT_WEIGHT_BYTES = 2 * 1024;
  private static final int MIN_WEIGHED_VIEW_COUNT = 2;
  private static final long MAX_WEIGHT_BYTES = 32L << 20;

  /**
   * An erasure rewrites checkpoints under their ids, so its completion ends all earlier entries.
   */
  private record Key(int shardId, long checkpointId, int completedErasureCount) {}

  private final Environment environment;
  private final Lake lake;
  private final CheckpointCatalog catalog;
  private final ShardCheckpoints checkpoints;
  private final Checkpointer checkpointer;
  private final Executor executor;
  private final Cache<Key, Shard> cache;
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_COUNT);

  public ArchivedShards(
      Environment environment, Lake lake, CheckpointCatalog catalog, Checkpointer checkpointer) {
    this.environment = environment;
    this.lake = lake;
    this.catalog = catalog;
    this.checkpointer = checkpointer;
    checkpoints = catalog.getCheckpoints();
    executor = environment.createExecutor("archive-read", THREAD_COUNT);
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(() -> TimeUnit.MILLISECONDS.toNanos(environment.monotonicMillis()))
            .expireAfterAccess(IDLE_LIFETIME)
            .maximumWeight(MAX_WEIGHT_BYTES)
            .weigher(
                (Key _, Shard shard) ->
                    Math.max(
                        Math.max(MIN_WEIGHED_VIEW_COUNT, lake.schema().views().size())
                            * VIEW_WEIGHT_BYTES,
                        shard.listSegments().size() * SEGMENT_WEIGHT_BYTES))
            .build();
  }

  Collection<Shard> listShards() {
    cache.asMap().keySet().removeIf(key -> !key.equals(createKey(key.shardId, key.checkpointId)));
    cache.cleanUp();
    return cache.asMap().values();
  }

  private Key createKey(int shardId, long checkpointId) {
    return new Key(shardId, checkpointId, lake.catalog().getErasures().countCompleted());
  }

  /** Returns whether {@code shard} has a snapshot, and all that {@code filters} select is local. */
  public static boolean isReady(Shard shard, List<SeriesFilter> filters, long snapshotId) {
    return shard.canRead(snapshotId)
        && filters.stream()
            .allMatch(filter -> shard.hasView(filter.view()) && shard.isLoaded(filter));
  }

  /**
   * Completes with {@code served} or its archived version, with all that {@code queries} read
   * local, or with null if the lake cannot supply it now.
   */
  public CompletableFuture<@Nullable Shard> prepareShard(
      Shard served, List<Query> queries, List<SeriesFilter> filters, long snapshotId) {
    Shard open =
        canRead(served, queries, snapshotId)
            ? served
            : findCached(served.shardId(), queries, snapshotId);
    if (open != null && isReady(open, filters, snapshotId)) {
      return CompletableFuture.<@Nullable Shard>completedFuture(open);
    }
    if (!pendingPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new RequestException(ErrorCode.OVERLOADED, "too many queries wait for the lake"));
    }
    CompletableFuture<@Nullable Shard> result = new CompletableFuture<>();
    long deadlineMillis = environment.monotonicMillis() + MAX_QUEUE_MILLIS;
    executor.execute(
        () -> {
          Shard shard =
              environment.monotonicMillis() > deadlineMillis
                  ? null
                  : tryPrepare(served, queries, snapshotId);
          pendingPermits.release();
          result.complete(shard);
        });
    return result;
  }

  /** A checkpoint may have been replaced since it was listed, so there is a second attempt. */
  private @Nullable Shard tryPrepare(Shard served, List<Query> queries, long snapshotId) {
    int shardId = served.shardId();
    try {
      Shard shard = loadPages(served, queries, snapshotId);
      if (shard == null && needsArchive(served, queries, snapshotId)) {
        checkpoints.listShard(shardId);
        if (checkpoints.isCovered(shardId, snapshotId)) {
          return loadPages(served, queries, snapshotId);
        }
        checkpointer.repairSnapshot(shardId, snapshotId);
      }
      return shard;
    } catch (IOException e) {
      LOG.atWarn()
          .addKeyValue("shard_id", shardId)
          .addKeyValue("snapshot_id", snapshotId)
          .addKeyValue("error", e)
          .log("Cannot read a shard from the lake");
      return null;
    }
  }

  private @Nullable Shard loadPages(Shard served, List<Query> queries, long snapshotId)
      throws IOException {
    int shardId = served.shardId();
    Shard shard =
        needsArchive(served, queries, snapshotId)
            ? openArchived(shardId, queries, snapshotId)
            : served;
    if (shard == null || !canRead(shard, queries, snapshotId)) {
      return null;
    }
    try {
      for (Query query : queries) {
        if (query.shardIds(lake.config().shardCount()).get(shardId)) {
          shard.loadPages(query.createSeriesFilter(), snapshotId);
        }
      }
      return shard;
    } catch (CorruptDataException | SnapshotUnavailableException e) {
      LOG.atInfo().addKeyValue("error", e).log("Cannot load the pages of a query");
      catalog.getSegments().forgetSegments(shard.listSegments());
      cache.invalidate(createKey(shardId, shard.snapshotId()));
      return null;
    }
  }

  /**
   * Only the checkpoint of a pin or tag is sure to have a view that the served shard has dropped.
   */
  private boolean needsArchive(Shard served, List<Query> queries, long snapshotId) {
    return !served.canRead(snapshotId)
        || (!canRead(served, queries, snapshotId) && checkpoints.isHeld(snapshotId));
  }

  private static boolean canRead(Shard shard, List<Query> queries, long snapshotId) {
    return shard.canRead(snapshotId) && queries.stream().map(Query::view).allMatch(shard::hasView);
  }

  private @Nullable Shard findCached(int shardId, List<Query> queries, long snapshotId) {
    Long checkpointId = checkpoints.getIds(shardId).ceiling(snapshotId);
    Shard shard =
        checkpointId == null ? null : cache.getIfPresent(createKey(shardId, checkpointId));
    return shard != null && canRead(shard, queries, snapshotId) ? shard : null;
  }

  private @Nullable Shard openArchived(int shardId, List<Query> queries, long snapshotId)
      throws IOException {
    Shard cached = findCached(shardId, queries, snapshotId);
    Long checkpointId = checkpoints.getIds(shardId).ceiling(snapshotId);
    if (cached != null || checkpointId == null) {
      return cached;
    }
    Key key = createKey(shardId, checkpointId);
    try {
      Checkpoint checkpoint = catalog.getWriter().readAndMigrate(shardId, checkpointId);
      if (checkpoint == null) {
        return null;
      }
      // Under an earlier schema, a view that the checkpoint lacks would seem empty.
      SchemaCatalog.Versions versions = lake.catalog().getVersions();
      Schema schema =
          versions
              .schemas()
              .get(checkpoint.schemaVersion())
              .withoutDiscardedViews(versions.getLatest());
      Shard shard =
          ShardLoader.mapShard(
              schema,
              shardId,
              checkpoint.firstSnapshotId(),
              checkpointId,
              catalog.getSegments().openShared(checkpoint));
      cache.put(key, shard);
      return shard;
    } catch (CorruptDataException e) {
      return null;
    }
  }
}
