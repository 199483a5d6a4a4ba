package io.snaproll.lake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.runtime.SmallHeapJvm;
import io.snaproll.schema.Table;
import io.snaproll.store.ObjectStores;
import io.snaproll.testing.ExpectedFailure;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataWriterTest {
  private static final String DDL =
      """
      CREATE TABLE t (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL)
      WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v AS SELECT id, COUNT(*) AS row_count FROM t GROUP BY 1;
      """;
  private static final String METADATA_PREFIX = "iceberg/t/metadata/";

  @TempDir private Path directory;

  @Test
  void writesTheMaximumOfTagsWithAFileEachInASmallHeap() throws Exception {
    Lake lake = new LakeBuilder(directory, DDL).lake;

    SmallHeapJvm.assertSucceeds(96, WriterProcess.class, directory, 10_000, 0);

    BaseTable table = loadFirstVersion(lake);
    assertThat(table.refs()).hasSize(10_001);
    for (long id : List.of(1L, 99L, 100L, 101L, 5_000L, 10_000L)) {
      assertThat(table.snapshot(formatTag(id)).snapshotId()).isEqualTo(id);
      assertThat(listPackIds(table.newScan().useRef(formatTag(id)).planFiles()))
          .isEqualTo(LongStream.rangeClosed(1, id).boxed().toList());
    }
  }

  @Test
  void writesNoFileForATagThatAddsNoEventFile() throws IOException {
    Lake lake = new LakeBuilder(directory, DDL).lake;

    writeVersion(lake, 900, 300);

    // Three manifests, three lists, the metadata and the hint.
    assertThat(lake.store().list(METADATA_PREFIX).size()).isEqualTo(8);
    BaseTable table = loadFirstVersion(lake);
    assertThat(listPackIds(table.newScan().planFiles())).containsExactly(1L, 301L, 601L);
    assertThat(listPackIds(table.newScan().useRef(formatTag(300)).planFiles())).containsExactly(1L);
    assertThat(listPackIds(table.newScan().useRef(formatTag(301)).planFiles()))
        .containsExactly(1L, 301L);
    assertThat(
            listPackIds(
                table
                    .newIncrementalAppendScan()
                    .fromSnapshotExclusive(2)
                    .toSnapshot(600)
                    .planFiles()))
        .containsExactly(301L);
  }

  /** Spark answers MIN and MAX from the bounds of a column whose mode is any other but none. */
  @Test
  void declaresNoExactBoundsOfTheSnapshotId() throws IOException {
    Lake lake = new LakeBuilder(directory, DDL).lake;

    writeVersion(lake, 1, 1);

    assertThat(MetricsConfig.forTable(loadFirstVersion(lake)).columnMode("_snapshot_id"))
        .isEqualTo(MetricsModes.Counts.get());
  }

  @Test
  void deletesVersionsWhoseKeysExceedTheHeap() throws Exception {
    Lake lake = new LakeBuilder(directory, DDL).lake;
    writeVersion(lake, 1, 1);
    for (int index = 0; index < 200_000; index++) {
      Files.createFile(directory.resolve(METADATA_PREFIX + "v1-%0240d.avro".formatted(index)));
    }

    SmallHeapJvm.assertSucceeds(64, WriterProcess.class, directory, 1, 1);

    assertThat(lake.store().list(METADATA_PREFIX).size()).isEqualTo(4);
    assertThat(lake.store().list(METADATA_PREFIX)).noneMatch(key -> key.contains("/v1"));
  }

  /** The delay of a new tag grows with the number of objects that its version writes. */
  @Test
  @ExpectedFailure("objects of the second version")
  void aNewTagDoesNotRewriteTheManifestsOfEarlierTags() throws IOException {
    Lake lake = new LakeBuilder(directory, DDL).lake;
    writeVersion(lake, 50, 1);

    writeVersion(lake, 51, 1);

    assertThat(lake.store().list(METADATA_PREFIX, key -> key.contains("/v2")).size())
        .as("objects of the second version")
        .isLessThan(50);
  }

  /** The arguments are the lake, the number of tags and the last expired version. */
  static final class WriterProcess {
    private WriterProcess() {}

    public static void main(String[] arguments) throws IOException {
      Lake lake = Lake.open(ObjectStores.create(arguments[0]));
      writeVersion(lake, Integer.parseInt(arguments[1]), 1);
      new MetadataWriter(lake, lake.schema().tables().getFirst())
          .deleteVersions(Integer.parseInt(arguments[2]));
    }
  }

  /** Tags each snapshot. The row count of a pack's file is the pack's first snapshot id. */
  private static void writeVersion(Lake lake, int tagCount, int tagsPerPack) throws IOException {
    Table table = lake.schema().tables().getFirst();
    List<Pack> packs = new ArrayList<>();
    for (long id = 1; id <= tagCount; id += tagsPerPack) {
      String key = "data/t/packed/2/%016d-%016x.parquet".formatted(id, id);
      EventFile file = new EventFile(table.id(), key, id, 100, 0, 2);
      packs.add(new Pack(2, id, id + tagsPerPack - 1, 0, id, "", List.of(file)));
    }
    List<Hold> tags =
        LongStream.rangeClosed(1, tagCount)
            .mapToObj(
                id -> new Hold(formatTag(id), id, 0, id, Long.MAX_VALUE, Long.MAX_VALUE, null))
            .toList();
    new MetadataWriter(lake, table).writeVersion(new Publication(tagCount, packs, tags), packs);
  }

  /** Returns a name of the maximum length. */
  private static String formatTag(long snapshotId) {
    return "%0128d".formatted(snapshotId);
  }

  private static BaseTable loadFirstVersion(Lake lake) {
    FileIO files =
        new InMemoryFileIO() {
          private static final long serialVersionUID = 1;

          @Override
          public InputFile newInputFile(String location) {
            return org.apache.iceberg.Files.localInput(location);
          }
        };
    String location = lake.store().locate(METADATA_PREFIX + "v1.metadata.json");
    return new BaseTable(new StaticTableOperations(location, files), "t", _ -> {});
  }

  private static List<Long> listPackIds(CloseableIterable<FileScanTask> tasks) throws IOException {
    try (tasks) {
      return Streams.stream(tasks).map(task -> task.file().recordCount()).sorted().toList();
    }
  }
}
