package io.snaproll.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.Retention;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.rollup.Shard;
import io.snaproll.store.DirectoryStore;
import io.snaproll.verify.LakeBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardCheckpointsTest {
  private static final ShardCheckpoints.Listing LISTING =
      new ShardCheckpoints.Listing(List.of(new TreeSet<>(List.of(0L, 10L, 20L, 30L, 40L, 50L))));

  @Test
  void keepsTheRestorePointItsSpareAndEveryHeldCheckpoint() {
    Retention retention = createRetention(55, 10);

    assertThat(LISTING.chooseRestorePoint(0, retention)).isEqualTo(50);
    assertThat(LISTING.getReplayFloor(retention)).isEqualTo(40);
    assertThat(LISTING.listExpiredKeys(retention))
        .map(SnapshotKeys::parse)
        .containsExactly(20L, 30L);
  }

  @Test
  void restoresFromBeforeAHeldSnapshotThatHasNoCheckpoint() {
    Retention retention = createRetention(55, 35);

    assertThat(LISTING.chooseRestorePoint(0, retention)).isEqualTo(30);
    assertThat(LISTING.getReplayFloor(retention)).isEqualTo(20);
    assertThat(LISTING.listExpiredKeys(retention)).map(SnapshotKeys::parse).containsExactly(10L);
  }

  @Test
  void deletesACorruptOrMisplacedCheckpointInsteadOfLoadingIt(@TempDir Path directory)
      throws IOException {
    Lake lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
    ShardCheckpoints checkpoints = new ShardCheckpoints(lake);
    Shard shard = new Shard(lake.schema(), 0);
    Shard.apply(new Shard[] {shard}, 1, List.of());
    checkpoints.write(shard, 1);
    assertThat(checkpoints.load(0, 1).snapshotId()).isEqualTo(1);

    String key = lake.store().list("checkpoints/").getFirst();
    byte[] content = lake.store().get(key);
    lake.store().put(key.replace("/0/", "/1/"), content);
    content[content.length - 6] ^= 1;
    lake.store().put(key, content);

    assertThat(checkpoints.load(0, 1)).isNull();
    assertThat(checkpoints.load(1, 1)).isNull();
    assertThat(lake.store().list("checkpoints/")).isEmpty();
  }

  @Test
  void loadsACheckpointOfALaterSchemaOnlyAfterReadingThatSchema(@TempDir Path directory)
      throws IOException {
    LakeBuilder builder =
        new LakeBuilder(
            directory,
"""
CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v');
CREATE MATERIALIZED VIEW counts AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1;
""");
    Shard shard = new Shard(builder.lake.schema(), 0);
    Shard.apply(new Shard[] {shard}, 1, List.of());
    builder.commit(List.of());
    builder.commitChange("DROP MATERIALIZED VIEW counts");
    shard.updateSchema(builder.lake.schema());
    new ShardCheckpoints(builder.lake).write(shard, 1);

    Lake lagging = Lake.open(builder.lake.store());
    assertThatThrownBy(() -> new ShardCheckpoints(lagging).load(0, 1))
        .isInstanceOf(IOException.class);
    new CommitLog(lagging).loadLatestState();
    assertThat(new ShardCheckpoints(lagging).load(0, 1).snapshotId()).isEqualTo(1);
  }

  private static Retention createRetention(long oldestSnapshotId, long... pinnedIds) {
    return new Retention(
        oldestSnapshotId,
        LongStream.of(pinnedIds).mapToObj(id -> new Hold("pin", id, 0, 0, 0, 0, null)).toList(),
        List.of());
  }
}
