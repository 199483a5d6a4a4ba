package io.snaproll.bench;

import java.net.URI;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Each page as one {@code POST /v1/queries} over HTTP/1.1. Only sampled pages are parsed. */
final class HttpPageCodec extends HttpTileCodec {
  HttpPageCodec(URI nodeUrl, TileQuery.TokenChooser tokenChooser) {
    super(nodeUrl, tokenChooser);
  }

  @Override
  StringBuilder formatRequest(TileQuery query) {
    StringBuilder body =
        new StringBuilder(1280).append("{\"min_snapshot\":").append(query.minSnapshotId());
    String separator = ",\"queries\":[\"";
    for (Tile tile : query.tiles()) {
      tile.appendQuery(body.append(separator));
      separator = "\",\"";
    }
    body.append("\"]}");
    return appendHeaders(new StringBuilder(1792).append("POST /v1/queries"), query)
        .append("Content-Type: application/json\r\nContent-Length: ")
        .append(body.length())
        .append("\r\n\r\n")
        .append(body);
  }

  @Override
  public byte[] copyAnswer(int tileIndex) {
    JsonNode page = ApiClient.JSON.readTree(copyBody());
    if (!(page.path("results").path(tileIndex) instanceof ObjectNode answer)) {
      throw new RunFailedException("the answer to a page has no results[" + tileIndex + "]");
    }
    return ApiClient.JSON.writeValueAsBytes(answer.set("snapshot_id", page.get("snapshot_id")));
  }
}
