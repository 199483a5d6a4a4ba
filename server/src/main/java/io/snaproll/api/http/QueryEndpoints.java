package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.node.Node;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.RequestContext;
import io.snaproll.sql.RequestPin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** {@code GET /v1/rollups/VIEW} and {@code POST /v1/queries}. */
final class QueryEndpoints {
  private static final int MAX_PAGE_QUERY_COUNT = 1_000;
  private static final Set<String> PAGE_FIELDS =
      Set.of("queries", "min_snapshot", "snapshot", "tag", "max_staleness_ms");

  private final Node node;
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;
  private final ChangeEndpoint changes;

  /** Null on a node without the serve role. */
  private final @Nullable SubscriptionEndpoint subscriptions;

  QueryEndpoints(
      Node node,
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Peers peers,
      @Nullable SubscriptionEndpoint subscriptions) {
    this.subscriptions = subscriptions;
    this.node = node;
    this.environment = environment;
    this.lake = lake;
    changes = new ChangeEndpoint(lake.catalog(), this::createPin);
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
  }

  CompletableFuture<ApiResponse> getRollup(ApiRequest request, String queryText) {
    ServeService serve = node.getServe();
    return node.getSchemaRetry()
        .run(request.eventLoop(), () -> readRollup(serve, request, queryText));
  }

  CompletableFuture<ApiResponse> getChanges(ApiRequest request) {
    ServeService serve = node.getServe();
    return node.getSchemaRetry().run(request.eventLoop(), () -> changes.getChanges(serve, request));
  }

  private RequestPin createPin(ApiRequest request, ReadOptions options) {
    return new RequestPin(
        environment, lake, log, proposer, peers, request.caller(), options, request.eventLoop());
  }

  private CompletableFuture<ApiResponse> readRollup(
      ServeService serve, ApiRequest request, String queryText) {
    Query query = serve.parse(request.caller(), queryText);
    if (query.options().csv() && request.head().method().equals(HttpMethod.HEAD)) {
      throw RequestException.invalid("format=csv needs GET");
    }
    // Without chunked encoding, a client could not tell a truncated export from a complete one.
    if (query.options().csv() && request.head().protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      throw RequestException.invalid("format=csv needs HTTP/1.1; the request is HTTP/1.0");
    }
    if (query.options().csv()) {
      RequestContext context = request.context().get();
      return createPin(request, query.options())
          .runRead(
              listener ->
                  serve.read(
                      List.of(query), query.options(), request.eventLoop(), context, listener))
          .thenApply(answer -> encode(request, query, answer, () -> context));
    }
    return serve.readAndEncode(
        List.of(query),
        query.options(),
        request.eventLoop(),
        request.context(),
        (answer, context) -> encode(request, query, answer, context));
  }

  CompletableFuture<ApiResponse> postQueries(ApiRequest request) {
    ServeService serve = node.getServe();
    JsonNode body = request.readObject(PAGE_FIELDS);
    return node.getSchemaRetry().run(request.eventLoop(), () -> readPage(serve, request, body));
  }

  private CompletableFuture<ApiResponse> readPage(
      ServeService serve, ApiRequest request, JsonNode body) {
    List<String> queryTexts = readQueryTexts(body.path("queries"));
    List<Query> queries = new ArrayList<>();
    ReadOptions pageOptions = readOptions(body, 0);
    long minSnapshot = 0;
    for (String queryText : queryTexts) {
      try {
        queries.add(serve.parseForPage(request.caller(), queryText, pageOptions));
        minSnapshot = Math.max(minSnapshot, getPageMinSnapshot(queries.getLast().options()));
      } catch (RequestException e) {
        throw new RequestException(
            e.code(), "queries[%d]: %s".formatted(queryTexts.indexOf(queryText), e.detail()));
      }
    }
    ReadOptions options = readOptions(body, minSnapshot);
    if (subscriptions != null && SubscriptionEndpoint.isSubscription(request.head())) {
      return subscriptions.subscribe(request, queries, options);
    }
    return serve.readAndEncode(
        queries,
        options,
        request.eventLoop(),
        request.context(),
        (answer, context) ->
            AnswerEncoder.needsStream(answer)
                ? AnswerEncoder.streamPage(answer, context.get())
                : AnswerEncoder.encodePage(answer, request.allocator()));
  }

  /** Reads the fields that choose a snapshot, which is at least {@code minSnapshot}. */
  static ReadOptions readOptions(JsonNode body, long minSnapshot) {
    ReadOptions options =
        new ReadOptions(
            Math.max(minSnapshot, readOptional(body, "min_snapshot").orElse(0)),
            readOptional(body, "snapshot"),
            Optional.ofNullable(readTag(body)),
            readOptional(body, "max_staleness_ms"),
            false);
    if (options.snapshot().isPresent() && options.tag().isPresent()) {
      throw RequestException.invalid("snapshot and tag exclude each other");
    }
    return options;
  }

  private static ApiResponse encode(
      ApiRequest request, Query query, Answer answer, Supplier<RequestContext> context) {
    if (query.options().csv()) {
      return AnswerEncoder.encodeCsv(answer, context.get());
    }
    return AnswerEncoder.needsStream(answer)
        ? AnswerEncoder.streamSingle(answer, context.get())
        : AnswerEncoder.encodeSingle(answer, request.allocator());
  }

  private static List<String> readQueryTexts(JsonNode queries) {
    List<String> texts = new ArrayList<>();
    for (JsonNode query : queries) {
      if (query.isString()) {
        texts.add(query.stringValue());
      }
    }
    if (!queries.isArray() || queries.isEmpty() || texts.size() < queries.size()) {
      throw RequestException.invalid("queries must be a non-empty array of strings");
    }
    if (queries.size() > MAX_PAGE_QUERY_COUNT) {
      throw new RequestException(
          ErrorCode.TOO_LARGE,
          "queries has %d elements; the limit is %d"
              .formatted(queries.size(), MAX_PAGE_QUERY_COUNT));
    }
    return texts;
  }

  private static long getPageMinSnapshot(ReadOptions options) {
    if (options.fixesSnapshot() || options.maxStalenessMillis().isPresent() || options.csv()) {
      throw RequestException.invalid(
          "snapshot, tag and max_staleness_ms are fields of the page, and its format is JSON");
    }
    return options.minSnapshot();
  }

  private static OptionalLong readOptional(JsonNode body, String name) {
    Long value = ApiRequest.readInteger(body, name, 0, Long.MAX_VALUE);
    return value == null ? OptionalLong.empty() : OptionalLong.of(value);
  }

  private static @Nullable String readTag(JsonNode body) {
    JsonNode tag = body.path("tag");
    if (!tag.isString() && !tag.isMissingNode() && !tag.isNull()) {
      throw RequestException.invalid("tag=" + tag + " is not a string");
    }
    return tag.isString() ? tag.stringValue() : null;
  }
}
