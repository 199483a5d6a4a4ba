package io.snaproll.acceptance.model;

import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.model.Marketplace.Table;
import io.snaproll.acceptance.workload.Generator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The incremental model equals a recompute by DuckDB, also at a held snapshot. */
class RollupModelTest {
  private static final int SELLER_COUNT = 5;
  private static final int HELD_SNAPSHOT_ID = 40;
  private static final int LAST_SNAPSHOT_ID = 100;
  private static final int ROWS_PER_SNAPSHOT = 300;

  @Test
  void equalsARecompute(@TempDir Path directory) throws Exception {
    RetainedSnapshots retainedSnapshots = new RetainedSnapshots();
    retainedSnapshots.holdSnapshot(HELD_SNAPSHOT_ID);
    RollupModel model = new RollupModel(SELLER_COUNT, retainedSnapshots);
    Generator generator = new Generator(new SplittableRandom(1), SELLER_COUNT);
    List<Event> history = new ArrayList<>();
    for (int snapshotId = 1; snapshotId <= LAST_SNAPSHOT_ID; snapshotId++) {
      List<Event> events = generator.generateRequest(0, ROWS_PER_SNAPSHOT);
      history.addAll(events);
      model.applyEvents(snapshotId, events);
      retainedSnapshots.raiseHorizon(snapshotId - 5);
    }
    Tile tile = Tile.ofAllDays(Table.ORDERS, List.of(), Tile.Grouping.ALL_DIMENSIONS);
    for (int snapshotId : List.of(HELD_SNAPSHOT_ID, LAST_SNAPSHOT_ID - 5, LAST_SNAPSHOT_ID)) {
      Path file = directory.resolve("events.jsonl");
      Files.writeString(
          file, Event.formatJsonLines(history.subList(0, snapshotId * ROWS_PER_SNAPSHOT)));
      List<String> rows =
          queryDuckDb(
              """
              CREATE TABLE events AS SELECT * FROM read_json('%s', columns = {
                _table: VARCHAR, order_id: VARCHAR, version: BIGINT, _deleted: BOOLEAN,
                seller_id: BIGINT, order_time: VARCHAR, currency: VARCHAR, status: VARCHAR,
                amount_cents: BIGINT, refund_cents: BIGINT})
              """
                  .formatted(file),
              """
              SELECT seller_id, left(order_time, 10), currency, count(*), sum(amount_cents),
                     sum(refund_cents), sum(amount_cents - refund_cents)
              FROM (SELECT * FROM events WHERE _table = 'orders' QUALIFY row_number() OVER (
                PARTITION BY order_id ORDER BY version DESC, _deleted NULLS LAST, rowid DESC) = 1)
              WHERE status = 'placed' GROUP BY ALL ORDER BY ALL
              """);
      assertThat(model.evaluateTile(tile, snapshotId).replace("\"", ""))
          .isEqualTo("[[" + String.join("],[", rows) + "]]");
    }
  }

  @ParameterizedTest
  @CsvSource({"TOP_SELLERS, DESC", "BOTTOM_SELLERS, ASC"})
  void ranksSellersAsASortOfAllSellers(Tile.Grouping grouping, String direction) throws Exception {
    RollupModel model = new RollupModel(500, new RetainedSnapshots());
    Generator generator = new Generator(new SplittableRandom(2), 500);
    for (int snapshotId = 1; snapshotId <= LAST_SNAPSHOT_ID; snapshotId++) {
      model.applyEvents(snapshotId, generator.generateRequest(0, ROWS_PER_SNAPSHOT));
    }
    for (int snapshotId : List.of(1, HELD_SNAPSHOT_ID, LAST_SNAPSHOT_ID)) {
      String allSellers =
          model.evaluateTile(
              new Tile(Table.ORDERS, List.of(), 3, 9, 0, Tile.Grouping.SELLER), snapshotId);
      List<String> rows =
          queryDuckDb(
              "CREATE TABLE sellers AS FROM (VALUES %s) AS s(id, unit, orders, gross, refund, net)"
                  .formatted(
                      allSellers
                          .substring(1, allSellers.length() - 1)
                          .replace('[', '(')
                          .replace(']', ')')
                          .replace('"', '\'')),
              "FROM sellers ORDER BY net %s, id LIMIT 10".formatted(direction));
      Tile ranking = new Tile(Table.ORDERS, List.of(), 3, 9, 0, grouping);
      assertThat(model.evaluateTile(ranking, snapshotId).replace("\"", ""))
          .isEqualTo("[[" + String.join("],[", rows) + "]]");
    }
  }
}
