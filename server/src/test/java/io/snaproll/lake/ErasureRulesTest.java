package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import io.snaproll.common.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure beside past tags, pins and its own repetition. */
class ErasureRulesTest {
  private static final LakeConfig CONFIG = LakeConfigs.create(LakeConfig.ALL_REPLICAS);
  private static final Command START_ERASURE =
      new Command.StartErasure(new Erasure(0, List.of(2), List.of(List.of("1"))), 0);
  private static final Command CREATE_PAST_TAG = new Command.CreatePastTag("close", 1, 0);

  private LakeState state =
      new LakeState(
          CONFIG, new SchemaCatalog(CONFIG.schema().compile()), Manifest.createInitial(CONFIG));
  private long logTimeMillis;

  @Test
  void refusesAnErasureThatWasCheckedBeforeAPastTag() {
    long baseId = expireFirstSnapshots(LogRules.CURRENT);
    createRebuiltTag();

    assertUnavailable(apply(baseId, START_ERASURE));
    assertThat(apply(START_ERASURE)).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void replaysThatErasureUnchangedBelowLevel3() {
    long baseId = expireFirstSnapshots(LogRules.INITIAL);
    createRebuiltTag();

    assertThat(apply(baseId, START_ERASURE)).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void acceptsAnErasureAfterATagOfARetainedSnapshot() {
    long baseId = expireFirstSnapshots(LogRules.CURRENT);
    apply(new Command.CreateTag("newest", null));

    assertThat(apply(baseId, START_ERASURE)).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void refusesAPastTagThatWasCheckedBeforeAnErasure() {
    long baseId = expireFirstSnapshots(LogRules.CURRENT);
    apply(START_ERASURE);
    apply(new Command.ReportErasedBuckets(1, CONFIG.bucketCount()));
    long cutoffId = state.getLatest().id();
    Pack pack = createPack(cutoffId, "a");
    apply(new Command.AddPack(pack));
    apply(
        new Command.RewritePack(
            1, pack.indexKey(), createPack(cutoffId, "b"), List.of(), cutoffId));
    assertThat(state.getErasures().rewritesData()).isFalse();

    assertUnavailable(apply(baseId, CREATE_PAST_TAG));
    assertThat(apply(CREATE_PAST_TAG)).isInstanceOf(Outcome.Held.class);
  }

  @Test
  void takesAnEqualErasureForARetryOnlyBeforeTheCutoff() {
    apply(new Command.SetRules(LogRules.CURRENT));
    apply(START_ERASURE);
    assertThat(apply(START_ERASURE)).isInstanceOf(Outcome.Applied.class);

    apply(new Command.ReportErasedBuckets(1, CONFIG.bucketCount()));

    assertThat(apply(START_ERASURE))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.CONFLICT));
  }

  @Test
  void takesAnEqualErasureForNoRetryAfterAnEventOfItsTable() {
    apply(new Command.SetRules(LogRules.CURRENT));
    apply(START_ERASURE);
    commitEvent(1);
    assertThat(apply(START_ERASURE)).isInstanceOf(Outcome.Applied.class);

    commitEvent(0);

    assertThat(apply(START_ERASURE))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.CONFLICT));
  }

  @Test
  void erasureBelowLevel5HasNoSnapshotLimitAfterTheUpgrade() {
    apply(new Command.SetRules(LogRules.CURRENT.withFeatureLevel(4)));
    apply(START_ERASURE);
    apply(new Command.SetRules(LogRules.CURRENT));
    commitEvent(0);

    assertThat(apply(START_ERASURE)).isInstanceOf(Outcome.Applied.class);
    assertThat(state.getErasures().last().maxSnapshotId()).isNull();
  }

  @Test
  void waitsOnlyForThePinsOfFileReadersAndListsThem() {
    apply(new Command.SetRules(LogRules.CURRENT));
    Principal analyst = new Principal(AccessRole.ANALYST, "a");
    apply(new Command.CreatePin("report", null, 600_000, analyst));
    apply(new Command.CreatePin(Hold.SQL_PIN_PREFIX + 1, null, 600_000, analyst));
    apply(new Command.CreatePin("tiles", null, 600_000, new Principal(AccessRole.SELLER, "s")));
    apply(START_ERASURE);
    apply(new Command.ReportErasedBuckets(1, CONFIG.bucketCount()));
    long cutoffId = state.getLatest().id();
    Pack pack = createPack(cutoffId, "a");
    apply(new Command.AddPack(pack));
    apply(
        new Command.RewritePack(
            1, pack.indexKey(), createPack(cutoffId, "b"), pack.listKeys(), cutoffId));
    apply(new Command.Barrier());
    apply(new Command.RaiseOrphanBoundary(state.getLatest().id()));
    assertThat(state.listPinsBlockingErasure()).containsExactly("report");

    apply(new Command.DeletePin("report", analyst));
    apply(new Command.RaiseOrphanBoundary(state.getLatest().id()));

    assertThat(state.getDataReferences().replacedFiles()).isEmpty();
  }

  @Test
  void startsAQueuedPartWithTheLastRewriteEvenAfterALongOutage() throws IOException {
    apply(new Command.SetRules(LogRules.CURRENT));
    ErasurePart unused = createPart(0, "unused");
    ErasurePart queued = createPart(0, "2");
    apply(new Command.StageErasurePart(unused));
    apply(new Command.StageErasurePart(queued));
    apply(createStart(queued));
    long requestId = state.getLatest().id();
    apply(new Command.StageErasurePart(queued));
    byte[] stored = FeatureLevel.encode("manifest", state.getFeatureLevel(), state.toManifest());
    state =
        new LakeState(
            CONFIG,
            new SchemaCatalog(CONFIG.schema().compile()),
            FeatureLevel.decode("manifest", "key", stored, Manifest.class));
    logTimeMillis += ErasureParts.STAGED_LIFETIME.toMillis();
    apply(new Command.StageErasurePart(unused));

    rewriteEvents();

    assertThat(state.getErasures().phase()).isEqualTo(Erasures.Phase.KEY_INDEX);
    assertThat(state.getErasures().last())
        .isEqualTo(new Erasure(0, List.of(2), List.of(List.of("2")), null, requestId));
    assertThat(state.countQueuedErasureParts()).isZero();
  }

  @Test
  void startsNothingIfAPartHasExpiredOrIsOfAnotherTable() {
    ErasurePart expired = createPart(0, "2");
    ErasurePart valid = createPart(0, "3");
    ErasurePart ofOtherTable = createPart(1, "3");
    apply(new Command.StageErasurePart(expired));
    logTimeMillis += ErasureParts.STAGED_LIFETIME.toMillis();
    apply(new Command.StageErasurePart(valid));
    apply(new Command.StageErasurePart(ofOtherTable));

    assertThat(apply(createStart(valid, expired))).isInstanceOf(Outcome.Refused.class);
    assertThat(apply(createStart(valid, ofOtherTable))).isInstanceOf(Outcome.Refused.class);

    assertThat(state.getErasures()).isEqualTo(Erasures.NONE);
    assertThat(state.countQueuedErasureParts()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void limitsTheCountAndTheSizeOfParts(int partBytes) {
    int maxCount = Math.min(ErasureParts.MAX_PART_COUNT, ErasureParts.MAX_TOTAL_BYTES / partBytes);
    for (int index = 0; index <= maxCount; index++) {
      ErasurePart part = new ErasurePart("part-" + index, 0, new byte[partBytes], 0);
      assertThat(apply(new Command.StageErasurePart(part)))
          .isInstanceOf(index < maxCount ? Outcome.Applied.class : Outcome.Refused.class);
    }
  }

  @Test
  void endsTheOnlyWriterOfItsTableAtLevel3() {
    apply(new Command.SetRules(new LogRules(3, 10, 10, 10, 10, 10, List.of())));
    EventFile file = new EventFile(0, "data/file", 1, 1, 0, 1);
    apply(
        new Command.CommitEvents(
            List.of(), 1, List.of(), List.of(new CursorUpdate("load/a", null, "0-x")), 0));
    apply(
        new Command.CommitEvents(
            List.of(file), 1, List.of(), List.of(new CursorUpdate("load/a", "0-x", "1")), 0));
    assertThat(state.toManifest().loadHistory().onlyWriters()).containsValue("load/a");

    apply(START_ERASURE);

    assertThat(state.toManifest().loadHistory().onlyWriters()).isEmpty();
  }

  private void commitEvent(int tableId) {
    EventFile file = new EventFile(tableId, "data/file-" + state.getLatest().id(), 1, 1, 0, 1);
    assertThat(apply(new Command.CommitEvents(List.of(file), 1, List.of(), List.of(), 0)))
        .isNotInstanceOf(Outcome.Refused.class);
  }

  private static ErasurePart createPart(int tableId, String key) {
    return ErasurePart.create(tableId, List.of(List.of(key)));
  }

  private static Command createStart(ErasurePart... parts) {
    return new Command.StartErasure(
        new Erasure(0, List.of(2), List.of(List.of("1"))),
        0,
        Stream.of(parts).map(ErasurePart::id).toList());
  }

  private void rewriteEvents() {
    apply(new Command.ReportErasedBuckets(1, CONFIG.bucketCount()));
    long cutoffId = state.getLatest().id();
    Pack pack = createPack(cutoffId, "a");
    apply(new Command.AddPack(pack));
    apply(new Command.RewritePack(1, pack.indexKey(), pack, List.of(), cutoffId));
  }

  private long expireFirstSnapshots(LogRules rules) {
    apply(new Command.SetRules(rules));
    apply(new Command.Barrier());
    logTimeMillis += 2 * CONFIG.snapshotRetentionMillis();
    apply(new Command.Barrier());
    assertThat(state.findQueryableCommitTime(1)).isEmpty();
    return state.getLatest().id();
  }

  private void createRebuiltTag() {
    apply(CREATE_PAST_TAG);
    apply(
        new Command.ReportRebuild(1, IntStream.range(0, CONFIG.shardCount()).boxed().toList(), 1));
    assertThat(state.getRebuilds().isEmpty()).isTrue();
  }

  private static Pack createPack(long lastId, String directory) {
    String indexKey = "data/_index/" + directory + "/" + SnapshotKeys.format(lastId);
    return new Pack(0, 1, lastId, 0, 0, indexKey, List.of());
  }

  private static void assertUnavailable(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  private Outcome apply(Command command) {
    return apply(state.getLatest().id(), command);
  }

  private Outcome apply(long baseSnapshotId, Command command) {
    long id = state.getLatest().id() + 1;
    List<Proposal> proposals = List.of(new Proposal(id, baseSnapshotId, command));
    return state.apply(new LogEntry(id, logTimeMillis, logTimeMillis, proposals)).get(id);
  }
}
