package io.snaproll.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StagedChangesTest {
  private static final List<String> QUERIES = List.of("daily", "daily?group_by=day,currency");

  private final RollupFixture chunked = new RollupFixture(RollupFixture.SALES_DDL, 2);
  private final RollupFixture whole = new RollupFixture(RollupFixture.SALES_DDL, 2);

  @Test
  void chunksStayInvisibleUntilTheApplyAndThenEqualOneArray() {
    StagedChanges staged = new StagedChanges();
    for (int chunkIndex = 0; chunkIndex < 5; chunkIndex++) {
      for (RollupFixture fixture : List.of(chunked, whole)) {
        for (int seller = chunkIndex; seller < 8; seller++) {
          fixture.addRow(seller, chunkIndex % 2, "USD", Long.MAX_VALUE - seller);
        }
      }
      Shard.stage(chunked.shards, 1, staged, List.of(chunked.takeChanges()), ApplyThreads.NONE);
      assertSameAnswers(0);
    }
    for (RollupFixture fixture : List.of(chunked, whole)) {
      fixture.retractRow(0, 0, "USD", Long.MAX_VALUE);
    }

    Shard.apply(chunked.shards, null, 1, staged, List.of(chunked.takeChanges()), ApplyThreads.NONE);

    assertSameAnswers(whole.commitSnapshot());
    assertThat(chunked.readRows("daily", 1)).isNotEqualTo(chunked.readRows("daily", 0));
  }

  @Test
  void discardedChunksChangeNoAnswer() {
    chunked.addRow(1, 0, "EUR", 5);
    Shard.stage(
        chunked.shards, 1, new StagedChanges(), List.of(chunked.takeChanges()), ApplyThreads.NONE);
    chunked.addRow(1, 0, "USD", 7);
    whole.addRow(1, 0, "USD", 7);

    chunked.commitSnapshot();

    assertSameAnswers(whole.commitSnapshot());
  }

  private void assertSameAnswers(long snapshotId) {
    for (String query : QUERIES) {
      assertThat(chunked.readRows(query, snapshotId)).isEqualTo(whole.readRows(query, snapshotId));
    }
  }
}
