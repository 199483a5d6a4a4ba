package io.snaproll.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The snapshots of this node's SQL transactions that have no pin yet. Heartbeats carry them to the
 * leader's {@link TransactionPins}. Thread-safe.
 */
public final class OpenTransactions {
  /** {@code servesSql} is whether a transaction may have begun since the summary was made. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Summary(boolean servesSql, List<Long> snapshotIds) {
    static final Summary NONE = new Summary(false, List.of());
  }

  private final Multiset<Long> snapshotIds = ConcurrentHashMultiset.create();
  private final AtomicBoolean servesSql = new AtomicBoolean();
  private final Runnable sendHeartbeat;

  OpenTransactions(Runnable sendHeartbeat) {
    this.sendHeartbeat = sendHeartbeat;
  }

  public void recordSessionStart() {
    if (!servesSql.getAndSet(true)) {
      sendHeartbeat.run();
    }
  }

  public void addTransaction(long snapshotId) {
    snapshotIds.add(snapshotId);
  }

  public void removeTransaction(long snapshotId) {
    snapshotIds.remove(snapshotId);
  }

  Summary summarize() {
    return new Summary(
        servesSql.get(),
        List.copyOf(snapshotIds.elementSet()).stream()
            .sorted()
            .limit(TransactionPins.MAX_PIN_COUNT)
            .toList());
  }
}
