package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;

import io.snaproll.access.Caller;
import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Outcome;
import io.snaproll.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Creates, renews and deletes pins and tags, and knows from the replies and the true clock alone
 * which snapshots the cluster has promised to keep.
 */
final class HoldClients {
  /** A pin or tag whose creation was acknowledged. It binds from then to {@code endMicros}. */
  static final class Grant {
    final String name;
    final boolean isTag;
    final long snapshotId;
    final long startMicros;
    final long ttlMicros;
    long endMicros;
    boolean deleted;

    Grant(String name, boolean isTag, long snapshotId, long startMicros, long ttlMicros) {
      this.name = name;
      this.isTag = isTag;
      this.snapshotId = snapshotId;
      this.startMicros = startMicros;
      this.ttlMicros = ttlMicros;
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final List<Grant> grants = new ArrayList<>();
  private int createCount;

  HoldClients(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
  }

  List<Grant> listGrants() {
    return grants;
  }

  /** Returns whether {@code grant} has bound the cluster from {@code sendMicros} until now. */
  boolean isBinding(Grant grant, long sendMicros) {
    return grant.startMicros <= sendMicros && scheduler.getNowMicros() < grant.endMicros;
  }

  void sendRequest() {
    if (grants.isEmpty() || scheduler.drawChance(0.55)) {
      create();
      return;
    }
    Grant grant = scheduler.drawElement(grants);
    if (grant.isTag || scheduler.drawChance(0.4)) {
      delete(grant);
    } else {
      renew(grant);
    }
  }

  void deleteGrants() {
    grants.forEach(this::delete);
  }

  /** Deletes a pin, whether or not its creation was acknowledged. */
  void deletePin(String name) {
    delete(
        grants.stream()
            .filter(grant -> grant.name.equals(name))
            .findAny()
            .orElseGet(() -> new Grant(name, false, 0, 0, 0)));
  }

  /** Draws a snapshot that exists, most often one near the start of the retention window. */
  long drawSnapshotId() {
    long latestId = simulation.history.getLatestSnapshotId();
    long oldestId = simulation.history.getState().getOldestRetainedSnapshotId();
    return scheduler.drawChance(0.6)
        ? Math.clamp(oldestId + scheduler.random().nextInt(-2, 3), 0, latestId)
        : scheduler.random().nextLong(oldestId, latestId + 1);
  }

  /** Checks a 410 for {@code snapshotId}, in reply to a request sent at {@code sendMicros}. */
  void checkExpired(long snapshotId, long sendMicros) {
    scheduler.count(Coverage.EXPIRED_SNAPSHOT_REFUSAL);
    long ageMillis = simulation.history.getStalenessMillis(snapshotId);
    long retentionMillis = simulation.scenario.config().snapshotRetentionMillis();
    scheduler.check(
        ageMillis >= retentionMillis,
        "snapshot %d expired %d ms after the next commit; the retention is %d ms",
        snapshotId,
        ageMillis,
        retentionMillis);
    for (Grant grant : grants) {
      scheduler.check(
          grant.snapshotId != snapshotId || !isBinding(grant, sendMicros),
          "snapshot %d expired while %s holds it",
          snapshotId,
          grant.name);
    }
  }

  private void create() {
    boolean isTag = scheduler.drawChance(0.4);
    String name = (isTag ? "tag-" : "pin-") + createCount++;
    Long snapshotId =
        scheduler.drawChance(0.3)
            ? null
            : (Long) (drawSnapshotId() / (isTag && createCount % 4 == 1 ? 2 : 1));
    long ttlMillis = scheduler.drawDuration(SECOND, 300 * SECOND) / MILLISECOND;
    long sendMicros = scheduler.getNowMicros();
    Command command =
        isTag
            ? createTagCommand(name, snapshotId)
            : new Command.CreatePin(name, snapshotId, ttlMillis, Caller.LOCAL.getPrincipal());
    Erasures erasures = simulation.history.getState().getErasures();
    int completedErasureCount =
        erasures.count() - (erasures.phase() == Erasures.Phase.COMPLETE ? 0 : 1);
    Machine machine = scheduler.drawElement(simulation.machines);
    machine.proposeForState(
        state -> preventRebuildOfErasedView(command, state.getErasures()),
        outcome -> {
          if (outcome instanceof Outcome.Held(var hold, _)) {
            scheduler.check(
                snapshotId == null || snapshotId == hold.snapshotId(),
                "%s holds another snapshot than %d",
                hold,
                snapshotId);
            // The cluster's clocks count whole milliseconds.
            long ttlMicros = (ttlMillis - 1) * MILLISECOND;
            Grant grant =
                new Grant(name, isTag, hold.snapshotId(), scheduler.getNowMicros(), ttlMicros);
            grant.endMicros = isTag ? Long.MAX_VALUE : sendMicros + ttlMicros;
            grants.add(grant);
          } else if (outcome instanceof Outcome.Refused(ErrorCode code, String detail)) {
            if (code == ErrorCode.SNAPSHOT_EXPIRED && snapshotId != null) {
              checkExpired(snapshotId, sendMicros);
            } else if (detail.contains("a view of a dropped table")) {
              Schema schema = simulation.history.getSchemas().findSchema(snapshotId);
              scheduler.check(
                  simulation.history.getSchemas().history().purges().hasTableOf(schema),
                  "%s was refused: %s",
                  name,
                  detail);
            } else if (!(command instanceof Command.CreatePastTag
                && simulation.history.getState().getErasures().count() > completedErasureCount
                && detail.matches("erasure \\d+ is running.*"))) {
              scheduler.check(code == ErrorCode.UNAVAILABLE, "%s was refused: %s", name, detail);
            }
          }
        });
  }

  /** Every second tag is accepted even if its snapshot has expired. */
  private Command createTagCommand(String name, Long snapshotId) {
    return snapshotId == null || createCount % 2 == 0
        ? new Command.CreateTag(name, snapshotId)
        : new Command.CreatePastTag(
            name, snapshotId, simulation.history.getSnapshot(snapshotId).commitTimeMillis());
  }

  /** The endpoint refuses such a rebuild. */
  private Command preventRebuildOfErasedView(Command command, Erasures erasures) {
    return command instanceof Command.CreatePastTag tag
            && tag.snapshotId() < erasures.cutoffSnapshotId()
            && simulation.history.getSchemas().findSchema(tag.snapshotId()).views().stream()
                .anyMatch(erasures::hasColumnOf)
        ? new Command.CreateTag(tag.name(), tag.snapshotId())
        : command;
  }

  private void renew(Grant grant) {
    long sendMicros = scheduler.getNowMicros();
    propose(
        new Command.RenewPin(
            grant.name, grant.ttlMicros / MILLISECOND + 1, Caller.LOCAL.getPrincipal()),
        outcome -> {
          if (outcome instanceof Outcome.Held && !grant.deleted) {
            grant.endMicros = Math.max(grant.endMicros, sendMicros + grant.ttlMicros);
          } else if (outcome instanceof Outcome.Refused(ErrorCode code, String detail)) {
            scheduler.check(
                code == ErrorCode.UNAVAILABLE || !isBinding(grant, sendMicros),
                "the renewal of %s was refused: %s",
                grant.name,
                detail);
          }
        });
  }

  private void delete(Grant grant) {
    grant.deleted = true;
    grant.endMicros = Math.min(grant.endMicros, scheduler.getNowMicros());
    propose(
        grant.isTag
            ? new Command.DeleteTag(grant.name)
            : new Command.DeletePin(grant.name, Caller.LOCAL.getPrincipal()),
        _ -> {});
  }

  private void propose(Command command, Consumer<Outcome> callback) {
    scheduler.drawElement(simulation.machines).propose(command, callback);
  }
}
