package io.snaproll.cluster;

import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.CommitTimes;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.LogRules;
import io.snaproll.lake.Member;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.Snapshot;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends log entries while this node leads. One write is in flight, and the next entry takes every
 * proposal that arrived meanwhile (group commit). The log fences leaders: a successor's claim is an
 * entry, so the old leader's next put-if-absent fails. State belongs to the log executor.
 */
final class Sequencer {
  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
  private static final int ENTRY_HEAP_DIVISOR = 32;

  /** A merge node, whose heap may be smaller, keeps about 32 bytes for each row of an entry. */
  private static final long MAX_ENTRY_BYTES = 128L << 20;

  private static final long CLOCK_READ_INTERVAL_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 100;

  /**
   * An entry costs the leader and each merge node a message for every member of the core, so a
   * large core gets fewer, larger entries. Up to 3 nodes never wait, and 64 commit every 16 ms.
   */
  private static final int MAX_PUSHES_PER_MILLISECOND = 4;

  private final Environment environment;
  private final FailureLog failureLog;
  private final Transport transport;
  private final CommitLog commitLog;
  private final LogFollower follower;
  private final Peers peers;
  private final LakeWriteMonitor writeMonitor;
  private final Member self;
  private final LakeConfig config;
  private final PeerClocks peerClocks;
  private final StoreClock storeClock;
  private final CommitClock clock;
  private final OverwriteMonitor overwriteMonitor;
  private final DailyTags dailyTags;
  private final TransactionPins transactionPins;
  private final PipelineProgress progress;
  private final Executor logExecutor;
  private final Executor writeExecutor;
  private final ProposalQueue queue;
  private final PeriodicProposers periodicProposers = new PeriodicProposers();
  private long newestProposerSnapshotId;
  private boolean writing;

  Sequencer(
      Environment environment,
      Transport transport,
      CommitLog commitLog,
      LogFollower follower,
      Peers peers,
      LakeWriteMonitor writeMonitor,
      Member self,
      Lake lake,
      Executor logExecutor) {
    this.environment = environment;
    failureLog = new FailureLog(environment);
    this.transport = transport;
    this.commitLog = commitLog;
    this.follower = follower;
    this.peers = peers;
    this.writeMonitor = writeMonitor;
    this.self = self;
    config = lake.config();
    this.logExecutor = logExecutor;
    peerClocks = new PeerClocks(environment, transport, self, peers, follower);
    storeClock = new StoreClock(environment, lake.store(), follower.getState().getLatest());
    clock =
        new CommitClock(
            environment,
            follower::getState,
            follower::toLogTimeMillis,
            peerClocks::listTimes,
            storeClock::findTime);
    overwriteMonitor = new OverwriteMonitor(environment, lake, follower::getState);
    dailyTags = new DailyTags(lake);
    transactionPins =
        new TransactionPins(
            environment::monotonicMillis,
            follower::getState,
            peers::listReports,
            peers.getOpenTransactions());
    progress = new PipelineProgress(lake, follower::getState, peers);
    writeExecutor = environment.createExecutor("log-write", 1);
    queue =
        new ProposalQueue(
            condition ->
                condition.holdsIn(follower.getState(), lake.catalog().getVersions().history()),
            delayMillis -> environment.schedule(delayMillis + 1, logExecutor, this::appendQueued));
    transport.register(
        Proposer.Propose.class,
        logExecutor,
        (sender, request) -> acceptRequest(sender, request, null));
    transport.register(
        Proposer.ProposeConditionally.class,
        logExecutor,
        (sender, message) -> acceptRequest(sender, message.request(), message.precondition()));
  }

  private void acceptRequest(
      Member sender, Proposer.Propose request, Proposer.@Nullable Precondition precondition) {
    long delayMillis =
        periodicProposers.recordProposal(
            sender.nodeId(),
            request.intervalMillis(),
            queue.isEmpty(),
            environment.monotonicMillis());
    if (delayMillis > 0) {
      environment.schedule(delayMillis, logExecutor, this::appendQueued);
    }
    newestProposerSnapshotId = Math.max(newestProposerSnapshotId, request.snapshotId());
    queue.addProposal(request.proposal(), precondition);
    appendQueued();
  }

  void start() {
    follower.addListener(this::appendQueued);
    storeClock.start();
    environment.repeat(
        Peers.HEARTBEAT_INTERVAL_MILLIS, logExecutor, transactionPins::recordReports);
    peerClocks.start(logExecutor, clock::readFilteredTime);
    environment.repeat(CLOCK_READ_INTERVAL_MILLIS, logExecutor, clock::readFilteredTime);
  }

  long getClockOffsetMillis() {
    return clock.getOffsetMillis();
  }

  boolean isLeader() {
    return self.equals(follower.getState().getLeader());
  }

  /** Tries once to become the leader, which fails if the log has grown unseen. */
  void claimLeadership() {
    if (!writing && !peerClocks.isAwaitingMajority()) {
      append(List.of(createProposal(new Command.ClaimLeadership(self))));
    }
  }

