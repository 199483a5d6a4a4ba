package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.LogRules;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.runtime.Environment;
import io.snaproll.store.DirectoryStore;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commit times and daily tags under wrong clocks, in virtual time. The lake was created at 09:00 on
 * 1970-01-01 in its zone, keeps 3 daily tags, and has run for 3 days when a test starts.
 */
class CommitClockTest {
  private static final long SECOND = 1_000;
  private static final long HOUR = 3_600 * SECOND;
  private static final long DAY = 24 * HOUR;
  private static final List<String> INITIAL_TAGS =
      List.of("daily-1970-01-01=14", "daily-1970-01-02=38", "daily-1970-01-03=62");

  private final NavigableMap<Long, Long> trueTimesBySnapshotId = new TreeMap<>();
  private List<Long> peerErrorsMillis = List.of();
  private OptionalLong storeErrorMillis = OptionalLong.empty();
  private long trueTimeMillis;
  private long errorMillis;
  private long nextProposalId;
  private Lake lake;
  private LakeState state;
  private CommitClock clock;

  @BeforeEach
  void runThreeDays(@TempDir Path directory) throws IOException {
    lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
    state = new CommitLog(lake).loadLatestState();
    restartNode(0, 0);
    commitEntries(72, HOUR);
    assertThat(listTags()).isEqualTo(INITIAL_TAGS);
  }

