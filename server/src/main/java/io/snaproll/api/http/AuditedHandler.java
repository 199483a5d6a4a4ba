package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.snaproll.access.AuditLog;
import java.util.concurrent.CompletableFuture;

/**
 * Records each request of an administrative route in the {@link AuditLog}.
 *
 * @param logsBody false if the body has values that must not outlive an erasure
 */
record AuditedHandler(ApiRouter.Handler handler, boolean logsBody) implements ApiRouter.Handler {
  @Override
  public CompletableFuture<ApiResponse> apply(ApiRequest request, String segment) {
    byte[][] chunks = logsBody ? request.bodyChunks().toArray(byte[][]::new) : new byte[0][];
    return AuditLog.runAction(
        request.caller(),
        request.head().method() + " " + request.head().uri(),
        new String(Bytes.concat(chunks), UTF_8),
        () -> handler.apply(request, segment),
        response ->
            response.status().code() < 400 ? "ok" : response.status().codeAsText().toString());
  }
}
