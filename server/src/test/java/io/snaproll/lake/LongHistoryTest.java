package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.snaproll.common.Json;
import io.snaproll.schema.SchemaDefinition;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/**
 * Compares the state of a lake of 810 billion events with that of its first day. The packs of the
 * history are written into a manifest. All else results from entries: the splits, the tags, the
 * backfills and the last minutes of traffic. Allocation stands for the time of an entry, which
 * {@link #main} prints.
 */
final class LongHistoryTest {
  private static final long EVENTS_PER_DAY = 1_500_000_000;
  private static final int ENTRIES_PER_SECOND = 50;
  private static final long ENTRIES_PER_DAY = ENTRIES_PER_SECOND * 86_400L;
  private static final int EVENTS_PER_ENTRY = (int) (EVENTS_PER_DAY / ENTRIES_PER_DAY);
  private static final int ENTRIES_PER_PACK = 2_000;
  private static final int PACKS_PER_MERGE = 12;
  private static final long EVENTS_PER_BUCKET = 7_000_000_000L;

  /** A quarter of a second on 136 cores, with two replicas. */
  private static final long EVENTS_PER_STEP = 25_000_000;

  private static final int MEASURED_ENTRY_COUNT = 30_000;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final LakeConfig CONFIG =
      new LakeConfig(
          "lake",
          0,
          SchemaDefinition.capture(
              "CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v')"),
          64,
          2,
          12,
          60_000,
          60_000,
          "UTC",
          35);

  private record Cost(int manifestBytes, long allocatedBytesPerEntry, long nanosPerEntry) {}

  @Test
  void stateOf540DaysCostsLittleMoreThanThatOfOne() {
    Cost oneDay = new SyntheticLake(1).measureCost();
    Cost wholeHistory = new SyntheticLake(540).measureCost();

    assertThat(wholeHistory.manifestBytes()).isLessThan(2 * oneDay.manifestBytes());
    assertThat(wholeHistory.allocatedBytesPerEntry())
        .isLessThan(10 * oneDay.allocatedBytesPerEntry());
  }

  @Test
  void stepsLeaveTheStateWithTheirSnapshots() {
    SyntheticLake lake = new SyntheticLake(540);
    lake.replaceView();
    int stepCount = lake.backfillView(EVENTS_PER_STEP);
    lake.commitEvents(MEASURED_ENTRY_COUNT);

    Manifest manifest = lake.state.toManifest();
    assertThat(stepCount).isGreaterThan(30_000);
    assertThat(manifest.snapshots()).allMatch(snapshot -> snapshot.backfillStep() == null);
    assertThat(Json.MAPPER.writeValueAsBytes(manifest.schemaHistory().backfills()).length)
        .isLessThan(500);
  }

  static void main() {
    for (int dayCount : new int[] {1, 540, 1, 540, 1, 540, 1, 540}) {
      System.out.println(dayCount + " days: " + new SyntheticLake(dayCount).measureCost());
    }
  }

  private static final class SyntheticLake {
    private final SchemaCatalog catalog = new SchemaCatalog(CONFIG.schema().compile());
    private final Random random = new Random(1);
    private final Deque<Long> recentPackEndIds = new ArrayDeque<>();
    private final int dayCount;
    private final LakeState state;
    private long allocatedBytes;
    private long nanos;

    SyntheticLake(int dayCount) {
      this.dayCount = dayCount;
      long lastId = dayCount * ENTRIES_PER_DAY;
      long timeMillis = lastId * 1_000 / ENTRIES_PER_SECOND;
      Snapshot last =
          new Snapshot(lastId, timeMillis, timeMillis, dayCount * EVENTS_PER_DAY, List.of());
      ObjectNode manifest = Json.MAPPER.valueToTree(Manifest.createInitial(CONFIG));
      manifest.putPOJO("rules", LogRules.CURRENT);
      manifest.putPOJO("snapshots", List.of(last));
      manifest.putPOJO("packs", createPacks(lastId));
      manifest.put("oldest_retained_snapshot_id", lastId);
      state =
          new LakeState(
              CONFIG,
              catalog,
              Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(manifest), Manifest.class));
    }

    /** Each week has replaced a view, and each day has a tag. A backfill runs beside the events. */
    Cost measureCost() {
      for (int id = CONFIG.bucketCount(); id < countEvents() / EVENTS_PER_BUCKET; id++) {
        applyEntry(new Command.StartSplit(id), new Command.FinishSplit(id));
      }
      for (int day = 0; day < dayCount; day++) {
        applyEntry(new Command.CreateTag("day-" + day, null));
        if (day % 7 == 0) {
          replaceView();
          var _ = backfillView(day == 0 ? EVENTS_PER_STEP : countEvents());
        }
      }
      replaceView();
      allocatedBytes = 0;
      nanos = 0;
      commitEvents(MEASURED_ENTRY_COUNT);
      return new Cost(
          FeatureLevel.encode("manifest", state.getFeatureLevel(), state.toManifest()).length,
          allocatedBytes / MEASURED_ENTRY_COUNT,
          nanos / MEASURED_ENTRY_COUNT);
    }

