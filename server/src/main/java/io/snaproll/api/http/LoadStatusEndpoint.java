package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.node.IngestPath;
import io.snaproll.node.Node;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** {@code GET /v1/loads/ID/status} and {@code GET /v1/legacy-loads}. Stateless. */
final class LoadStatusEndpoint {
  private LoadStatusEndpoint() {}

  static CompletableFuture<ApiResponse> listLegacyIds(Node node, ApiRequest request) {
    return ApiResponse.ofJson(
            HttpResponseStatus.OK,
            Map.of("ids", IngestPath.listLegacyLoadIds(node, request.caller())))
        .toFuture();
  }

  static CompletableFuture<ApiResponse> getStatus(Node node, ApiRequest request, String loadId) {
    return ApiResponse.ofJson(
            HttpResponseStatus.OK, IngestPath.getLoadStatus(node, request.caller(), loadId))
        .toFuture();
  }
}
