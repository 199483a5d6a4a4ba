package io.snaproll.api.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.snaproll.access.Permission.ADMINISTER;
import static io.snaproll.access.Permission.EXPLAIN;
import static io.snaproll.access.Permission.LIST_TAGS;
import static io.snaproll.access.Permission.PIN;
import static io.snaproll.access.Permission.QUERY;
import static io.snaproll.access.Permission.READ_CALLER;
import static io.snaproll.access.Permission.READ_METRICS;
import static io.snaproll.access.Permission.READ_ROWS;
import static io.snaproll.access.Permission.READ_SOURCES;
import static io.snaproll.access.Permission.READ_STATUS;
import static io.snaproll.access.Permission.WRITE_EVENTS;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.source.ErasureCheck;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member.Role;
import io.snaproll.node.Node;
import io.snaproll.node.NodeSourceLake;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.SqlService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maps each method and path of the HTTP API to its endpoint, and decides from the head alone
 * whether a request may reach it. A route cannot be declared without a permission. Thread-safe.
 */
public final class ApiRouter {
  static final long MAX_JSON_BODY_BYTES = 1 << 20;
  public static final String ROLLUPS_PREFIX = "/v1/rollups/";
  private static final String SEGMENT_PATTERN = "([^/]+)";
  private static final String QUERIES_PATH = "/v1/queries";
  private static final String SQL_PATH = "/v1/sql";

  /** The second argument is the path's {@code *} segment, or empty. */
  interface Handler extends BiFunction<ApiRequest, String, CompletableFuture<ApiResponse>> {}

  /** What the head of a request decides. */
  sealed interface Admission {}

  /** The response does not depend on the body, which is not kept. */
  record Answered(ApiResponse response) implements Admission {}

  /** {@code caller} may use {@code handler}. */
  record Accepted(Caller caller, Permission permission, Handler handler, String segment)
      implements Admission {
    /** Returns a future that always completes normally: a failure becomes an error response. */
    CompletableFuture<ApiResponse> handle(ApiRequest request) {
      try {
        return handler.apply(request, segment).exceptionally(ApiRouter::toErrorResponse);
      } catch (RuntimeException e) {
        return toErrorResponse(e).toFuture();
      }
    }
  }

  private record Route(HttpMethod method, Pattern path, Permission permission, Handler handler) {
    Route(HttpMethod method, String path, Permission permission, Handler handler) {
      this(
          method,
          Pattern.compile(path.replace("*", SEGMENT_PATTERN)),
          permission,
          permission == ADMINISTER && !method.equals(GET)
              ? new AuditedHandler(handler, !path.startsWith("/v1/erasure"))
              : handler);
    }
  }

  private final HttpAuthenticator authenticator;
  private final Lake lake;
  private final LogFollower log;
  private final EventEndpoints events;
  private final SqlService sqlService;
  private final MemoryAccount memory;
  private final Route rollupRoute;
  private final Route changesRoute;
  private final Route pageRoute;
  private final List<Route> routes;
  private final RequestMetrics requestMetrics;
  private volatile CorsPolicy corsPolicy = CorsPolicy.NONE;

  /** The only responses that need no token. */
  private final Map<String, Function<HttpRequest, ApiResponse>> publicPagesByPath = new HashMap<>();

