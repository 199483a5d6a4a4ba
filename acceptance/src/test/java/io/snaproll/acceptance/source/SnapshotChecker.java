package io.snaproll.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Checks that each readable snapshot is a committed state of a {@link ShopWorkload}. */
final class SnapshotChecker {
  private final SourceCluster cluster;
  private final List<WriterModel> models =
      new ArrayList<>(
          IntStream.range(0, ShopWorkload.WRITER_COUNT).mapToObj(WriterModel::new).toList());
  private long nextSnapshotId;
  private boolean hasSeenRows;
  private boolean mayGoBackward;
  private int checkedCount;

  SnapshotChecker(SourceCluster cluster, long firstSnapshotId) {
    this.cluster = cluster;
    nextSnapshotId = firstSnapshotId;
  }

  /** Returns the number of snapshots that were readable and had rows. */
  int getCheckedCount() {
    return checkedCount;
  }

  /** Allows one step backward, as the resync after a restore of the database takes. */
  void allowStepBackward() {
    mayGoBackward = true;
  }

  /** Checks all snapshots since the last call. */
  void checkNewSnapshots() {
    for (long lastId = cluster.fetchSnapshotId(); nextSnapshotId <= lastId; nextSnapshotId++) {
      Optional<List<String>> counters = cluster.readRows("counters", nextSnapshotId);
      if (counters.isPresent()) {
        checkSnapshot(counters.get());
      } else {
        assertThat(cluster.readRows("items", nextSnapshotId).orElse(List.of()))
            .as("items at snapshot=%d, whose counters are unreadable", nextSnapshotId)
            .isEmpty();
      }
    }
  }

  private void checkSnapshot(List<String> counters) {
    hasSeenRows |= !counters.isEmpty();
    assertThat(counters)
        .as("counters at snapshot=%d", nextSnapshotId)
        .hasSize(hasSeenRows ? ShopWorkload.WRITER_COUNT : 0);
    boolean wentBackward = false;
    long maxSeenCount = -1;
    for (int writerId = 0; writerId < counters.size(); writerId++) {
      String[] values = counters.get(writerId).split(",", -1);
      long commitCount = Long.parseLong(values[1]);
      wentBackward |= commitCount < models.get(writerId).getTransactionCount();
      models.set(writerId, models.get(writerId).seek(commitCount));
      if (commitCount > 0) {
        maxSeenCount = Math.max(maxSeenCount, Long.parseLong(values[2]));
      }
    }
    if (wentBackward) {
      assertThat(mayGoBackward).as("snapshot=%d may go backward", nextSnapshotId).isTrue();
      mayGoBackward = false;
    }
    assertThat(models.stream().mapToLong(WriterModel::getTransactionCount).sum())
        .as("transactions at snapshot=%d, against those that one of them saw", nextSnapshotId)
        .isGreaterThan(maxSeenCount);
    checkRows("purchases", 1);
    checkRows("items", -1);
    checkedCount += hasSeenRows ? 1 : 0;
  }

  private void checkRows(String tableName, int sign) {
    assertThat(cluster.readRows(tableName, nextSnapshotId))
        .as("%s at snapshot=%d", tableName, nextSnapshotId)
        .contains(models.stream().flatMap(model -> model.formatRows(sign)).sorted().toList());
  }
}
