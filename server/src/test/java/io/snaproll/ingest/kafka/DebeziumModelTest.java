package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A seeded source, connector, compacted topic and lagging consumer. After every record, each key
 * must be in a state of its history that is not before the last one seen; in the end, in its last.
 */
final class DebeziumModelTest extends DebeziumFixture {
  private static final int KEY_COUNT = 4;
  private static final int CHANGE_COUNT = 18;
  private static final int TRANSACTION_SIZE = 3;
  private static final String ABSENT = "absent";

  enum Source {
    POSTGRESQL,
    MYSQL,
    MYSQL_WITH_GTIDS
  }

  private record Change(int id, boolean deleted) {}

  /** With {@code caughtUp}, the connector has nothing left to repeat, and may send nothing more. */
  private record Entry(
      int id, @Nullable String value, int runId, long timeMillis, boolean caughtUp) {}

  private final List<Change> changes = new ArrayList<>();
  private final NavigableMap<Long, Entry> topic = new TreeMap<>();
  private final List<String> trace = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private boolean stallsInReplays;
  private boolean checksEachStep = true;

  /** For each key, the least number of changes that explains its states so far. */
  private int[] visibleChangeCounts = {};

  @ParameterizedTest
  @EnumSource
  void noKeyReturnsToAnEarlierState(Source source) {
    runSeeds(source);
  }

  /** No record tells a connector that stalls within a replay from one that has ended it. */
  @ParameterizedTest
  @EnumSource
  void everyKeyReachesItsLastStateThroughStalledReplays(Source source) {
    stallsInReplays = true;
    checksEachStep = false;
    runSeeds(source);
  }

  @Test
  @ExpectedFailure("to be less than or equal to")
  void noKeyReturnsToAnEarlierStateThroughStalledReplays() {
    stallsInReplays = true;
    List.of(Source.values()).forEach(this::runSeeds);
  }

  private void runSeeds(Source source) {
    for (int seed = 0; seed < Integer.getInteger("debezium.seeds", 300); seed++) {
      random = new SplittableRandom(seed);
      rowsById.clear();
      cursorsByName.clear();
      changes.clear();
      trace.clear();
      trace.add("seed=" + seed);
      visibleChangeCounts = new int[KEY_COUNT + 1];
      for (int i = 0; i < CHANGE_COUNT; i++) {
        changes.add(new Change(random.nextInt(1, KEY_COUNT + 1), random.nextInt(3) == 0));
      }
      changes.add(new Change(KEY_COUNT + 1, false));
      produceRecords(source, seed % 2 == 0);
      consumeRecords();
      for (int id = 1; id <= KEY_COUNT; id++) {
        assertThat(readState(id))
            .as(() -> String.join("\n", trace))
            .isEqualTo(computeState(id, CHANGE_COUNT));
      }
    }
  }

  private void produceRecords(Source source, boolean sendsTombstones) {
    long lsnLags = random.nextLong();
    int runId = 0;
    int runStart = 0;
    int sentCount = 0;
    int snapshotCount = 0;
    int fileNumber = 3;
    int fileOffset = 500;
    for (int i = 0; i < changes.size(); ) {
      Change change = changes.get(i);
      int transaction = 1 + i / TRANSACTION_SIZE;
      String position;
      if (source == Source.POSTGRESQL) {
        // A run's first transaction has the previous commit of the last change that was confirmed.
        boolean stale = runStart > 0 && runStart == (transaction - 1) * TRANSACTION_SIZE;
        long previousCommit = 10_000L + 1000L * transaction;
        long lsn = previousCommit - 3000 * (lsnLags >> transaction & 1) + 40L * (i + 1);
        position = formatWal(transaction, previousCommit - (stale ? 1000 : 0), lsn);
      } else {
        String gtid = source == Source.MYSQL ? "" : "a:" + transaction;
        position = formatBinlog(gtid, fileNumber, fileOffset + 100L * i, transaction);
      }
      position = position.replaceFirst("'ts_ms':\\d+", "'ts_ms':" + 400 * transaction);
      String value = formatChange(change.deleted ? "d" : "u", change.id, i, position);
      sentCount = Math.max(sentCount, ++i);
      long timeMillis = 400L * Math.ceilDiv(sentCount, TRANSACTION_SIZE) + 1;
      boolean caughtUp = i == sentCount && i >= snapshotCount;
      appendEntry(new Entry(change.id, value, runId, timeMillis, caughtUp));
      if (change.deleted && sendsTombstones) {
        appendEntry(new Entry(change.id, null, runId, timeMillis, caughtUp));
      }
      if (caughtUp && i % TRANSACTION_SIZE == 0 && random.nextInt(4) == 0) {
        String snapshot = "'snapshot':'incremental'";
        snapshotCount = i;
        if (random.nextBoolean()) {
          snapshotCount = Math.min(CHANGE_COUNT, i + TRANSACTION_SIZE * random.nextInt(4));
          int last = snapshotCount / TRANSACTION_SIZE;
          snapshot =
              source == Source.POSTGRESQL
                  ? "'lsn':%d,'ts_ms':%d".formatted(11_010 + 1000 * last, 400 * last + 1)
                  : formatBinlog(
                      "", fileNumber, fileOffset + 100L * snapshotCount, 400L * last + 1);
        }
        for (int id = 1; id <= KEY_COUNT; id++) {
          String state = computeState(id, snapshotCount);
          if (!state.equals(ABSENT)) {
            appendEntry(
                new Entry(
                    id,
                    formatChange("r", id, Integer.valueOf(state), snapshot),
                    runId,
                    timeMillis,
                    true));
          }
        }
      }
      if (i < changes.size() && random.nextInt(6) == 0) {
        runId++;
        runStart = Math.max(runStart, i - random.nextInt(8));
        i = runStart;
        if (source == Source.MYSQL_WITH_GTIDS && random.nextBoolean()) {
          fileNumber = random.nextInt(1, 6);
          fileOffset = 50 * random.nextInt(20);
        }
      }
    }
  }

