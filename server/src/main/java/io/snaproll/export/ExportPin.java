package io.snaproll.export;

import io.snaproll.access.Principal;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Outcome;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * The pin of an export, which is created when the export first reads rows. Like that of a SQL
 * transaction it holds only rollups, so no erasure waits for it. One thread uses it.
 */
final class ExportPin implements DayExporter.SnapshotLease, AutoCloseable {
  private static final Principal OWNER = RowReader.CALLER.getPrincipal();
  private static final long RENEWAL_INTERVAL_MILLIS = Hold.SQL_PIN_TTL_MILLIS / 10;

  private final Environment environment;
  private final Proposer proposer;
  private final long snapshotId;
  private final String pinId;
  private boolean isProposed;
  private long nextRenewalMillis = Long.MIN_VALUE;

  ExportPin(Environment environment, Proposer proposer, long snapshotId) {
    this.environment = environment;
    this.proposer = proposer;
    this.snapshotId = snapshotId;
    pinId = Hold.SQL_PIN_PREFIX + "iceberg-" + Long.toHexString(environment.nextRandomLong());
  }

  @Override
  public void renew() throws IOException {
    if (environment.monotonicMillis() < nextRenewalMillis) {
      return;
    }
    nextRenewalMillis = environment.monotonicMillis() + RENEWAL_INTERVAL_MILLIS;
    Command command =
        isProposed
            ? new Command.RenewPin(pinId, Hold.SQL_PIN_TTL_MILLIS, OWNER)
            : new Command.CreatePin(pinId, snapshotId, Hold.SQL_PIN_TTL_MILLIS, OWNER);
    isProposed = true;
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    proposer.propose(command, outcome::complete);
    if (RowReader.await(outcome) instanceof Outcome.Refused refused) {
      throw new IOException(
          "snapshot=%d cannot be pinned: %s".formatted(snapshotId, refused.detail()));
    }
  }

  /** If the command is lost, the pin expires. */
  @Override
  public void close() {
    if (isProposed) {
      proposer.propose(new Command.DeletePin(pinId, OWNER), _ -> {});
    }
  }
}
