package io.snaproll.cluster;

import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitCondition;
import io.snaproll.lake.FeatureLevel;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends proposals to whoever leads until they appear in the log. The leader never replies: the
 * outcome comes from applying the durable entry here, so a deposed leader cannot report a false
 * one, and a repeated proposal is harmless. State belongs to the log executor.
 */
public final class Proposer {
  /** The outcome of a proposal whose {@link Precondition} no longer holds. */
  public static final Outcome CONDITION_FAILED =
      new Outcome.Refused(ErrorCode.CONFLICT, "the table has changed since the comparison");

  private static final long RESEND_INTERVAL_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 10_000;

  /**
   * The recipient leads as of {@code snapshotId}, an entry that it may not have received yet. See
   * {@link PeriodicProposers} for {@code intervalMillis}.
   */
  record Propose(Proposal proposal, long snapshotId, long intervalMillis) implements Message {}

  /** Asks the recipient to pass on a request to a leader that the sender cannot reach. */
  record RelayProposal(Member leader, Propose request) implements Message {}

  /**
   * See {@link ProposalQueue}.
   *
   * @param ownerId is the same for all attempts of one commit
   * @param reservationMillis how long the table's other commits may wait for the next attempt
   */
  public record Precondition(CommitCondition condition, long ownerId, long reservationMillis) {}

  /** A type of its own, because a leader of release 4 would ignore a field. */
  record ProposeConditionally(Propose request, Precondition precondition) implements Message {}

  record RelayConditionalProposal(Member leader, ProposeConditionally request) implements Message {}

  private record Pending(
      Proposal proposal,
      @Nullable Precondition precondition,
      long startMillis,
      long intervalMillis,
      Consumer<Outcome> callback) {}

  private final Environment environment;
  private final Transport transport;
  private final LogFollower follower;
  private final Peers peers;
  private final SchemaCatalog catalog;
  private final Executor logExecutor;
  private final Map<Long, Pending> pendingById = new LinkedHashMap<>();
  private @Nullable Member knownLeader;
  private @Nullable Member earlierLeader;

  Proposer(
      Environment environment,
      Transport transport,
      LogFollower follower,
      Peers peers,
      SchemaCatalog catalog,
      Executor logExecutor) {
    this.environment = environment;
    this.transport = transport;
    this.follower = follower;
    this.peers = peers;
    this.catalog = catalog;
    this.logExecutor = logExecutor;
    transport.register(
        RelayProposal.class,
        logExecutor,
        (_, relay) -> transport.send(relay.leader(), relay.request()));
    transport.register(
        RelayConditionalProposal.class,
        logExecutor,
        (_, relay) -> transport.send(relay.leader(), relay.request()));
  }

  void start() {
    follower.addOutcomeListener(
        new LogFollower.OutcomeListener() {
          @Override
          public void onOutcomes(Map<Long, Outcome> outcomes) {
            outcomes.forEach(Proposer.this::complete);
            refuseOutdatedProposals();
            if (!Objects.equals(knownLeader, follower.getState().getLeader())) {
              knownLeader = follower.getState().getLeader();
              pendingById.values().forEach(Proposer.this::send);
            }
          }

          @Override
          public void onEntriesSkipped() {
            for (long id : List.copyOf(pendingById.keySet())) {
              complete(id, new Outcome.Unknown("this node fell behind the commit log"));
            }
          }
        });
    environment.repeat(RESEND_INTERVAL_MILLIS, logExecutor, this::resendOrTimeOut);
  }

  /** Proposes a command that references no file. */
  public void propose(Command command, Consumer<Outcome> callback) {
    propose(follower.getState().getLatest().id(), command, callback);
  }

  /**
   * Proposes {@code command} from any thread; see {@link Proposal} for {@code baseSnapshotId}. The
   * callback runs exactly once, on the log executor, and must not block.
   */
  public void propose(long baseSnapshotId, Command command, Consumer<Outcome> callback) {
    propose(baseSnapshotId, command, 0, callback);
  }

  /** The leader may delay it for those of other nodes that propose every {@code intervalMillis}. */
  public void propose(
      long baseSnapshotId, Command command, long intervalMillis, Consumer<Outcome> callback) {
    submit(baseSnapshotId, command, null, intervalMillis, callback);
  }

  /**
   * Like {@link #propose}; the outcome is {@link #CONDITION_FAILED} if the condition fails first.
   */
  public void proposeConditionally(
      long baseSnapshotId, Command command, Precondition precondition, Consumer<Outcome> callback) {
    submit(baseSnapshotId, command, precondition, 0, callback);
  }

  /** Returns whether the leader runs release 4, which cannot take a conditional proposal. */
  boolean needsLaterLeader() {
    return earlierLeader != null && earlierLeader.equals(follower.getState().getLeader());
  }

  private void submit(
      long baseSnapshotId,
      Command command,
      @Nullable Precondition precondition,
      long intervalMillis,
      Consumer<Outcome> callback) {
    Proposal proposal = new Proposal(environment.nextRandomLong(), baseSnapshotId, command);
    logExecutor.execute(
        () -> {
          Pending pending =
              new Pending(
                  proposal, precondition, environment.monotonicMillis(), intervalMillis, callback);
          pendingById.put(proposal.id(), pending);
          // Even an outdated proposal is sent once, so that it reserves its table.
          send(pending);
          if (isOutdated(pending)) {
            complete(proposal.id(), CONDITION_FAILED);
          }
        });
  }

  private void refuseOutdatedProposals() {
    for (Pending pending : pendingById.values().stream().filter(this::isOutdated).toList()) {
      complete(pending.proposal().id(), CONDITION_FAILED);
    }
  }

  /**
   * No entry up to the latest has a pending proposal, and no later one can have an outdated one.
   */
  private boolean isOutdated(Pending pending) {
    return pending.precondition() != null
        && !pending
            .precondition()
            .condition()
            .holdsIn(follower.getState(), catalog.getVersions().history());
  }

  private void resendOrTimeOut() {
    for (Pending pending : List.copyOf(pendingById.values())) {
      long ageMillis = environment.monotonicMillis() - pending.startMillis();
      if (ageMillis >= TIMEOUT_MILLIS) {
        complete(
            pending.proposal().id(),
            new Outcome.Unknown("no leader committed the request in " + TIMEOUT_MILLIS + " ms"));
      } else if (ageMillis >= RESEND_INTERVAL_MILLIS) {
        send(pending);
      }
    }
  }

  private void send(Pending pending) {
    Member leader = follower.getState().getLeader();
    if (leader != null
        && pending.precondition() != null
        && leader.featureLevels().max() < FeatureLevel.RELEASE_5) {
      earlierLeader = leader;
    } else if (leader != null) {
      Propose request =
          new Propose(
              pending.proposal(), follower.getState().getLatest().id(), pending.intervalMillis());
      ProposeConditionally conditional =
          pending.precondition() == null
              ? null
              : new ProposeConditionally(request, pending.precondition());
      transport.send(leader, conditional == null ? request : conditional);
      Member relay = peers.hasContact(leader) ? null : peers.getReachability().findRelayToLeader();
      if (relay != null) {
        transport.send(
            relay,
            conditional == null
                ? new RelayProposal(leader, request)
                : new RelayConditionalProposal(leader, conditional));
      }
    }
  }

  private void complete(long proposalId, Outcome outcome) {
    Pending pending = pendingById.remove(proposalId);
    if (pending != null) {
      pending.callback().accept(outcome);
    }
  }
}