  public ApiRouter(Node node, NodeMetrics metrics, HttpAuthenticator authenticator) {
    this.authenticator = authenticator;
    Cluster cluster = node.getCluster();
    lake = cluster.lake();
    log = cluster.log();
    memory = cluster.memory();
    requestMetrics = metrics.getRequestMetrics();
    events = new EventEndpoints(node, cluster.environment(), cluster.lake(), cluster.log());
    SchemaEndpoints schemas =
        new SchemaEndpoints(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.proposer(),
            cluster.self());
    sqlService = new SqlService(cluster, node::getServe, new SqlWritePath(node, schemas));
    SqlEndpoint sql =
        new SqlEndpoint(
            sqlService,
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.proposer(),
            cluster.peers());
    QueryEndpoints queries =
        new QueryEndpoints(
            node,
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.proposer(),
            cluster.peers(),
            createSubscriptionEndpoint(node, metrics, authenticator));
    SnapshotEndpoints snapshots =
        new SnapshotEndpoints(
            cluster.environment(), cluster.lake(), cluster.log(), cluster.proposer());
    DrainEndpoints drains =
        new DrainEndpoints(cluster.lake(), cluster.log(), cluster.proposer(), cluster.peers());
    PlacementEndpoints placement =
        new PlacementEndpoints(cluster.lake(), cluster.log(), cluster.proposer(), cluster.peers());
    UpgradeEndpoint upgrades = new UpgradeEndpoint(cluster.proposer(), log::getState);
    RebuildEndpoints rebuilds =
        new RebuildEndpoints(lake.catalog(), log, cluster.proposer(), node.getRebuildDriver());
    RowEndpoint rows =
        new RowEndpoint(
            cluster.lake(), cluster.log(), node.getRowLookups(), node.getSnapshotSelector());
    NodeSourceLake sourceLake = new NodeSourceLake(node);
    ErasureEndpoints erasures =
        new ErasureEndpoints(
            cluster.lake(),
            cluster.log(),
            cluster.proposer(),
            new ErasureCheck(sourceLake)::checkErasure);
    SourceEndpoints sources = new SourceEndpoints(sourceLake, cluster.proposer());
    StatusEndpoints status =
        new StatusEndpoints(
            node,
            cluster.lake(),
            cluster.log(),
            cluster.peers(),
            cluster.self(),
            cluster.health(),
            cluster.relayLinks());
    publicPagesByPath.put("/health/ready", status::getReadiness);
    publicPagesByPath.put("/health/live", _ -> status.getLiveness());
    if (cluster.self().hasRole(Role.SERVE)) {
      publicPagesByPath.putAll(DashboardPages.loadPages(cluster.lake().config().lakeId()));
    }
    pageRoute = new Route(POST, QUERIES_PATH, QUERY, (request, _) -> queries.postQueries(request));
    rollupRoute =
        new Route(
            GET,
            ROLLUPS_PREFIX + "*",
            QUERY,
            (request, _) ->
                queries.getRollup(
                    request, request.head().uri().substring(ROLLUPS_PREFIX.length())));
    changesRoute =
        new Route(
            GET,
            ROLLUPS_PREFIX + "*" + ChangeEndpoint.PATH_SUFFIX,
            QUERY,
            (request, _) -> queries.getChanges(request));
    routes =
        List.of(
            rollupRoute,
            changesRoute,
            new Route(
                GET,
                "/v1/views",
                QUERY,
                (request, _) ->
                    ViewEndpoint.listViews(
                            ViewEndpoint.findSchema(request, lake, log.getState()),
                            request.caller(),
                            request.context().get())
                        .toFuture()),
            new Route(
                GET,
                "/v1/caller",
                READ_CALLER,
                (request, _) -> CallerEndpoint.describeCaller(request.caller()).toFuture()),
            pageRoute,
            new Route(POST, SQL_PATH, QUERY, (request, _) -> sql.postSql(request)),
            new Route(
                GET,
                "/v1/tables/*",
                WRITE_EVENTS,
                readCurrent(
                    (request, name) ->
                        TableEndpoint.describeTable(
                            cluster.lake().schema(), name, request.context().get()))),
            new Route(
                GET,
                "/v1/tables/*/rows",
                READ_ROWS,
                (request, name) ->
                    node.getSchemaRetry()
                        .run(request.eventLoop(), () -> rows.getRow(request, name))),
            new Route(
                POST, "/v1/tables/*/events", WRITE_EVENTS, confirmRefusal(events::postTableEvents)),
            new Route(
                POST,
                "/v1/events",
                WRITE_EVENTS,
                confirmRefusal((request, _) -> events.postEvents(request))),
            new Route(GET, "/v1/loads/*", WRITE_EVENTS, afterSync(events::getLoad)),
            new Route(
                GET,
                "/v1/tables/*/load-fence",
                WRITE_EVENTS,
                afterSync((_, name) -> events.getLoadFence(name))),
            new Route(
                POST,
                "/v1/kafka/skips",
                ADMINISTER,
                afterSync(
                    (request, _) -> KafkaEndpoints.requestSkip(node, cluster.log(), request))),
            new Route(
                GET, "/v1/sources", READ_SOURCES, readCurrent((_, _) -> sources.listSources())),
            new Route(POST, "/v1/sources/*/resync", ADMINISTER, afterSync(sources::requestResync)),
            new Route(
                POST,
                "/v1/sources/*/verification",
                ADMINISTER,
                afterSync((_, name) -> sources.requestVerification(name))),
            new Route(POST, "/v1/pins", PIN, (request, _) -> snapshots.createPin(request)),
            new Route(PUT, "/v1/pins/*", PIN, snapshots::renewPin),
            new Route(DELETE, "/v1/pins/*", PIN, snapshots::deletePin),
            new Route(
                GET,
                "/v1/tags",
                LIST_TAGS,
                (request, _) -> snapshots.listTags(request.context().get())),
            new Route(PUT, "/v1/tags/*", ADMINISTER, snapshots::createTag),
            new Route(DELETE, "/v1/tags/*", ADMINISTER, (_, name) -> snapshots.deleteTag(name)),
            new Route(GET, "/v1/snapshots", QUERY, (request, _) -> snapshots.findAsOf(request)),
            new Route(
                POST,
                "/v1/verifications",
                ADMINISTER,
                (request, _) -> snapshots.recordVerification(request)),
            new Route(
                POST,
                "/v1/erasure",
                ADMINISTER,
                afterSync((request, _) -> erasures.startErasure(request))),
            new Route(
                POST,
                "/v1/erasure/parts",
                ADMINISTER,
                afterSync((request, _) -> erasures.stagePart(request))),
            new Route(
                GET, "/v1/erasure", ADMINISTER, readCurrent((_, _) -> erasures.getProgress())),
            new Route(
                GET,
                "/v1/schema",
                ADMINISTER,
                readCurrent((request, _) -> schemas.getSchema(request.context().get()))),
            new Route(
                POST, "/v1/schema", ADMINISTER, (request, _) -> schemas.changeSchema(request)),
            new Route(
                GET,
                "/v1/plans/*",
                EXPLAIN,
                afterSync(
                    (request, name) -> schemas.getPlan(request, name, node.getViewExplainer()))),
            new Route(
                PUT, "/v1/nodes/*/drain", ADMINISTER, afterSync((_, id) -> drains.startDrain(id))),
            new Route(
                GET,
                "/v1/nodes/*/drain",
                ADMINISTER,
                readCurrent((_, id) -> drains.getProgress(id))),
            new Route(
                GET,
                "/v1/placement",
                READ_STATUS,
                (request, _) -> placement.getPlacement(request.context().get()).toFuture()),
            new Route(
                PUT, "/v1/placement", ADMINISTER, (request, _) -> placement.setReplicas(request)),
            new Route(POST, "/v1/upgrade", ADMINISTER, (_, _) -> upgrades.raiseFeatureLevel()),
            new Route(POST, "/v1/rebuild", ADMINISTER, (_, _) -> rebuilds.startRebuild()),
            new Route(GET, "/v1/rebuild", ADMINISTER, (_, _) -> rebuilds.getRebuild()),
            new Route(DELETE, "/v1/rebuild", ADMINISTER, (_, _) -> rebuilds.cancelRebuild()),
            new Route(
                GET,
                "/v1/status",
                READ_STATUS,
                (request, _) -> status.getStatus(request.context().get()).toFuture()),
            new Route(
                GET,
                "/metrics",
                READ_METRICS,
                (request, _) -> metrics.scrape(request.context().get())));
  }

