package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.ingest.kafka.DebeziumModelTest.Source;
import io.snaproll.testing.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Like {@link DebeziumModelTest}, with a producer that sends batches twice, runs that continue
 * after their replacement, blocking snapshots at the stream's position, and a change of the record
 * key's type that moves every key to another partition.
 */
final class DebeziumFaultModelTest extends DebeziumFixture {
  private static final int KEY_COUNT = 4;
  private static final int CHANGE_COUNT = 18;
  private static final int TRANSACTION_SIZE = 3;
  private static final int TRANSACTION_MILLIS = 400;
  private static final String ABSENT = "absent";

  private record Change(int id, boolean deleted) {}

  /** {@code changeCount} changes of the source precede the record, itself included. */
  private record Entry(
      int id, @Nullable String value, String runId, long timeMillis, int changeCount) {}

  private final List<Change> changes = new ArrayList<>();
  private final List<NavigableMap<Long, Entry>> partitions = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();

  /** The partitions and offsets at which no run has anything to repeat, and may send no more. */
  private final Set<List<Long>> quietOffsets = new HashSet<>();

  private SplittableRandom random = new SplittableRandom(0);
  private Source source = Source.POSTGRESQL;
  private boolean resumesReplacedRuns;
  private boolean compacts;
  private boolean failsOver;
  private boolean sendsReadPositions;
  private boolean skewsClocks;
  private int keyTypeChangeCount;
  private long lsnLags;
  private long clockMillis;

  /** The most changes that a record in the topic reflects. */
  private int sentCount;

  private int[] visibleChangeCounts = {};

  @ParameterizedTest
  @EnumSource
  void noKeyReturnsToAnEarlierStateThroughResentBatchesAndReplacedRuns(Source nextSource) {
    resumesReplacedRuns = true;
    runSeeds(nextSource);
  }

  @ParameterizedTest
  @EnumSource
  void noKeyReturnsToAnEarlierStateThroughResentBatchesAndCompaction(Source nextSource) {
    compacts = true;
    runSeeds(nextSource);
  }

  @ParameterizedTest
  @EnumSource
  void noKeyReturnsToAnEarlierStateThroughAChangeOfTheKeyType(Source nextSource) {
    resumesReplacedRuns = true;
    partitionCount = 2;
    runSeeds(nextSource);
  }

  /** The other cases omit the positions that Debezium's incremental reads have. */
  @ParameterizedTest
  @CsvSource({
    "POSTGRESQL,false,1", "POSTGRESQL,true,1", "POSTGRESQL,false,2",
    "MYSQL,false,1", "MYSQL,true,1", "MYSQL,false,2",
    "MYSQL_WITH_GTIDS,false,1", "MYSQL_WITH_GTIDS,true,1", "MYSQL_WITH_GTIDS,false,2"
  })
  void noKeyReturnsToAnEarlierStateWithPositionsOfReads(
      Source nextSource, boolean nextCompacts, int nextPartitionCount) {
    sendsReadPositions = true;
    selectFaults(nextCompacts, nextPartitionCount);
    runSeeds(nextSource, 0, Integer.getInteger("debezium.seeds", 50));
  }

  @ParameterizedTest
  @CsvSource({
    "POSTGRESQL,false,1,256",
    "POSTGRESQL,true,1,1331",
    "POSTGRESQL,true,1,3075",
    "MYSQL,true,1,879",
    "MYSQL,true,1,2755",
    "MYSQL,true,1,2865",
    "MYSQL,true,1,2951",
    "MYSQL,true,1,12328",
    "MYSQL_WITH_GTIDS,true,1,13137",
    "MYSQL_WITH_GTIDS,false,2,344",
    "MYSQL_WITH_GTIDS,false,2,723",
    "MYSQL_WITH_GTIDS,false,2,953"
  })
  void noKeyReturnsToAnEarlierStateInARareHistory(
      Source nextSource, boolean nextCompacts, int nextPartitionCount, int seed) {
    selectFaults(nextCompacts, nextPartitionCount);
    runSeeds(nextSource, seed, seed + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "MYSQL,3219",
    "POSTGRESQL,721",
    "MYSQL,721",
    "MYSQL_WITH_GTIDS,721",
    "MYSQL_WITH_GTIDS,248",
    "MYSQL,753",
    "POSTGRESQL,1254"
  })
  void noReadLosesToALaggingPartitionAfterAChangeOfTheKeyType(Source nextSource, int seed) {
    sendsReadPositions = true;
    selectFaults(false, 2);
    runSeeds(nextSource, seed, seed + 1);
  }

