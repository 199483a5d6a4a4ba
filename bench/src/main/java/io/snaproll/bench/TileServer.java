package io.snaproll.bench;

import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.List;

/** The read path of the server under test. Called on the event loops. */
interface TileServer {
  List<URI> getTileUrls();

  /** Used for https URLs. */
  default SslContext getTlsContext() {
    return Credentials.NONE.http1Context();
  }

  TileConnection createConnection(URI tileUrl, ConnectionPool pool);

  /** Returns, for each shard, the indexes of the URLs of its owners. */
  default List<List<Integer>> fetchShardOwners() throws InterruptedException {
    throw new RunFailedException("--routing=seller needs a snaproll cluster");
  }

  /** Whether all tiles of a page go in one request. */
  default boolean takesWholePages() {
    return false;
  }

  /** Returns the tile that this server is asked in place of {@code tile}. */
  default Tile substituteTile(Tile tile) {
    return tile;
  }

  /** Whether each answer holds the state at a known snapshot, to compare with the model. */
  default boolean hasCheckableAnswers() {
    return true;
  }
}
