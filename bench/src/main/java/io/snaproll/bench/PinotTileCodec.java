package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.net.URI;
import java.util.List;

/**
 * Tiles as SQL over the HTTP endpoint of Pinot's broker. An answer names no snapshot, so it reports
 * its session's token, which is right only while no events are sent.
 */
final class PinotTileCodec implements TileCodec {
  private final URI brokerUrl;
  private final EmbeddedChannel decoder =
      new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(Integer.MAX_VALUE));
  private List<Dimension> groupBy = List.of();
  private long snapshotId;
  private int status;
  private byte[] body = {};

  PinotTileCodec(URI brokerUrl) {
    this.brokerUrl = brokerUrl;
  }

  @Override
  public void writeRequest(TileQuery query, ByteBuf output) {
    Tile tile = query.tiles().getFirst();
    groupBy = tile.type().getGroupBy();
    snapshotId = query.minSnapshotId();
    String request = PinotQueries.formatTileRequest(tile);
    output.writeCharSequence(
        "POST /query/sql HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(brokerUrl.getAuthority(), request.length(), request),
        US_ASCII);
  }

  @Override
  public boolean readResponse(ByteBuf bytes) {
    if (!decoder.writeInbound(bytes.retain())) {
      return false;
    }
    FullHttpResponse response = decoder.readInbound();
    status = response.status().code();
    body = ByteBufUtil.getBytes(response.content());
    response.release();
    // Pinot reports a timeout or a partial result with status 200.
    if (status == 200 && PinotQueries.hasFailed(ApiClient.JSON.readTree(body))) {
      status = 500;
    }
    return true;
  }

  @Override
  public int getStatus() {
    return status;
  }

  @Override
  public long getSnapshotId() {
    return snapshotId;
  }

  @Override
  public int getBodyLength() {
    return body.length;
  }

  @Override
  public byte[] copyBody() {
    return status == 200
        ? Model.encodeAnswer(
            snapshotId, groupBy, PinotQueries.decodeRows(groupBy, ApiClient.JSON.readTree(body)))
        : body;
  }
}
