package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.merge.index.MemoryKeyIndexFactory;
import io.snaproll.merge.index.Overlay;
import io.snaproll.runtime.SmallHeapJvm;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowValidator;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LongTextMemoryTest {
  private static final int HEAP_MIB = 48;
  private static final int FIRST_TEXT_INDEX = 2;
  private static final byte[] TEXT = "x".repeat(65_535).getBytes(UTF_8);
  private static final String TABLE_DDL =
      "CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, a TEXT, b TEXT, c TEXT, d TEXT, e"
          + " TEXT) WITH (version_column = 'v');";

  static final class ManyCodecs {
    private static final List<RowCodec> RETAINED_CODECS = new ArrayList<>();

    public static void main(String[] arguments) throws IOException {
      RowBatch row = createRow(SchemaDefinition.capture(TABLE_DDL).compile());
      for (int i = 0; i < 300; i++) {
        RowCodec codec = new RowCodec(row.table(), _ -> null);
        RETAINED_CODECS.add(codec);
        byte[] value = codec.encode(row, 0, new Overlay()).toByteArray();
        assertThat(codec.decode(value, row, 0).getBytes(FIRST_TEXT_INDEX, 0)).isEqualTo(TEXT);
      }
    }
  }

  static final class ManyViews {
    public static void main(String[] arguments) throws IOException {
      String view =
          "CREATE MATERIALIZED VIEW w%d AS SELECT id, COUNT(*) AS n FROM t WHERE UPPER(a) IS NOT"
              + " NULL GROUP BY 1;";
      String views = IntStream.range(0, 900).mapToObj(view::formatted).collect(joining());
      SchemaDefinition definition = SchemaDefinition.capture(TABLE_DDL + views);
      validateRow(definition.compile());
      assertThat(mergeRow(definition)).isPositive();
    }
  }

  static final class StoredLargeGroup {
    public static void main(String[] arguments) throws IOException {
      List<Integer> positions = IntStream.rangeClosed(1, 400).boxed().toList();
      String view =
          "CREATE MATERIALIZED VIEW w AS SELECT %s COUNT(*) AS n FROM t GROUP BY %s"
              .formatted(
                  positions.stream()
                      .map("COALESCE(a, '%1$d') AS a%1$d,"::formatted)
                      .collect(joining()),
                  positions.stream().map(String::valueOf).collect(joining(",")));
      assertThat(mergeRow(new SchemaDefinition(TABLE_DDL + view, Map.of()))).isPositive();
    }
  }

  @Test
  @ExpectedFailure("OutOfMemoryError")
  void mergesAGroupOfMegabytesThatAnEarlierReleaseStored()
      throws IOException, InterruptedException {
    SmallHeapJvm.assertSucceeds(HEAP_MIB, StoredLargeGroup.class);
  }

  @Test
  void codecsRetainNoLargeRow() throws IOException, InterruptedException {
    SmallHeapJvm.assertSucceeds(HEAP_MIB, ManyCodecs.class);
  }

  @Test
  void viewsRetainNoText() throws IOException, InterruptedException {
    SmallHeapJvm.assertSucceeds(HEAP_MIB, ManyViews.class);
  }

  @Test
  void viewOfAnEarlierReleaseCountsAStoredOversizedGroupAndRefusesANewOne() throws IOException {
    SchemaDefinition definition =
        new SchemaDefinition(
            TABLE_DDL
                + "CREATE MATERIALIZED VIEW w AS SELECT a, b, c, d, e, COUNT(*) AS n FROM t GROUP"
                + " BY 1, 2, 3, 4, 5",
            Map.of());
    assertThat(mergeRow(definition)).isGreaterThan(5L * TEXT.length);
    assertThatThrownBy(() -> validateRow(definition.compile()))
        .hasMessageContaining("above the limit of 262144");
  }

  private static void validateRow(Schema schema) {
    RowBatch row = createRow(schema);
    new RowValidator(schema, row.table()).validate(row, 0);
  }

  /** Returns the size of the changes in bytes. */
  private static long mergeRow(SchemaDefinition definition) throws IOException {
    Lake lake =
        Lake.create(
            new HeapStore(), new LakeConfig("test", 0, definition, 1, 1, 1, 1_000, 0, "UTC", 0));
    var factory = new MemoryKeyIndexFactory(new MemoryKeyIndexFactory.Disk(), lake);
    BucketMerger merger = MergeModel.createMerger(lake, 0, factory.open(0), new LongAdder());
    var events =
        SnapshotEvents.partition(1, List.of(createRow(lake.schema())), lake.getBucketLayout());
    long sizeBytes = 0;
    for (var merge = merger.beginMerge(List.of(events)); !merge.isFinished(); ) {
      sizeBytes += merge.resume().estimateSizeBytes();
    }
    return sizeBytes;
  }

  private static RowBatch createRow(Schema schema) {
    RowBatch row = new RowBatch(schema.tables().getFirst(), 1);
    row.setLong(0, row.addRow(), 1);
    row.setLong(1, 0, 1);
    for (int i = FIRST_TEXT_INDEX; i < row.table().columns().size(); i++) {
      row.setBytes(i, 0, TEXT);
    }
    return row;
  }
}
