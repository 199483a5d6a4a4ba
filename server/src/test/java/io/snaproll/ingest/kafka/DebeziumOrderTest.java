package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DebeziumOrderTest extends DebeziumFixture {
  @Test
  void ordersPostgresChangesByCommit() {
    readChange("u", 1, 100, formatWal(1, 50, 100));
    readChange("d", 1, 0, formatWal(1, 50, 300));
    readChange("c", 1, 500, formatWal(2, 400, 200));
    assertRows("1=500");
    readChange("d", 1, 0, formatWal(2, 400, 210));
    readChange("c", 1, 600, formatWal(2, 400, 220));
    // After a restart, the previous commit can be out of date.
    readChange("c", 2, 7, formatWal(3, 400, 150));
    assertRows("1=600 2=7");
  }

  @Test
  void ignoresAReplayEvenAfterASnapshotRead() {
    readChange("r", 3, 1, "'lsn':500");
    readChange("u", 3, 300, formatWal(1, 0, 480));
    readChange("u", 3, 330, formatWal(2, 600, 490));
    readChange("u", 3, 333, formatWal(2, 600, 495));
    readChange("r", 4, 4, "'lsn':null,'snapshot':'incremental'");
    readChange("r", 5, 5, "'lsn':900");
    readChange("u", 3, 300, formatWal(1, 0, 480));
    assertRows("3=333 4=4 5=5");
    readChange("u", 3, 330, formatWal(2, 600, 490));
    readChange("r", 3, 1, "'lsn':500,'ts_ms':1");
    assertRows("3=333 4=4 5=5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lsn", "sequence", "binlog", "gtid"})
  void ignoresAReplayOfChangesThatNoGapOrTombstoneAffects(String shape) {
    for (int gapLength : new int[] {0, 2}) {
      for (int tombstoneIndex = 0; tombstoneIndex < 3; tombstoneIndex++) {
        rowsById.clear();
        cursorsByName.clear();
        readChange("c", 2, 200, formatPosition(shape, 1));
        List<Runnable> reads = new ArrayList<>();
        reads.add(() -> readChange("c", 3, 300, formatPosition(shape, 2)));
        reads.add(() -> readChange("u", 3, 333, formatPosition(shape, 3)));
        reads.add(
            tombstoneIndex,
            () -> {
              gapOffsetCount = gapLength;
              readRecord(2, null);
            });
        reads.forEach(Runnable::run);
        readChange("r", 4, 4, formatPosition(shape, 4));
        readChange("c", 3, 300, formatPosition(shape, 2));
        recordIdle();
        assertThat(formatRows())
            .as("gapLength=%d tombstoneIndex=%d", gapLength, tombstoneIndex)
            .isEqualTo("3=333 4=4");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lsn", "sequence", "binlog", "gtid"})
  void ignoresAReplayOfGapsAndTombstonesBeforeThePartitionEnd(String shape) {
    for (int i = 1; i <= 20; i++) {
      gapOffsetCount = 1;
      readRecord(100 + i, null);
      gapOffsetCount = 1;
      readChange("u", 3, i, formatPosition(shape, i));
    }
    recordPartitionEnd();
    for (int i = 2; i <= 20; i++) {
      gapOffsetCount = 1;
      readChange("u", 3, i, formatPosition(shape, i));
      assertRows("3=20");
    }
  }

  @Test
  void followsAMySqlFailoverByGtid() {
    readChange("c", 1, 10, formatBinlog("a:1", 6, 100, 1));
    readChange("c", 2, 20, formatBinlog("a:2", 6, 200, 2));
    readChange("u", 1, 11, formatBinlog("a:3", 6, 300, 3));
    readChange("c", 1, 10, formatBinlog("a:1", 1, 50, 1));
    assertRows("1=11 2=20");
    // The old primary's log ended within this transaction.
    readChange("u", 1, 11, formatBinlog("a:3", 1, 70, 3));
    readChange("c", 3, 30, formatBinlog("a:3", 1, 80, 3));
    readChange("u", 1, 12, formatBinlog("b:1", 1, 100, 2));
    readChange("d", 2, 20, formatBinlog("b:2", 1, 200, 2));
    readChange("u", 3, 31, formatBinlog("a:4", 7, 100, 5));
    readChange("u", 3, 32, formatBinlog("a:4", 7, 200, 5));
    readChange("u", 3, 31, formatBinlog("a:4", 7, 100, 5));
    assertRows("1=12 3=32");
  }

  @Test
  void appliesReorderedGtidsAndCompressedTransactions() {
    readChange("c", 1, 10, formatBinlog("a:2", 1, 100, 2));
    readChange("c", 2, 20, formatBinlog("a:1", 1, 200, 1));
    String compressed = formatBinlog("a:3", 1, 300, 3);
    readChange("u", 1, 11, compressed + ",'row':0");
    readChange("c", 3, 30, compressed + ",'row':1");
    readChange("d", 3, 30, compressed + ",'row':0");
    readChange("c", 3, 31, compressed + ",'row':0");
    assertRows("1=11 2=20 3=31");
  }

  @Test
  void followsTheGtidBlocksOfAReplicationGroupThroughRestarts() {
    readGroupChange(1, 7, 1);
    readGroupChange(2, 1_000_001, 2);
    readGroupChange(1, 8, 3);
    assertRows("1=8");
    readGroupChange(2, 1_000_001, 2);
    assertRows("1=8");
    readGroupChange(1, 8, 3);
    // The primary's clock has stepped back.
    readGroupChange(1, 12, 2);
    assertRows("1=12");
    assertStop("log went back", () -> readGroupChange(1, 10, 5));
  }

  /** The backup has the server's UUID, and precedes the partition's first change. */
  @Test
  void stopsAtAServerThatWasRestoredUnderAnotherServerId() {
    readGroupChange(1, 10, 1);
    assertStopAndSkip("log went back", () -> readGroupChange(2, 5, 2));
    assertRows("1=5");
  }

  /** The new primary lacks transaction a:2. */
  @Test
  @ExpectedFailure("1=10 2=20 3=30")
  void removesTheRowOfACommitThatAFailoverLoses() {
    readChange("c", 1, 10, formatBinlog("a:1", 6, 100, 1));
    readChange("c", 2, 20, formatBinlog("a:2", 6, 200, 2));
    readChange("c", 3, 30, formatBinlog("b:1", 1, 900, 3));
    assertRows("1=10 3=30");
  }

  @Test
  @ExpectedFailure("but was: \"1=1\"")
  void showsNoEarlierStateInALongReplayFromAReplicaWithoutRunIds() {
    for (int number = 1; number <= 70; number++) {
      readChange("u", 1, number, formatPosition("gtid", number));
    }
    readChange("u", 1, 1, formatBinlog("a:1", 7, 100, 1));
    assertRows("1=70");
  }

  /** Each change is its run's first. */
  private void readGroupChange(int serverId, int number, long timeMillis) {
    headers.put(RUN_ID_HEADER, "run" + recordTimeMillis);
    String source = formatBinlog("a:" + number, 1, 100 * timeMillis, timeMillis);
    readChange("u", 1, number, source + ",'server_id':" + serverId);
  }

  @Test
  void keepsARowWhoseRecordKeyChanges() {
    for (int i = 0; i < 2; i++) {
      keyFormat = "{'seller':1,'id':%d}";
      readChange("d", 1, 10, formatWal(1, 0, 100));
      readRecord(1, null);
      assertRows(i == 0 ? "" : "1=10");
      keyFormat = "{'seller':2,'id':%d}";
      readChange("c", 1, 10, formatWal(1, 0, 100));
      assertRows("1=10");
    }
  }

  @Test
  void ordersTheMovesOfARowBetweenPartitionsOrStops() {
    keyFormat = "{'seller':1,'id':%d}";
    partitionCount = 3;
    partition = 2;
    readChange("c", 1, 12, formatWal(1, 9000, 300));
    partition = 1;
    readChange("c", 1, 11, formatWal(1, 9000, 200));
    readChange("d", 1, 11, formatWal(1, 9000, 300));
    partition = 0;
    readChange("c", 1, 10, formatWal(1, 9000, 100));
    readChange("d", 1, 10, formatWal(1, 9000, 200));
    readRecord(1, null);
    readChange("c", 1, 10, formatWal(1, 9000, 100));
    readChange("d", 1, 10, formatWal(1, 9000, 200));
    assertRows("1=12");

    readChange("c", 2, 20, formatWal(2, 90_000_000, 400));
    assertStopAndSkip(
        "does not order", () -> readChange("d", 2, 20, formatWal(2, 90_000_000, 500)));
    assertStopAndSkip("compaction", () -> readRecord(1, null));
    assertRows("1=12 2=20");
  }

  @Test
  void deletesTheOldKeyOfAnUpdateThatChangesThePrimaryKey() {
    readChange("c", 1, 10, "'lsn':100");
    readRecord(0, "{'op':'u','before':{'id':1},'after':{'id':2,'cents':10},'source':{'lsn':200}}");
    assertRows("2=10");
  }

  @Test
  void appliesATombstoneThatFollowsTheDeleteOfAnotherKey() {
    readChange("c", 1, 10, "'lsn':100");
    readChange("c", 2, 20, "'lsn':200");
    readChange("d", 1, 10, "'lsn':300");
    gapOffsetCount = 2;
    readRecord(2, null);
    recordIdle();
    assertRows("");
  }

  @Test
  void appliesATombstoneThatFollowsARepeatedDeleteAndAGap() {
    readChange("d", 1, 10, "'lsn':100");
    readChange("c", 1, 11, "'lsn':200");
    readChange("d", 1, 10, "'lsn':100");
    gapOffsetCount = 3;
    readRecord(1, null);
    recordIdle();
    assertRows("");
  }

  @Test
  void appliesAReplayOfChangesThatCompactionHasRemovedOrUndone() {
    readChange("c", 1, 10, "'lsn':100");
    gapOffsetCount = 1;
    readChange("c", 3, 30, "'lsn':300");
    readChange("c", 2, 20, "'lsn':200");
    readChange("d", 1, 10, "'lsn':400");
    readChange("c", 1, 11, "'lsn':500");
    gapOffsetCount = 1;
    readRecord(1, null);
    readChange("c", 1, 11, "'lsn':500");
    recordIdle();
    assertRows("1=11 2=20 3=30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lsn", "binlog"})
  void ordersEnvelopesWithoutACommitOrderKeyByKey(String shape) {
    readChange("c", 1, 10, formatPosition(shape, 1));
    readChange("c", 4, 40, formatPosition(shape, 2));
    readChange("c", 2, 20, formatPosition(shape, 9));
    readChange("u", 1, 11, formatPosition(shape, 5));
    readChange("c", 3, 30, formatPosition(shape, 3));
    readChange("d", 4, 40, formatPosition(shape, 4));
    readChange("u", 2, 19, formatPosition(shape, 8));
    readChange("c", 1, 10, formatPosition(shape, 1));
    assertRows("1=11 2=20 3=30");
  }

  @Test
  void appliesABlockedCreateWithoutASequenceButNotARepeatedOne() {
    for (int i = 0; i < 2; i++) {
      readChange("c", 1, 100, "'lsn':100");
      readChange("d", 1, 0, "'lsn':300");
      readChange("c", 1, 100, "'lsn':100");
      assertRows(i == 0 ? "" : "1=500");
      readChange("c", 1, 500, "'lsn':200");
      assertRows("1=500");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lsn", "sequence", "binlog", "gtid"})
  void ignoresASingleRepeatInABacklogWithTransactionMarkers(String shape) {
    for (int[] change : new int[][] {{3, 300, 1}, {3, 333, 2}, {4, 4, 3}, {3, 300, 1}, {5, 5, 4}}) {
      gapOffsetCount = 1;
      readChange("u", change[0], change[1], formatPosition(shape, change[2]));
    }
    recordIdle();
    assertRows("3=333 4=4 5=5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequence", "binlog", "gtid"})
  void ordersAReplayThatIsTooLongToDefer(String shape) {
    readChange("c", 9000, 0, formatPosition(shape, 1));
    gapOffsetCount = 2000;
    readChange("u", 7, 333, formatPosition(shape, 3000));
    for (int id = 2; id < 2000; id++) {
      readChange("c", id, 300, formatPosition(shape, id));
      assertThat(rowsById.get(7L)).extracting(Row::cents).isEqualTo("333");
    }
    readChange("u", 7, 333, formatPosition(shape, 3000));
    recordIdle();
    assertThat(rowsById).hasSize(1999);
  }

  @Test
  void appliesAChangeThatCommittedWhileABlockingSnapshotBegan() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    readChange("r", 1, 12, formatWal(5, 0, 900));
    readChange("u", 1, 11, formatWal(2, 150, 200));
    recordPartitionEnd();
    assertRows("1=12");
    readChange("u", 1, 12, formatWal(3, 250, 300));
    readChange("u", 1, 13, formatWal(4, 350, 400));
    recordIdle();
    assertRows("1=13");
  }

  @Test
  void keepsBothRowsThatExchangeADeferrableKey() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    readChange("c", 2, 20, formatWal(1, 50, 200));
    for (int i = 0; i < 2; i++) {
      readChange("d", 1, 10, formatWal(2, 250, 300));
      readRecord(1, null);
      readChange("c", 2, 10, formatWal(2, 250, 300));
      readChange("d", 2, 20, formatWal(2, 250, 400));
      readRecord(2, null);
      readChange("c", 1, 20, formatWal(2, 250, 400));
      assertRows("1=20 2=10");
    }
  }
}
