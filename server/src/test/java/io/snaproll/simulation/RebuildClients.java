package io.snaproll.simulation;

import io.snaproll.lake.Command;
import io.snaproll.lake.FullRebuild;

/** An administrator who rebuilds all derived state, and sometimes cancels that. */
final class RebuildClients {
  private static final String CANCELLATION = "it was cancelled";

  private final Simulation simulation;
  private final Scheduler scheduler;

  RebuildClients(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
  }

  void sendRequest() {
    FullRebuild rebuild = checkRebuild();
    Command command =
        rebuild.hasTwoGenerations() && scheduler.drawChance(0.1)
            ? new Command.FinishRebuild(rebuild.generationId(), CANCELLATION)
            : new Command.StartRebuild();
    scheduler
        .drawElement(simulation.machines)
        .propose(command, outcome -> scheduler.trace("%s has the outcome %s", command, outcome));
  }

  /** Returns the last rebuild, which only a request or a view may have failed. */
  FullRebuild checkRebuild() {
    FullRebuild rebuild = simulation.history.getState().getFullRebuild();
    if (rebuild.phase() == FullRebuild.Phase.COMPLETE) {
      scheduler.count(
          rebuild.previousGenerationId() == 0
              ? Coverage.FULL_REBUILD_COMPLETED
              : Coverage.FULL_REBUILD_REPEATED);
      scheduler.check(
          simulation.history.getSchemas().getLatest().namedViews().stream()
              .allMatch(view -> view.id() >= rebuild.firstViewId()),
          "%s has left an old view",
          rebuild);
    } else if (CANCELLATION.equals(rebuild.failure())) {
      scheduler.count(
          rebuild.switchSnapshotId() == FullRebuild.NO_SWITCH
              ? Coverage.FULL_REBUILD_CANCELLED_BEFORE_SWITCH
              : Coverage.FULL_REBUILD_CANCELLED_AFTER_SWITCH);
    } else if (rebuild.failure() != null) {
      scheduler.check(rebuild.failure().contains("was not rebuilt"), "%s has failed", rebuild);
    }
    return rebuild;
  }
}
