package io.snaproll.lake.datafile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Snapshot;
import io.snaproll.schema.RowBatch;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory that packs take does not grow with a table's columns. */
class WideTableTest {
  private static final int ROW_COUNT = 5_000;
  private static final int ADDED_COLUMN_COUNT = 1_000;

  private LakeBuilder builder;
  private Lake lake;

  @BeforeEach
  void createLake(@TempDir Path directory) throws IOException {
    builder =
        new LakeBuilder(
            directory,
            "CREATE TABLE items (id BIGINT PRIMARY KEY, version BIGINT NOT NULL)"
                + " WITH (version_column = 'version')");
    lake = builder.lake;
  }

  @Test
  void addedColumnsDoNotEnlargeEarlierEvents() throws IOException {
    long snapshotId = commitRows();
    long sizeBytes = measureRows(snapshotId);
    addColumns();
    assertThat(measureRows(snapshotId)).isEqualTo(sizeBytes);

    // The pack also has a row with a value in every column.
    builder.commitEvents(
        IntStream.range(0, ADDED_COLUMN_COUNT)
            .mapToObj(",\"c%d\":7"::formatted)
            .collect(joining("", "{\"id\":0,\"version\":2", "}")));
    builder.commit(List.of(new Command.AddPack(writePack(listUnpackedSnapshots()))));

    assertThat(measureRows(snapshotId)).isEqualTo(sizeBytes);
    RowBatch wideRow = readRows(3).getFirst();
    assertThat(IntStream.range(2, 2 + ADDED_COLUMN_COUNT))
        .allMatch(i -> wideRow.getLong(i, 0) == 7);
  }

  @Test
  void packsAndTheirMergeHaveFootersOfBoundedSize() throws IOException {
    addColumns();
    for (int i = 0; i < 24; i++) {
      commitRows();
    }
    List<Snapshot> snapshots = listUnpackedSnapshots();
    List<Pack> packs = new ArrayList<>();
    while (!snapshots.isEmpty()) {
      List<Snapshot> limited = PackWriter.limitSnapshots(snapshots);
      packs.add(writePack(limited));
      snapshots = snapshots.subList(limited.size(), snapshots.size());
    }

    Pack merged = MergedPackWriter.write(lake, packs, 0, 1_000, () -> false);

    assertThat(merged.rowCount()).isEqualTo(24 * ROW_COUNT);
    for (EventFile file : merged.files()) {
      var reader = new EventFileReader(lake, file, FileContent.fetchSmallFile(lake, file));
      assertThat(reader.getRowGroups().size() * file.columnCount()).isLessThan(50_000);
    }
  }

  private long commitRows() throws IOException {
    return builder.commitEvents(
        IntStream.range(0, ROW_COUNT)
            .mapToObj("{\"id\":%d,\"version\":1}\n"::formatted)
            .collect(joining()));
  }

  private void addColumns() throws IOException {
    builder.commitChange(
        IntStream.range(0, ADDED_COLUMN_COUNT)
            .mapToObj("ALTER TABLE items ADD COLUMN c%d BIGINT;"::formatted)
            .collect(joining()));
  }

  private long measureRows(long snapshotId) throws IOException {
    List<RowBatch> batches = readRows(snapshotId);
    assertThat(batches.stream().mapToInt(RowBatch::rowCount).sum()).isEqualTo(ROW_COUNT);
    return batches.stream().mapToLong(RowBatch::estimateSizeBytes).sum();
  }

  private List<RowBatch> readRows(long snapshotId) throws IOException {
    LakeState state = new CommitLog(lake).loadLatestState();
    return new EventReader(lake, () -> state).read(snapshotId);
  }

  private List<Snapshot> listUnpackedSnapshots() throws IOException {
    return new CommitLog(lake).loadLatestState().toManifest().listUnpackedSnapshots();
  }

  private Pack writePack(List<Snapshot> snapshots) throws IOException {
    return PackWriter.write(
        lake, snapshots, file -> SmallFiles.fetch(lake, file), 0, snapshots.getFirst().id());
  }
}
