package io.snaproll.api.http;

import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Outcome;
import java.util.concurrent.CompletableFuture;

/** Proposes commands for endpoints. */
final class Proposals {
  private Proposals() {}

  /** Returns a future that fails with the client's error unless the command took effect. */
  static CompletableFuture<Outcome> propose(Proposer proposer, Command command) {
    CompletableFuture<Outcome> decided = new CompletableFuture<>();
    proposer.propose(command, decided::complete);
    return refuseUnlessApplied(decided);
  }

  /** For a command that was checked against the state at {@code baseSnapshotId} or later. */
  static CompletableFuture<Outcome> propose(
      Proposer proposer, long baseSnapshotId, Command command) {
    CompletableFuture<Outcome> decided = new CompletableFuture<>();
    proposer.propose(baseSnapshotId, command, decided::complete);
    return refuseUnlessApplied(decided);
  }

  private static CompletableFuture<Outcome> refuseUnlessApplied(
      CompletableFuture<Outcome> decided) {
    return decided.thenApply(
        outcome ->
            switch (outcome) {
              case Outcome.Refused(ErrorCode code, String detail) ->
                  throw new RequestException(code, detail);
              case Outcome.Unknown(String detail) ->
                  throw RequestException.unavailable("the outcome is unknown: " + detail);
              default -> outcome;
            });
  }
}
