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
