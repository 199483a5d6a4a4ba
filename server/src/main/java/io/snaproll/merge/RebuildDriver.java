package io.snaproll.merge;

import static java.util.stream.Collectors.joining;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.lake.FeatureLevel;
import io.snaproll.lake.FullRebuild;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.OperatorReport;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.index.IndexCheckpoints;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.DdlLimits;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.SchemaException;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, proposes the switch and the end of a {@link FullRebuild}. The progress is in the
 * log, the lake and the heartbeats, so any leader continues it. No result depends on the time of a
 * step: the switch waits for every owner only so that no snapshot waits for a restore. State
 * belongs to its executor.
 */
public final class RebuildDriver {
  private static final long TICK_MILLIS = 200;
  private static final int KEY_INDEX_PERCENT = 40;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;
  private final OwnMembership ownMembership;
  private final BucketOwners bucketOwners;
  private final LongSupplier visibleSnapshotId;
  private final Executor executor;
  private final FailureLog failureLog;
  private boolean proposing;

  public RebuildDriver(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Peers peers,
      OwnMembership ownMembership,
      BucketOwners bucketOwners,
      LongSupplier visibleSnapshotId) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
    this.ownMembership = ownMembership;
    this.bucketOwners = bucketOwners;
    this.visibleSnapshotId = visibleSnapshotId;
    executor = environment.createBackgroundExecutor("rebuild", 1);
    failureLog = new FailureLog(environment);
  }

  public void start() {
    environment.repeat(TICK_MILLIS, executor, this::tick);
  }

  /** Completes with the reason why the views could not be replaced now, or null. */
  public CompletableFuture<@Nullable String> findRefreshRefusal() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            var _ = createRefresh(lake.schema());
            return null;
          } catch (SchemaException e) {
            return e.getMessage();
          }
        },
        executor);
  }

  /** Returns how far a rebuild is, as this node sees it. Any thread may call. */
  public int computePercent(FullRebuild rebuild) {
    return switch (rebuild.phase()) {
      case NONE, FAILED -> 0;
      case KEY_INDEXES ->
          KEY_INDEX_PERCENT
              * streamBucketIds().map(id -> summarizeOwners(id, rebuild).getMax()).sum()
              / (100 * (int) streamBucketIds().count());
      case VIEWS ->
          KEY_INDEX_PERCENT
              + (99 - KEY_INDEX_PERCENT)
                  * listBackfills(rebuild).stream()
                      .mapToInt(Backfill::computePercent)
                      .findFirst()
                      .orElse(100)
                  / 100;
      case COMPLETE -> 100;
    };
  }

  private void tick() {
    FullRebuild rebuild = lake.catalog().getRebuild();
    if (proposing || !rebuild.hasTwoGenerations() || !ownMembership.isLeader()) {
      return;
    }
    try {
      Command step =
          rebuild.phase() == FullRebuild.Phase.KEY_INDEXES ? findSwitch(rebuild) : findEnd(rebuild);
      if (step != null) {
        proposing = true;
        proposer.propose(step, _ -> executor.execute(() -> proposing = false));
      }
    } catch (IOException e) {
      failureLog.report("list the checkpoints of a rebuild", e);
    }
  }

  /** A view that is being built has rows of the previous generation, and is replaced afterwards. */
  private @Nullable Command findSwitch(FullRebuild rebuild) throws IOException {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    Schema schema = versions.getLatest();
    if (!versions.listActiveBackfills().isEmpty()
        || !versions.history().replacedIdsById().isEmpty()
        || !streamBucketIds().allMatch(id -> summarizeOwners(id, rebuild).getMin() == 100)) {
      return null;
    }
    for (int bucketId : streamBucketIds().toArray()) {
      if (new IndexCheckpoints(lake, bucketId, rebuild.generationId())
              .findSnapshotId(Long.MAX_VALUE)
          == 0) {
        return null;
      }
    }
    try {
      return new Command.SwitchRebuild(
          rebuild.generationId(), schema.version(), schema.nextViewId(), createRefresh(schema));
    } catch (SchemaException e) {
      return new Command.FinishRebuild(rebuild.generationId(), e.getMessage());
    }
  }

  private Command.@Nullable ChangeSchema createRefresh(Schema schema) {
    if (schema.namedViews().isEmpty()) {
      return null;
    }
    String ddl =
        schema.namedViews().stream()
            .map(view -> "REFRESH MATERIALIZED VIEW \"" + view.name() + "\";")
            .collect(joining("\n"));
    SchemaDefinition definition =
        SchemaDefinition.capture(
            schema, ddl, FeatureLevel.getDdlVersion(log.getState().getFeatureLevel()));
    DdlLimits.checkViewCount(
        schema.views().size(), definition.compileChange(schema), lake.config().shardCount());
    int stepCount = Backfill.computeStepCount(log.getState().getLatest().totalRowCount());
    return Command.ChangeSchema.create(schema, definition, stepCount);
  }

  /** Other changes may drop or replace views meanwhile, so only the remaining old ones count. */
  private @Nullable Command findEnd(FullRebuild rebuild) {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    Schema schema = versions.getLatest();
    List<View> oldViews =
        schema.namedViews().stream().filter(view -> view.id() < rebuild.firstViewId()).toList();
    for (View view : oldViews) {
      if (!versions.history().replacedIdsById().containsValue(view.id())) {
        String failure =
            listBackfills(rebuild).stream()
                .filter(backfill -> backfill.viewName().equals(view.name()))
                .map(Backfill::failure)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("its replacement was dropped");
        // The reason may quote a row, which an erasure would not find here.
        return new Command.FinishRebuild(
            rebuild.generationId(),
            "view %s was not rebuilt: %s".formatted(view.name(), Backfill.removeValues(failure)));
      }
    }
    // Below feature level 5, a replacement can switch before its join's failure is reported.
    for (View view : schema.namedViews()) {
      if (view.id() >= rebuild.firstViewId() && versions.history().hasFailedJoin(view.id())) {
        return new Command.FinishRebuild(
            rebuild.generationId(),
            "view %s has failed: %s".formatted(view.name(), OperatorReport.JOIN_FAILURE));
      }
    }
    long snapshotId = Math.max(versions.history().snapshotId(), rebuild.switchSnapshotId());
    return oldViews.isEmpty() && isServedEverywhere(snapshotId)
        ? new Command.FinishRebuild(rebuild.generationId(), null)
        : null;
  }

  private boolean isServedEverywhere(long snapshotId) {
    return visibleSnapshotId.getAsLong() >= snapshotId
        && log.getState().getMembership().members().stream()
            .mapToLong(member -> peers.getServeProgress(member).snapshotId())
            .allMatch(servedId -> servedId < 0 || servedId >= snapshotId);
  }

  private List<Backfill> listBackfills(FullRebuild rebuild) {
    return lake.catalog().getVersions().history().backfills().values().stream()
        .filter(backfill -> backfill.viewId() >= rebuild.firstViewId())
        .toList();
  }

  private IntStream streamBucketIds() {
    return IntStream.range(0, log.getState().getMembership().bucketOwners().size());
  }

  /** An owner that is not live has 0 percent, as does a bucket without an owner. */
  private IntSummaryStatistics summarizeOwners(int bucketId, FullRebuild rebuild) {
    IntSummaryStatistics percents = new IntSummaryStatistics();
    for (Member owner : bucketOwners.listLiveOwners(bucketId)) {
      Peers.MergeProgress progress = peers.getMergeProgress(owner);
      boolean hasBucket =
          progress.generationId() == rebuild.generationId()
              && bucketId < progress.rebuildPercents().length;
      percents.accept(hasBucket ? progress.rebuildPercents()[bucketId] : 0);
    }
    if (percents.getCount() < Math.max(1, bucketOwners.getOwnerIds(bucketId).size())) {
      percents.accept(0);
    }
    return percents;
  }
}
