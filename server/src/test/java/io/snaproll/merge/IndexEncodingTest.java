package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.datafile.EventFixtures;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.MemoryKeyIndexFactory;
import io.snaproll.merge.index.Overlay;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class IndexEncodingTest {
  private static final String UUID_TEXT = "0123abcd-4567-89ef-0123-456789abcdef";
  private static final Table KEY_TABLE = compileTable("");

  private final Overlay overlay = new Overlay();
  private final KeyIndex index;

  IndexEncodingTest() throws IOException {
    index =
        new MemoryKeyIndexFactory(
                new MemoryKeyIndexFactory.Disk(), MergeModel.createLake(new HeapStore()))
            .open(0);
  }

  @Test
  void keepsKeyEncodingAndBucketStable() {
    byte[] key = encodeKey(UUID_TEXT, "é");
    assertThat(HexFormat.of().formatHex(key))
        .isEqualTo("01000123abcd456789ef0123456789abcdef03c3a9");
    long hash = KeyBatch.computeHash(key, 0, key.length);
    assertThat(new BucketLayout(1_000_000, List.of()).computeBucketId(hash, 1_000_000))
        .isEqualTo(590_486);
  }

  @Test
  void encodesDistinctKeysDistinctly() {
    List<String> texts = new ArrayList<>(List.of("", "\0", "a", "aa", UUID_TEXT, UUID_TEXT + "0"));
    for (int i = 0; i < UUID_TEXT.length(); i++) {
      for (String replacement : List.of("A", "g", "_")) {
        texts.add(UUID_TEXT.substring(0, i) + replacement + UUID_TEXT.substring(i + 1));
      }
    }
    List<String> keys = new ArrayList<>();
    for (String text : texts) {
      List.of("", "a", "aa")
          .forEach(suffix -> keys.add(HexFormat.of().formatHex(encodeKey(text, suffix))));
    }
    assertThat(keys).doesNotHaveDuplicates();
  }

  @Test
  void longFirstKeyDoesNotSizeTheBufferOfAllKeys() {
    RowBatch rows = createKeyRow("x".repeat(65_535), "");
    RowBatch shortRow = createKeyRow("a", "b");
    for (int i = 0; i < 40_000; i++) {
      rows.appendRow(shortRow, 0);
    }
    assertThat(
            SnapshotEvents.partition(1, List.of(rows), new BucketLayout(1, List.of())).sizeBytes())
        .isLessThan(4 * rows.estimateSizeBytes());
  }

  @Test
  void decodesEveryColumnType() throws IOException {
    for (Table table : EventFixtures.createLake(new HeapStore(), 1).schema().tables()) {
      RowBatch rows = EventFixtures.createRows(table, 500, 0.3, new Random(1));
      replaceForbiddenNulls(rows);
      List<String> expected = EventFixtures.formatRows(List.of(rows));
      RowCodec codec = new RowCodec(table, index::get);
      for (int i = 0; i < rows.rowCount(); i++) {
        byte[] value = codec.encode(rows, i, overlay).toByteArray();
        assertThat(RowCodec.getVersion(value))
            .isEqualTo(rows.getLong(table.versionColumnIndex(), i));
        assertThat(RowCodec.isTombstone(value)).isEqualTo(rows.isDeleted(i));
        if (!rows.isDeleted(i)) {
          assertThat(EventFixtures.formatRows(List.of(codec.decode(value, rows, i))))
              .containsExactly(expected.get(i));
        }
      }
    }
  }

  @Test
  void tellsNullFromTheOmittedValueOfAnAlteredColumn() throws IOException {
    Schema base = compileSchema("n INT NOT NULL, s TEXT NOT NULL,");
    Table table =
        SchemaDefinition.capture(
                base,
                "ALTER TABLE pairs ALTER n DROP NOT NULL, ALTER s DROP NOT NULL,"
                    + " ADD m INT DEFAULT 5, ADD t TEXT DEFAULT 'x'")
            .compileChange(base)
            .tables()
            .getFirst();
    RowCodec oldCodec = new RowCodec(base.tables().getFirst(), index::get);
    byte[] oldValue = encodeValues(oldCodec, base.tables().getFirst(), Arrays.asList("0", "first"));
    RowCodec codec = oldCodec.extend(table, index::get);

    assertThat(decodeValues(codec, oldValue)).containsExactly("0", "first", "5", "x");
    for (List<String> values :
        List.of(
            Arrays.<String>asList(null, null, null, null),
            List.of("0", "first", "5", "x"),
            List.of("5", "", "0", "first"))) {
      assertThat(decodeValues(codec, encodeValues(codec, table, values))).isEqualTo(values);
    }
  }

  /** {@code values} are those of the columns after the key and the version. */
  private byte[] encodeValues(RowCodec codec, Table table, List<String> values) {
    RowBatch rows = new RowBatch(table);
    rows.appendRow(createKeyRow("a", "b"), 0);
    for (int i = 0; i < values.size(); i++) {
      if (values.get(i) != null && table.columns().get(3 + i).type().isVarchar()) {
        rows.setBytes(3 + i, 0, values.get(i).getBytes(UTF_8));
      } else if (values.get(i) != null) {
        rows.setLong(3 + i, 0, Long.parseLong(values.get(i)));
      }
    }
    return codec.encode(rows, 0, overlay).toByteArray();
  }

  private static List<String> decodeValues(RowCodec codec, byte[] value) {
    RowBatch row = codec.decode(value, createKeyRow("a", "b"), 0);
    return IntStream.range(3, row.table().columns().size())
        .mapToObj(i -> RowText.formatValue(row, i, 0))
        .toList();
  }

  @Test
  void readsAppendedColumnAsNull() throws IOException {
    RowBatch rows = createKeyRow("a", "b");
    byte[] value = new RowCodec(rows.table(), index::get).encode(rows, 0, overlay).toByteArray();
    assertThat(RowCodec.isTombstone(value)).isFalse();
    RowBatch decoded =
        new RowCodec(compileTable("note VARCHAR,"), index::get).decode(value, rows, 0);
    assertThat(EventFixtures.formatRows(List.of(decoded))).containsExactly("a|b|7|null:|false");
  }

  @Test
  void decodesTextsAndTimestampsWithTheStoredDictionary() throws IOException {
    Table table = compileTable("note VARCHAR NOT NULL, tag VARCHAR, at_time TIMESTAMPTZ NOT NULL,");
    long[] times = {
      0, 1, -1, 1_000, -7_000_000, -62_135_596_800_000_000L, 253_402_300_799_999_999L
    };
    List<String> texts =
        new ArrayList<>(List.of("first", UUID_TEXT, UUID_TEXT.replace('a', 'A'), "x".repeat(300)));
    IntStream.range(0, 2 * TextDictionary.MAX_SIZE).forEach(i -> texts.add("text" + i));
    texts.addAll(List.of("", "first"));
    RowBatch rows = new RowBatch(table);
    List<byte[]> values = new ArrayList<>();
    RowCodec codec = new RowCodec(table, index::get);
    for (int i = 0; i < texts.size(); i++) {
      rows.addRow();
      rows.setBytes(0, i, new byte[] {'a'});
      rows.setBytes(1, i, new byte[] {'b'});
      rows.setLong(2, i, 1);
      rows.setBytes(3, i, texts.get(i).getBytes(UTF_8));
      if (i % 3 != 0) {
        rows.setBytes(4, i, texts.reversed().get(i).getBytes(UTF_8));
      }
      rows.setLong(5, i, times[i % times.length]);
      values.add(codec.encode(rows, i, overlay).toByteArray());
    }
    assertThat(values.getFirst()).as("a version, flags and the unit of a timestamp").hasSize(3);
    assertThat(values.get(1).length).isLessThan(UUID_TEXT.length());

    index.write(1, overlay);
    RowCodec reopened = new RowCodec(table, index::get);
    List<String> expected = EventFixtures.formatRows(List.of(rows));
    for (int i = rows.rowCount() - 1; i >= 0; i--) {
      assertThat(reopened.encode(rows, i, new Overlay()).toByteArray()).isEqualTo(values.get(i));
      assertThat(EventFixtures.formatRows(List.of(reopened.decode(values.get(i), rows, i))))
          .containsExactly(expected.get(i));
    }
  }

  /** The fixture has NULLs that ingest refuses. */
  private static void replaceForbiddenNulls(RowBatch rows) {
    for (int columnIndex = 0; columnIndex < rows.table().columns().size(); columnIndex++) {
      if (!rows.table().columns().get(columnIndex).nullable()) {
        Arrays.fill(rows.nullArray(columnIndex), 0, rows.rowCount(), false);
      }
    }
  }

  private static byte[] encodeKey(String first, String second) {
    RowBatch rows = createKeyRow(first, second);
    return new KeyEncoder(rows.table()).encode(rows, 0).toByteArray();
  }

  private static RowBatch createKeyRow(String first, String second) {
    RowBatch rows = new RowBatch(KEY_TABLE);
    rows.addRow();
    rows.setBytes(0, 0, first.getBytes(UTF_8));
    rows.setBytes(1, 0, second.getBytes(UTF_8));
    rows.setLong(2, 0, 7);
    return rows;
  }

  private static Table compileTable(String extraColumns) {
    return compileSchema(extraColumns).tables().getFirst();
  }

  private static Schema compileSchema(String extraColumns) {
    String ddl =
        """
        CREATE TABLE pairs (
          a VARCHAR NOT NULL, b VARCHAR NOT NULL, version BIGINT NOT NULL, %s PRIMARY KEY (a, b)
        ) WITH (version_column = 'version');
        """
            .formatted(extraColumns);
    return SchemaDefinition.capture(ddl).compile();
  }
}
