package io.snaproll.lake;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Command.CommitEvents;
import io.snaproll.lake.Command.KeyedRequest;
import io.snaproll.runtime.SmallHeapJvm;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import io.snaproll.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fills a state in a JVM with a small heap, stores it as a manifest and loads it again. */
class StateHeapTest {
  private static final long RETENTION_MILLIS = Duration.ofDays(1).toMillis();
  private static final int KEYS_PER_COMMIT = 1_000;
  private static final EventFile FILE =
      new EventFile(0, "data/t/small/" + SnapshotKeys.format(0), 1, 1, 0, 2);

  @TempDir private Path directory;

  @Test
  void holdsTheLimitOfIdempotencyKeys() throws Exception {
    SmallHeapJvm.assertSucceeds(224, ManyKeys.class, directory);
  }

  @Test
  void retainsADayOfCommits() throws Exception {
    SmallHeapJvm.assertSucceeds(56, ManyCommits.class, directory);
  }

  @Test
  void freesReplacedViews() throws Exception {
    SmallHeapJvm.assertSucceeds(96, ReplacedViews.class, directory);
  }

  /** Only a lake of an earlier release can have so much DDL in its current views. */
  @Test
  void holdsManyViewsWithLongListsOfIntegers() throws Exception {
    SmallHeapJvm.assertSucceeds(96, KeptViews.class, directory);
  }

  @Test
  void detectsDamageInEachPartOfALargeManifest() throws IOException {
    Log log = new Log(directory);
    IntStream.range(0, 250).forEach(i -> log.append(createKeyedCommit(i)));
    log.commitLog.startAt(log.state.toManifest());
    String key = log.lake.store().list("manifests/").getFirst();
    byte[] object = requireNonNull(log.lake.store().get(key));
    assertThat(object.length).isGreaterThan(8 << 20);

    for (int offset : new int[] {3, 18, 5 << 20, object.length - 10, object.length - 1}) {
      byte[] damaged = object.clone();
      damaged[offset] ^= 4;
      log.lake.store().put(key, damaged);
      assertThatThrownBy(log.commitLog::loadManifestState).isInstanceOf(CorruptDataException.class);
    }
  }

  private static CommitEvents createKeyedCommit(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return new CommitEvents(
        List.of(),
        KEYS_PER_COMMIT,
        IntStream.range(0, KEYS_PER_COMMIT)
            .mapToObj(
                i -> new KeyedRequest(i, random.nextLong(), random.nextLong(), random.nextLong()))
            .toList());
  }

  private static String formatListView(String name, String firstItem) {
    return "CREATE MATERIALIZED VIEW %s AS SELECT id, COUNT(*) AS n FROM t WHERE id IN (%s, %s) GROUP BY 1"
        .formatted(
            name,
            firstItem,
            IntStream.range(0, 38_000).mapToObj(Integer::toString).collect(joining(",")));
  }

  private static final class Log {
    final Lake lake;
    final CommitLog commitLog;
    LakeState state;
    long timeMillis;

    Log(Path directory) throws IOException {
      SchemaDefinition schema = LakeConfigs.create(1).schema();
      lake =
          Lake.create(
              DirectoryStore.create(directory),
              new LakeConfig("lake", 0, schema, 1, 1, 1, RETENTION_MILLIS, 0, "UTC", 3));
      commitLog = new CommitLog(lake);
      state = commitLog.loadLatestState();
      append(new Command.SetRules(LogRules.CURRENT));
    }

    @CanIgnoreReturnValue
    Outcome append(Command command) {
      long id = state.getLatest().id() + 1;
      LogEntry entry =
          new LogEntry(id, timeMillis, timeMillis, List.of(new Proposal(id, id - 1, command)));
      return requireNonNull(state.apply(entry).get(id));
    }

    void changeSchema(String ddl) {
      append(Command.ChangeSchema.create(lake.schema(), new SchemaDefinition(ddl, Map.of()), 1));
    }

    void reload() throws IOException {
      commitLog.writeManifest(state.toManifest());
      state = new LakeState(lake.config(), lake.catalog(), Manifest.createInitial(lake.config()));
      state = commitLog.loadManifestState();
    }
  }

