package io.snaproll.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.Slice;
import io.snaproll.rollup.SliceIndex;
import io.snaproll.rollup.SliceSet;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares slices with the shards that they copy. */
final class SliceTest {
  private static final int SHARD_COUNT = 3;
  private static final int SELLER_COUNT = 8;

  /** The shard value is between two other values of a series key. */
  private final RollupFixture fixture =
      new RollupFixture(
          RollupFixture.SALES_DDL
              .replace(
                  "SELECT seller_id, day, currency,",
                  "SELECT currency, seller_id, day, cents > 0 AS is_sale,")
              .replace("1, 2, 3", "1, 2, 3, 4"),
          SHARD_COUNT);

  private final View view = fixture.schema.views().getFirst();
  private final List<Slice.Key> oversizeKeys = new ArrayList<>();
  private final List<Runnable> pendingBaseParts = new ArrayList<>();
  private final SliceSet slices = new SliceSet(6_000_000, oversizeKeys::add);
  private long snapshotId;

  SliceTest() {
    slices.restartFeed(0);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void answersEqualThoseOfTheShardsWheneverTheBaseArrives(long seed) {
    Random random = new Random(seed);
    List<Object[]> liveRows = new ArrayList<>();
    int sliceReadCount = 0;
    while (snapshotId < 400) {
      List<byte[]> chunks = new ArrayList<>();
      for (int remaining = random.nextInt(3); remaining >= 0; remaining--) {
        changeRows(random, liveRows);
        chunks.add(fixture.takeChanges());
        slices.addChunks(snapshotId + 1, List.of(chunks.getLast()), remaining == 0);
        if (!pendingBaseParts.isEmpty() && random.nextBoolean()) {
          pendingBaseParts.remove(random.nextInt(pendingBaseParts.size())).run();
        }
        slices.activateSlices();
      }
      Shard.apply(fixture.shards, ++snapshotId, chunks);
      slices.listSlices().stream()
          .filter(_ -> random.nextInt(200) == 0)
          .forEach(slices::removeSlice);

      int sellerId = random.nextInt(SELLER_COUNT);
      long readId = Math.max(0, snapshotId - (random.nextBoolean() ? 0 : random.nextInt(60)));
      for (String filter : List.of("", "&seller_id=" + sellerId, "&seller_id=1,4,6," + sellerId)) {
        for (String groupBy :
            List.of(
                "currency",
                "day,currency,is_sale",
                "seller_id,currency&order_by=-sale_count&limit=3")) {
          sliceReadCount += compareAnswers("daily?group_by=" + groupBy + filter, readId);
        }
      }
    }
    assertThat(sliceReadCount).isGreaterThan(1_000);
  }

  @Test
  void feedThatMayMissAChangeRemovesTheSlices() {
    SliceIndex index = loadTotals();
    slices.addChunks(1, List.of(), true);
    slices.restartFeed(0);
    assertThat(slices.getIndex().countSlices()).isOne();

    slices.restartFeed(2);
    slices.addChunks(3, List.of(), true);
    assertThat(slices.getIndex().countSlices()).isZero();
    ShardSet removed = new ShardSet(new Shard[SHARD_COUNT], null, index);
    Query query = fixture.parser.parse("daily?group_by=currency");
    assertThatThrownBy(() -> removed.execute(query, 3, WorkLimits.NONE))
        .isInstanceOf(SnapshotUnavailableException.class);
  }

  @Test
  void feedThatRepeatsAChunkRemovesTheSlices() {
    loadTotals();
    slices.addChunks(1, List.of(), false);
    assertThat(slices.canCreateSlice()).isFalse();
    slices.restartFeed(0);

    assertThat(slices.getIndex().countSlices()).isZero();
  }

  @Test
  void removesASliceBeforeALargeCommitIsAppliedToIt() {
    loadTotals();
    for (int page = 0; page < 2_000; page++) {
      fixture.addRow(1, 32 * page, "USD", 1);
    }
    slices.addChunks(1, List.of(fixture.takeChanges()), true);

    assertThat(oversizeKeys).containsExactly(new Slice.Key(view.id(), null));
    assertThat(slices.getIndex().countSlices()).isZero();
    assertThat(slices.getSizeBytes()).isZero();
  }

  private SliceIndex loadTotals() {
    startLoad(new Slice.Key(view.id(), null));
    pendingBaseParts.forEach(Runnable::run);
    slices.activateSlices();
    return slices.getIndex();
  }

  private void changeRows(Random random, List<Object[]> liveRows) {
    for (int i = random.nextInt(12); i > 0; i--) {
      if (random.nextInt(200) < liveRows.size()) {
        fixture.retractRow(liveRows.remove(random.nextInt(liveRows.size())));
      } else {
        String currency = random.nextInt(4) == 0 ? null : "C" + random.nextInt(3);
        long cents = random.nextInt(5) == 0 ? random.nextLong() : random.nextInt(-50, 1_000);
        liveRows.add(
            new Object[] {random.nextInt(SELLER_COUNT), random.nextInt(100), currency, cents});
        fixture.addRow(liveRows.getLast());
      }
    }
  }

  private void startLoad(Slice.Key key) {
    if (slices.containsKey(key)) {
      return;
    }
    Slice slice = slices.createSlice(fixture.schema, view, key);
    BitSet missingIds = key.computeShardIds(SHARD_COUNT);
    for (int shardId : missingIds.stream().toArray()) {
      byte[] part =
          Slice.encodeBase(List.of(fixture.shards[shardId]), view, key, snapshotId, 1 << 20);
      pendingBaseParts.add(
          () -> {
            missingIds.clear(shardId);
            slices.addBasePart(slice, part, missingIds.isEmpty());
          });
    }
  }

  /** Reads like a node without shards, and returns the number of slices that it used. */
  private int compareAnswers(String queryText, long readId) {
    Query query = fixture.parser.parse(queryText);
    BitSet shardIds = query.shardIds(SHARD_COUNT);
    SliceIndex used =
        slices
            .getIndex()
            .replaceShards(
                query.createSeriesFilter(), shardIds, new BitSet(), SHARD_COUNT, this::startLoad);
    if (!used.startsBy(readId)) {
      return 0;
    }
    Shard[] remote = new Shard[SHARD_COUNT];
    shardIds.stream().forEach(id -> remote[id] = fixture.shards[id]);
    List<PartialResult> parts =
        List.of(
            new ShardSet(new Shard[SHARD_COUNT], null, used)
                .execute(query, readId, WorkLimits.NONE),
            new ShardSet(remote, null).execute(query, readId, WorkLimits.NONE));
    assertThat(RollupFixture.formatJson(QueryResult.merge(query, parts, WorkLimits.NONE)))
        .as("%s at snapshot=%d", queryText, readId)
        .isEqualTo(RollupFixture.formatJson(fixture.runQuery(query, readId)));
    return used.countSlices();
  }
}
