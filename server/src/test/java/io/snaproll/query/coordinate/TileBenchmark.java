package io.snaproll.query.coordinate;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.query.BenchmarkData;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.WorkLimits;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the tiles of the production workload in one thread, from their text to their JSON and
 * with the caches. A snapshot is applied after each 6,700 tiles, as on a node that answers 333,000
 * a second. {@code bin/bench-rollup tiles} runs it.
 */
final class TileBenchmark {
  private static final int TILES_PER_SNAPSHOT = 6_700;
  private static final int DAY_COUNT = 400;
  private static final int SELLER_COUNT = 60_000;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final BenchmarkData data =
      new BenchmarkData(
          new BenchmarkData.Shape(
              BenchmarkData.Distribution.DENSE_AND_ZIPF, SELLER_COUNT, DAY_COUNT, 4, 1));
  private final TileReader reader = new TileReader(16 << 20);
  private final ByteBuf output = Unpooled.directBuffer(1 << 20);
  private long scanNanos;
  private int scanCount;

  public static void main(String[] arguments) {
    TileBenchmark benchmark = new TileBenchmark();
    for (int round = 0; round < 8; round++) {
      System.out.println("pages:  " + benchmark.measureTiles(100, true));
      System.out.println("single: " + benchmark.measureTiles(100, false));
    }
  }

  String measureTiles(int snapshotCount, boolean inPages) {
    long nanos = 0;
    long byteCount = 0;
    scanNanos = 0;
    scanCount = 0;
    for (int i = 0; i < snapshotCount; i++) {
      data.applyChanges(data.drawChanges(BenchmarkData.COMMIT_EVENT_COUNT));
      if (i % 25 == 0) {
        data.fixture.release(data.snapshotId - 500);
      }
      List<List<String>> requests = drawRequests(inPages);
      byteCount -= THREADS.getCurrentThreadAllocatedBytes();
      nanos -= THREADS.getCurrentThreadCpuTime();
      requests.forEach(this::answerRequest);
      nanos += THREADS.getCurrentThreadCpuTime();
      byteCount += THREADS.getCurrentThreadAllocatedBytes();
    }
    long tileCount = (long) snapshotCount * TILES_PER_SNAPSHOT;
    return "%d ns and %d bytes a tile; %d ns of it in %d requests for the scan pool"
        .formatted(nanos / tileCount, byteCount / tileCount, scanNanos / tileCount, scanCount);
  }

  private void answerRequest(List<String> texts) {
    List<Query> queries = new ArrayList<>(texts.size());
    for (String text : texts) {
      queries.add(data.fixture.parser.parse(text));
    }
    ShardSet shards = data.fixture.getShardSet();
    List<QueryResult> results = reader.tryRead(queries, shards, data.snapshotId, 2);
    if (results == null) {
      scanCount++;
      scanNanos -= THREADS.getCurrentThreadCpuTime();
      results = new ArrayList<>();
      for (Query query : queries) {
        results.add(
            QueryResult.merge(
                query,
                List.of(shards.execute(query, data.snapshotId, WorkLimits.NONE)),
                WorkLimits.NONE));
      }
      scanNanos += THREADS.getCurrentThreadCpuTime();
    }
    output.clear();
    for (QueryResult result : results) {
      result.writeJson(output);
    }
  }

  private List<List<String>> drawRequests(boolean inPages) {
    List<List<String>> pages = new ArrayList<>();
    for (int count = 0; count < TILES_PER_SNAPSHOT; count += pages.getLast().size()) {
      long sellerId =
          data.random.nextInt(10) < 3 ? 1 : Math.min(SELLER_COUNT, data.drawSellerId() + 1);
      pages.add(
          Stream.generate(() -> "revenue?" + drawTile(sellerId))
              .limit(inPages ? data.random.nextInt(4, 9) : 1)
              .toList());
    }
    return pages;
  }

  private String drawTile(long sellerId) {
    int perMille = data.random.nextInt(1_000);
    if (perMille < 800) {
      return "seller_id="
          + sellerId
          + (perMille < 600
              ? "&group_by=day,currency" + data.drawRange(30, 30)
              : "&group_by=currency" + data.drawRange(1, 365));
    }
    if (perMille < 840) {
      return LongStream.concat(LongStream.of(sellerId), LongStream.generate(data::drawSellerId))
          .distinct()
          .limit(10)
          .mapToObj(Long::toString)
          .collect(
              Collectors.joining(
                  ",", "seller_id=", "&group_by=seller_id,currency" + data.drawRange(30, 30)));
    }
    return perMille < 990
        ? (perMille < 915 ? "group_by=day,currency" : "group_by=currency") + data.drawRange(1, 90)
        : "group_by=seller_id&order_by=-net_cents&limit=10&currency=C"
            + data.random.nextInt(4)
            + data.drawRange(1, 30);
  }
}
