package io.snaproll.api.http;

import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.KafkaPosition;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.node.IngestPath;
import io.snaproll.node.Node;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** {@code POST /v1/kafka/skips}. It only marks a cursor, on which the partition's consumer acts. */
final class KafkaEndpoints {
  private KafkaEndpoints() {}

  static CompletableFuture<ApiResponse> requestSkip(
      Node node, LogFollower log, ApiRequest request) {
    JsonNode body =
        request.readObject(Set.of("table", "topic", "partition", "offset", "skip_count"));
    Long skipCount = ApiRequest.readInteger(body, "skip_count", 0, Integer.MAX_VALUE);
    Long partition = ApiRequest.readInteger(body, "partition", 0, Integer.MAX_VALUE);
    Long offset = ApiRequest.readInteger(body, "offset", 0, Long.MAX_VALUE);
    if (partition == null
        || offset == null
        || !body.path("table").isString()
        || !body.path("topic").isString()) {
      throw RequestException.invalid("the body needs table, topic, partition and offset");
    }
    String name =
        KafkaPosition.formatCursorName(
            body.path("table").stringValue(), body.path("topic").stringValue(), partition);
    String stored = log.getState().findCursorPosition(name);
    if (stored == null) {
      throw new RequestException(ErrorCode.NOT_FOUND, "the lake has no cursor " + name);
    }
    KafkaPosition position = KafkaPosition.decode(stored);
    if (position.getOffset() != offset) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "cursor %s is at offset %d, not %d".formatted(name, position.getOffset(), offset));
    }
    if (!position.hasStop()) {
      throw new RequestException(
          ErrorCode.CONFLICT, "cursor %s is not stopped at offset %d".formatted(name, offset));
    }
    if (!position.acceptsSkip()) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "no skip can end the stop of cursor %s; the node's log has the remedy".formatted(name));
    }
    if (position.getSkipCount() != (skipCount == null ? 0 : skipCount)) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          ("cursor %s has another stop at offset %d; read its error in the node's log, and send"
                  + " skip_count=%d to skip it")
              .formatted(name, offset, position.getSkipCount()));
    }
    position.requestSkip();
    CursorUpdate update = new CursorUpdate(name, stored, position.encode());
    return IngestPath.submitFromKafka(node, List.of(), List.of(update))
        .thenApply(_ -> ApiResponse.ofNoContent());
  }
}