  /** Its version is below that of a lagging partition, or above that of a later snapshot. */
  @ParameterizedTest
  @CsvSource({
    "POSTGRESQL,2,5276",
    "POSTGRESQL,1,4119",
    "POSTGRESQL,2,5232",
    "MYSQL_WITH_GTIDS,1,4905"
  })
  @ExpectedFailure("to be less than or equal to")
  void noKeyReturnsToAnEarlierStateAtAReplacedRunsRead(
      Source nextSource, int nextPartitionCount, int seed) {
    sendsReadPositions = true;
    selectFaults(false, nextPartitionCount);
    runSeeds(nextSource, seed, seed + 1);
  }

  /** A read has the versions of its new partition, and the key's earlier one is still behind. */
  @ParameterizedTest
  @CsvSource({"3219", "2262"})
  @ExpectedFailure("to be less than or equal to")
  void noReadWithoutAPositionLosesToALaggingPartition(int seed) {
    selectFaults(false, 2);
    runSeeds(Source.MYSQL, seed, seed + 1);
  }

  /** The paused run has the later id, so its unfinished replay passes for a restart's. */
  @Test
  @ExpectedFailure("to be less than or equal to")
  void noKeyReturnsToAnEarlierStateIfAPausedRunHasTheLaterId() {
    sendsReadPositions = true;
    skewsClocks = true;
    selectFaults(false, 1);
    runSeeds(Source.POSTGRESQL, 2068, 2069);
  }

  private void selectFaults(boolean nextCompacts, int nextPartitionCount) {
    compacts = nextCompacts;
    resumesReplacedRuns = !compacts;
    partitionCount = nextPartitionCount;
  }

  private void runSeeds(Source nextSource) {
    runSeeds(nextSource, 0, Integer.getInteger("debezium.seeds", 150));
  }

  private void runSeeds(Source nextSource, int firstSeed, int endSeed) {
    source = nextSource;
    failsOver = source == Source.MYSQL_WITH_GTIDS && partitionCount == 1;
    for (int seed = firstSeed; seed < endSeed; seed++) {
      random = new SplittableRandom(seed);
      List.of(changes, partitions, trace, quietOffsets).forEach(collection -> collection.clear());
      rowsById.clear();
      cursorsByName.clear();
      trace.add("seed=" + seed);
      visibleChangeCounts = new int[KEY_COUNT + 1];
      for (int i = 0; i < CHANGE_COUNT; i++) {
        changes.add(new Change(random.nextInt(1, KEY_COUNT + 1), random.nextInt(3) == 0));
      }
      IntStream.range(0, partitionCount).forEach(_ -> partitions.add(new TreeMap<>()));
      keyTypeChangeCount = partitionCount == 1 ? CHANGE_COUNT : 3 * TRANSACTION_SIZE;
      lsnLags = random.nextLong();
      clockMillis = 0;
      sentCount = 0;
      produceRecords();
      consumeRecords();
      for (int id = 1; id <= KEY_COUNT; id++) {
        assertThat(readState(id))
            .as(() -> String.join("\n", trace))
            .isEqualTo(computeState(id, CHANGE_COUNT));
      }
    }
  }

  private void produceRecords() {
    Run current = new Run(0, 0);
    Run replaced = null;
    while (current.flushedCount < CHANGE_COUNT || !current.queue.isEmpty() || replaced != null) {
      if (replaced != null && random.nextInt(3) == 0) {
        replaced.sendBatch();
        replaced = random.nextInt(3) == 0 ? null : replaced;
        continue;
      }
      current.sendBatch();
      if (current.queue.isEmpty() && current.flushedCount >= sentCount) {
        for (int i = 0; i < partitionCount; i++) {
          quietOffsets.add(List.of((long) i, computeEndOffset(i) - 1));
        }
      }
      if (current.flushedCount < CHANGE_COUNT && random.nextInt(5) == 0) {
        replaced = resumesReplacedRuns ? current : null;
        int start = Math.max(current.startCount, current.flushedCount - random.nextInt(8));
        current = new Run(current.index + 1, start);
      }
    }
  }