  @Test
  void tagsTheLastMillisecondOfADayAndKeepsTheNewestTags() throws IOException {
    commitEntries(1, 15 * HOUR - 1);
    commitEntries(1, 1);

    assertThat(listTags())
        .containsExactly("daily-1970-01-02=38", "daily-1970-01-03=62", "daily-1970-01-04=73");
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * DAY, 30 * DAY, 10 * SECOND, -10 * SECOND, -2 * DAY, -9_000 * DAY})
  void singleNodeIgnoresAShortStep(long stepMillis) throws IOException {
    errorMillis = stepMillis;
    commitEntries(50, SECOND);
    errorMillis = 0;
    commitEntries(100, SECOND);

    assertTrueTimes();
    assertThat(state.getCommitTimes().shifts()).isEmpty();
    assertThat(listTags()).isEqualTo(INITIAL_TAGS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void oneWrongClockOfSeveralNeverCounts(int peerCount) throws IOException {
    Random random = new Random(peerCount);
    for (int round = 0; round < 24; round++) {
      List<Long> errors = new ArrayList<>(Collections.nCopies(peerCount, 0L));
      errors.add(random.nextInt(peerCount + 1), random.nextLong(-30 * DAY, 30 * DAY));
      peerErrorsMillis = errors.subList(1, errors.size());
      restartNode(0, random.nextBoolean() ? errors.getFirst() : 0);
      errorMillis = errors.getFirst();
      commitEntries(3, HOUR);
    }

    assertTrueTimes();
    assertThat(state.getCommitTimes().shifts()).isEmpty();
    assertThat(listTags())
        .containsExactly("daily-1970-01-04=86", "daily-1970-01-05=110", "daily-1970-01-06=134");
  }

  @ParameterizedTest
  @ValueSource(longs = {-20 * HOUR, 10 * SECOND - DAY, 20 * HOUR})
  void storeDecidesBetweenTwoClocksAfterADowntime(long wrongClockMillis) throws IOException {
    storeErrorMillis = OptionalLong.of(0);
    peerErrorsMillis = List.of(wrongClockMillis);
    restartNode(DAY, 0);
    commitEntries(3, HOUR);
    peerErrorsMillis = List.of(0L);
    restartNode(DAY, wrongClockMillis);
    commitEntries(3, HOUR);

    assertTrueTimes();
  }

  /** The nodes read the same times as after a step of a peer that hosts the store. */
  @Test
  @ExpectedFailure("the commit time")
  void storeOverrulesAClockThatResumesAtTheLastEntry() throws IOException {
    storeErrorMillis = OptionalLong.of(0);
    peerErrorsMillis = List.of(0L);
    restartNode(DAY, -DAY);
    commitEntries(1, SECOND);

    assertThat(state.getLatest().commitTimeMillis())
        .as("the commit time")
        .isEqualTo(trueTimeMillis);
  }

  @Test
  void stepOfAPeerThatHostsTheStoreHasNoEffect() throws IOException {
    storeErrorMillis = OptionalLong.of(0);
    restartNode(SECOND, 0);
    storeErrorMillis = OptionalLong.of(2 * DAY);
    peerErrorsMillis = List.of(2 * DAY);
    commitEntries(3, HOUR);

    assertTrueTimes();
  }

  @Test
  void suspendedNodeDoesNotConfirmItsClockWithAnOldReadingOfTheStore() throws IOException {
    // After a suspend, the first reading is as far behind as the node's own clock.
    storeErrorMillis = OptionalLong.of(-40 * SECOND);
    peerErrorsMillis = List.of(0L);
    restartNode(0, -40 * SECOND);
    commitEntries(3, HOUR);
    storeErrorMillis = OptionalLong.of(0);
    commitEntries(3, HOUR);

    assertTrueTimes();
  }

  /** The nodes read the same times as after a downtime of 4 hours with one clock ahead. */
  @Test
  @ExpectedFailure("the commit time")
  void twoNodesWithoutAStoreClockIgnoreOneThatIsBehindAfterADowntime() throws IOException {
    peerErrorsMillis = List.of(-20 * HOUR);
    restartNode(DAY, 0);
    commitEntries(1, SECOND);

    assertThat(state.getLatest().commitTimeMillis())
        .as("the commit time")
        .isEqualTo(trueTimeMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY, 2 * DAY, 30 * DAY, 9_000 * DAY})
  void correctsASingleNodeThatStartedAhead(long startErrorMillis) throws IOException {
    restartNode(10 * SECOND, startErrorMillis);
    commitEntries(5, SECOND);
    errorMillis = 0;
    commitEntries(1, SECOND);

    assertTrueTimes();
    assertThat(listTags())
        .containsAll(INITIAL_TAGS)
        .endsWith("withdrawn-1970-01-04-72=72")
        .hasSize(4);
    commitEntries(1, DAY);
    assertThat(listTags()).contains("daily-1970-01-04=78");
  }

  @Test
  void correctsALongStepAndTagsTheMidnightDuringIt() throws IOException {
    commitEntries(1, 15 * HOUR - 100 * SECOND);
    errorMillis = 2 * DAY + HOUR;
    commitEntries(110, SECOND);
    errorMillis = 0;
    commitEntries(1, SECOND);

    assertTrueTimes();
    assertThat(listTags()).endsWith("daily-1970-01-04=172", "withdrawn-1970-01-04-133=133");
    assertThat(state.findTag("daily-1970-01-04").commitTimeMillis())
        .isEqualTo(trueTimesBySnapshotId.get(172L));
  }

  @ParameterizedTest
  @ValueSource(longs = {-2 * DAY, -9_000 * DAY})
  void singleNodeThatStartedBehindContinuesTheLog(long startErrorMillis) throws IOException {
    restartNode(0, startErrorMillis);
    commitEntries(24, HOUR);
    errorMillis = 0;
    commitEntries(1, SECOND);

    assertTrueTimes();
    assertThat(listTags()).endsWith("daily-1970-01-04=86").hasSize(3);
  }

  @Test
  void followsClocksThatContradictTheLogForAsLongAsTheDifference() throws IOException {
    restartNode(0, -3 * HOUR);
    commitEntries(3, HOUR);
    assertTrueTimes();

    commitEntries(1, HOUR);
    assertThat(state.getLatest().commitTimeMillis()).isEqualTo(trueTimeMillis - 3 * HOUR);
  }

  @Test
  void twoNodesOutvoteTheClockOfInit(@TempDir Path directory) throws IOException {
    lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
    state = new CommitLog(lake).loadLatestState();
    trueTimeMillis = -30 * DAY;
    trueTimesBySnapshotId.clear();
    peerErrorsMillis = List.of(0L);
    restartNode(0, 0);
    commitEntries(2, SECOND);

    assertTrueTimes();
  }

  @Test
  void tagsTheDaysOfADowntimeAndKeepsThemDuringAShortStepBack() throws IOException {
    restartNode(3 * DAY, 0);
    commitEntries(1, SECOND);
    errorMillis = -2 * DAY;
    commitEntries(12, SECOND);
    errorMillis = 0;
    commitEntries(1, SECOND);

    assertTrueTimes();
    assertThat(listTags())
        .containsAll(INITIAL_TAGS)
        .endsWith("daily-1970-01-04=72", "daily-1970-01-05=72", "daily-1970-01-06=72");
    commitEntries(3, DAY);
    assertThat(listTags()).hasSize(3);
  }

  @Test
  void keepsTheTagsOfADowntimeThatEndedWithAClockAhead() throws IOException {
    restartNode(2 * DAY, 2 * DAY);
    commitEntries(5, SECOND);
    errorMillis = 0;
    commitEntries(61, SECOND);

    assertTrueTimes();
    assertThat(listTags())
        .endsWith("daily-1970-01-04=72", "daily-1970-01-05=72", "withdrawn-1970-01-06-72=72");
  }

  @Test
  void tagsADayAlthoughOtherTagsHaveReachedTheLimit() throws IOException {
    List<Proposal> proposals = new ArrayList<>();
    for (int index = 0; index < LogRules.CURRENT.maxHoldCount(); index++) {
      proposals.add(new Proposal(nextProposalId++, 0, new Command.CreateTag("t" + index, null)));
    }
    state.apply(clock.createEmptyEntry().withProposals(proposals));
    assertThat(listTags()).hasSize(LogRules.CURRENT.maxHoldCount());

    commitEntries(1, DAY);

    assertThat(state.findTag("daily-1970-01-04")).isNotNull();
  }

  /**
   * Without a store's clock, its inputs equal those of a node with the right clock after two days
   * of downtime.
   */
  @Test
  @ExpectedFailure("the tags of days that have ended")
  void singleNodeThatStartsAheadTagsNoFutureDay() throws IOException {
    restartNode(10 * SECOND, 2 * DAY);
    commitEntries(5, SECOND);

    assertThat(listTags()).as("the tags of days that have ended").isEqualTo(INITIAL_TAGS);
  }

  private void restartNode(long downtimeMillis, long startErrorMillis) throws IOException {
    CommitLog log = new CommitLog(lake);
    log.writeManifest(state.toManifest());
    state = log.loadManifestState();
    trueTimeMillis += downtimeMillis;
    errorMillis = startErrorMillis;
    long logOffsetMillis = state.getLatest().logTimeMillis() - trueTimeMillis;
    Environment clocks =
        Reflection.newProxy(
            Environment.class,
            (_, method, _) ->
                trueTimeMillis + (method.getName().equals("currentTimeMillis") ? errorMillis : 0));
    clock =
        new CommitClock(
            clocks,
            () -> state,
            millis -> millis + logOffsetMillis,
            millis ->
                new ArrayList<>(peerErrorsMillis.stream().map(error -> millis + error).toList()),
            millis -> storeErrorMillis.stream().map(error -> millis + error).findAny());
  }

  private void commitEntries(int entryCount, long intervalMillis) throws IOException {
    for (int index = 0; index < entryCount; index++) {
      trueTimeMillis += intervalMillis;
      LogEntry entry = clock.createEmptyEntry();
      List<Command> commands = new ArrayList<>(new DailyTags(lake).listCommands(state, entry));
      commands.addFirst(new Command.SetRules(LogRules.CURRENT));
      state.apply(
          entry.withProposals(
              commands.stream()
                  .map(command -> new Proposal(nextProposalId++, 0, command))
                  .toList()));
      trueTimesBySnapshotId.put(entry.snapshotId(), trueTimeMillis);
    }
  }

  private void assertTrueTimes() throws IOException {
    for (long snapshotId : trueTimesBySnapshotId.keySet()) {
      long timeMillis = trueTimesBySnapshotId.get(snapshotId);
      assertThat(SnapshotTimeline.findAsOf(lake, state, timeMillis))
          .isEqualTo(new SnapshotTimeline.Commit(snapshotId, timeMillis));
    }
  }

  private List<String> listTags() {
    return state.getRetention().tags().stream()
        .map(tag -> tag.name() + "=" + tag.snapshotId())
        .toList();
  }
}
