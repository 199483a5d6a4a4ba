package io.snaproll.query.coordinate;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.snaproll.cluster.GrantLease;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Rebuild;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.SourceGap;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.query.plan.ViewAccess;
import io.snaproll.schema.Grant;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewDefect;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides which views a query may name, and at which snapshots: a view that a schema change created
 * is exact only from the end of its backfill, and a dropped view remains at pinned and tagged
 * snapshots. A name always means the view that had it at the answer's snapshot. No view is readable
 * in a {@link SourceGap} of its tables, or with a {@link ViewDefect}. Thread-safe.
 */
final class ReadableViews {
  private static final int MAX_TAGGED_PARSER_COUNT = 32;

  private final LogFollower log;
  private final GrantLease grantLease;
  private final SchemaCatalog catalog;
  private final Cache<Schema, QueryParser> taggedParsers =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_TAGGED_PARSER_COUNT)
          .softValues()
          .build();
  private volatile QueryParser parser;

  ReadableViews(Lake lake, LogFollower log, GrantLease grantLease) {
    this.log = log;
    this.grantLease = grantLease;
    catalog = lake.catalog();
    parser = new QueryParser(lake.schema());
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

  QueryParser getParser(Schema schema) {
    return schema.equals(catalog.getVersions().getLatest())
        ? getParser()
        : taggedParsers.get(schema, QueryParser::new);
  }

  /** Returns the parser for the snapshot that a request names; each argument may be absent. */
  QueryParser findParser(@Nullable Long snapshotId, @Nullable String tagName) {
    if (tagName == null) {
      return snapshotId == null
          ? getParser()
          : getParser(log.getState().findReadSchema(snapshotId));
    }
    Hold tag = log.getState().findTag(tagName);
    if (tag == null) {
      throw new RequestException(ErrorCode.NOT_FOUND, "tag=" + tagName + " does not exist");
    }
    return findParser(tag.snapshotId(), null);
  }

  /**
   * Returns whether each query's view exists for its caller, and is exact at {@code snapshotId}.
   */
  boolean canRead(List<Query> queries, long snapshotId) {
    for (Query query : queries) {
      if (lacksLease(query)) {
        return false;
      }
      SchemaCatalog.Versions versions = catalog.getVersions();
      boolean mayRefuse =
          versions.getLatest().version() > 0 || !log.getState().getSources().gaps().isEmpty();
      if (mayRefuse && findRefusal(versions, query, snapshotId) != null) {
        return false;
      }
    }
    return true;
  }

  /** A read that failed because its view was dropped or replaced meanwhile cannot be repeated. */
  RequestException explainFailure(List<Query> queries, long snapshotId, Throwable failure) {
    for (Query query : queries) {
      RequestException refusal = findRefusal(catalog.getVersions(), query, snapshotId);
      if (refusal != null && refusal.code() == ErrorCode.NOT_FOUND) {
        return refusal;
      }
    }
    return RequestException.from(failure);
  }

  /** Throws the refusal of a read for which {@link #canRead} is false. */
  void checkReadable(List<Query> queries, long snapshotId) {
    for (Query query : queries) {
      RequestException refusal =
          lacksLease(query)
              ? grantLease.createExpiryError()
              : findRefusal(catalog.getVersions(), query, snapshotId);
      if (refusal != null) {
        throw refusal;
      }
    }
    Rebuild rebuild = log.getState().getRebuilds().findRebuild(snapshotId);
    if (rebuild != null) {
      throw RequestException.unavailable(rebuild.describeProgress());
    }
  }

  /**
   * Returns {@code options} with a minimum snapshot at which every query's view is exact, or throws
   * if they can select none. The answer's snapshot must still be checked, since a tag or the schema
   * may change meanwhile.
   */
  ReadOptions restrict(List<Query> queries, ReadOptions options) {
    long snapshotId = options.findFixedSnapshotId(log.getState());
    // The tag was deleted after the queries were parsed, and the selection will say so.
    if (options.tag().isPresent() && snapshotId == Long.MAX_VALUE) {
      return options;
    }
    checkReadable(queries, snapshotId);
    long minSnapshot = options.minSnapshot();
    for (Query query : queries) {
      minSnapshot =
          Math.max(
              minSnapshot, catalog.getVersions().history().getFirstNamedSnapshotId(query.view()));
      minSnapshot = Math.max(minSnapshot, log.getState().getSources().findLastGapEnd(query.view()));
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

  /**
   * Returns {@code options} with the companion of its tag, if that tag is in a gap and the
   * companion has the same state of the database for all {@code requestViews}. Only the entry after
   * the gap's end creates the companion, so until then that end stands for it.
   */
  ReadOptions resolveTag(List<View> requestViews, ReadOptions options) {
    Hold tag = options.tag().map(log.getState()::findTag).orElse(null);
    if (tag == null) {
      return options;
    }
    SourceGap gap = log.getState().getSources().findCompletingGap(requestViews, tag.snapshotId());
    if (gap == null) {
      return options;
    }
    boolean isCompanionDue = isCompanionDue(gap, tag);
    return !isCompanionDue && !hasCompanion(gap, tag)
        ? options
        : new ReadOptions(
            options.minSnapshot(),
            isCompanionDue ? OptionalLong.of(gap.endSnapshotId()) : options.snapshot(),
            isCompanionDue ? Optional.empty() : Optional.of(gap.formatCompanionName(tag.name())),
            options.maxStalenessMillis(),
            options.csv());
  }

  /** An entry has created its tags before it is the latest, so this precedes hasCompanion. */
  private boolean isCompanionDue(SourceGap gap, Hold tag) {
    return tag.hasDailyName()
        && gap.endsWithStateBefore(tag.snapshotId())
        && log.getState().getLatest().id() <= gap.endSnapshotId();
  }

  private boolean hasCompanion(SourceGap gap, Hold tag) {
    Hold companion = log.getState().findTag(gap.formatCompanionName(tag.name()));
    return companion != null && companion.snapshotId() == gap.endSnapshotId();
  }

  private boolean lacksLease(Query query) {
    return query.requiredGrant() != Grant.NONE && grantLease.isExpired();
  }

  private static boolean isAffected(ViewAccess access, ViewDefect defect) {
    return switch (defect.kind()) {
      case FOREIGN_PLAN, OBSOLETE_PARENT -> true;
      case DROPPED_COLUMN ->
          !Collections.disjoint(defect.dimensionIndexes(), access.usedDimensionIndexes());
      case LOST_ISOLATION -> false;
    };
  }

  private RequestException createDefectError(ViewDefect defect, Query query, long snapshotId) {
    // The other messages may name views that are not granted.
    boolean isColumn = defect.kind() == ViewDefect.Kind.DROPPED_COLUMN;
    String detail =
        query.requiredGrant() == Grant.NONE || isColumn
            ? defect.message()
            : "view=%s cannot be read at this snapshot; verify reports the cause to an admin"
                .formatted(query.view());
    // A retry reads a later snapshot, unless a pin or a tag fixes this one.
    boolean isHeld = log.getState().isHeld(snapshotId);
    return defect.isTemporary() && !isHeld
        ? RequestException.unavailable(detail)
        : new RequestException(
            isColumn && isHeld ? ErrorCode.NOT_FOUND : ErrorCode.VIEW_FAILED, detail);
  }

  private @Nullable RequestException findRefusal(
      SchemaCatalog.Versions versions, Query query, long snapshotId) {
    View view = query.view();
    Schema schema =
        versions.getLatest().hasNamedView(view)
            ? versions.getLatest()
            : log.getState().findReadSchema(snapshotId);
    // A query that was parsed before a REVOKE may have waited for a snapshot after it.
    // The name of a replaced view has the grant of its replacement.
    if (query.requiredGrant() != Grant.NONE) {
      View named = schema.findView(view.name()).orElse(view);
      String dimensionName = query.access().sellerDimension();
      if (!schema.permitsSellerRead(named, dimensionName)) {
        return schema.getGrant(named).includes(query.requiredGrant())
            ? RequestException.forbidden(
                "view=%s is not granted by the dimension %s".formatted(view, dimensionName))
            : QueryParser.createMissingGrantError(view.name(), schema);
      }
    }
    if (!schema.hasNamedView(view)) {
      return new RequestException(
          ErrorCode.NOT_FOUND, "view=" + view + " was dropped, replaced or renamed");
    }
    Backfill backfill = versions.history().backfills().get(view.id());
    if (backfill != null && !backfill.isReady()) {
      if (versions.history().droppedViewIds().contains(view.id())) {
        return new RequestException(
            ErrorCode.NOT_FOUND, "view=" + view + " was dropped before it was ready");
      }
      return RequestException.unavailable(
          "view=%s is being backfilled and is %d%% complete; GET /v1/schema reports its progress"
              .formatted(view, backfill.computePercent()));
    }
    long firstSnapshotId = versions.history().getFirstNamedSnapshotId(view);
    if (snapshotId < firstSnapshotId) {
      // An earlier view may have had the name, and a tag of the snapshot would restore it.
      if (snapshotId < log.getState().getOldestRetainedSnapshotId()
          && !log.getState().isHeld(snapshotId)) {
        return new RequestException(
            ErrorCode.SNAPSHOT_EXPIRED, log.getState().describeExpiry(snapshotId));
      }
      return new RequestException(
          ErrorCode.NOT_FOUND,
          ("view=%s does not exist at snapshot=%d; its first snapshot is %d. Building a view at an"
                  + " earlier snapshot or tag is not supported; query the tag's events with"
                  + " duckdb-view")
              .formatted(view, snapshotId, firstSnapshotId));
    }
    ViewDefect defect = versions.findSchema(snapshotId).findAnyDefect(view.id());
    if (defect != null && isAffected(query.access(), defect)) {
      return createDefectError(defect, query, snapshotId);
    }
    SourceGap gap = log.getState().getSources().findGap(view, snapshotId);
    if (gap == null) {
      return null;
    }
    // A retry reads a later snapshot, unless a pin or a tag fixes this one.
    boolean isFinal = gap.hasEnded() && log.getState().isHeld(snapshotId);
    if (!isFinal) {
      return RequestException.unavailable(gap.describeRefusal("view=" + view));
    }
    String remedy =
        log.getState().getRetention().tags().stream()
            .filter(tag -> tag.snapshotId() == snapshotId)
            .filter(tag -> isCompanionDue(gap, tag) || hasCompanion(gap, tag))
            .map(tag -> ", such as tag=" + gap.formatCompanionName(tag.name()))
            .findAny()
            .orElse("");
    return new RequestException(ErrorCode.NOT_FOUND, gap.describeRefusal("view=" + view) + remedy);
  }
}
