package io.snaproll.lake.datafile;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.schema.RowBatch;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pack whose snapshots include a change of their table. */
class PackedSchemaChangeTest {
  private static final String DDL =
      "CREATE TABLE items (id BIGINT PRIMARY KEY, version BIGINT NOT NULL)"
          + " WITH (version_column = 'version')";

  private LakeBuilder builder;
  private long firstSnapshotId;

  @BeforeEach
  void commitFirstEvent(@TempDir Path directory) throws IOException {
    builder = new LakeBuilder(directory, DDL);
    firstSnapshotId = builder.commitEvents("{\"id\":1,\"version\":1}");
  }

  @ParameterizedTest
  @CsvSource({"NOT NULL,false", "NOT NULL,true", "NULL,false", "NULL,true"})
  void keepsTheDefaultOfAnAddedColumn(String nullability, boolean hasLaterEvent)
      throws IOException {
    builder.commitChange("ALTER TABLE items ADD fee INT %s DEFAULT 7".formatted(nullability));
    if (hasLaterEvent) {
      builder.commitEvents("{\"id\":2,\"version\":1,\"fee\":8}");
    }

    Pack pack = commitPack();

    assertThat(pack.files().getFirst().columnCount()).isEqualTo(hasLaterEvent ? 3 : 2);
    assertThat(readRows(firstSnapshotId).getLong(2, 0)).isEqualTo(7);
  }

  @Test
  void keepsTheEventsOfTwoTablesWithOneName() throws IOException {
    builder.commitChange("DROP TABLE items; " + DDL);
    long secondSnapshotId = builder.commitEvents("{\"id\":2,\"version\":1}");

    Pack pack = commitPack();

    assertThat(pack.files()).extracting(EventFile::key).hasSize(2).doesNotHaveDuplicates();
    assertThat(readRows(firstSnapshotId).getLong(0, 0)).isEqualTo(1);
    assertThat(readRows(secondSnapshotId).getLong(0, 0)).isEqualTo(2);
  }

  private Pack commitPack() throws IOException {
    Pack pack =
        PackWriter.write(
            builder.lake,
            new CommitLog(builder.lake).loadLatestState().toManifest().listUnpackedSnapshots(),
            file -> SmallFiles.fetch(builder.lake, file),
            0,
            1);
    builder.commit(List.of(new Command.AddPack(pack)));
    return pack;
  }

  private RowBatch readRows(long snapshotId) throws IOException {
    LakeState state = new CommitLog(builder.lake).loadLatestState();
    return new EventReader(builder.lake, () -> state).read(snapshotId).getFirst();
  }
}