    void replaceView() {
      var base = catalog.getVersions().getLatest();
      String ddl =
          (base.views().isEmpty() ? "" : "DROP MATERIALIZED VIEW counts;")
              + "CREATE MATERIALIZED VIEW counts AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1";
      applyEntry(
          Command.ChangeSchema.create(
              base, new SchemaDefinition(ddl, Map.of()), Backfill.computeStepCount(countEvents())));
    }

    /** Returns the number of steps. */
    int backfillView(long eventsPerStep) {
      long length = Backfill.PHASE_LENGTH / Math.ceilDiv(countEvents(), eventsPerStep);
      int viewId = getBackfill().viewId();
      int stepCount = 0;
      for (; !getBackfill().hasAllSteps(Long.MAX_VALUE); stepCount++) {
        applyEntry(createEvents(), createStep(length));
      }
      int bucketCount = state.getMembership().bucketOwners().size();
      for (int bucketId = 0; bucketId < bucketCount; bucketId++) {
        applyEntry(new Command.ReportBackfill(viewId, bucketId, null));
      }
      assertThat(catalog.getVersions().listActiveBackfills()).isEmpty();
      return stepCount;
    }

    void commitEvents(int entryCount) {
      boolean hasBackfill = !catalog.getVersions().listActiveBackfills().isEmpty();
      for (int i = 0; i < entryCount; i++) {
        applyEntry(
            createEvents(), hasBackfill && i % 12 == 0 ? createStep(1) : new Command.Barrier());
      }
    }

    private Backfill getBackfill() {
      return catalog.getVersions().listActiveBackfills().getFirst();
    }

    private Command createStep(long length) {
      long position = getBackfill().getPosition();
      return new Command.TakeBackfillStep(
          getBackfill().schemaVersion(),
          position,
          Math.min(position + length, Backfill.END_POSITION));
    }

    private Command createEvents() {
      EventFile file = createFile("small", state.getLatest().id(), EVENTS_PER_ENTRY);
      return new Command.CommitEvents(
          List.of(file), 1, List.of(), List.of(), catalog.getVersions().getLatest().version());
    }

    private long countEvents() {
      return dayCount * EVENTS_PER_DAY;
    }

    private void applyEntry(Command... commands) {
      long baseId = state.getLatest().id();
      List<Proposal> proposals =
          Stream.concat(Stream.of(commands), listMaintenance(baseId).stream())
              .map(command -> new Proposal(random.nextLong(), baseId, command))
              .toList();
      long timeMillis = (baseId + 1) * 1_000 / ENTRIES_PER_SECOND;
      LogEntry entry = new LogEntry(baseId + 1, timeMillis, timeMillis, proposals);
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = System.nanoTime();
      Map<Long, Outcome> outcomes = state.apply(entry);
      nanos += System.nanoTime() - startNanos;
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      assertThat(outcomes.values()).noneMatch(Outcome.Refused.class::isInstance);
    }

    /** Packs, merges and raises the orphan boundary as the maintainer does. */
    private List<Command> listMaintenance(long lastId) {
      long packedId = state.getPackedSnapshotId();
      if (lastId - packedId >= ENTRIES_PER_PACK) {
        recentPackEndIds.add(packedId);
        return List.of(
            new Command.AddPack(createPack(0, packedId + 1, lastId)),
            new Command.RaiseOrphanBoundary(
                recentPackEndIds.size() > 1 ? recentPackEndIds.removeFirst() : 0));
      }
      List<Pack> packs = lastId - packedId == 1 ? state.listPacks() : List.of();
      for (int i = 0; i + PACKS_PER_MERGE <= packs.size(); i++) {
        Pack first = packs.get(i);
        Pack last = packs.get(i + PACKS_PER_MERGE - 1);
        if (first.level() == last.level()) {
          return List.of(
              new Command.MergePacks(
                  createPack(first.level() + 1, first.firstSnapshotId(), last.lastSnapshotId())));
        }
      }
      return List.of();
    }

    /** The packs of each level are a digit of the number of those of level 0. */
    private List<Pack> createPacks(long lastId) {
      List<Pack> packs = new ArrayList<>();
      long packedId = 0;
      for (int level = 8; level >= 0; level--) {
        long length = ENTRIES_PER_PACK * Math.powExact((long) PACKS_PER_MERGE, level);
        for (; packedId + length <= lastId; packedId += length) {
          packs.add(createPack(level, packedId + 1, packedId + length));
        }
      }
      assertThat(packedId).isEqualTo(lastId);
      return packs;
    }

    private Pack createPack(int level, long firstId, long lastId) {
      long rowCount = (lastId - firstId + 1) * EVENTS_PER_ENTRY;
      return new Pack(
          level,
          firstId,
          lastId,
          firstId * 1_000 / ENTRIES_PER_SECOND,
          rowCount,
          formatKey("data/_index/" + level, lastId),
          level > Pack.MAX_FILE_LEVEL
              ? List.of()
              : List.of(createFile("packed/" + level, lastId, rowCount)));
    }

    private EventFile createFile(String directory, long baseId, long rowCount) {
      String key = formatKey("data/t/" + directory, baseId) + ".parquet";
      return new EventFile(0, key, rowCount, 30 * rowCount, random.nextInt(), 2);
    }

    private String formatKey(String directory, long baseId) {
      return "%s/%s-%016x".formatted(directory, SnapshotKeys.format(baseId), random.nextLong());
    }
  }
}
