package io.snaproll.bench;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a snaproll cluster takes queries and events, and what the benchmark presents there.
 *
 * @param sellerTokens if not null, a request for one seller carries that seller's token
 */
record ClusterEndpoints(
    List<URI> servingUrls,
    List<URI> ingestUrls,
    Credentials credentials,
    @Nullable SellerTokens sellerTokens) {
  static ClusterEndpoints createForLocalCluster(List<URI> nodeUrls) {
    return new ClusterEndpoints(nodeUrls, nodeUrls, Credentials.NONE, null);
  }

  /** Without {@code ingestUrls}, the serving nodes take the events. */
  static ClusterEndpoints createForRunningCluster(List<URI> servingUrls, List<URI> ingestUrls) {
    return new ClusterEndpoints(
        servingUrls,
        ingestUrls.isEmpty() ? servingUrls : ingestUrls,
        Credentials.readEnvironment(System.getenv()),
        null);
  }

  ClusterEndpoints withSellerTokens(SellerTokens tokens) {
    return new ClusterEndpoints(servingUrls, ingestUrls, credentials, tokens);
  }

  ClusterEndpoints withLoadBalancer(URI url) {
    return new ClusterEndpoints(List.of(url), List.of(url), credentials, sellerTokens);
  }

  /**
   * The token of one request, whose {@code tiles} belong to one page. A seller may not read other
   * sellers, so a page that mixes both has an analyst's token that is unique to its seller.
   */
  @Nullable String chooseToken(List<Tile> tiles) {
    int sellerId = 0;
    int sellerTileCount = 0;
    for (Tile tile : tiles) {
      if (tile.sellerIds().length == 1) {
        sellerId = tile.sellerIds()[0];
        sellerTileCount++;
      }
    }
    if (sellerTokens == null || sellerTileCount == 0) {
      return credentials.token();
    }
    return sellerTileCount == tiles.size()
        ? sellerTokens.getToken(sellerId)
        : sellerTokens.getAnalystToken(sellerId);
  }
}
