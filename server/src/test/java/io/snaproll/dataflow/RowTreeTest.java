package io.snaproll.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.dataflow.RowTree.WeightedRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTreeTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] ROOT_KEY = RowTree.encodeRootKey(1, new byte[] {7});

  private static final class MemoryStore implements PageStore {
    final Map<String, String> pages = new TreeMap<>();
    long readCount;

    @Override
    public List<byte[]> getAll(List<byte[]> keys) {
      readCount += keys.size();
      return keys.stream()
          .map(key -> HEX.parseHex(pages.getOrDefault(HEX.formatHex(key), "")))
          .toList();
    }

    @Override
    public void put(byte[] key, byte[] value) {
      pages.put(HEX.formatHex(key), HEX.formatHex(value));
      pages.remove(HEX.formatHex(key), "");
    }

    @Override
    public int pageBytes() {
      return 512;
    }

    RowTree openTree() {
      return new RowTree(this, ROOT_KEY, getAll(List.of(ROOT_KEY)).getFirst());
    }

    void addRows(Map<String, Long> weightsByRow) throws IOException {
      List<WeightedRow> rows = new ArrayList<>();
      weightsByRow.forEach((row, weight) -> rows.add(new WeightedRow(HEX.parseHex(row), weight)));
      openTree().addRows(rows);
    }

    List<Map.Entry<String, Long>> listRows() throws IOException {
      List<Map.Entry<String, Long>> rows = new ArrayList<>();
      RowTree.Cursor cursor = openTree().openCursor();
      for (WeightedRow row; (row = cursor.readNextRow()) != null; ) {
        rows.add(Map.entry(HEX.formatHex(row.row()), row.weight()));
      }
      return rows;
    }
  }

  /** Long rows give a tree of many levels with few rows. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 40, 300})
  void storesTheSameBytesForTheSameRowsInAnyOrder(int maxRowLength) throws IOException {
    Random random = new Random(maxRowLength);
    MemoryStore store = new MemoryStore();
    NavigableMap<String, Long> expected = new TreeMap<>();
    for (int round = 0; round < 120; round++) {
      Map<String, Long> changes = new TreeMap<>();
      for (int count = random.nextInt(30); count >= 0; count--) {
        byte[] row = new byte[random.nextInt(maxRowLength + 1)];
        random.nextBytes(row);
        Map.Entry<String, Long> stored = expected.ceilingEntry(HEX.formatHex(row));
        if (stored != null && random.nextInt(100) < (round < 60 ? 25 : 90)) {
          changes.put(stored.getKey(), random.nextInt(4) == 0 ? 1 : -stored.getValue());
        } else {
          changes.put(HEX.formatHex(row), random.nextLong(1, 4));
        }
      }
      store.addRows(changes);
      changes.forEach((row, weight) -> expected.merge(row, weight, Long::sum));
      expected.values().removeIf(weight -> weight == 0);

      assertThat(store.listRows()).isEqualTo(List.copyOf(expected.entrySet()));
      MemoryStore rebuilt = new MemoryStore();
      rebuilt.addRows(expected.descendingMap());
      assertThat(store.pages).isEqualTo(rebuilt.pages);
    }

    expected.replaceAll((_, weight) -> -weight);
    store.addRows(expected);
    assertThat(store.pages).isEmpty();
  }

  @Test
  void readsFewSmallPagesToChangeOneOfManyRows() throws IOException {
    MemoryStore store = new MemoryStore();
    Map<String, Long> rows = new TreeMap<>();
    for (long i = 0; i < 200_000; i++) {
      rows.put(HEX.toHexDigits(2 * i), 1L);
    }
    store.addRows(rows);

    store.readCount = 0;
    for (long i = 0; i < 1_000; i++) {
      store.addRows(Map.of(HEX.toHexDigits(400 * i + 1), 1L));
    }

    assertThat(store.readCount).isLessThan(6_000);
    assertThat(store.pages.values()).allMatch(page -> page.length() / 2 < 10_000);
  }
}
