package io.snaproll.server;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.schema.ValueText;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps each method and path of the HTTP API to its endpoint. Thread-safe. */
final class ApiRouter {
  private static final String ROLLUPS_PREFIX = "/v1/rollups/";
  private static final String QUERIES_PATH = "/v1/queries";
  private static final long MAX_JSON_BODY_BYTES = 1 << 20;

  /** The handler's second argument is the path's {@code *} segment, or empty. */
  private record Route(
      HttpMethod method,
      Pattern path,
      BiFunction<ApiRequest, String, CompletableFuture<ApiResponse>> handler) {
    Route(
        HttpMethod method,
        String path,
        BiFunction<ApiRequest, String, CompletableFuture<ApiResponse>> handler) {
      this(method, Pattern.compile(path.replace("*", "([^/]+)")), handler);
    }
  }

  private final QueryEndpoints queries;
  private final EventEndpoints events;
  private final List<Route> routes;
  private final RequestMetrics requestMetrics;

  ApiRouter(Node node, NodeMetrics metrics) {
    requestMetrics = metrics.getRequestMetrics();
    queries = new QueryEndpoints(node);
    events = new EventEndpoints(node);
    SnapshotEndpoints snapshots = new SnapshotEndpoints(node.getCluster());
    StatusEndpoints status = new StatusEndpoints(node);
    routes =
        List.of(
            new Route(HttpMethod.GET, ROLLUPS_PREFIX + "*", (request, _) -> getRollup(request)),
            new Route(HttpMethod.POST, QUERIES_PATH, (request, _) -> queries.postQueries(request)),
            new Route(HttpMethod.POST, "/v1/tables/*/events", events::postTableEvents),
            new Route(HttpMethod.POST, "/v1/events", (request, _) -> events.postEvents(request)),
            new Route(HttpMethod.POST, "/v1/pins", (request, _) -> snapshots.createPin(request)),
            new Route(HttpMethod.PUT, "/v1/pins/*", snapshots::renewPin),
            new Route(HttpMethod.DELETE, "/v1/pins/*", (_, pinId) -> snapshots.deletePin(pinId)),
            new Route(HttpMethod.GET, "/v1/tags", (_, _) -> snapshots.listTags()),
            new Route(HttpMethod.PUT, "/v1/tags/*", snapshots::createTag),
            new Route(HttpMethod.DELETE, "/v1/tags/*", (_, name) -> snapshots.deleteTag(name)),
            new Route(HttpMethod.GET, "/v1/snapshots", (request, _) -> snapshots.findAsOf(request)),
            new Route(
                HttpMethod.POST,
                "/v1/verifications",
                (request, _) -> snapshots.recordVerification(request)),
            new Route(HttpMethod.GET, "/v1/status", (_, _) -> status.getStatus().toFuture()),
            new Route(HttpMethod.GET, "/health/ready", (_, _) -> status.getReadiness().toFuture()),
            new Route(HttpMethod.GET, "/health/live", (_, _) -> status.getLiveness().toFuture()),
            new Route(HttpMethod.GET, "/metrics", (_, _) -> metrics.scrape()));
  }

  RequestMetrics getRequestMetrics() {
    return requestMetrics;
  }

  /** Throws TOO_LARGE if {@code request} may not have a body of {@code byteCount}. */
  static void checkBodySize(HttpRequest request, long byteCount) {
    if (byteCount > MAX_JSON_BODY_BYTES) {
      long maxBytes = hasEvents(request) ? EventEndpoints.MAX_BODY_BYTES : MAX_JSON_BODY_BYTES;
      if (byteCount > maxBytes) {
        throw new RequestException(
            ErrorCode.TOO_LARGE, "the body is above the limit of " + maxBytes + " bytes");
      }
    }
  }

  /** Returns the refusal of a request whose body is not worth keeping, or null. */
  @Nullable RequestException findEarlyRefusal(HttpRequest request) {
    return request.method().equals(HttpMethod.POST) && hasEvents(request)
        ? events.findRefusal()
        : null;
  }

  static boolean hasEvents(HttpRequest request) {
    return new QueryStringDecoder(request.uri()).rawPath().endsWith("/events");
  }

  static boolean isQuery(HttpRequest request) {
    return request.uri().startsWith(ROLLUPS_PREFIX) || request.uri().startsWith(QUERIES_PATH);
  }

  /** Returns a future that always completes normally: a failure becomes an error response. */
  CompletableFuture<ApiResponse> route(ApiRequest request) {
    try {
      HttpRequest head = request.head();
      CompletableFuture<ApiResponse> response =
          head.method().equals(HttpMethod.GET) && head.uri().startsWith(ROLLUPS_PREFIX)
              ? getRollup(request)
              : dispatch(request);
      return response.exceptionally(ApiRouter::toErrorResponse);
    } catch (RuntimeException e) {
      return toErrorResponse(e).toFuture();
    }
  }

  private CompletableFuture<ApiResponse> getRollup(ApiRequest request) {
    return queries.getRollup(request, request.head().uri().substring(ROLLUPS_PREFIX.length()));
  }

  private CompletableFuture<ApiResponse> dispatch(ApiRequest request) {
    String path = new QueryStringDecoder(request.head().uri()).rawPath();
    HttpMethod method = request.head().method();
    List<Route> matching = routes.stream().filter(r -> r.path().matcher(path).matches()).toList();
    for (Route route : matching) {
      Matcher matcher = route.path().matcher(path);
      if (route.method().equals(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method)
          && matcher.matches()) {
        return route
            .handler()
            .apply(request, matcher.groupCount() == 0 ? "" : decode(matcher.group(1)));
      }
    }
    if (matching.isEmpty()) {
      throw new RequestException(ErrorCode.NOT_FOUND, "unknown path " + ValueText.quote(path));
    }
    String allowed =
        matching.stream().map(r -> r.method().name()).collect(Collectors.joining(", "));
    ApiResponse response =
        ApiResponse.ofRefusal(
            new RequestException(
                ErrorCode.METHOD_NOT_ALLOWED,
                "%s takes %s, not %s".formatted(path, allowed, method)));
    return response.withHeader("allow", allowed).toFuture();
  }

  private static String decode(String segment) {
    try {
      return new QueryStringDecoder(segment).path();
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid("invalid percent-encoding in " + ValueText.quote(segment));
    }
  }

  private static ApiResponse toErrorResponse(Throwable failure) {
    return ApiResponse.ofRefusal(RequestException.from(failure));
  }
}