  private long computeEndOffset(int partitionIndex) {
    NavigableMap<Long, Entry> entries = partitions.get(partitionIndex);
    return entries.isEmpty() ? 0 : entries.lastKey() + 1;
  }

  private final class Run {
    final Deque<Entry> queue = new ArrayDeque<>();
    final int index;
    final int startCount;

    /** A snapshot's watermark is written after the run's start, so after all that was sent then. */
    final int minSnapshotCount = sentCount;

    final int fileNumber = failsOver ? random.nextInt(1, 6) : 3;
    final int fileOffset = failsOver ? 50 * random.nextInt(20) : 500;
    int queuedCount;
    int flushedCount;
    int snapshotCount;

    Run(int index, int startCount) {
      this.index = index;
      this.startCount = startCount;
      queuedCount = startCount;
      flushedCount = startCount;
    }

    void sendBatch() {
      int size = random.nextInt(1, 5);
      while (queue.size() < size && queuedCount < CHANGE_COUNT) {
        queueChange();
        if (queuedCount % TRANSACTION_SIZE == 0
            && queuedCount >= Math.max(minSnapshotCount, snapshotCount)
            && random.nextInt(3) == 0) {
          queueSnapshot();
        }
      }
      List<Entry> batch = new ArrayList<>();
      while (batch.size() < size && !queue.isEmpty()) {
        Entry entry = queue.remove();
        clockMillis = Math.max(clockMillis + random.nextInt(2), entry.timeMillis);
        batch.add(new Entry(entry.id, entry.value, entry.runId, clockMillis, entry.changeCount));
        flushedCount = entry.changeCount;
        sentCount = Math.max(sentCount, (int) entry.timeMillis % TRANSACTION_MILLIS);
      }
      for (int copyCount = random.nextInt(3) == 0 ? 2 : 1; copyCount > 0; copyCount--) {
        for (Entry entry : batch) {
          int target =
              (entry.id + (entry.changeCount > keyTypeChangeCount ? 1 : 0)) % partitionCount;
          partitions.get(target).put(computeEndOffset(target), entry);
        }
      }
    }

    private void queueChange() {
      Change change = changes.get(queuedCount);
      String position = formatSource(queuedCount, computeCommitMillis(queuedCount));
      String value = formatChange(change.deleted ? "d" : "u", change.id, queuedCount++, position);
      queueEntry(change.id, value, queuedCount);
      if (change.deleted) {
        queueEntry(change.id, null, queuedCount);
      }
    }

    private void queueSnapshot() {
      String position = "'snapshot':'incremental'";
      if (sendsReadPositions) {
        // The watermark is a transaction of its own, directly after the last change's.
        int transaction = queuedCount / TRANSACTION_SIZE;
        position +=
            ","
                + switch (source) {
                  case POSTGRESQL -> formatSequence(computePreviousCommit(queuedCount - 1) + 990);
                  case MYSQL ->
                      formatBinlog(
                          "",
                          fileNumber,
                          fileOffset + 1000L * queuedCount - 500,
                          computeCommitMillis(queuedCount - 1) + 1);
                  case MYSQL_WITH_GTIDS ->
                      formatBinlog(
                          "a:" + (2 * transaction + 1),
                          fileNumber,
                          fileOffset + 1000L * queuedCount - 500,
                          computeCommitMillis(queuedCount - 1) + 1);
                };
      }
      snapshotCount = queuedCount;
      if (random.nextBoolean()) {
        // A table's definition cannot change between a signal and its snapshot.
        int limit = queuedCount <= keyTypeChangeCount ? keyTypeChangeCount : CHANGE_COUNT;
        snapshotCount = Math.min(limit, queuedCount + TRANSACTION_SIZE * random.nextInt(3));
        position = formatSource(queuedCount - 1, computeCommitMillis(snapshotCount - 1) + 1);
      }
      for (int id = 1; id <= KEY_COUNT; id++) {
        String state = computeState(id, snapshotCount);
        if (!state.equals(ABSENT)) {
          queueEntry(id, formatChange("r", id, Integer.valueOf(state), position), snapshotCount);
        }
      }
    }

