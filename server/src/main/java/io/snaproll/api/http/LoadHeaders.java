package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.snaproll.access.Caller;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.load.ConflictPolicy;
import io.snaproll.ingest.load.LoadChunk;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.node.IngestPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code Load-} headers of a request with events. */
final class LoadHeaders {
  private static final String LOAD_ID = "Load-Id";

  /** Ignoring them would commit rows on which their sender has put a condition. */
  private static final List<String> REMOVED_NAMES =
      List.of("Load-File-Id", "Load-File-Position", "Load-Only-Writer");

  private LoadHeaders() {}

  /** {@code tableName} is null if each row names its own. */
  static void checkHeaders(HttpHeaders headers, @Nullable String tableName) {
    for (String name : REMOVED_NAMES) {
      if (headers.contains(name)) {
        throw RequestException.invalid(name + " was removed; use " + ConflictPolicy.HEADER);
      }
    }
    if (headers.contains(LOAD_ID) && headers.contains(EventEndpoints.IDEMPOTENCY_KEY)) {
      throw RequestException.invalid("a request has either Load-Id or Idempotency-Key");
    }
    if (findPolicy(headers) != null && (tableName == null || !headers.contains(LOAD_ID))) {
      throw RequestException.invalid(
          ConflictPolicy.HEADER + " needs Load-Id, and the path /v1/tables/TABLE/events");
    }
    if (findFence(headers) != null && findPolicy(headers) == null) {
      throw RequestException.invalid(LoadChunk.FENCE_HEADER + " needs " + ConflictPolicy.HEADER);
    }
  }

  static @Nullable CursorUpdate findUpdate(HttpHeaders headers, Caller caller) {
    String loadId = headers.get(LOAD_ID);
    return loadId == null
        ? null
        : IngestPath.createLoadUpdate(
            caller,
            loadId,
            headers.get("Load-Previous-Position"),
            headers.get("Load-Position", ""));
  }

  static @Nullable String findFence(HttpHeaders headers) {
    String value = headers.get(LoadChunk.FENCE_HEADER);
    return value == null ? null : IngestPath.checkLoadValue(LoadChunk.FENCE_HEADER, value);
  }

  static @Nullable ConflictPolicy findPolicy(HttpHeaders headers) {
    String value = headers.get(ConflictPolicy.HEADER);
    return value == null ? null : ConflictPolicy.parseHeader(value);
  }
}
