package io.snaproll.cluster;

import com.google.common.collect.EvictingQueue;
import io.snaproll.cluster.Proposer.Precondition;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitCondition;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Proposal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The proposals that wait for the leader's next entry.
 *
 * <p>A proposal with a {@link Precondition} is taken only as the first of an entry, and only if its
 * condition holds in the state before that entry. Beside a stream of events it would never hold, so
 * the owner that has waited longest <em>reserves</em> its table: later commits to that table stay
 * queued until the owner's next attempt is taken, or the reservation expires. Only the reservations
 * that exist when a commit arrives delay it. No guarantee depends on a reservation. The log
 * executor owns the queue.
 */
final class ProposalQueue {
  private static final int MAX_PROPOSAL_COUNT = 10_000;
  private static final int MAX_TAKEN_ID_COUNT = 256;

  private record Attempt(Proposal proposal, Precondition precondition) {}

  private record Reservation(long ownerId, long endMillis, long number) {}

  private record Queued(Proposal proposal, long lastReservationNumber) {}

  private final Map<Long, Queued> unconditionalById = new LinkedHashMap<>();

  /** An attempt replaces its owner's previous one, and keeps that one's position. */
  private final Map<Long, Attempt> attemptsByOwnerId = new LinkedHashMap<>();

  private final Map<Integer, Reservation> reservationsByTableId = new HashMap<>();

  /** The proposals that only an entry's size has left queued. */
  private final Set<Long> overdueIds = new HashSet<>();

  /** An attempt may be resent while its entry is written, and then has no successor. */
  private final Queue<Long> takenAttemptIds = EvictingQueue.create(MAX_TAKEN_ID_COUNT);

  private final Predicate<CommitCondition> conditionTest;
  private final LongConsumer reservationListener;
  private boolean didLastEntryHaveAttempt;
  private long reservationCount;

  /** {@code reservationListener} gets the duration of each new reservation, in milliseconds. */
  ProposalQueue(Predicate<CommitCondition> conditionTest, LongConsumer reservationListener) {
    this.conditionTest = conditionTest;
    this.reservationListener = reservationListener;
  }

  /** Drops {@code proposal} if the queue is full. */
  void addProposal(Proposal proposal, @Nullable Precondition precondition) {
    if (unconditionalById.size() + attemptsByOwnerId.size() >= MAX_PROPOSAL_COUNT) {
      return;
    }
    if (precondition == null) {
      unconditionalById.putIfAbsent(proposal.id(), new Queued(proposal, reservationCount));
    } else {
      attemptsByOwnerId.put(precondition.ownerId(), new Attempt(proposal, precondition));
    }
  }

  boolean isEmpty() {
    return unconditionalById.isEmpty() && attemptsByOwnerId.isEmpty();
  }

  void clear() {
    unconditionalById.clear();
    attemptsByOwnerId.clear();
    overdueIds.clear();
  }

  /**
   * Returns the proposals of the next entry, possibly none. The merge holds a snapshot's rows
   * together, so commits that exceed {@code maxEntryBytes} get an entry each.
   */
  List<Proposal> takeProposals(long maxEntryBytes, long nowMillis) {
    reservationsByTableId.values().removeIf(reservation -> reservation.endMillis <= nowMillis);
    List<Proposal> proposals = new ArrayList<>();
    // Attempts alternate with the commits that fit behind none.
    if (!didLastEntryHaveAttempt || overdueIds.isEmpty()) {
      takeAttempt(proposals);
    }
    didLastEntryHaveAttempt = !proposals.isEmpty();
    takeUnconditional(proposals, maxEntryBytes);
    reserveTables(nowMillis);
    return proposals;
  }

  private void takeAttempt(List<Proposal> proposals) {
    for (Attempt attempt : attemptsByOwnerId.values()) {
      if (!isBlocked(attempt) && conditionTest.test(attempt.precondition.condition())) {
        long ownerId = attempt.precondition.ownerId();
        attemptsByOwnerId.remove(ownerId);
        reservationsByTableId.values().removeIf(reservation -> reservation.ownerId == ownerId);
        takenAttemptIds.add(attempt.proposal.id());
        proposals.add(attempt.proposal);
        return;
      }
    }
  }

  private void takeUnconditional(List<Proposal> proposals, long maxEntryBytes) {
    long entryBytes = proposals.stream().mapToLong(ProposalQueue::estimateBytes).sum();
    boolean isFull = false;
    for (Iterator<Queued> queued = unconditionalById.values().iterator(); queued.hasNext(); ) {
      Queued next = queued.next();
      if (isBlocked(next)) {
        continue;
      }
      Proposal proposal = next.proposal;
      entryBytes += estimateBytes(proposal);
      isFull |=
          proposal.command() instanceof Command.CommitEvents
              && entryBytes > maxEntryBytes
              && !proposals.isEmpty();
      if (isFull) {
        overdueIds.add(proposal.id());
      } else {
        proposals.add(proposal);
        overdueIds.remove(proposal.id());
        queued.remove();
      }
    }
  }

  /** Drops the outdated attempts that no other owner blocks; their proposers try again. */
  private void reserveTables(long nowMillis) {
    for (Iterator<Attempt> queued = attemptsByOwnerId.values().iterator(); queued.hasNext(); ) {
      Attempt attempt = queued.next();
      if (isBlocked(attempt)) {
        continue;
      }
      Precondition precondition = attempt.precondition;
      Integer tableId = precondition.condition().tableId();
      if (tableId != null
          && !reservationsByTableId.containsKey(tableId)
          && !takenAttemptIds.contains(attempt.proposal.id())) {
        long endMillis = nowMillis + precondition.reservationMillis();
        reservationsByTableId.put(
            tableId, new Reservation(precondition.ownerId(), endMillis, ++reservationCount));
        reservationListener.accept(precondition.reservationMillis());
      }
      if (!conditionTest.test(precondition.condition())) {
        queued.remove();
      }
    }
  }

  private boolean isBlocked(Attempt attempt) {
    Reservation reservation = reservationsByTableId.get(attempt.precondition.condition().tableId());
    return reservation != null && reservation.ownerId != attempt.precondition.ownerId();
  }

  private boolean isBlocked(Queued queued) {
    return !reservationsByTableId.isEmpty()
        && queued.proposal.command() instanceof Command.CommitEvents commit
        && commit.files().stream()
            .map(file -> reservationsByTableId.get(file.tableId()))
            .anyMatch(
                reservation ->
                    reservation != null && reservation.number <= queued.lastReservationNumber);
  }

  private static long estimateBytes(Proposal proposal) {
    return proposal.command() instanceof Command.CommitEvents commit
        ? commit.files().stream().mapToLong(EventFile::estimateDecodedBytes).sum()
        : 0;
  }
}