  /** Queues a decision of the leader, which is dropped if this node turns out not to lead. */
  void proposeAsLeader(Command command) {
    periodicProposers.cancelWait();
    queue.addProposal(createProposal(command), null);
    appendQueued();
  }

  /** Appends an empty entry if {@code required}, or if an expiry, a correction or a tag is due. */
  void appendIfDue(boolean required) {
    LakeState state = follower.getState();
    LogEntry next = clock.createEmptyEntry();
    long slackMillis = Math.min(config.snapshotRetentionMillis() / 4, 1_000);
    if (!writing
        && (required
            || next.logTimeMillis() - slackMillis
                >= state.getNextExpiryLogTime(progress.findNewestReadableSnapshotId())
            || CommitTimes.isCorrection(state.getLatest(), next)
            || dailyTags.isDue(state.getLatest(), next))) {
      append(List.of());
    }
  }

  private void appendQueued() {
    if (writing || queue.isEmpty() || periodicProposers.shouldWait(environment.monotonicMillis())) {
      return;
    }
    if (isLeader()) {
      List<Proposal> proposals =
          queue.takeProposals(
              Math.min(MAX_ENTRY_BYTES, environment.heapBytes() / ENTRY_HEAP_DIVISOR),
              environment.monotonicMillis());
      if (!proposals.isEmpty()) {
        append(proposals);
      }
    } else if (follower.getState().getLatest().id() >= newestProposerSnapshotId) {
      queue.clear();
    }
  }

  private void append(List<Proposal> requested) {
    LakeState state = follower.getState();
    LogEntry emptyEntry = clock.createEmptyEntry();
    List<Proposal> proposals = new ArrayList<>(requested);
    long logTimeMillis = emptyEntry.logTimeMillis();
    long oldestId =
        state.findOldestRetainedSnapshotId(logTimeMillis, progress.findNewestReadableSnapshotId());
    if (state.getExpiryLogTime(oldestId) <= logTimeMillis) {
      proposals.add(createProposal(new Command.LimitExpiry(oldestId)));
    }
    for (Command command : transactionPins.listCommands(oldestId)) {
      proposals.add(createProposal(command));
    }
    long startMillis = environment.monotonicMillis();
    writing = true;
    writeExecutor.execute(
        () -> {
          writeMonitor.recordAppendStart();
          try {
            LogEntry entry = completeEntry(state, emptyEntry, proposals);
            boolean isAppended = commitLog.tryAppend(entry, state.getFeatureLevel());
            writeMonitor.recordAppendEnd(false);
            if (isAppended) {
              logExecutor.execute(() -> onAppended(entry, startMillis));
              return;
            }
          } catch (IOException e) {
            writeMonitor.recordAppendEnd(true);
            failureLog.report("append a log entry", e);
          }
          // The proposers send again whatever the log turns out not to hold.
          follower.sync(_ -> environment.schedule(RETRY_DELAY_MILLIS, logExecutor, this::resume));
        });
  }

  /**
   * Puts the leader's own commands before {@code proposals}, on the write executor. If {@code
   * state} advances meanwhile, the entry's id is taken and the result is never committed.
   */
  private LogEntry completeEntry(LakeState state, LogEntry emptyEntry, List<Proposal> proposals)
      throws IOException {
    List<Proposal> all = new ArrayList<>();
    LogRules rules = LogRules.CURRENT.withFeatureLevel(state.getFeatureLevel());
    if (!state.getRules().equals(rules)) {
      all.add(createProposal(new Command.SetRules(rules)));
    }
    dailyTags.listCommands(state, emptyEntry).forEach(command -> all.add(createProposal(command)));
    all.addAll(proposals);
    return emptyEntry.withProposals(all);
  }

  private void onAppended(LogEntry entry, long startMillis) {
    Snapshot previous = follower.getState().findSnapshot(entry.snapshotId() - 1);
    if (previous != null && CommitTimes.isCorrection(previous, entry)) {
      LOG.atWarn()
          .addKeyValue("snapshot_id", entry.snapshotId())
          .addKeyValue("previous_time", Instant.ofEpochMilli(previous.commitTimeMillis()))
          .log("Corrected commit times that were ahead; check the tags named withdrawn-*");
    }
    follower.acceptOwn(entry, startMillis);
    overwriteMonitor.recordAppend(entry);
    List<Member> members = peers.listCoreMembers();
    long delayMillis =
        startMillis + members.size() / MAX_PUSHES_PER_MILLISECOND - environment.monotonicMillis();
    if (delayMillis > 0) {
      environment.schedule(delayMillis, logExecutor, this::resume);
    } else {
      resume();
    }
    // Merge nodes come first, because every other node waits for their changes.
    for (boolean merges : new boolean[] {true, false}) {
      for (Member member : members) {
        if (member.hasRole(Member.Role.MERGE) == merges && !member.equals(self)) {
          transport.send(member, new LogFollower.EntryCommitted(entry));
        }
      }
    }
  }

  private void resume() {
    writing = false;
    appendQueued();
  }

  private Proposal createProposal(Command command) {
    return new Proposal(
        environment.nextRandomLong(), follower.getState().getLatest().id(), command);
  }
}
