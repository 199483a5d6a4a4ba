package io.snaproll.cluster;

import io.snaproll.cluster.Proposer.Precondition;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitCondition;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Proposal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The proposals that wait for the leader's next entry, in the order of their arrival.
 *
 * <p>A proposal with a {@link Precondition} is taken only as the first of an entry, and only if its
 * condition holds in the state before that entry; otherwise it is dropped. Beside a stream of
 * events it would never hold, so the proposal then <em>reserves</em> its table: later commits to
 * that table stay queued until the same owner's next proposal is taken, or the reservation expires.
 * No guarantee depends on a reservation. The log executor owns the queue.
 */
final class ProposalQueue {
  private static final int MAX_PROPOSAL_COUNT = 10_000;

  private record Queued(Proposal proposal, @Nullable Precondition precondition) {}

  private record Reservation(long ownerId, long endMillis) {}

  private final Map<Long, Queued> queuedById = new LinkedHashMap<>();
  private final Map<Integer, Reservation> reservationsByTableId = new HashMap<>();
  private final Predicate<CommitCondition> conditionTest;
  private final LongConsumer reservationListener;

  /** {@code reservationListener} gets the duration of each new reservation, in milliseconds. */
  ProposalQueue(Predicate<CommitCondition> conditionTest, LongConsumer reservationListener) {
    this.conditionTest = conditionTest;
    this.reservationListener = reservationListener;
  }

  /** Drops {@code proposal} if the queue is full. */
  void addProposal(Proposal proposal, @Nullable Precondition precondition) {
    if (queuedById.size() < MAX_PROPOSAL_COUNT) {
      queuedById.put(proposal.id(), new Queued(proposal, precondition));
    }
  }

  boolean isEmpty() {
    return queuedById.isEmpty();
  }

  void clear() {
    queuedById.clear();
  }

  /**
   * Returns the proposals of the next entry, possibly none. The merge holds a snapshot's rows
   * together, so commits that exceed {@code maxEntryBytes} get an entry each.
   */
  List<Proposal> takeProposals(long maxEntryBytes, long nowMillis) {
    reservationsByTableId.values().removeIf(reservation -> reservation.endMillis <= nowMillis);
    List<Proposal> proposals = new ArrayList<>();
    long entryBytes = 0;
    for (Iterator<Queued> iterator = queuedById.values().iterator(); iterator.hasNext(); ) {
      Queued queued = iterator.next();
      if (isBlocked(queued)) {
        continue;
      }
      Precondition precondition = queued.precondition;
      if (precondition != null) {
        boolean holds = conditionTest.test(precondition.condition());
        if (!holds || !proposals.isEmpty()) {
          reserveTable(precondition, nowMillis);
          if (!holds) {
            iterator.remove();
          }
          continue;
        }
        reservationsByTableId.values().removeIf(held -> held.ownerId == precondition.ownerId());
      }
      if (queued.proposal.command() instanceof Command.CommitEvents commit) {
        entryBytes += commit.files().stream().mapToLong(EventFile::estimateDecodedBytes).sum();
        if (entryBytes > maxEntryBytes && !proposals.isEmpty()) {
          break;
        }
      }
      proposals.add(queued.proposal);
      iterator.remove();
    }
    return proposals;
  }

  private boolean isBlocked(Queued queued) {
    if (reservationsByTableId.isEmpty()
        || !(queued.proposal.command() instanceof Command.CommitEvents commit)) {
      return false;
    }
    for (EventFile file : commit.files()) {
      Reservation reservation = reservationsByTableId.get(file.tableId());
      if (reservation != null
          && (queued.precondition == null
              || queued.precondition.ownerId() != reservation.ownerId)) {
        return true;
      }
    }
    return false;
  }

  private void reserveTable(Precondition precondition, long nowMillis) {
    Integer tableId = precondition.condition().tableId();
    if (tableId != null && !reservationsByTableId.containsKey(tableId)) {
      long endMillis = nowMillis + precondition.reservationMillis();
      reservationsByTableId.put(tableId, new Reservation(precondition.ownerId(), endMillis));
      reservationListener.accept(precondition.reservationMillis());
    }
  }
}
