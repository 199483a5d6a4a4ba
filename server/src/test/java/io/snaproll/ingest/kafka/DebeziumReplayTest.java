package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import io.snaproll.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
  @ExpectedFailure("to be subset of")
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
        // With GTIDs, positions do not prove every repeat, even without a gap.
        assertThat(findRepeatsThatRevertRows(topic.values(), 1))
            .as("seed=%d", seed)
            .isSubsetOf(
                source.endsWith("GTIDs")
                    ? findRepeatsThatRevertRows(topic.values(), 0)
                    : List.of());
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

  /** Reads {@code entries} without lag, with {@code gapLength} offsets before each change. */
  private List<Entry> findRepeatsThatRevertRows(Iterable<Entry> entries, int gapLength) {
    List<Entry> repeats = new ArrayList<>();
    rowsById.clear();
    cursorsByName.clear();
    int maxChangeIndex = -1;
    Map<Integer, Integer> sourceRows = new TreeMap<>();
    for (Entry entry : entries) {
      String previousRows = formatRows();
      gapOffsetCount = entry.value == null ? 0 : gapLength;
      readRecord(entry.id, entry.value);
      recordPartitionEnd();
      if (entry.changeIndex > maxChangeIndex) {
        boolean deleted = String.valueOf(entry.value).contains("'op':'d'");
        sourceRows.compute(entry.id, (_, _) -> deleted ? null : entry.changeIndex);
      } else if (IntStream.range(1, 5)
          .anyMatch(
              id ->
                  isCurrent(previousRows, id, sourceRows)
                      && !isCurrent(formatRows(), id, sourceRows))) {
        repeats.add(entry);
      }
      maxChangeIndex = Math.max(maxChangeIndex, entry.changeIndex);
    }
    return repeats;
  }

  private static boolean isCurrent(String rows, int id, Map<Integer, Integer> sourceRows) {
    return sourceRows.containsKey(id)
        ? (rows + " ").contains(id + "=" + sourceRows.get(id) + " ")
        : !rows.contains(id + "=");
  }
}
