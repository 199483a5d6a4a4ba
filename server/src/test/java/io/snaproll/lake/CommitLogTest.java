package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.snaproll.common.CorruptDataException;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.StoredFormat;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitLogTest {
  private ObjectStore store;
  private CommitLog log;

  @BeforeEach
  void createLake(@TempDir Path directory) throws IOException {
    store = DirectoryStore.create(directory);
    log = new CommitLog(Lake.create(store, LakeConfigs.create(1)));
  }

  @Test
  void secondWriterOfAnEntryLoses() throws IOException {
    assertThat(log.tryAppend(createEntry(1, 10))).isTrue();
    assertThat(log.tryAppend(createEntry(1, 20))).isFalse();
    assertThat(log.read(1, 10)).isEqualTo(new CommitLog.Entries(List.of(createEntry(1, 10)), true));
  }

  /** So does a block-level clone that is younger than the store's last sentinel. */
  @Test
  @ExpectedFailure("the append after a lost entry")
  void appendFailsIfTheStoreLacksThePreviousEntry() throws IOException {
    assertThat(log.tryAppend(createEntry(1, 10))).isTrue();
    store.delete("log/" + SnapshotKeys.format(1));

    assertThat(log.tryAppend(createEntry(2, 20))).as("the append after a lost entry").isFalse();
  }

  @Test
  void pausedWriterCannotReuseAnExpiredSnapshotId() throws IOException {
    appendAndExpire();

    assertThat(store.get("log/" + SnapshotKeys.format(2))).isNull();
    assertThat(log.tryAppend(createEntry(2, 999))).isFalse();
    assertThat(log.read(2, 10)).isNull();
    assertThat(log.loadLatestState().findSnapshot(2).commitTimeMillis()).isEqualTo(2);
  }

  @Test
  void laggingReaderDoesNotTakeAnExpiredEntryForTheEnd() throws IOException {
    appendAndExpire();

    assertThat(log.read(1, 10)).isNull();
    assertThat(log.loadLatestState().getLatest().id()).isEqualTo(10);
  }

  @Test
  void skipsACorruptManifest() throws IOException {
    appendAndExpire();
    flipBit(store.list("manifests/").getLast());

    assertThat(log.loadManifestState().getLatest().id()).isEqualTo(8);
    assertThat(log.loadLatestState().getLatest().id()).isEqualTo(10);
  }

  @Test
  void neverReadsACorruptEntryAsData() throws IOException {
    log.tryAppend(createEntry(1, 10));
    flipBit(store.list("log/").getLast());

    assertThatExceptionOfType(CorruptDataException.class).isThrownBy(log::loadLatestState);
  }

  @Test
  void decidesByTheLimitsInTheLogAlsoAfterAManifest() throws IOException {
    LogRules rules = new LogRules(FeatureLevelRange.SUPPORTED.max(), 0, 0, 0, 0, 1, List.of());
    log.tryAppend(createCommandEntry(1, new Command.SetRules(rules)));
    log.tryAppend(createCommandEntry(2, new Command.CreateTag("first", null)));
    log.writeManifest(log.loadLatestState().toManifest());

    assertThat(
            log.loadManifestState()
                .apply(createCommandEntry(3, new Command.CreateTag("second", null))))
        .containsValue(
            new Outcome.Refused(ErrorCode.OVERLOADED, "the lake has its limit of 1 tags"));
  }

  @ParameterizedTest
  @CsvSource({
    "config,lake-config",
    "log/0000000000000001,log-entry",
    "manifests/0000000000000001,manifest"
  })
  void refusesAnObjectOfALaterFeatureLevel(String key, String formatName) throws IOException {
    int featureLevel = FeatureLevelRange.SUPPORTED.max() + 1;
    store.put(key, new StoredFormat(formatName, featureLevel).wrap(new byte[1]));

    assertThatExceptionOfType(UnsupportedFeatureLevelException.class)
        .isThrownBy(() -> new CommitLog(Lake.open(store)).loadLatestState())
        .withMessageContaining("feature_level=" + featureLevel);
  }

  @Test
  void appliesNothingOfAPushedEntryOfALaterFeatureLevel() throws IOException {
    LogRules rules = new LogRules(FeatureLevelRange.SUPPORTED.max() + 1, 1, 1, 1, 1, 1, List.of());
    List<Proposal> proposals =
        List.of(
            new Proposal(1, 0, new Command.SetRules(rules)),
            new Proposal(2, 0, new Command.CreateTag("tag", null)));
    LakeState state = log.loadLatestState();

    assertThatExceptionOfType(UnsupportedFeatureLevelException.class)
        .isThrownBy(() -> state.apply(new LogEntry(1, 0, 0, proposals)));
    assertThat(state.getLatest().id()).isZero();
    assertThat(state.findTag("tag")).isNull();
  }

  private static LogEntry createCommandEntry(long snapshotId, Command command) {
    return new LogEntry(snapshotId, 0, 0, List.of(new Proposal(snapshotId, 0, command)));
  }

  private void appendAndExpire() throws IOException {
    for (int snapshotId = 1; snapshotId <= 10; snapshotId++) {
      assertThat(log.tryAppend(createEntry(snapshotId, snapshotId))).isTrue();
      if (snapshotId % 2 == 0) {
        log.writeManifest(log.loadLatestState().toManifest());
      }
    }
    for (String key : log.raiseBoundary()) {
      store.delete(key);
    }
  }

  private void flipBit(String key) throws IOException {
    byte[] content = store.get(key);
    content[content.length / 2] ^= 1;
    store.put(key, content);
  }

  private static LogEntry createEntry(long snapshotId, long timeMillis) {
    return new LogEntry(snapshotId, timeMillis, timeMillis, List.of());
  }
}