    /** The entry's time is shortly after the last change that it reflects, and has their count. */
    private void queueEntry(int id, @Nullable String value, int reflectedCount) {
      String runId = "%08x-0000-7000-8000-000000000000".formatted(skewsClocks ? index ^ 1 : index);
      long timeMillis = computeCommitMillis(reflectedCount - 1) + reflectedCount;
      queue.add(new Entry(id, value, runId, timeMillis, queuedCount));
    }

    private String formatSource(int changeIndex, long timeMillis) {
      int transaction = 1 + changeIndex / TRANSACTION_SIZE;
      if (source != Source.POSTGRESQL) {
        String gtid =
            source == Source.MYSQL ? "" : "a:" + (sendsReadPositions ? 2 : 1) * transaction;
        return formatBinlog(gtid, fileNumber, fileOffset + 1000L * changeIndex, timeMillis)
            + ",'server_id':1";
      }
      // A run's first transaction has the previous commit of the last change that was confirmed.
      boolean stale = startCount > 0 && startCount == (transaction - 1) * TRANSACTION_SIZE;
      long previousCommit = computePreviousCommit(changeIndex);
      long lsn = previousCommit - 3000 * (lsnLags >> transaction & 1) + 40L * (changeIndex + 1);
      int staleBytes = sendsReadPositions ? 10 : 1000;
      return formatWal(transaction, previousCommit - (stale ? staleBytes : 0), lsn)
          .replaceFirst("'ts_ms':\\d+", "'ts_ms':" + timeMillis);
    }
  }

  /** The change of the key's type is a transaction that every later one begins after. */
  private long computePreviousCommit(int changeIndex) {
    return (changeIndex < keyTypeChangeCount ? 10_000 : 20_000)
        + 1000L * (1 + changeIndex / TRANSACTION_SIZE);
  }

  private static long computeCommitMillis(int changeIndex) {
    return TRANSACTION_MILLIS * (1L + changeIndex / TRANSACTION_SIZE);
  }

  private void consumeRecords() {
    long[] endOffsets = new long[partitionCount];
    while (partitions.stream().anyMatch(entries -> !entries.isEmpty())) {
      partition = random.nextInt(partitionCount);
      NavigableMap<Long, Entry> entries = partitions.get(partition);
      if (entries.isEmpty()) {
        continue;
      }
      if (endOffsets[partition] <= entries.firstKey()) {
        endOffsets[partition] =
            entries.headMap(entries.firstKey() + random.nextInt(24), true).lastKey() + 1;
      }
      if (compacts && random.nextInt(4) == 0) {
        Set<Integer> laterIds = new HashSet<>();
        long limit = Math.min(endOffsets[partition] - 1, entries.firstKey() + random.nextInt(20));
        entries.headMap(limit, false).descendingMap().values().removeIf(e -> !laterIds.add(e.id));
      }
      long offset = entries.firstKey();
      Entry entry = entries.pollFirstEntry().getValue();
      runStep(partition + "/" + offset + " " + entry, () -> readEntry(offset, entry));
      if (offset == endOffsets[partition] - 1) {
        runStep("end", this::recordPartitionEnd);
        if (entries.isEmpty() || quietOffsets.contains(List.of((long) partition, offset))) {
          runStep("idle", this::recordIdle);
        }
      }
    }
  }

  private void readEntry(long offset, Entry entry) {
    headers.put(RUN_ID_HEADER, entry.runId);
    keyFormat =
        "{'schema':{'fields':[{'field':'id','type':'%s'}]},'payload':{'id':%%d}}"
            .formatted(entry.changeCount > keyTypeChangeCount ? "int64" : "int32");
    gapOffsetCount = Math.toIntExact(offset - decodeCursor().offset);
    recordTimeMillis = entry.timeMillis;
    passGap();
    readRecord(entry.id, entry.value);
  }

  private void runStep(String description, Runnable step) {
    trace.add(description);
    try {
      step.run();
    } catch (PartitionStoppedException e) {
      throw new AssertionError(String.join("\n", trace), e);
    }
    trace.add("  -> " + formatRows());
    for (int id = 1; id <= KEY_COUNT; id++) {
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
