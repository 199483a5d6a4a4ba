package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.fail;

import io.snaproll.change.ChangeReader;
import io.snaproll.change.ChangeWriter;
import io.snaproll.lake.BackfillSteps;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Keeps every event, and recomputes each view from the winners of the version rule. */
final class MergeModel {
  static final int SHARD_COUNT = 4;
  static final int BUCKET_COUNT = 3;
  private static final SchemaDefinition SCHEMA =
      SchemaDefinition.capture(
          """
          CREATE TABLE orders (
            id VARCHAR NOT NULL, part BIGINT NOT NULL, version BIGINT NOT NULL, seller BIGINT,
            status VARCHAR, amount BIGINT, PRIMARY KEY (id, part)
          ) WITH (version_column = 'version');
          CREATE TABLE refunds (
            id VARCHAR NOT NULL, part BIGINT NOT NULL, version BIGINT NOT NULL, seller BIGINT,
            status VARCHAR, amount BIGINT, PRIMARY KEY (id, part)
          ) WITH (version_column = 'version');
          CREATE MATERIALIZED VIEW revenue WITH (shard_column = 'seller') AS
          SELECT seller, SUM(amount) AS total FROM orders WHERE status <> 'cancelled' GROUP BY 1;
          CREATE MATERIALIZED VIEW by_key WITH (shard_column = 'id') AS
          SELECT id, part, status, SUM(version) AS total FROM orders GROUP BY 1, 2, 3;
          CREATE MATERIALIZED VIEW refunded WITH (shard_column = 'seller') AS
          SELECT seller, status, SUM(amount) AS total FROM refunds GROUP BY 1, 2;
          """);

  /** An event whose {@code amount} is null has a NULL seller and status too. */
  record Row(
      int tableId, String id, long part, long version, boolean deleted, @Nullable Long amount) {}

  private record Event(long snapshotId, int ordinal, Row row) {}

  private final Schema schema;
  private final List<Event> events = new ArrayList<>();

  MergeModel(Schema schema) {
    this.schema = schema;
  }

  /** Returns the merger of a lake that has no backfill step. */
  static BucketMerger createMerger(
      Lake lake, int bucketId, KeyIndex index, LongAdder staleEventCount) {
    BackfillSteps steps =
        new BackfillSteps(lake.store(), lake.catalog(), () -> fail("no snapshot has a step"));
    return new BucketMerger(lake, steps, bucketId, index, staleEventCount);
  }

  static Lake createLake(ObjectStore store) throws IOException {
    return Lake.create(
        store,
        new LakeConfig("test", 0, SCHEMA, SHARD_COUNT, 1, BUCKET_COUNT, 3_600_000, 0, "UTC", 0));
  }

  /** Draws from few keys and versions near {@code version}, so ties and stale events are common. */
  static Row createRandomRow(Random random, long version) {
    String uuid = new UUID(0xABCL, random.nextInt(6)).toString();
    String id = List.of(uuid, uuid.replace('a', 'A'), "", "k".repeat(300)).get(random.nextInt(4));
    return new Row(
        random.nextInt(2),
        id,
        random.nextInt(-1, 1),
        version + random.nextInt(-2, 2),
        random.nextInt(5) == 0,
        random.nextInt(8) == 0 ? null : random.nextLong(-3, 9));
  }

  /**
   * Adds the records of {@code shardIds} to {@code groups}, which omits those that are all zero.
   */
  static void accumulate(
      Schema schema, byte[] changes, BitSet shardIds, Map<String, List<Long>> groups) {
    ChangeReader reader = new ChangeReader(changes);
    while (reader.nextRecord()) {
      if (shardIds.get(reader.shardId())) {
        long[] sums = new long[schema.views().get(reader.viewId()).accumulatorCount()];
        int keyLength = reader.readSeriesKey();
        int keyOffset = reader.seriesKeyOffset();
        String key =
            reader.viewId() + "/" + new String(reader.array(), keyOffset, keyLength, ISO_8859_1);
        key += "/" + reader.readTime();
        reader.readAddends(sums);
        List<Long> previous = groups.remove(key);
        for (int i = 0; i < sums.length; i++) {
          sums[i] =
              (previous == null ? 0 : previous.get(i)) + (reader.isRetraction() ? -1 : 1) * sums[i];
        }
        if (Arrays.stream(sums).anyMatch(sum -> sum != 0)) {
          groups.put(key, LongStream.of(sums).boxed().toList());
        }
      }
    }
  }

  void add(long snapshotId, List<Row> rows) {
    rows.forEach(row -> events.add(new Event(snapshotId, events.size(), row)));
  }

  /** Returns a batch of each table that has rows. */
  List<RowBatch> toBatches(List<Row> rows) {
    Map<Integer, RowBatch> batches = new TreeMap<>();
    for (Row row : rows) {
      RowBatch batch =
          batches.computeIfAbsent(row.tableId(), id -> new RowBatch(schema.tables().get(id)));
      int rowIndex = batch.addRow();
      batch.setBytes(0, rowIndex, row.id().getBytes(UTF_8));
      batch.setLong(1, rowIndex, row.part());
      batch.setLong(2, rowIndex, row.version());
      batch.setDeleted(rowIndex, row.deleted());
      if (!row.deleted() && row.amount() != null) {
        batch.setLong(3, rowIndex, row.amount() % 5);
        batch.setBytes(4, rowIndex, (row.amount() == 7 ? "cancelled" : "placed").getBytes(UTF_8));
        batch.setLong(5, rowIndex, row.amount());
      }
    }
    return List.copyOf(batches.values());
  }

  Map<String, List<Long>> recompute(long snapshotId, BitSet shardIds) {
    Map<String, Row> winners = new TreeMap<>();
    events.stream()
        .filter(event -> event.snapshotId() <= snapshotId)
        .sorted(
            Comparator.comparingLong((Event event) -> event.row().version())
                .thenComparing(event -> event.row().deleted())
                .thenComparingInt(Event::ordinal))
        .map(Event::row)
        .forEach(row -> winners.put(row.tableId() + "/" + row.part() + "/" + row.id(), row));
    ChangeWriter writer = new ChangeWriter(SHARD_COUNT);
    for (RowBatch batch :
        toBatches(winners.values().stream().filter(row -> !row.deleted()).toList())) {
      for (View view : schema.viewsOf(batch.table())) {
        Contribution contribution = new Contribution(view.output());
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
          if (view.output().evaluate(batch, rowIndex, contribution)) {
            writer.append(view, contribution, false);
          }
        }
      }
    }
    Map<String, List<Long>> groups = new TreeMap<>();
    accumulate(schema, writer.finish(), shardIds, groups);
    return groups;
  }
}
