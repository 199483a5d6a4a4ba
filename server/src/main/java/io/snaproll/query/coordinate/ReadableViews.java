package io.snaproll.query.coordinate;

import io.snaproll.cluster.Cluster;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Hold;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which views a query may name, and at which snapshots: a view that a schema change created
 * is exact only from the end of its backfill. Thread-safe.
 */
final class ReadableViews {
  private final Cluster cluster;
  private final SchemaCatalog catalog;
  private volatile QueryParser parser;

  ReadableViews(Cluster cluster) {
    this.cluster = cluster;
    catalog = cluster.lake().catalog();
    parser = new QueryParser(cluster.lake().schema());
  }

  /** Returns the parser of the newest schema. */
  QueryParser getParser() {
    Schema schema = catalog.getVersions().getLatest();
    QueryParser current = parser;
    if (current.getSchemaVersion() < schema.version()) {
      current = new QueryParser(schema);
      parser = current;
    }
    return current;
  }

  /**
   * Returns whether each query's view exists for its caller, and is exact at {@code snapshotId}.
   */
  boolean canRead(List<Query> queries, long snapshotId) {
    SchemaCatalog.Versions versions = catalog.getVersions();
    if (versions.getLatest().version() > 0) {
      for (Query query : queries) {
        if (findRefusal(versions, query, snapshotId) != null) {
          return false;
        }
      }
    }
    return true;
  }

  /** Throws the refusal of a read for which {@link #canRead} is false. */
  void checkReadable(List<Query> queries, long snapshotId) {
    for (Query query : queries) {
      RequestException refusal = findRefusal(catalog.getVersions(), query, snapshotId);
      if (refusal != null) {
        throw refusal;
      }
    }
  }

  /**
   * Returns {@code options} with a minimum snapshot at which every query's view is exact, or throws
   * if they can select none. The answer's snapshot must still be checked, since a tag or the schema
   * may change meanwhile.
   */
  ReadOptions restrict(List<Query> queries, ReadOptions options) {
    checkReadable(queries, options.snapshot().orElseGet(() -> findTaggedSnapshotId(options)));
    long minSnapshot = options.minSnapshot();
    for (Query query : queries) {
      minSnapshot =
          Math.max(minSnapshot, catalog.getVersions().history().getReadySnapshotId(query.view()));
    }
    return options.fixesSnapshot()
        ? options
        : new ReadOptions(
            minSnapshot,
            options.snapshot(),
            options.tag(),
            options.maxStalenessMillis(),
            options.csv());
  }

  private long findTaggedSnapshotId(ReadOptions options) {
    return options.tag().map(cluster.state()::findTag).map(Hold::snapshotId).orElse(Long.MAX_VALUE);
  }

  private static @Nullable RequestException findRefusal(
      SchemaCatalog.Versions versions, Query query, long snapshotId) {
    View view = query.view();
    // A query that was parsed before a REVOKE may have waited for a snapshot after it.
    if (query.requiresGrant() && !versions.getLatest().isGrantedToSellers(view)) {
      return QueryParser.createMissingGrantError(view.name(), versions.getLatest());
    }
    if (!versions.getLatest().views().contains(view)) {
      return new RequestException(ErrorCode.NOT_FOUND, "view=" + view + " was dropped");
    }
    Backfill backfill = versions.history().backfills().get(view.id());
    if (backfill != null && !backfill.isReady()) {
      return RequestException.unavailable(
          "view=%s is being backfilled and is %d%% complete; GET /v1/schema reports its progress"
              .formatted(view, backfill.computePercent()));
    }
    if (backfill != null && snapshotId < backfill.readySnapshotId()) {
      return new RequestException(
          ErrorCode.NOT_FOUND,
          "view=%s does not exist at snapshot=%d; its first snapshot is %d"
              .formatted(view, snapshotId, backfill.readySnapshotId()));
    }
    return null;
  }
}
