package io.snaproll.bench;

import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a snaproll cluster takes queries and events, and what the benchmark presents there.
 *
 * @param sellerTokens if not null, a tile of one seller carries that seller's token
 */
record ClusterEndpoints(
    List<URI> servingUrls,
    List<URI> ingestUrls,
    Credentials credentials,
    @Nullable SellerTokens sellerTokens)
    implements TileServer {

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

  @Override
  public List<URI> getTileUrls() {
    return servingUrls;
  }

  @Override
  public SslContext getTlsContext() {
    return credentials.tlsContext();
  }

  @Override
  public TileCodec createCodec(URI tileUrl) {
    return new HttpTileCodec(tileUrl, this::chooseToken);
  }

  private @Nullable String chooseToken(Tile tile) {
    return sellerTokens != null && tile.sellerIds().length == 1
        ? sellerTokens.getToken(tile.sellerIds()[0])
        : credentials.token();
  }
}
