package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random replays of a connector that sends no run id, and may restart before its previous start.
 */
final class DebeziumReplayTest extends DebeziumFixture {
  private record Entry(int id, int changeIndex, @Nullable String value) {}

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mysql with GTIDs"})
  void equalsTheSourceAfterRandomReplaysFailoversAndCompactions(String source) {
    runSeeds(source, 0, 2 * Integer.getInteger("debezium.seeds", 300));
  }

  @Test
  void noRepeatRevertsARowAfterAFailoverWithoutRunIds() {
    runSeeds("mysql with GTIDs", 600, 6_000);
  }

  private void runSeeds(String source, int firstSeed, int endSeed) {
    for (int seed = firstSeed; seed < endSeed; seed++) {
      Random random = new Random(seed / 2);
      List<Integer> ids = random.ints(12, 1, 5).boxed().toList();
      BitSet deletes = BitSet.valueOf(new long[] {random.nextLong()});
      Map<Integer, Integer> expected = new TreeMap<>();
      NavigableMap<Long, Entry> topic = new TreeMap<>();
      int fileNumber = 3;
      for (int i = 0; i < ids.size(); i++) {
        int id = ids.get(i);
        int transactionId = 1 + i / 3;
        String position =
            source.equals("postgres")
                ? formatWal(transactionId, 1000L * transactionId, 100 + i % 3)
                : formatBinlog(
                    source.equals("mysql") ? "" : "a:" + transactionId,
                    fileNumber,
                    100L * i,
                    transactionId);
        topic.put(
            (long) topic.size(),
            new Entry(id, i, formatChange(deletes.get(i) ? "d" : "c", id, i, position)));
        expected.put(id, i);
        if (deletes.get(i)) {
          topic.put((long) topic.size(), new Entry(id, i, null));
          expected.remove(id);
        }
        if (random.nextInt(6) == 0) {
          i = Math.max(-1, i - random.nextInt(8));
          fileNumber = source.endsWith("GTIDs") ? random.nextInt(1, 6) : fileNumber;
        }
      }
      if (seed % 2 == 0) {
        checkRepeats(topic.values(), 0, false, seed);
        // After a gap, the changes of a transaction that spans a failover may wait for their order.
        checkRepeats(topic.values(), 1, source.endsWith("GTIDs"), seed);
      }
      rowsById.clear();
      cursorsByName.clear();
      // With an odd seed, the topic grows while it is read.
      long lastOffset = seed % 2 == 0 ? topic.lastKey() : 0;
      while (!topic.isEmpty()) {
        if (lastOffset < topic.firstKey()) {
          lastOffset = topic.firstKey() + random.nextInt(12);
        }
        if (random.nextInt(4) == 0) {
          Set<Integer> laterIds = new HashSet<>();
          topic
              .headMap(Math.min(lastOffset, topic.firstKey() + random.nextInt(20)), true)
              .descendingMap()
              .values()
              .removeIf(entry -> !laterIds.add(entry.id));
        }
        Map.Entry<Long, Entry> next = topic.pollFirstEntry();
        gapOffsetCount = Math.toIntExact(next.getKey() - decodeCursor().offset);
        readRecord(next.getValue().id, next.getValue().value);
        if (next.getKey() == lastOffset) {
          recordPartitionEnd();
        }
      }
      recordIdle();
      assertThat(formatRows())
          .as("seed=%d", seed)
          .isEqualTo(Joiner.on(' ').withKeyValueSeparator('=').join(expected));
    }
  }

  /**
   * Reads {@code entries} without lag, with {@code gapLength} offsets before each change. The lake
   * must equal the source after each, or with {@code mayWait} and a waiting row, catch up in order.
   */
  private void checkRepeats(Iterable<Entry> entries, int gapLength, boolean mayWait, int seed) {
    rowsById.clear();
    cursorsByName.clear();
    List<Map<Long, String>> history = new ArrayList<>(List.of(Map.of()));
    int[] visibleChangeCounts = new int[5];
    boolean hasWaited = false;
    for (Entry entry : entries) {
      if (entry.changeIndex == history.size() - 1) {
        boolean deleted = String.valueOf(entry.value).contains("'op':'d'");
        history.add(new TreeMap<>(history.getLast()));
        history
            .getLast()
            .compute((long) entry.id, (_, _) -> deleted ? null : "" + entry.changeIndex);
      }
      gapOffsetCount = entry.value == null ? 0 : gapLength;
      readRecord(entry.id, entry.value);
      recordPartitionEnd();
      hasWaited =
          mayWait
              && (requireNonNull(decodeCursor().debezium).sequencer.hasDeferredRows()
                  || (hasWaited && entry.changeIndex < history.size() - 2));
      for (int id = 1; id < visibleChangeCounts.length; id++) {
        Row row = rowsById.get((long) id);
        String cents = row == null || row.deleted() ? null : row.cents();
        int count = hasWaited ? visibleChangeCounts[id] : history.size() - 1;
        while (!Objects.equals(history.get(count).get((long) id), cents)) {
          assertThat(++count)
              .as("seed=%d id=%d after %s", seed, id, entry)
              .isLessThan(history.size());
        }
        visibleChangeCounts[id] = count;
      }
    }
  }
}