  private static @Nullable SubscriptionEndpoint createSubscriptionEndpoint(
      Node node, NodeMetrics metrics, HttpAuthenticator authenticator) {
    Cluster cluster = node.getCluster();
    return node.findServe()
        .map(
            serve ->
                new SubscriptionEndpoint(
                    cluster.environment(),
                    cluster.memory(),
                    authenticator,
                    serve,
                    new NodePageSource(
                        node,
                        serve,
                        cluster.log(),
                        cluster.self().nodeId(),
                        cluster.environment()::monotonicMillis),
                    metrics.getSubscriptionStatistics(),
                    cluster.lake().config().shardCount()))
        .orElse(null);
  }

  /** For a handler that decides from the log's state what to write. */
  private Handler afterSync(Handler handler) {
    return (request, segment) ->
        log.syncOrFail()
            .thenComposeAsync(_ -> handler.apply(request, segment), request.eventLoop());
  }

  /** For a response that reports the log's state, and has no field for its staleness. */
  private Handler readCurrent(BiFunction<ApiRequest, String, ApiResponse> reader) {
    return (request, segment) ->
        log.confirmState().thenApplyAsync(_ -> reader.apply(request, segment), request.eventLoop());
  }

  /**
   * For a handler that consumes the body under this node's schema, which may be outdated. A client
   * takes 400, 404 and 413 as proof that nothing was committed, even by an earlier attempt.
   */
  private Handler confirmRefusal(Handler handler) {
    return (request, segment) -> {
      int schemaVersion = lake.schema().version();
      boolean hasKey = request.head().headers().contains(EventEndpoints.IDEMPOTENCY_KEY);
      boolean wasKeyCommitted = events.isKeyCommitted(request.head(), request.caller());
      return CompletableFuture.completedFuture(request)
          .thenCompose(_ -> handler.apply(request, segment))
          .exceptionallyCompose(
              failure -> {
                RequestException refusal = RequestException.from(failure);
                if (refusal.code() != ErrorCode.INVALID_REQUEST
                    && refusal.code() != ErrorCode.NOT_FOUND
                    && !(hasKey && refusal.code() == ErrorCode.TOO_LARGE)) {
                  throw refusal;
                }
                return log.syncOrFail()
                    .thenApply(
                        _ -> {
                          if (!wasKeyCommitted
                              && events.isKeyCommitted(request.head(), request.caller())) {
                            throw RequestException.unavailable(
                                "an earlier request with this Idempotency-Key has committed;"
                                    + " retry");
                          }
                          throw lake.schema().version() == schemaVersion
                              ? refusal
                              : RequestException.unavailable(
                                  "the schema changed after the events were validated; retry");
                        });
              });
    };
  }

