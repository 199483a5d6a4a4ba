package io.snaproll.bench;

import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.List;

/** The read path of snaproll, or of a server that stands in for it, over one protocol. */
record ApiTileServer(ClusterEndpoints endpoints, TileProtocol protocol, Answers answers)
    implements TileServer {
  /** What the responses hold. */
  enum Answers {
    COMPUTED,
    FIXED_BODY
  }

  @Override
  public List<URI> getTileUrls() {
    List<URI> urls = endpoints.servingUrls();
    return protocol.isSql() ? urls.stream().map(ApiTileServer::toSqlUrl).toList() : urls;
  }

  private static URI toSqlUrl(URI httpUrl) {
    return URI.create(
        "postgresql://" + httpUrl.getHost() + ":" + (httpUrl.getPort() + SqlTileCodec.PORT_OFFSET));
  }

  @Override
  public SslContext getTlsContext() {
    Credentials credentials = endpoints.credentials();
    return protocol == TileProtocol.HTTP2 ? credentials.http2Context() : credentials.http1Context();
  }

  @Override
  public TileConnection createConnection(URI tileUrl, ConnectionPool pool) {
    return switch (protocol) {
      case HTTP -> new SerialConnection(pool, new HttpTileCodec(tileUrl, endpoints::chooseToken));
      case PAGES -> new SerialConnection(pool, new HttpPageCodec(tileUrl, endpoints::chooseToken));
      case HTTP2 -> new MultiplexedConnection(pool, tileUrl, endpoints::chooseToken);
      case SQL, SIMPLE_SQL ->
          new SerialConnection(pool, new SqlTileCodec(protocol == TileProtocol.SQL));
    };
  }

  @Override
  public List<List<Integer>> fetchShardOwners() throws InterruptedException {
    return answers == Answers.COMPUTED
        ? SellerRouter.fetchOwners(endpoints)
        : TileServer.super.fetchShardOwners();
  }

  @Override
  public boolean takesWholePages() {
    return protocol == TileProtocol.PAGES;
  }

  @Override
  public boolean hasCheckableAnswers() {
    return answers == Answers.COMPUTED;
  }
}
