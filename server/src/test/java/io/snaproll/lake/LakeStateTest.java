package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.tuple;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Principal;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.Json;
import io.snaproll.lake.Command.CommitEvents;
import io.snaproll.lake.Command.KeyedRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LakeStateTest {
  private static final LakeConfig CONFIG = LakeConfigs.create(LakeConfig.ALL_REPLICAS);
  private static final long RETENTION_MILLIS = CONFIG.snapshotRetentionMillis();

  private final SchemaCatalog catalog = new SchemaCatalog(CONFIG.schema().compile());
  private LakeState state = new LakeState(CONFIG, catalog, Manifest.createInitial(CONFIG));
  private long logTimeMillis;
  private long nextProposalId;

  @Test
  void commitsAnIdempotencyKeyOnceAndRefusesOtherContent() {
    assertThat(commit(7, 100)).containsExactly(1);
    logTimeMillis += Duration.ofMinutes(15).toMillis();
    reloadFromManifest();

    assertThat(commit(7, 100)).containsExactly(1);
    assertThat(commit(7, 101)).containsExactly(Outcome.EventsCommitted.KEY_CONFLICT);
    assertThat(state.getLatest().files()).isEmpty();
  }

  @Test
  void excludesARetriedRequestThatSharesAFileWithANewOne() {
    commit(7, 100);
    Outcome outcome =
        apply(
            new CommitEvents(
                List.of(createFile()),
                3,
                List.of(new KeyedRequest(0, 8, 0, 1), new KeyedRequest(2, 7, 0, 100))));

    assertThat(((Outcome.EventsCommitted) outcome).snapshotIds()).containsExactly(2, 2, 1);
    assertThat(state.getLatest().files().getFirst().rejectedRequestIndexes()).containsExactly(2);
  }

  @Test
  void appliesAResubmittedProposalOnce() {
    Proposal proposal = new Proposal(99, 0, new CommitEvents(List.of(createFile()), 1, List.of()));
    assertThat(append(List.of(proposal, proposal))).hasSize(1);
    reloadFromManifest();

    assertThat(append(List.of(proposal))).isEmpty();
    assertThat(state.getLatest().totalRowCount()).isEqualTo(createFile().rowCount());
  }

  @Test
  void mergesOnlyWholePacksOfTheLevelBelow() {
    for (int firstId = 1; firstId <= 5; firstId += 2) {
      append(List.of());
      append(List.of());
      apply(new Command.AddPack(createPack(0, firstId, firstId + 1)));
    }
    Pack merged = createPack(1, 1, 4);
    for (Pack invalid :
        List.of(
            createPack(1, 2, 4), createPack(1, 1, 3), createPack(2, 1, 4), createPack(1, 7, 8))) {
      assertThat(apply(new Command.MergePacks(invalid))).isInstanceOf(Outcome.Refused.class);
    }
    assertThat(apply(new Command.MergePacks(merged))).isInstanceOf(Outcome.Applied.class);
    reloadFromManifest();

    assertThat(apply(new Command.MergePacks(merged))).isInstanceOf(Outcome.Refused.class);
    assertThat(state.listPacks()).containsExactly(merged, createPack(0, 5, 6));
    assertThat(state.getDataReferences().replacedFiles())
        .extracting(
            ReplacedFiles::directory,
            ReplacedFiles::minBaseSnapshotId,
            ReplacedFiles::maxBaseSnapshotId)
        .containsExactly(tuple("data/_index/0/", 2L, 2L), tuple("data/_index/0/", 4L, 4L));
  }

  @Test
  void pinKeepsOnlyTheMergedPacksThatStartAtOrBeforeItsSnapshot() {
    for (int firstId = 1; firstId <= 5; firstId += 2) {
      append(List.of());
      append(List.of());
      apply(new Command.AddPack(createPack(0, firstId, firstId + 1)));
    }
    apply(
        new Command.CreatePin(
            "pin", 3L, Duration.ofDays(7).toMillis(), Caller.LOCAL.getPrincipal()));
    apply(new Command.MergePacks(createPack(1, 1, 6)));
    logTimeMillis += Duration.ofDays(1).toMillis();
    apply(new Command.RaiseOrphanBoundary(state.getLatest().id()));

    assertThat(state.getDataReferences().replacedFiles())
        .extracting(ReplacedFiles::firstSnapshotId)
        .containsExactly(1L, 3L);
  }

  @Test
  void keepsTheLastVerificationAndCountsMismatches() {
    apply(new Command.RecordVerification(0, 3));
    reloadFromManifest();
    apply(new Command.RecordVerification(1, 0));
    long reportTimeMillis = state.getLatest().commitTimeMillis();
    assertThat(apply(new Command.RecordVerification(3, 5))).isInstanceOf(Outcome.Refused.class);
    reloadFromManifest();

    assertThat(state.getLastVerification()).isEqualTo(new Verification(1, 0, reportTimeMillis, 1));
  }

  @Test
  void refusesAFileFromBeforeTheOrphanBoundary() {
    append(List.of());
    apply(new Command.RaiseOrphanBoundary(1));
    Proposal late = new Proposal(99, 0, new CommitEvents(List.of(createFile()), 1, List.of()));

    assertThat(append(List.of(late)).get(99L)).isInstanceOf(Outcome.Refused.class);
    assertThat(state.getLatest().files()).isEmpty();
  }

  @Test
  void retainsASnapshotForTheRetentionAfterItsSuccessor() {
    append(List.of());
    logTimeMillis = 10 * RETENTION_MILLIS;
    append(List.of());
    logTimeMillis += state.getMaxAppendDelayMillis() + RETENTION_MILLIS - 1;
    append(List.of());
    assertThat(state.findQueryableCommitTime(1)).isPresent();

    logTimeMillis++;
    append(List.of());
    assertThat(state.findQueryableCommitTime(1)).isEmpty();
    assertThat(apply(new Command.CreatePin("late", 1L, 1_000, Caller.LOCAL.getPrincipal())))
        .isEqualTo(new Outcome.Refused(ErrorCode.SNAPSHOT_EXPIRED, state.describeExpiry(1)));
  }

  @Test
  void lateAttemptOfAPinKeepsItsRenewal() {
    apply(new Command.SetRules(LogRules.CURRENT));
    var creation = new Command.CreatePin("pin", null, 1_000, Caller.LOCAL.getPrincipal());
    apply(creation);
    apply(new Command.RenewPin("pin", 60_000, Caller.LOCAL.getPrincipal()));

    apply(creation);

    logTimeMillis += 59_000;
    append(List.of());
    assertThat(state.getRetention().pins()).extracting(Hold::snapshotId).containsExactly(1L);
  }

  @Test
  void wallClockJumpExpiresNothing() {
    append(List.of());
    apply(new Command.CreatePin("pin", 1L, 1_000, Caller.LOCAL.getPrincipal()));
    state.apply(new LogEntry(3, Duration.ofDays(365).toMillis(), logTimeMillis + 1, List.of()));

    assertThat(state.getRetention().oldestSnapshotId()).isZero();
    assertThat(state.getRetention().pins()).hasSize(1);
  }

  @Test
  void pinHoldsUntilItsRenewedTtlAndTagHoldsForever() {
    append(List.of());
    apply(new Command.CreatePin("pin", 1L, 2 * RETENTION_MILLIS, Caller.LOCAL.getPrincipal()));
    apply(new Command.CreateTag("close", 2L));
    logTimeMillis += 2 * RETENTION_MILLIS - 1;
    apply(new Command.RenewPin("pin", RETENTION_MILLIS, Caller.LOCAL.getPrincipal()));
    logTimeMillis += RETENTION_MILLIS - 1;
    append(List.of());
    reloadFromManifest();
    assertThat(state.getRetention().listHeldSnapshotIds()).containsExactly(1, 2);

    logTimeMillis++;
    assertThat(apply(new Command.RenewPin("pin", 1, Caller.LOCAL.getPrincipal())))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(state.findQueryableCommitTime(1)).isEmpty();
    assertThat(state.findQueryableCommitTime(2)).isPresent();
  }

  @Test
  void tagNeverMoves() {
    append(List.of());
    assertThat(((Outcome.Held) apply(new Command.CreateTag("close", 1L))).created()).isTrue();
    assertThat(((Outcome.Held) apply(new Command.CreateTag("close", 1L))).created()).isFalse();
    assertThat(((Outcome.Refused) apply(new Command.CreateTag("close", 2L))).code())
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void limitsThePinsOfEachPrincipal() {
    Principal seller = new Principal(AccessRole.SELLER, "seller_id=1");
    for (int i = 0; i < 4; i++) {
      assertThat(apply(new Command.CreatePin("pin" + i, null, 1_000, seller)))
          .isInstanceOf(Outcome.Held.class);
    }
    reloadFromManifest();

    assertThat(apply(new Command.CreatePin("excess", null, 1_000, seller)))
        .isEqualTo(
            new Outcome.Refused(
                ErrorCode.OVERLOADED, "seller/seller_id=1 has its limit of 4 pins; delete one"));
    assertThat(apply(new Command.RenewPin("pin0", 1_000, seller))).isInstanceOf(Outcome.Held.class);
    apply(new Command.DeletePin("pin0", seller));
    assertThat(apply(new Command.CreatePin("next", null, 1_000, seller)))
        .isInstanceOf(Outcome.Held.class);
  }

  @Test
  void limitsThePinnedSnapshotsOfEachRole() {
    for (int i = 0; i < 100; i++) {
      apply(
          new Command.CreatePin(
              "pin" + i, null, 1_000, new Principal(AccessRole.SELLER, "id=" + i)));
    }
    assertThat(state.getRetention().listHeldSnapshotIds()).hasSize(64);

    Principal seller = new Principal(AccessRole.SELLER, "id=100");
    Principal analyst = new Principal(AccessRole.ANALYST, "audit");
    assertThat(apply(new Command.CreatePin("shared", 5L, 1_000, seller)))
        .isInstanceOf(Outcome.Held.class);
    assertThat(apply(new Command.CreatePin("audit", null, 1_000, analyst)))
        .isInstanceOf(Outcome.Held.class);
  }

  @Test
  void commitsOnlyIfEveryCursorIsAtItsExpectedPosition() {
    assertThat(moveCursors(new CursorUpdate("a", null, "1"))).isTrue();
    logTimeMillis += Duration.ofDays(30).toMillis();
    reloadFromManifest();

    assertThat(moveCursors(new CursorUpdate("a", null, "1"))).isFalse();
    assertThat(moveCursors(new CursorUpdate("b", null, "1"), new CursorUpdate("a", "2", "3")))
        .isFalse();
    assertThat(state.findCursorPosition("b")).isNull();
    assertThat(moveCursors(new CursorUpdate("b", null, "1"), new CursorUpdate("a", "1", "2")))
        .isTrue();
    assertThat(state.getLatest().totalRowCount()).isEqualTo(2 * createFile().rowCount());
  }

  @Test
  void forgetsOnlyTheLeastRecentlyMovedLoad() {
    moveCursors(new CursorUpdate("other", null, "1"));
    for (int i = 0; i < LogRules.INITIAL.maxLoadCursorCount(); i++) {
      moveCursors(new CursorUpdate("load/" + i, null, "1"));
    }
    moveCursors(new CursorUpdate("load/0", "1", "2"));
    reloadFromManifest();
    moveCursors(new CursorUpdate("load/new", null, "1"));

    assertThat(state.toManifest().cursors())
        .containsKeys("other", "load/0", "load/2", "load/new")
        .doesNotContainKey("load/1");
  }

  @Test
  void refusesAGap() {
    assertThatIllegalStateException()
        .isThrownBy(() -> state.apply(new LogEntry(2, 0, 0, List.of())));
  }

  private long[] commit(long keyDigest, long bodyDigest) {
    KeyedRequest request = new KeyedRequest(0, keyDigest, 0, bodyDigest);
    Outcome outcome = apply(new CommitEvents(List.of(createFile()), 1, List.of(request)));
    return ((Outcome.EventsCommitted) outcome).snapshotIds();
  }

  private boolean moveCursors(CursorUpdate... updates) {
    return apply(new CommitEvents(List.of(createFile()), 1, List.of(), List.of(updates), 0))
        instanceof Outcome.EventsCommitted;
  }

  private Outcome apply(Command command) {
    long id = nextProposalId++;
    return append(List.of(new Proposal(id, state.getLatest().id(), command))).get(id);
  }

  private Map<Long, Outcome> append(List<Proposal> proposals) {
    return state.apply(
        new LogEntry(state.getLatest().id() + 1, logTimeMillis, logTimeMillis, proposals));
  }

  private void reloadFromManifest() {
    byte[] json = Json.MAPPER.writeValueAsBytes(state.toManifest());
    state = new LakeState(CONFIG, catalog, Json.MAPPER.readValue(json, Manifest.class));
  }

  private static Pack createPack(int level, long firstId, long lastId) {
    String indexKey = "data/_index/" + level + "/" + SnapshotKeys.format(lastId);
    return new Pack(level, firstId, lastId, 0, 0, indexKey, List.of());
  }

  private static EventFile createFile() {
    return new EventFile(0, "data/file", 10, 100, 0, 1);
  }
}