  /** Returns the method and path of every route that needs a token. */
  List<String> listRoutes() {
    return routes.stream()
        .map(route -> route.method() + " " + route.path().pattern().replace(SEGMENT_PATTERN, "*"))
        .toList();
  }

  public void setCorsPolicy(CorsPolicy corsPolicy) {
    this.corsPolicy = corsPolicy;
  }

  CorsPolicy getCorsPolicy() {
    return corsPolicy;
  }

  MemoryAccount getMemory() {
    return memory;
  }

  public SqlService getSqlService() {
    return sqlService;
  }

  public RequestMetrics getRequestMetrics() {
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

  /**
   * Throws the {@code refusal} of a body, or returns an admission that answers with it once the end
   * of the log lacks the request's key. A client would take TOO_LARGE for a committed request as a
   * reason to send its events again.
   */
  Accepted deferBodyRefusal(HttpRequest head, Accepted accepted, RequestException refusal) {
    if (refusal.code() != ErrorCode.TOO_LARGE
        || !head.headers().contains(EventEndpoints.IDEMPOTENCY_KEY)) {
      throw refusal;
    }
    Handler handler =
        (_, _) -> {
          throw events.isKeyCommitted(head, accepted.caller())
              ? RequestException.unavailable(
                  "this Idempotency-Key has committed, but this node's heap cannot hold the body;"
                      + " retry on the node that first received it")
              : refusal;
        };
    return new Accepted(
        accepted.caller(), accepted.permission(), afterSync(handler), accepted.segment());
  }

  static boolean hasEvents(HttpRequest request) {
    return new QueryStringDecoder(request.uri()).rawPath().endsWith("/events");
  }

  static boolean isQuery(HttpRequest request) {
    return request.uri().startsWith(ROLLUPS_PREFIX)
        || request.uri().startsWith(QUERIES_PATH)
        || request.uri().startsWith(SQL_PATH);
  }

  /** Throws the refusal of a request that lacks a valid token, the permission or a known path. */
  Admission admit(HttpRequest head) {
    HttpMethod method = head.method().equals(HEAD) ? GET : head.method();
    if (method.equals(GET) && head.uri().startsWith(ROLLUPS_PREFIX)) {
      Route route = ChangeEndpoint.matchesUri(head.uri()) ? changesRoute : rollupRoute;
      return accept(authenticator.authenticate(head.headers()), route, "");
    }
    ApiResponse preflight = corsPolicy.answerPreflight(head);
    if (preflight != null) {
      return new Answered(preflight);
    }
    if (method.equals(POST) && head.uri().equals(QUERIES_PATH)) {
      return accept(authenticator.authenticate(head.headers()), pageRoute, "");
    }
    String path = new QueryStringDecoder(head.uri()).rawPath();
    Function<HttpRequest, ApiResponse> publicPage = publicPagesByPath.get(path);
    if (publicPage != null) {
      return new Answered(
          method.equals(GET) ? publicPage.apply(head) : refuseMethod(head, path, GET.name()));
    }
    Caller caller = authenticator.authenticate(head.headers());
    List<Route> matching = routes.stream().filter(r -> r.path().matcher(path).matches()).toList();
    for (Route route : matching) {
      Matcher matcher = route.path().matcher(path);
      if (route.method().equals(method) && matcher.matches()) {
        return accept(caller, route, matcher.groupCount() == 0 ? "" : decode(matcher.group(1)));
      }
    }
    if (matching.isEmpty()) {
      throw new RequestException(ErrorCode.NOT_FOUND, "unknown path " + ValueText.quote(path));
    }
    String allowed =
        matching.stream().map(r -> r.method().name()).collect(Collectors.joining(", "));
    return new Answered(refuseMethod(head, path, allowed));
  }

  private Admission accept(Caller caller, Route route, String segment) {
    caller.checkPermission(route.permission());
    RequestException refusal = route.permission() == WRITE_EVENTS ? events.findRefusal() : null;
    return refusal == null
        ? new Accepted(caller, route.permission(), route.handler(), segment)
        : new Answered(ApiResponse.ofRefusal(refusal));
  }

  private static ApiResponse refuseMethod(HttpRequest head, String path, String allowed) {
    return ApiResponse.ofRefusal(
            new RequestException(
                ErrorCode.METHOD_NOT_ALLOWED,
                "%s takes %s, not %s".formatted(path, allowed, head.method())))
        .withHeader("allow", allowed);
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
