package io.snaproll.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses an owner of the shard that a page reads, from a copy of {@code GET /v1/placement} that is
 * refreshed in the background. Any node answers any query, so a missing or outdated copy costs only
 * a hop. Thread-safe.
 */
final class ShardRouting {
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final Pattern INTEGER = Pattern.compile("-?\\d{1,18}");

  /** A shard with this multiple of the mean reads has a hot seller, which every node copies. */
  private static final int HOT_SHARD_FACTOR = 3;

  private static final int MIN_HOT_READ_COUNT = 16;

  record ViewBody(String name, String shardColumn, String shardColumnType) {}

  record NodeBody(URI url, List<Integer> shardIds) {}

  record PlacementBody(int shardCount, List<ViewBody> views, List<NodeBody> nodes) {}

  private record Table(
      List<ViewBody> views,
      List<List<Integer>> urlIndexesByShardId,
      AtomicLongArray readCounts,
      AtomicLong totalReadCount) {}

  private final List<URI> urls;
  private final Nodes nodes;
  private final AtomicLong nextRefreshNanos = new AtomicLong(System.nanoTime());
  private volatile @Nullable Table table;

  ShardRouting(Nodes.Settings settings) {
    urls = settings.urls();
    nodes = new Nodes(settings, null);
  }

  /** Returns the index of the URL to try first, if one of {@code queries} names one shard value. */
  OptionalInt chooseUrlIndex(Query[] queries) {
    refreshIfDue();
    Table current = table;
    if (current != null) {
      for (Query query : queries) {
        for (ViewBody view : current.views()) {
          Long hash = computeShardHash(query, view);
          if (hash != null) {
            return chooseOwner(current, hash);
          }
        }
      }
    }
    return OptionalInt.empty();
  }

  /** Stops routing until the next refresh, so that a failed owner delays only one request. */
  void discardPlacement() {
    table = null;
  }

  private static @Nullable Long computeShardHash(Query query, ViewBody view) {
    String value = query.findSingleValue(view.name(), view.shardColumn());
    if (value == null) {
      return null;
    }
    if (view.shardColumnType().equals("VARCHAR")) {
      return Hashing.xxh3_64().hashBytesToLong(value.getBytes(UTF_8));
    }
    return INTEGER.matcher(value).matches()
        ? Hashing.xxh3_64().hashLongToLong(Long.parseLong(value))
        : null;
  }

  private OptionalInt chooseOwner(Table current, long hash) {
    int shardCount = current.readCounts().length();
    int shardId = (int) Math.unsignedMultiplyHigh(hash, shardCount);
    long meanReadCount = current.totalReadCount().incrementAndGet() / shardCount;
    boolean isHot =
        current.readCounts().incrementAndGet(shardId)
            > MIN_HOT_READ_COUNT + HOT_SHARD_FACTOR * meanReadCount;
    List<Integer> owners = current.urlIndexesByShardId().get(shardId);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return OptionalInt.of(
        isHot || owners.isEmpty()
            ? random.nextInt(urls.size())
            : owners.get(random.nextInt(owners.size())));
  }

  private void refreshIfDue() {
    long dueNanos = nextRefreshNanos.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - dueNanos >= 0
        && nextRefreshNanos.compareAndSet(dueNanos, nowNanos + REFRESH_INTERVAL_NANOS)) {
      Thread.startVirtualThread(this::fetchPlacement);
    }
  }

  private void fetchPlacement() {
    try {
      byte[] body = nodes.send(new Nodes.Request("GET", "/v1/placement", new byte[0], null));
      table = createTable(Json.MAPPER.readValue(body, PlacementBody.class));
    } catch (SnaprollException e) {
      System.getLogger(ShardRouting.class.getName())
          .log(System.Logger.Level.WARNING, "Cannot route by shard: {0}", e.getMessage());
      discardPlacement();
    }
  }

  /** Uses only the configured URLs, so that the token goes nowhere else. */
  private Table createTable(PlacementBody placement) {
    List<List<Integer>> urlIndexesByShardId = new ArrayList<>();
    for (int id = 0; id < placement.shardCount(); id++) {
      urlIndexesByShardId.add(new ArrayList<>());
    }
    for (NodeBody node : placement.nodes()) {
      int urlIndex = urls.indexOf(node.url());
      if (urlIndex >= 0) {
        node.shardIds().forEach(id -> urlIndexesByShardId.get(id).add(urlIndex));
      }
    }
    return new Table(
        placement.views(),
        urlIndexesByShardId,
        new AtomicLongArray(placement.shardCount()),
        new AtomicLong());
  }
}
