package io.snaproll.query.push;

import io.snaproll.common.RequestException;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.RequestContext;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What subscriptions need from their node. Thread-safe. */
public interface PageSource {
  /** A shorter lag is cheaper to wait for than the handshakes of the subscribers. */
  long MIN_UNREADY_MILLIS = 3_000;

  /**
   * Reads and encodes a page, with the checks of any read. The caller runs on {@code executor}.
   *
   * @param preferredSnapshotId is a lower bound too, unless the views are unreadable at it
   */
  CompletableFuture<PageVersion> readPage(
      List<Query> queries,
      long minSnapshotId,
      long preferredSnapshotId,
      OptionalLong maxStalenessMillis,
      Executor executor,
      RequestContext context);

  /** Returns the newest snapshot that this node reads without waiting, or -1. */
  long getServedSnapshotId();

  long getStalenessMillis(long snapshotId);

  /** Returns whether the query's view exists at that snapshot, and its caller has the grant. */
  boolean canRead(Query query, long snapshotId);

  /** Returns a refusal if this node is leaving, or has been unready for over that time. */
  @Nullable RequestException findNodeRefusal(long maxUnreadyMillis);
}