  static final class ManyKeys {
    private ManyKeys() {}

    public static void main(String[] arguments) throws IOException {
      Log log = new Log(Path.of(arguments[0]));
      int commitCount = LogRules.CURRENT.maxIdempotencyKeyCount() / KEYS_PER_COMMIT;
      for (int i = 0; i < commitCount; i++) {
        assertThat(log.append(createKeyedCommit(i))).isInstanceOf(Outcome.EventsCommitted.class);
      }
      log.reload();

      assertThat(log.append(createKeyedCommit(-1))).isInstanceOf(Outcome.Refused.class);
      for (int i = 0; i < commitCount; i += 37) {
        assertThat(((Outcome.EventsCommitted) log.append(createKeyedCommit(i))).snapshotIds())
            .containsOnly(i + 2L);
      }
      log.timeMillis = LogRules.CURRENT.idempotencyKeyLifetimeMillis() + 1;
      assertThat(((Outcome.EventsCommitted) log.append(createKeyedCommit(7))).snapshotIds())
          .containsOnly(log.state.getLatest().id());
    }
  }

  /** Snapshot N has the time N * INTERVAL_MILLIS. */
  static final class ManyCommits {
    private static final long INTERVAL_MILLIS = 100;
    private static final long COMMIT_COUNT = 1_000_000;
    private static final int PACK_INTERVAL = 5_000;

    private ManyCommits() {}

    public static void main(String[] arguments) throws IOException {
      Log log = new Log(Path.of(arguments[0]));
      for (long id = 2; id <= COMMIT_COUNT; id++) {
        log.timeMillis = id * INTERVAL_MILLIS;
        long firstId = log.state.getPackedSnapshotId() + 1;
        log.append(
            switch ((int) (id % PACK_INTERVAL)) {
              case 0 -> new Command.AddPack(new Pack(0, firstId, id - 1, 0, 0, "index", List.of()));
              case 1 -> new Command.RaiseOrphanBoundary(id - 1);
              default -> new CommitEvents(List.of(FILE), 1, List.of());
            });
        if (id == COMMIT_COUNT - 1_000) {
          log.reload();
        }
      }

      long retainedMillis = RETENTION_MILLIS + log.state.getMaxAppendDelayMillis();
      long oldestId = COMMIT_COUNT - retainedMillis / INTERVAL_MILLIS;
      assertThat(log.state.getOldestRetainedSnapshotId()).isEqualTo(oldestId);
      assertThat(log.state.findQueryableCommitTime(oldestId - 1)).isEmpty();
      for (long id = oldestId; id <= COMMIT_COUNT; id += 7) {
        assertThat(log.state.findQueryableCommitTime(id)).hasValue(id * INTERVAL_MILLIS);
      }
    }
  }

  static final class KeptViews {
    private KeptViews() {}

    public static void main(String[] arguments) throws IOException {
      Log log = new Log(Path.of(arguments[0]));
      log.lake.catalog().startEagerCompilation();
      for (int i = 0; i < 20; i++) {
        log.changeSchema(formatListView("v" + i, "5000000000"));
      }

      View view = log.lake.schema().views().getLast();
      RowBatch rows = new RowBatch(view.tables().getFirst());
      for (long id : new long[] {-1, 0, 37_999, 38_000, 5_000_000_000L}) {
        rows.setLong(0, rows.addRow(), id);
        assertThat(
                view.output().evaluate(rows, rows.rowCount() - 1, new Contribution(view.output())))
            .isEqualTo(id != -1 && id != 38_000);
      }
    }
  }

  static final class ReplacedViews {
    private ReplacedViews() {}

    public static void main(String[] arguments) throws IOException {
      Log log = new Log(Path.of(arguments[0]));
      log.lake.catalog().startEagerCompilation();
      // One item that is no integer keeps the list in its general form.
      String ddl = "DROP MATERIALIZED VIEW v;" + formatListView("v", "NULL");
      for (int i = 0; i < 20; i++) {
        log.changeSchema(ddl);
      }

      assertThat(log.lake.schema().views().getFirst().id()).isEqualTo(20);
      assertThat(log.lake.catalog().getVersions().schemas().get(1).views().getFirst().id()).isOne();
    }
  }
}
