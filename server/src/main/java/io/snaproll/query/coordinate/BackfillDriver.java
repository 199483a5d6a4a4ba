package io.snaproll.query.coordinate;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.rollup.replica.DiskReserve;
import io.snaproll.runtime.Trigger;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * On the leader, proposes the steps of the oldest active {@link Backfill}. A step follows only when
 * the previous one is visible, so the other views wait for few rows. The progress is in the log, so
 * any leader continues it. State belongs to its executor.
 */
public final class BackfillDriver {
  private static final long TICK_MILLIS = 20;

  /** Lets the requests that were validated before the view was created commit without a retry. */
  private static final long FIRST_STEP_DELAY_MILLIS = 1_000;

  /** A peer reports its progress only with its heartbeat, which is rarer than steps are. */
  private static final int MAX_REPLICA_LAG_STEP_COUNT = 3;

  /** A replica that takes longer for a step is recovering, and sets no pace. */
  private static final long MAX_REPLICA_DELAY_MILLIS = 1_000;

  /**
   * After the last step a proposal only makes a snapshot, at which the buckets repeat their
   * reports.
   */
  private static final long REPORT_INTERVAL_MILLIS = 500;

  private final Cluster cluster;
  private final Executor executor;
  private final Trigger trigger;
  private int viewId = -1;
  private long lastActionMillis;
  private boolean proposing;
  private boolean ticking;

  public BackfillDriver(Cluster cluster) {
    this.cluster = cluster;
    executor = cluster.environment().createExecutor("backfill", 1);
    trigger = new Trigger(executor, this::startTicking);
  }

  public void start() {
    cluster.log().addListener(this::handleLogEntry);
    handleLogEntry();
  }

  private void handleLogEntry() {
    if (!listActiveBackfills().isEmpty()) {
      trigger.fire();
    }
  }

  private void startTicking() {
    if (!ticking) {
      tick();
    }
  }

  private void tick() {
    List<Backfill> backfills = listActiveBackfills();
    ticking = !backfills.isEmpty();
    if (ticking) {
      advance(backfills.getFirst());
      cluster.environment().schedule(TICK_MILLIS, executor, this::tick);
    }
  }

  private void advance(Backfill backfill) {
    long nowMillis = cluster.environment().monotonicMillis();
    if (backfill.viewId() != viewId) {
      viewId = backfill.viewId();
      lastActionMillis = nowMillis;
    }
    if (cluster.isLeader() && !proposing && isDue(backfill, nowMillis - lastActionMillis)) {
      proposing = true;
      lastActionMillis = nowMillis;
      cluster
          .proposer()
          .propose(chooseCommand(backfill), _ -> executor.execute(() -> proposing = false));
    }
  }

  /** A view that does not fit fails, so that events can be accepted again. */
  private Command chooseCommand(Backfill backfill) {
    String shortage = DiskReserve.findShortage(cluster.state().getMembership(), cluster.peers());
    return shortage == null
        ? new Command.AdvanceBackfill(viewId, backfill.stepSnapshotIds().size())
        : new Command.ReportBackfill(viewId, 0, shortage);
  }

  private boolean isDue(Backfill backfill, long elapsedMillis) {
    if (backfill.hasAllSteps()) {
      return elapsedMillis >= REPORT_INTERVAL_MILLIS;
    }
    if (backfill.stepSnapshotIds().isEmpty()) {
      return elapsedMillis >= FIRST_STEP_DELAY_MILLIS;
    }
    List<Long> stepIds = backfill.stepSnapshotIds();
    long earlierStepId = stepIds.get(Math.max(0, stepIds.size() - MAX_REPLICA_LAG_STEP_COUNT));
    return ServeService.getVisibleSnapshotId(cluster) >= stepIds.getLast()
        && (elapsedMillis >= MAX_REPLICA_DELAY_MILLIS
            || cluster.state().getMembership().members().stream()
                .mapToLong(member -> cluster.peers().getServeProgress(member).snapshotId())
                .allMatch(snapshotId -> snapshotId < 0 || snapshotId >= earlierStepId));
  }

  private List<Backfill> listActiveBackfills() {
    return cluster.lake().catalog().getVersions().listActiveBackfills();
  }
}