  private void appendEntry(Entry entry) {
    int markerCount = random.nextInt(10) == 0 ? 1 : 0;
    topic.put((topic.isEmpty() ? 0 : topic.lastKey() + 1) + markerCount, entry);
  }

  /** The topic grows while it is read. As in Kafka, compaction never sees its last record. */
  private void consumeRecords() {
    long lastOffset = -1;
    while (!topic.isEmpty()) {
      if (lastOffset < topic.firstKey()) {
        lastOffset = topic.headMap(topic.firstKey() + random.nextInt(24), true).lastKey();
      }
      if (random.nextInt(4) == 0) {
        Set<Integer> laterIds = new HashSet<>();
        topic
            .headMap(Math.min(lastOffset, topic.firstKey() + random.nextInt(20)), false)
            .descendingMap()
            .values()
            .removeIf(entry -> !laterIds.add(entry.id));
      }
      Map.Entry<Long, Entry> next = topic.pollFirstEntry();
      runStep(next.toString(), () -> readEntry(next.getKey(), next.getValue()));
      if (next.getKey() == lastOffset) {
        runStep("end", this::recordPartitionEnd);
        if ((next.getValue().caughtUp || stallsInReplays)
            && (topic.isEmpty() || random.nextBoolean())) {
          runStep("idle", this::recordIdle);
        }
      }
    }
  }

  private void readEntry(long offset, Entry entry) {
    headers.put("__debezium.context.runId", "run-" + entry.runId);
    gapOffsetCount = Math.toIntExact(offset - decodeCursor().offset);
    recordTimeMillis = entry.timeMillis;
    passGap();
    DebeziumState state = decodeCursor().debezium;
    // The first record of a run does not show whether its snapshot was requested.
    if (state != null
        && state.runId != null
        && !state.runId.equals("run-" + entry.runId)
        && String.valueOf(entry.value).matches(".*'op':'r'.*ts_ms.*")) {
      assertStopAndSkip("a new snapshot", () -> readRecord(entry.id, entry.value));
    } else {
      readRecord(entry.id, entry.value);
    }
  }

  private void runStep(String description, Runnable step) {
    trace.add(description);
    try {
      step.run();
    } catch (PartitionStoppedException e) {
      throw new AssertionError(String.join("\n", trace), e);
    }
    trace.add("  -> " + formatRows());
    for (int id = 1; id <= KEY_COUNT && checksEachStep; id++) {
      while (!computeState(id, visibleChangeCounts[id]).equals(readState(id))) {
        assertThat(++visibleChangeCounts[id])
            .as(() -> String.join("\n", trace))
            .isLessThanOrEqualTo(CHANGE_COUNT);
      }
    }
  }

  private String readState(long id) {
    Row row = rowsById.get(id);
    return row == null || row.deleted() ? ABSENT : row.cents();
  }

  /** A row's value is the index of its last change. */
  private String computeState(int id, int changeCount) {
    for (int i = changeCount - 1; i >= 0; i--) {
      if (changes.get(i).id == id) {
        return changes.get(i).deleted ? ABSENT : Integer.toString(i);
      }
    }
    return ABSENT;
  }
}
