package io.snaproll.lake.maintenance;

import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.Outcome;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Periodic work. Runs of one job never overlap, and an IOException only ends the current run. */
interface Job {
  /** Starts a run, which may block on the store, and returns its completion. */
  CompletableFuture<?> run() throws IOException;

  /** Returns the completion of a run that has nothing left to do. */
  static CompletableFuture<Void> done() {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns the outcome, which completes on the log executor. */
  static CompletableFuture<Outcome> propose(
      Proposer proposer, long baseSnapshotId, Command command) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    proposer.propose(baseSnapshotId, command, outcome::complete);
    return outcome;
  }
}
