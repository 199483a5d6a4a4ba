package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import io.snaproll.cluster.ProgressReports.Received;
import io.snaproll.cluster.ProgressReports.Report;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.LogRules;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Proposal;
import io.snaproll.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which expiring snapshots the leader pins. Each test starts at snapshot 100. */
class TransactionPinsTest {
  private static final Member PEER = createPeer(1);
  private static final long BEYOND_RETENTION_MILLIS = 70_000;

  private final OpenTransactions ownTransactions = new OpenTransactions(() -> {});
  private List<Received> reports = List.of();
  private LakeState state;
  private long nowMillis;
  private final TransactionPins pins =
      new TransactionPins(() -> nowMillis, () -> state, () -> reports, ownTransactions);

  @BeforeEach
  void createLake(@TempDir Path directory) throws IOException {
    Lake lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
    state = new CommitLog(lake).loadLatestState();
    applyCommand(new Command.SetRules(LogRules.CURRENT));
    applyCommand(new Command.AddMember(PEER));
    commitUpTo(100);
  }

  @Test
  void pinsWhatARemovedPeerReportedAndWhatItMayHaveReadSince() {
    receiveReport(100, new OpenTransactions.Summary(true, List.of(7L)));
    commitUpTo(105);
    nowMillis += 600;
    pins.recordReports();
    reports = List.of();
    applyCommand(new Command.RemoveMember(PEER));
    commitUpTo(200);

    assertThat(listPinnedIdsAfter(1_000)).isEmpty();
    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS))
        .containsExactly(
            LongStream.concat(LongStream.of(7), LongStream.rangeClosed(68, 164)).toArray());
    assertThat(listPinnedIdsAfter(Hold.SQL_PIN_TTL_MILLIS)).isEmpty();
  }

  @Test
  void pinsWhatALaggingPeerMayHaveReadAfterCatchingUp() {
    commitUpTo(500);
    receiveReport(100, new OpenTransactions.Summary(true, List.of()));
    commitUpTo(600);

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).contains(101, 501).doesNotContain(300);
  }

  @Test
  void pinsOnlyWhatALivePeerReports() {
    nowMillis += BEYOND_RETENTION_MILLIS;
    receiveReport(100, new OpenTransactions.Summary(true, List.of(7L)));

    assertThat(listPinnedIdsAfter(100)).containsExactly(7);
  }

  @Test
  void pinsNothingForAPeerThatHadNoSqlSession() {
    receiveReport(100, OpenTransactions.Summary.NONE);

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).isEmpty();
  }

  @Test
  void pinsNothingForAPeerThatHasRestarted() {
    receiveReport(100, new OpenTransactions.Summary(true, List.of(7L)));
    applyCommand(new Command.AddMember(createPeer(2)));

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).isEmpty();
  }

  @Test
  void limitsItsPinsSeparatelyFromThoseOfCallers() {
    commitUpTo(2 * TransactionPins.MAX_PIN_COUNT);
    LongStream.rangeClosed(1, state.getLatest().id()).forEach(ownTransactions::addTransaction);
    listPinnedIdsAfter(BEYOND_RETENTION_MILLIS);

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).hasSize(TransactionPins.MAX_PIN_COUNT);
    Principal admin = new Principal(AccessRole.ADMIN, "finance");
    assertThat(applyCommand(new Command.CreatePin("close", null, 1_000, admin)))
        .isInstanceOf(Outcome.Held.class);
  }

  private void receiveReport(long servedId, OpenTransactions.Summary transactions) {
    var serve = new Peers.ServeProgress(new long[] {1}, servedId);
    Report report =
        new Report(
            PEER.incarnation(),
            1,
            true,
            servedId,
            0,
            false,
            serve,
            Peers.MergeProgress.NONE,
            transactions);
    reports = List.of(new Received(report, PEER.incarnation(), true, nowMillis));
    pins.recordReports();
  }

  private long[] listPinnedIdsAfter(long delayMillis) {
    nowMillis += delayMillis;
    applyCommand(Objects.requireNonNullElse(pins.findCommand(nowMillis), new Command.Barrier()));
    return state.getRetention().listHeldSnapshotIds();
  }

  private void commitUpTo(long snapshotId) {
    while (state.getLatest().id() < snapshotId) {
      applyCommand(new Command.Barrier());
    }
  }

  private Outcome applyCommand(Command command) {
    long id = state.getLatest().id() + 1;
    List<Proposal> proposals = List.of(new Proposal(id, id - 1, command));
    return state.apply(new LogEntry(id, nowMillis, nowMillis, proposals)).get(id);
  }

  private static Member createPeer(long incarnation) {
    return new Member("peer", incarnation, "local", 1, List.of(Member.Role.SERVE));
  }
}
