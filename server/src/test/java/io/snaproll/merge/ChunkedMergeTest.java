package io.snaproll.merge;

import static io.snaproll.merge.MergeFixture.ALL_SHARD_IDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.merge.MergeFixture.Subscriber;
import io.snaproll.merge.MergeModel.Row;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Snapshots of many chunks. Each subscriber compares its sums with the model's. */
final class ChunkedMergeTest {
  private static final int KEY_BYTES = 20_000;
  private static final int ROW_COUNT = 250;
  private static final int MAX_CHUNK_BYTES = (256 << 10) + 2 * KEY_BYTES;
  private static final long TAIL_EXPIRY_MILLIS = 20_000;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.snaproll.merge.MergeFaultTest#listSeeds")
  void appliesEachChunkOnceDespiteFaultsWithinASnapshot(long seed) throws IOException {
    MergeFixture fixture = new MergeFixture(seed);
    Random random = fixture.cluster.random;
    // The replicas flush and trim at different chunks.
    fixture.cluster.heapBytesByNodeId.put("a", 64L << 20);
    fixture.start("a");
    fixture.start("b");
    fixture.cluster.messageLossProbability = 0.05;
    BitSet shardIds = seed % 2 == 0 ? ALL_SHARD_IDS : BitSet.valueOf(new long[] {0b0100});
    Subscriber subscriber = fixture.new Subscriber(shardIds, 1);
    for (int version = 1; version <= 3; version++) {
      long chunkCount = subscriber.intermediateChunkCount;
      fixture.commit(createWideRows(version));
      fixture.cluster.waitUntil(() -> subscriber.intermediateChunkCount > chunkCount);
      if (random.nextBoolean()) {
        fixture.deleteAll("changelog/");
      }
      for (String nodeId : List.of("a", "b").subList(random.nextInt(2), 2)) {
        fixture.start(nodeId);
      }
      fixture.commitRandomRows(5);
      subscriber.waitForLatest(120_000);
    }
    fixture.new Subscriber(ALL_SHARD_IDS, 1).waitForLatest(120_000);
    assertThat(subscriber.maxChunkBytes).isLessThan(MAX_CHUNK_BYTES);
  }

  @Test
  void regeneratesASegmentThatIsLostWithinASnapshot() throws IOException {
    MergeFixture fixture = new MergeFixture(1);
    fixture.cluster.heapBytesByNodeId.put("a", 64L << 20);
    fixture.start("a");
    fixture.commit(createWideRows(1));
    fixture.cluster.runFor(TAIL_EXPIRY_MILLIS);
    List<String> keys =
        fixture.store.list("changelog/").stream().filter(key -> key.endsWith(".3")).toList();
    assertThat(keys).hasSize(MergeModel.BUCKET_COUNT);
    keys.forEach(fixture.store::delete);

    fixture.new Subscriber(ALL_SHARD_IDS, 1).waitForLatest(30_000);
  }

  @Test
  void readsALargeLegacySegmentInChunksThatNoOtherSourceContinues() throws IOException {
    MergeFixture fixture = new MergeFixture(1, "a");
    long firstSnapshotId = fixture.commitRandomRows(20);
    long wideSnapshotId = fixture.commit(createWideRows(1));
    long lastSnapshotId = fixture.commitRandomRows(200);
    fixture.cluster.runFor(TAIL_EXPIRY_MILLIS);
    fixture.cluster.kill("a");
    ChangePosition start = ChangePosition.startOf(wideSnapshotId);
    ChangeRange current = requireNonNull(new ChangeLog(fixture.lake, 0).read(start));
    for (int bucketId = 0; bucketId < MergeModel.BUCKET_COUNT; bucketId++) {
      rewriteAsLegacySegment(fixture, bucketId, lastSnapshotId);
    }

    for (long snapshotId : List.of(firstSnapshotId, wideSnapshotId, lastSnapshotId)) {
      Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, snapshotId);
      fixture.cluster.waitUntil(() -> subscriber.getSnapshotId() == lastSnapshotId);
      assertThat(subscriber.maxChunkBytes).isLessThan(MAX_CHUNK_BYTES);
    }
    ChangeRange legacy = requireNonNull(new ChangeLog(fixture.lake, 0).read(start));
    assertThat(legacy.end().snapshotId()).isEqualTo(wideSnapshotId);
    assertThat(current.continues(legacy.end())).isFalse();
    assertThat(current.continues(start.advance(false))).isTrue();
    assertThat(legacy.continues(start.advance(false))).isFalse();
    assertThat(new ChangeLog(fixture.lake, 0).read(start.advance(false))).isNull();

    ChangeLog relay = new ChangeLog(fixture.lake, 0);
    ChangeRange expected = requireNonNull(relay.read(requireNonNull(relay.read(start)).end()));
    assertThat(new ChangeLog(fixture.lake, 0).read(legacy.end()))
        .as("the continuation after a relay has failed")
        .usingRecursiveComparison()
        .withEqualsForType(Arrays::equals, byte[].class)
        .isEqualTo(expected);
  }

  private static List<Row> createWideRows(long version) {
    String id = "k".repeat(KEY_BYTES);
    return LongStream.range(0, ROW_COUNT)
        .mapToObj(part -> new Row(0, id, part, version, (part + version) % 9 == 0, part * version))
        .toList();
  }

  private static void rewriteAsLegacySegment(
      MergeFixture fixture, int bucketId, long lastSnapshotId) throws IOException {
    Map<Long, byte[]> changesBySnapshotId = new TreeMap<>();
    ChangeLog log = new ChangeLog(fixture.lake, bucketId);
    for (ChangeRange range = log.read(ChangePosition.startOf(1));
        range != null;
        range = log.read(range.end())) {
      for (ChangeChunk chunk : range.chunks()) {
        changesBySnapshotId.merge(chunk.position().snapshotId(), chunk.changes(), Bytes::concat);
      }
    }
    String prefix = "changelog/" + bucketId + "/";
    String key = prefix + SnapshotKeys.format(lastSnapshotId) + "-" + SnapshotKeys.format(1);
    ByteWriter writer = new ByteWriter();
    writer.writeBytes((fixture.lake.config().lakeId() + "/" + key).getBytes(UTF_8));
    changesBySnapshotId.forEach(
        (snapshotId, changes) -> {
          writer.writeUnsigned(snapshotId - 1);
          writer.writeBytes(changes);
        });
    fixture.deleteAll(prefix);
    fixture.store.put(
        key, new StoredFormat("change-log", 1).wrap(Zstd.compress(writer.toByteArray())));
  }
}
