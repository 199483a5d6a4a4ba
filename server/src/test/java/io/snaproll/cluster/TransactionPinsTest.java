package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import io.snaproll.cluster.ProgressReports.Received;
import io.snaproll.cluster.ProgressReports.Report;
import io.snaproll.common.Json;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.LogRules;
import io.snaproll.lake.Manifest;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Proposal;
import io.snaproll.store.DirectoryStore;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which expiring snapshots the leader pins. Each test starts at snapshot 100. */
class TransactionPinsTest {
  private static final Member PEER = createPeer(1);
  private static final Principal ADMIN = new Principal(AccessRole.ADMIN, "finance");
  private static final long BEYOND_RETENTION_MILLIS = 70_000;

  private final OpenTransactions ownTransactions = new OpenTransactions(() -> {});
  private List<Received> reports = List.of();
  private Lake lake;
  private LakeState state;
  private long nowMillis;
  private long proposalCount;
  private TransactionPins pins = createTransactionPins();

  @BeforeEach
  void createLake(@TempDir Path directory) throws IOException {
    lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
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
    LongStream.rangeClosed(1, state.getLatest().id())
        .forEach(id -> ownTransactions.addTransaction(ADMIN, id));
    listPinnedIdsAfter(BEYOND_RETENTION_MILLIS);

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).hasSize(TransactionPins.MAX_PIN_COUNT);
    assertThat(applyCommand(new Command.CreatePin("close", null, 1_000, ADMIN)))
        .isInstanceOf(Outcome.Held.class);
  }

  @Test
  void pinsNoMoreForACallerThanItsOwnLimit() {
    Principal seller = new Principal(AccessRole.SELLER, "seller_id=1");
    LongStream.rangeClosed(1, 40).forEach(id -> ownTransactions.addTransaction(seller, id));
    ownTransactions.addTransaction(ADMIN, 50);

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).containsExactly(1, 2, 3, 4, 50);
  }

  @Test
  void aRestartedLeaderPinsWhatASilentPeerHadReported() throws IOException {
    receiveReport(100, new OpenTransactions.Summary(true, List.of(7L)));
    assertThat(listPinnedIdsAfter(600)).isEmpty();
    restartLeader();

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).contains(7, 100).doesNotContain(8);
    commitUpTo(200);
    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).contains(164).doesNotContain(165);
    commitUpTo(202);
    assertThat(state.getSilentTransactions()).isEmpty();
  }

  @Test
  void aLeaderWithAnOlderReportPinsWhatTheLogLists() throws IOException {
    receiveReport(100, new OpenTransactions.Summary(true, List.of(99L)));
    listPinnedIdsAfter(600);
    restartLeader();
    commitUpTo(200);
    receiveReport(1, new OpenTransactions.Summary(true, List.of()));

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).contains(99);
  }

  @Test
  void aRestartedLeaderPinsNothingForAPeerThatHadResumed() throws IOException {
    receiveReport(100, new OpenTransactions.Summary(true, List.of(7L)));
    listPinnedIdsAfter(600);
    receiveReport(101, new OpenTransactions.Summary(true, List.of()));
    listPinnedIdsAfter(100);
    restartLeader();

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).isEmpty();
  }

  @Test
  @ExpectedFailure("pinned snapshots.*could not find.*7L")
  void pinsAfterARestartAtTheStartOfThePause() throws IOException {
    receiveReport(100, new OpenTransactions.Summary(true, List.of(7L)));
    restartLeader();

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).as("pinned snapshots").contains(7);
  }

  @Test
  @ExpectedFailure("pinned snapshots.*could not find.*7L")
  void pinsForAsLongAsThePauseLasts() {
    receiveReport(100, new OpenTransactions.Summary(true, List.of(7L)));
    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).contains(7);

    assertThat(listPinnedIdsAfter(Hold.SQL_PIN_TTL_MILLIS)).as("pinned snapshots").contains(7);
  }

  /** A peer that reaches only the lake still applies new snapshots, and reads at them. */
  @Test
  @ExpectedFailure("pinned snapshots.*could not find.*200L")
  void pinsATransactionThatBeginsOnAPartitionedPeer() {
    receiveReport(100, new OpenTransactions.Summary(true, List.of()));
    commitUpTo(300);

    assertThat(listPinnedIdsAfter(BEYOND_RETENTION_MILLIS)).as("pinned snapshots").contains(200);
  }

  private TransactionPins createTransactionPins() {
    return new TransactionPins(() -> nowMillis, () -> state, () -> reports, ownTransactions);
  }

  private void restartLeader() throws IOException {
    byte[] manifest = Json.MAPPER.writeValueAsBytes(state.toManifest());
    state =
        new LakeState(
            lake.config(), lake.catalog(), Json.MAPPER.readValue(manifest, Manifest.class));
    reports = List.of();
    pins = createTransactionPins();
  }

  private void receiveReport(long servedId, OpenTransactions.Summary transactions) {
    var serve = new Peers.ServeProgress(new long[] {1}, servedId);
    Report report =
        new Report(
            PEER.incarnation(), 1, true, 0, false, serve, Peers.MergeProgress.NONE, transactions);
    reports = List.of(new Received(report, PEER.incarnation(), true, nowMillis));
    pins.recordReports();
  }

  private long[] listPinnedIdsAfter(long delayMillis) {
    nowMillis += delayMillis;
    applyCommand(new Command.Barrier());
    return state.getRetention().listHeldSnapshotIds();
  }

  private void commitUpTo(long snapshotId) {
    while (state.getLatest().id() < snapshotId) {
      applyCommand(new Command.Barrier());
    }
  }

  private Outcome applyCommand(Command command) {
    long id = state.getLatest().id() + 1;
    List<Proposal> proposals = new ArrayList<>();
    for (Command added :
        pins.listCommands(state.findOldestRetainedSnapshotId(nowMillis, Long.MAX_VALUE))) {
      proposals.add(new Proposal(++proposalCount, id - 1, added));
    }
    proposals.add(new Proposal(++proposalCount, id - 1, command));
    return state.apply(new LogEntry(id, nowMillis, nowMillis, proposals)).get(proposalCount);
  }

  private static Member createPeer(long incarnation) {
    return new Member("peer", incarnation, "local", 1, List.of(Member.Role.SERVE));
  }
}
