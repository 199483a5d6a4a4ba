package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.merge.index.MemoryKeyIndexFactory;
import io.snaproll.runtime.SmallHeapJvm;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MergeMemoryTest {
  private static final int TEXT_INDEX = 2;

  /** Each snapshot adds a text to dictionaries that were evicted before any flush. */
  static final class WideTables {
    private static final int SNAPSHOT_COUNT = 3;

    public static void main(String[] arguments) throws IOException {
      Lake lake = createLake(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
      List<BucketMerger> mergers = new ArrayList<>();
      for (int i = 0; i < Integer.parseInt(arguments[2]); i++) {
        var factory = new MemoryKeyIndexFactory(new MemoryKeyIndexFactory.Disk(), lake);
        mergers.add(MergeModel.createMerger(lake, 0, factory.open(0), new LongAdder()));
      }
      for (int id = 1; id <= SNAPSHOT_COUNT; id++) {
        var events = SnapshotEvents.partition(id, createRows(lake, id), lake.getBucketLayout());
        for (BucketMerger merger : mergers) {
          for (var merge = merger.beginMerge(List.of(events)); !merge.isFinished(); ) {
            var _ = merge.resume();
          }
        }
      }
      for (int id = 1; id <= SNAPSHOT_COUNT; id++) {
        for (RowBatch rows : createRows(lake, id)) {
          byte[] key = new KeyEncoder(rows.table()).encode(rows, 0).toByteArray();
          for (BucketMerger merger : mergers) {
            assertThat(merger.readRow(rows.table().id(), key, SNAPSHOT_COUNT))
                .element(TEXT_INDEX)
                .isEqualTo("text" + id);
          }
        }
      }
    }

    private static List<RowBatch> createRows(Lake lake, int id) {
      List<RowBatch> batches = new ArrayList<>();
      for (Table table : lake.schema().tables()) {
        RowBatch rows = new RowBatch(table, 1);
        rows.setLong(0, rows.addRow(), id);
        rows.setLong(1, 0, 1);
        rows.setBytes(TEXT_INDEX, 0, ("text" + id).getBytes(UTF_8));
        batches.add(rows);
      }
      return batches;
    }
  }

  @ParameterizedTest
  @CsvSource({"60, 120, 12", "1, 250, 256"})
  void dictionariesOfWideTablesFitASmallHeap(int tableCount, int columnCount, int bucketCount)
      throws IOException, InterruptedException {
    SmallHeapJvm.assertSucceeds(48, WideTables.class, tableCount, columnCount, bucketCount);
  }

  @Test
  void segmentOfALargerNodeIsReadInBoundedRanges() throws IOException {
    int maxChunkBytes = 50_000;
    int targetBytes = 100_000;
    Random random = new Random(1);
    List<ChangeChunk> expected = new ArrayList<>();
    for (int snapshotId = 2; snapshotId < 60; snapshotId += 2) {
      for (int index = 0; index < 3; index++) {
        byte[] changes = new byte[random.nextInt(maxChunkBytes)];
        random.nextBytes(changes);
        expected.add(new ChangeChunk(new ChangePosition(snapshotId, index), index == 2, changes));
      }
    }
    ChangeRange segment =
        new ChangeRange(0, ChangePosition.startOf(1), ChangePosition.startOf(70), expected);
    ChangeLog log = new ChangeLog(createLake(1, 1), 0, targetBytes);
    log.write(segment);

    List<ChangeChunk> actual = new ArrayList<>();
    for (ChangePosition position = segment.start(); !position.equals(segment.end()); ) {
      ChangeRange range = requireNonNull(log.read(position));
      assertThat(range.estimateSizeBytes())
          .isLessThan(targetBytes + range.chunks().getLast().estimateSizeBytes());
      actual.addAll(range.chunks());
      position = range.end();
    }
    assertThat(new ChangeRange(0, segment.start(), segment.end(), actual).encode())
        .isEqualTo(segment.encode());
  }

  private static Lake createLake(int tableCount, int columnCount) throws IOException {
    String table =
        "CREATE TABLE t%d (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, "
            + IntStream.range(0, columnCount)
                .mapToObj("c%d VARCHAR"::formatted)
                .collect(joining(", "))
            + ") WITH (version_column = 'version');";
    SchemaDefinition schema =
        SchemaDefinition.capture(
            IntStream.range(0, tableCount).mapToObj(table::formatted).collect(joining()));
    return Lake.create(
        new HeapStore(), new LakeConfig("test", 0, schema, 1, 1, 1, 1_000, 0, "UTC", 0));
  }
}
