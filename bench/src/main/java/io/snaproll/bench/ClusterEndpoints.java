package io.snaproll.bench;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a snaproll cluster takes queries and events, and the bearer token for both. */
record ClusterEndpoints(List<URI> servingUrls, List<URI> ingestUrls, @Nullable String token)
    implements TileServer {

  /** Takes the token from the environment. Without {@code ingestUrls}, every node takes events. */
  static ClusterEndpoints createForRunningCluster(List<URI> servingUrls, List<URI> ingestUrls) {
    return new ClusterEndpoints(
        servingUrls,
        ingestUrls.isEmpty() ? servingUrls : ingestUrls,
        System.getenv("SNAPROLL_TOKEN"));
  }

  @Override
  public List<URI> getTileUrls() {
    return servingUrls;
  }

  @Override
  public TileCodec createCodec(URI tileUrl) {
    return new HttpTileCodec(tileUrl, token);
  }
}
