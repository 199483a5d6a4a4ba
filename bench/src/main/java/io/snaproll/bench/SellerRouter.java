package io.snaproll.bench;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Finds the owners of a seller, by the rule that docs/operations.md gives to load balancers and
 * clients. Like them, it learns which shards are hot by counting. One event loop owns it.
 */
final class SellerRouter {
  private static final int HOT_SHARD_FACTOR = 3;
  private static final int MIN_HOT_READ_COUNT = 16;

  private final List<List<ConnectionPool>> ownersByShardId;
  private final long[] readCounts;
  private long totalReadCount;

  SellerRouter(List<List<Integer>> nodeIndexesByShardId, List<ConnectionPool> pools) {
    ownersByShardId =
        nodeIndexesByShardId.stream()
            .map(indexes -> indexes.stream().map(pools::get).toList())
            .toList();
    readCounts = new long[ownersByShardId.size()];
  }

  /** Returns, for each shard, the indexes of its owners among the serving URLs. */
  static List<List<Integer>> fetchOwners(ClusterEndpoints endpoints) throws InterruptedException {
    try (ApiClient client = new ApiClient(endpoints.servingUrls(), endpoints.credentials())) {
      List<String> nodeIds = new ArrayList<>();
      for (int index = 0; index < endpoints.servingUrls().size(); index++) {
        nodeIds.add(client.callJson(index, "GET", "/v1/status", "").path("node_id").asString());
      }
      JsonNode placement = client.callJson(0, "GET", "/v1/placement", "");
      List<List<Integer>> owners = new ArrayList<>();
      while (owners.size() < placement.path("shard_count").asInt()) {
        owners.add(new ArrayList<>());
      }
      for (JsonNode node : placement.path("nodes")) {
        int nodeIndex = nodeIds.indexOf(node.path("node_id").asString());
        if (nodeIndex >= 0) {
          node.path("shard_ids").forEach(id -> owners.get(id.asInt()).add(nodeIndex));
        }
      }
      return owners;
    }
  }

  /** Returns nothing if any node is as good for {@code tiles}, which belong to one page. */
  List<ConnectionPool> findOwners(List<Tile> tiles) {
    for (Tile tile : tiles) {
      if (tile.sellerIds().length == 1 && readCounts.length > 0) {
        long hash = Hashing.xxh3_64().hashLongToLong(tile.sellerIds()[0]);
        int shardId = (int) Math.unsignedMultiplyHigh(hash, readCounts.length);
        long meanReadCount = ++totalReadCount / readCounts.length;
        boolean isHot =
            ++readCounts[shardId] > MIN_HOT_READ_COUNT + HOT_SHARD_FACTOR * meanReadCount;
        return isHot ? List.of() : ownersByShardId.get(shardId);
      }
    }
    return List.of();
  }
}
