package io.snaproll.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.snaproll.access.Principal;
import io.snaproll.lake.LogRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The snapshots of this node's SQL transactions that have no pin yet. Heartbeats carry them to the
 * leader's {@link TransactionPins}. Thread-safe.
 */
public final class OpenTransactions {
  private static final int MAX_EARLY_PINS_PER_SECOND = 4;

  /** {@code servesSql} is whether a transaction may have begun since the summary was made. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Summary(boolean servesSql, List<Long> snapshotIds) {
    static final Summary NONE = new Summary(false, List.of());
  }

  private record Transaction(Principal owner, long snapshotId) {}

  private final Multiset<Transaction> transactions = ConcurrentHashMultiset.create();
  private final AtomicBoolean servesSql = new AtomicBoolean();
  private final Runnable sendHeartbeat;
  private final Multiset<Principal> earlyPinOwners = HashMultiset.create();
  private long earlyPinSecond;

  OpenTransactions(Runnable sendHeartbeat) {
    this.sendHeartbeat = sendHeartbeat;
  }

  public void recordSessionStart() {
    if (!servesSql.getAndSet(true)) {
      sendHeartbeat.run();
    }
  }

  public void addTransaction(Principal owner, long snapshotId) {
    transactions.add(new Transaction(owner, snapshotId));
  }

  public void removeTransaction(Principal owner, long snapshotId) {
    transactions.remove(new Transaction(owner, snapshotId));
  }

  /** Returns whether {@code owner} may request a pin ahead of its session's next maintenance. */
  public synchronized boolean tryAcquireEarlyPin(Principal owner, long nowMillis) {
    long second = TimeUnit.MILLISECONDS.toSeconds(nowMillis);
    if (second != earlyPinSecond) {
      earlyPinSecond = second;
      earlyPinOwners.clear();
    }
    return earlyPinOwners.add(owner, 1) < MAX_EARLY_PINS_PER_SECOND;
  }

  /** Lists the oldest snapshots of each owner, up to the owner's limit of pins. */
  Summary summarize() {
    List<Transaction> oldestFirst = new ArrayList<>(transactions.elementSet());
    oldestFirst.sort(Comparator.comparingLong(Transaction::snapshotId));
    Multiset<Principal> owners = HashMultiset.create();
    List<Long> snapshotIds = new ArrayList<>();
    for (Transaction transaction : oldestFirst) {
      Principal owner = transaction.owner();
      owners.add(owner);
      if (owners.count(owner) <= LogRules.CURRENT.getPinLimits(owner.role()).maxCallerPinCount()) {
        snapshotIds.add(transaction.snapshotId());
      }
    }
    return new Summary(
        servesSql.get(),
        snapshotIds.stream().distinct().limit(TransactionPins.MAX_PIN_COUNT).toList());
  }
}
