package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowBatchTest {
  private static final Table TABLE =
      SchemaDefinition.capture(
              "CREATE TABLE t (k TEXT PRIMARY KEY, v INT NOT NULL, n INT) WITH (version_column ="
                  + " 'v')")
          .compile()
          .tables()
          .getFirst();

  @Test
  void growsFromAnyCapacityToAColumnThatFitsAPowerOfTwoWithItsHeader() {
    RowBatch rows = new RowBatch(TABLE, 50_000);
    rows.addRows(50_001);
    assertThat(rows.longArray(1).length).isEqualTo((64 << 10) - 2);
  }

  @Test
  void growsCopiesAndClears() {
    RowBatch source = new RowBatch(TABLE, 0);
    RowBatch copy = new RowBatch(TABLE, 1);
    for (int i = 0; i < 100; i++) {
      assertThat(source.addRow()).isEqualTo(i);
      source.setBytes(0, i, new byte[] {(byte) i});
      source.setLong(1, i, i);
      source.setDeleted(i, i % 2 == 0);
      copy.appendRow(source, i);
    }
    source.clear();
    source.addRows(100);
    for (int i = 0; i < 100; i++) {
      assertThat(copy.getBytes(0, i)).containsExactly(i);
      assertThat(copy.getLong(1, i)).isEqualTo(i);
      assertThat(copy.isNull(2, i)).isTrue();
      assertThat(copy.isDeleted(i)).isEqualTo(i % 2 == 0);
      assertThat(source.isNull(0, i) && source.isNull(1, i) && !source.isDeleted(i)).isTrue();
    }
  }
}
