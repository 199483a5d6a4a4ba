package io.snaproll.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.rollup.Shard;
import org.junit.jupiter.api.Test;

/** Which queries over all shards are point queries. {@link QueryModelTest} checks more answers. */
final class SmallViewTest {
  private static final String DDL =
      """
      CREATE TABLE sales (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, region VARCHAR NOT NULL,
        day DATE NOT NULL, currency VARCHAR NOT NULL, cents BIGINT NOT NULL
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v WITH (shard_column = 'region', unit_column = 'currency') AS
      SELECT region, day, currency, SUM(cents) AS cents FROM sales GROUP BY 1, 2, 3;
      """;
  private static final String BY_REGION =
      "v?group_by=region,currency&day.gte=1970-01-01&day.lte=1970-01-30";

  private final RollupFixture fixture = new RollupFixture(DDL, 8);

  @Test
  void fewSeriesInAllShardsNeedNoScan() {
    fixture.addRow("north", 0, "USD", 1);
    fixture.addRow("north", 1, "USD", 2);
    fixture.addRow("north", 1, "JPY", 4);
    fixture.addRow("south", 0, "EUR", 8);
    long firstId = fixture.commitSnapshot();
    fixture.addRow("east", 0, "USD", 16);
    long secondId = fixture.commitSnapshot();
    String listed = BY_REGION + "&currency=EUR&currency=USD";

    assertThat(isPointQuery(BY_REGION, fixture.getShardSet(), firstId)).isTrue();
    assertThat(isPointQuery(listed, fixture.getShardSet(), secondId)).isTrue();
    assertThat(fixture.readRows(BY_REGION, firstId))
        .isEqualTo("[[\"north\",\"JPY\",4],[\"north\",\"USD\",3],[\"south\",\"EUR\",8]]");
    assertThat(fixture.readRows(listed, secondId))
        .isEqualTo("[[\"east\",\"USD\",16],[\"north\",\"USD\",3],[\"south\",\"EUR\",8]]");
  }

  @Test
  void manySeriesNeedAScan() {
    for (int i = 0; i < 200; i++) {
      fixture.addRow("region " + i, 0, "USD", 1);
    }
    long snapshotId = fixture.commitSnapshot();

    assertThat(isPointQuery(BY_REGION, fixture.getShardSet(), snapshotId)).isFalse();
  }

  @Test
  void shardThatIsLeftOutNeedsAScan() {
    long snapshotId = fixture.commitSnapshot();
    Shard[] shards = fixture.shards.clone();
    shards[3] = null;

    assertThat(isPointQuery(BY_REGION, new ShardSet(shards, null), snapshotId)).isFalse();
  }

  @Test
  void releasedSnapshotIsNotAnsweredAsEmpty() {
    fixture.addRow("north", 0, "USD", 1);
    long releasedId = fixture.commitSnapshot();
    fixture.retractRow("north", 0, "USD", 1);
    fixture.release(fixture.commitSnapshot());

    assertThat(isPointQuery(BY_REGION, fixture.getShardSet(), releasedId)).isFalse();
  }

  private boolean isPointQuery(String text, ShardSet shards, long snapshotId) {
    return PointQuery.plan(fixture.parser.parse(text), shards, snapshotId) != null;
  }
}
