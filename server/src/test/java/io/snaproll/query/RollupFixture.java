package io.snaproll.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.change.ChangeWriter;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.format.AnswerBuffer;
import io.snaproll.query.format.CsvWriter;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.rollup.CombinedTotals;
import io.snaproll.rollup.Shard;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** All shards of a schema with one table, whose first two columns are the key and the version. */
public final class RollupFixture {
  public static final String SALES_DDL =
      """
      CREATE TABLE sales (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        seller_id BIGINT NOT NULL, day DATE NOT NULL, currency VARCHAR, cents BIGINT NOT NULL
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW daily WITH (shard_column = 'seller_id', unit_column = 'currency') AS
      SELECT seller_id, day, currency, COUNT(*) AS sale_count, SUM(cents) AS net_cents
      FROM sales GROUP BY 1, 2, 3;
      """;

  public final Schema schema;
  public final Shard[] shards;
  public final QueryParser parser;
  private final ChangeWriter changeWriter;
  private final RowBatch batch;
  private long snapshotId;

  /** Null until {@link #combineTotals}. */
  public Shard combinedTotals;

  public RollupFixture(String ddl, int shardCount) {
    this(SchemaDefinition.capture(ddl).compile(), shardCount);
  }

  public RollupFixture(Schema schema, int shardCount) {
    this.schema = schema;
    shards = new Shard[shardCount];
    Arrays.setAll(shards, i -> new Shard(schema, i));
    parser = new QueryParser(schema);
    changeWriter = new ChangeWriter(shardCount);
    batch = new RowBatch(schema.tables().getFirst());
  }

  /** Takes the columns after the version, each a Number, a String or null. */
  public void addRow(Object... values) {
    appendChanges(values, false);
  }

  public void retractRow(Object... values) {
    appendChanges(values, true);
  }

  public byte[] takeChanges() {
    return changeWriter.finish();
  }

  /** Applies the rows added and retracted since the last call, and returns the snapshot id. */
  public long commitSnapshot() {
    Shard.apply(shards, combinedTotals, snapshotId + 1, List.of(takeChanges()));
    return ++snapshotId;
  }

  public void release(long oldestRetainedSnapshotId, long... heldSnapshotIds) {
    for (Shard shard : shards) {
      shard.release(oldestRetainedSnapshotId, heldSnapshotIds);
    }
    if (combinedTotals != null) {
      combinedTotals.release(oldestRetainedSnapshotId, heldSnapshotIds);
    }
  }

  public void combineTotals() {
    combinedTotals = CombinedTotals.create(schema, List.of(shards), Long.MAX_VALUE);
  }

  public ShardSet getShardSet() {
    return new ShardSet(shards, combinedTotals);
  }

  public long estimateSizeBytes() {
    return Arrays.stream(shards).mapToLong(Shard::estimateSizeBytes).sum();
  }

  public QueryResult runQuery(String text, long readSnapshotId) {
    return runQuery(parser.parse(text), readSnapshotId);
  }

  /** Takes the path that a node with all shards takes. */
  public QueryResult runQuery(Query query, long readSnapshotId) {
    PointQuery plan = PointQuery.plan(query, getShardSet(), readSnapshotId);
    AnswerBuffer buffer = AnswerBuffer.startAnswer();
    return plan != null
        ? buffer.addResult(query, buffer.readRows(plan))
        : QueryResult.merge(
            query,
            List.of(getShardSet().execute(query, readSnapshotId, WorkLimits.NONE)),
            WorkLimits.NONE);
  }

  /** Returns the JSON array of the result's rows. */
  public String readRows(String text, long readSnapshotId) {
    String json = formatJson(runQuery(text, readSnapshotId));
    return json.substring(json.indexOf("\"rows\":") + "\"rows\":".length());
  }

  public List<Shard> selectShards(Query query) {
    List<Shard> selected = new ArrayList<>();
    var shardIds = query.shardIds(shards.length);
    for (int id = shardIds.nextSetBit(0); id >= 0; id = shardIds.nextSetBit(id + 1)) {
      selected.add(shards[id]);
    }
    return selected;
  }

  /** Returns null if the view's filter drops the row. */
  public Contribution evaluateRow(View view, Object[] values) {
    batch.clear();
    int row = batch.addRow();
    for (int i = 0; i < values.length; i++) {
      switch (values[i]) {
        case Number number -> batch.setLong(i + 2, row, number.longValue());
        case String text -> batch.setBytes(i + 2, row, text.getBytes(UTF_8));
        case null, default -> batch.setNull(i + 2, row);
      }
    }
    for (int i = values.length + 2; i < schema.tables().getFirst().columns().size(); i++) {
      batch.setNull(i, row);
    }
    Contribution contribution = new Contribution(view.output());
    return view.output().evaluate(batch, row, contribution) ? contribution : null;
  }

  public static String formatJson(QueryResult result) {
    ByteBuf buffer = Unpooled.buffer();
    result.writeJson(buffer);
    String json = buffer.toString(UTF_8);
    buffer.release();
    return json;
  }

  public static String formatCsv(QueryResult result) {
    ByteBuf buffer = Unpooled.buffer();
    CsvWriter writer = result.createCsvWriter();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = writer.writeChunk(buffer);
    }
    return buffer.toString(UTF_8);
  }

  private void appendChanges(Object[] values, boolean retraction) {
    for (View view : schema.views()) {
      Contribution contribution = evaluateRow(view, values);
      // RuleViews maintains the views that have a plan.
      if (contribution != null && view.errorCountIndex() < 0) {
        changeWriter.append(view, contribution, retraction);
      }
    }
  }
}
