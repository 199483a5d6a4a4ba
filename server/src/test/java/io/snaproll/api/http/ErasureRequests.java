package io.snaproll.api.http;

import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.Json;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Lets the simulation, which has no sockets, call the endpoint that checks an erasure. */
public final class ErasureRequests {
  private ErasureRequests() {}

  public static CompletableFuture<Void> startErasure(Cluster cluster, Map<String, Object> fields) {
    List<byte[]> body = List.of(Json.MAPPER.writeValueAsBytes(fields));
    ApiRequest request = new ApiRequest(null, Caller.LOCAL, body, null, null, null);
    return cluster
        .log()
        .syncOrFail()
        .thenCompose(
            _ ->
                new ErasureEndpoints(
                        cluster.lake(),
                        cluster.log(),
                        cluster.proposer(),
                        CompletableFuture::completedFuture)
                    .startErasure(request))
        .thenAccept(_ -> {});
  }
}
