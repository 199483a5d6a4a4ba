package io.snaproll.cluster;

import io.snaproll.lake.Command;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Proposal;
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
  private static final long RESEND_INTERVAL_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 10_000;

  /**
   * The recipient leads as of {@code snapshotId}, an entry that it may not have received yet. See
   * {@link PeriodicProposers} for {@code intervalMillis}.
   */
  record Propose(Proposal proposal, long snapshotId, long intervalMillis) implements Message {}

  /** Asks the recipient to pass on a request to a leader that the sender cannot reach. */
  record RelayProposal(Member leader, Propose request) implements Message {}

  private record Pending(
      Proposal proposal, long startMillis, long intervalMillis, Consumer<Outcome> callback) {}

  private final Environment environment;
  private final Transport transport;
  private final LogFollower follower;
  private final Peers peers;
  private final Executor logExecutor;
  private final Map<Long, Pending> pendingById = new LinkedHashMap<>();
  private @Nullable Member knownLeader;

  Proposer(
      Environment environment,
      Transport transport,
      LogFollower follower,
      Peers peers,
      Executor logExecutor) {
    this.environment = environment;
    this.transport = transport;
    this.follower = follower;
    this.peers = peers;
    this.logExecutor = logExecutor;
    transport.register(
        RelayProposal.class,
        logExecutor,
        (_, relay) -> transport.send(relay.leader(), relay.request()));
  }

  void start() {
    follower.addOutcomeListener(
        new LogFollower.OutcomeListener() {
          @Override
          public void onOutcomes(Map<Long, Outcome> outcomes) {
            outcomes.forEach(Proposer.this::complete);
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
    Proposal proposal = new Proposal(environment.nextRandomLong(), baseSnapshotId, command);
    logExecutor.execute(
        () -> {
          Pending pending =
              new Pending(proposal, environment.monotonicMillis(), intervalMillis, callback);
          pendingById.put(proposal.id(), pending);
          send(pending);
        });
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
    if (leader != null) {
      Propose request =
          new Propose(
              pending.proposal(), follower.getState().getLatest().id(), pending.intervalMillis());
      transport.send(leader, request);
      Member relay = peers.hasContact(leader) ? null : peers.getReachability().findRelayToLeader();
      if (relay != null) {
        transport.send(relay, new RelayProposal(leader, request));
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
