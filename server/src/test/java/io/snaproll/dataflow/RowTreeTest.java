package io.snaproll.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.change.EncodedRow;
import io.snaproll.common.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowTreeTest {
  private static final HexFormat HEX = HexFormat.of();

  private static final class Fixture {
    final MemoryPages store;
    final PageCache pages;
    final TreeEditor editor;
    final RowTree.Layout layout;
    RowTree tree;

    Fixture(int pageBytes, long cacheBytes) {
      this(pageBytes, cacheBytes, 1024);
    }

    Fixture(int pageBytes, long cacheBytes, int maxShortBytes) {
      store = new MemoryPages(maxShortBytes);
      pages = new PageCache(store, cacheBytes);
      editor = new TreeEditor(pages);
      layout = new RowTree.Layout(pages, pageBytes, 1);
      tree = new RowTree(layout, new byte[] {1, 7});
    }

    void toggleRow(String values) throws IOException {
      toggleRow(encodeRow(values), null);
    }

    void toggleRow(EncodedRow row, @Nullable PagePosition rootPosition) throws IOException {
      if (editor.seekRow(tree, row, rootPosition) == null) {
        editor.putRow(tree, row);
      } else {
        editor.removeRow(tree, row);
      }
      pages.flushIfFull();
    }

    void reopenTree() {
      pages.flush();
      tree = new RowTree(layout, tree.rootKey);
    }

    List<String> listRows() throws IOException {
      List<String> rows = new ArrayList<>();
      TreeCursor cursor = new TreeCursor(tree);
      for (EncodedRow row; (row = cursor.readNextRow()) != null; ) {
        rows.add(formatRow(row));
      }
      return rows;
    }
  }

  private static EncodedRow encodeRow(String values) {
    ByteWriter writer = new ByteWriter();
    writer.writeUnsigned(values.length());
    writer.writeRaw(HEX.parseHex(values), 0, values.length() / 2);
    return new EncodedRow(writer.toByteArray(), 0);
  }

  private static @Nullable String formatRow(@Nullable EncodedRow row) {
    return row == null ? null : HEX.formatHex(row.array, row.valuesOffset, row.valuesEnd);
  }

  /** Long rows and small pages give a tree of many levels with few rows. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "1, 16", "3, 16", "3, 512", "40, 128", "300, 512"})
  void storesTheSameBytesForTheSameRowsInAnyOrder(int maxRowLength, int pageBytes)
      throws IOException {
    Random random = new Random(maxRowLength);
    Fixture fixture = new Fixture(pageBytes, 3_000);
    NavigableSet<String> expected = new TreeSet<>();
    for (int round = 0; round < 200; round++) {
      for (int count = random.nextInt(20); count >= 0; count--) {
        byte[] values = new byte[random.nextInt(maxRowLength + 1)];
        random.nextBytes(values);
        String stored = expected.ceiling(HEX.formatHex(values));
        boolean removes = stored != null && random.nextInt(100) < (round % 100 < 40 ? 25 : 95);
        String row = stored != null && removes ? stored : HEX.formatHex(values);
        var _ = fixture.editor.seekRow(fixture.tree, encodeRow(row));
        assertThat(formatRow(fixture.editor.findPredecessor())).isEqualTo(expected.lower(row));
        assertThat(formatRow(fixture.editor.findSuccessor(fixture.tree, encodeRow(row))))
            .isEqualTo(expected.higher(row));
        fixture.toggleRow(row);
        if (!expected.remove(row)) {
          expected.add(row);
        }
      }
      fixture.reopenTree();

      assertThat(fixture.listRows()).isEqualTo(List.copyOf(expected));
      Fixture rebuilt = new Fixture(pageBytes, 1 << 20);
      for (String row : expected.descendingSet()) {
        rebuilt.toggleRow(row);
      }
      rebuilt.reopenTree();
      assertThat(fixture.store.valuesByKey).isEqualTo(rebuilt.store.valuesByKey);
    }

    for (String row : expected) {
      fixture.toggleRow(row);
    }
    fixture.reopenTree();
    assertThat(fixture.store.valuesByKey).isEmpty();
  }

  /** The changes of a slice split and join the pages that the later ones have already searched. */
  @ParameterizedTest
  @CsvSource({"4, 1048576, 1024", "16, 1048576, 12", "16, 2000, 1024", "128, 1048576, 1024"})
  void prefetchedPathsGiveTheSameRowsAndBytes(int pageBytes, long cacheBytes, int maxShortBytes)
      throws IOException {
    Random random = new Random(pageBytes);
    Fixture plain = new Fixture(pageBytes, 0);
    Fixture prefetched = new Fixture(pageBytes, cacheBytes, maxShortBytes);
    for (int round = 0; round < 300; round++) {
      KeyChanges key = new KeyChanges(prefetched.tree);
      int bound = 1 << (round % 100 / 10 + 3);
      random
          .ints(random.nextInt(100), 0, bound)
          .forEach(value -> key.changes.add(encodeRow(HEX.toHexDigits((short) value))));
      TreePrefetcher.loadRoots(List.of(key.tree), prefetched.store);
      TreePrefetcher.loadPaths(List.of(key), prefetched.pages);

      for (int i = 0; i < key.changes.size(); i++) {
        EncodedRow row = key.changes.get(i);
        PagePosition position = key.rootPositions == null ? null : key.rootPositions[i];
        assertThat(formatRow(prefetched.editor.seekRow(key.tree, row, position)))
            .isEqualTo(formatRow(plain.editor.seekRow(plain.tree, row)));
        assertThat(formatRow(prefetched.editor.findPredecessor()))
            .isEqualTo(formatRow(plain.editor.findPredecessor()));
        prefetched.toggleRow(row, position);
        plain.toggleRow(row, null);
      }
      prefetched.reopenTree();
      plain.reopenTree();
      assertThat(prefetched.store.valuesByKey).isEqualTo(plain.store.valuesByKey);
    }
  }

  @Test
  void prefetchesNoFurtherLevelOnceTheCacheIsFull() throws IOException {
    Fixture fixture = new Fixture(1, 0);
    KeyChanges key = new KeyChanges(fixture.tree);
    for (int i = 0; i < 1_000; i++) {
      fixture.toggleRow(HEX.toHexDigits(i));
      key.changes.add(encodeRow(HEX.toHexDigits(i)));
    }
    fixture.pages.flush();
    fixture.store.readCount = 0;

    TreePrefetcher.loadPaths(List.of(key), fixture.pages);

    assertThat(fixture.store.readCount).isBetween(1L, 20L);
  }

  @Test
  void readsFewSmallPagesToChangeOneOfManyRows() throws IOException {
    Fixture loader = new Fixture(512, 1 << 20);
    for (long i = 0; i < 200_000; i++) {
      loader.toggleRow(HEX.toHexDigits(2 * i));
    }
    loader.reopenTree();
    Fixture uncached = new Fixture(512, 0);
    uncached.store.valuesByKey.putAll(loader.store.valuesByKey);

    for (long i = 0; i < 1_000; i++) {
      uncached.toggleRow(HEX.toHexDigits(400 * i + 1));
      uncached.reopenTree();
    }

    assertThat(uncached.store.readCount).isLessThan(6_000);
    assertThat(uncached.store.valuesByKey.values()).allMatch(page -> page.length() / 2 < 10_000);
  }
}
