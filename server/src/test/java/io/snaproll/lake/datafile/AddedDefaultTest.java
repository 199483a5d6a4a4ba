package io.snaproll.lake.datafile;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.schema.RowBatch;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events that are packed after a column with a default was added keep that default. */
class AddedDefaultTest {
  @ParameterizedTest
  @CsvSource({"NOT NULL,false", "NOT NULL,true", "NULL,false", "NULL,true"})
  void packsEventsThatPrecedeTheColumn(
      String nullability, boolean hasLaterEvent, @TempDir Path directory) throws IOException {
    var builder =
        new LakeBuilder(
            directory,
            "CREATE TABLE items (id BIGINT PRIMARY KEY, version BIGINT NOT NULL)"
                + " WITH (version_column = 'version')");
    long snapshotId = builder.commitEvents("{\"id\":1,\"version\":1}");
    builder.commitChange("ALTER TABLE items ADD fee INT %s DEFAULT 7".formatted(nullability));
    if (hasLaterEvent) {
      builder.commitEvents("{\"id\":2,\"version\":1,\"fee\":8}");
    }
    CommitLog log = new CommitLog(builder.lake);

    Pack pack =
        PackWriter.write(
            builder.lake,
            log.loadLatestState().toManifest().listUnpackedSnapshots(),
            file -> SmallFiles.fetch(builder.lake, file),
            0,
            1);
    builder.commit(List.of(new Command.AddPack(pack)));

    LakeState state = log.loadLatestState();
    RowBatch rows = new EventReader(builder.lake, () -> state).read(snapshotId).getFirst();
    assertThat(pack.files().getFirst().columnCount()).isEqualTo(hasLaterEvent ? 3 : 2);
    assertThat(rows.getLong(2, 0)).isEqualTo(7);
  }
}
