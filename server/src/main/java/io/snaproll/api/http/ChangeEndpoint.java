package io.snaproll.api.http;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.format.ChangedRowWriter;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.RequestPin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * {@code GET /v1/rollups/VIEW/changes}. It exports the query at both snapshots, one after the
 * other, and streams the difference. It therefore has the grants, the measure rules and the memory
 * bound of an export. Thread-safe.
 */
final class ChangeEndpoint {
  static final String PATH_SUFFIX = "/changes";

  private static final String FROM_SNAPSHOT = "from_snapshot";
  private static final String TO_SNAPSHOT = "to_snapshot";
  private static final Set<String> SNAPSHOT_PARAMETERS =
      Set.of("snapshot", "tag", "min_snapshot", "max_staleness_ms");
  private static final Set<String> ORDER_PARAMETERS = Set.of("order_by", "limit");

  private final SchemaCatalog catalog;
  private final BiFunction<ApiRequest, ReadOptions, RequestPin> pinFactory;

  ChangeEndpoint(
      SchemaCatalog catalog, BiFunction<ApiRequest, ReadOptions, RequestPin> pinFactory) {
    this.catalog = catalog;
    this.pinFactory = pinFactory;
  }

  /** Returns whether {@code uri}, which is under the path of rollups, has this endpoint's path. */
  static boolean matchesUri(String uri) {
    int queryIndex = uri.indexOf('?');
    int suffixIndex = (queryIndex < 0 ? uri.length() : queryIndex) - PATH_SUFFIX.length();
    return suffixIndex > ApiRouter.ROLLUPS_PREFIX.length()
        && uri.startsWith(PATH_SUFFIX, suffixIndex);
  }

  CompletableFuture<ApiResponse> getChanges(ServeService serve, ApiRequest request) {
    if (request.head().method().equals(HttpMethod.HEAD)
        || request.head().protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      throw RequestException.invalid("the changes of a view need GET and HTTP/1.1 or later");
    }
    List<String> uriParts = Splitter.on('?').limit(2).splitToList(request.head().uri());
    String path = uriParts.getFirst();
    StringBuilder queryText =
        new StringBuilder()
            .append(path, ApiRouter.ROLLUPS_PREFIX.length(), path.length() - PATH_SUFFIX.length())
            .append('?');
    Map<String, String> snapshotTexts = new HashMap<>();
    for (String parameter : Splitter.on('&').split(uriParts.size() > 1 ? uriParts.getLast() : "")) {
      List<String> nameAndValue = Splitter.on('=').limit(2).splitToList(parameter);
      String name = decodeName(nameAndValue.getFirst());
      checkParameterName(name);
      if (!name.equals(FROM_SNAPSHOT) && !name.equals(TO_SNAPSHOT)) {
        queryText.append(parameter).append('&');
      } else if (snapshotTexts.put(name, nameAndValue.getLast()) != null) {
        throw RequestException.invalid("the parameter " + name + " is repeated");
      }
    }
    long fromId = parseSnapshotId(snapshotTexts, FROM_SNAPSHOT);
    long toId = parseSnapshotId(snapshotTexts, TO_SNAPSHOT);
    if (fromId > toId) {
      throw RequestException.invalid(
          "%s=%d is after %s=%d".formatted(FROM_SNAPSHOT, fromId, TO_SNAPSHOT, toId));
    }
    return readChanges(
        serve,
        request,
        serve.parse(request.caller(), queryText + "snapshot=" + toId),
        fromId,
        toId);
  }

  private CompletableFuture<ApiResponse> readChanges(
      ServeService serve, ApiRequest request, Query query, long fromId, long toId) {
    if (query.offset() > 0) {
      throw refusePaging("offset");
    }
    if (serve.canRead(List.of(query), toId)) {
      checkViewIsOlder(query, fromId);
    }
    RequestContext context = request.context().get();
    RequestContext oldContext = context.createChild();
    return exportRows(serve, request, query, fromId, oldContext)
        .thenCompose(
            answer ->
                serve.spillExport(
                    query.toExport(query.options()),
                    answer.results().getFirst(),
                    oldContext,
                    context))
        .thenComposeAsync(
            oldRows ->
                exportRows(serve, request, query, toId, context)
                    .thenApply(answer -> encodeChanges(query, fromId, oldRows, answer, context)),
            request.eventLoop());
  }

  private void checkViewIsOlder(Query query, long fromId) {
    long firstId = catalog.getVersions().history().getFirstNamedSnapshotId(query.view());
    if (fromId < firstId) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          ("view=%s was created, replaced, refreshed or renamed at snapshot=%d, which is after"
                  + " %s=%d; export the view at %s instead")
              .formatted(query.view(), firstId, FROM_SNAPSHOT, fromId, TO_SNAPSHOT));
    }
  }

  private CompletableFuture<Answer> exportRows(
      ServeService serve,
      ApiRequest request,
      Query query,
      long snapshotId,
      RequestContext context) {
    ReadOptions options =
        new ReadOptions(
            0, OptionalLong.of(snapshotId), Optional.empty(), OptionalLong.empty(), true);
    List<Query> queries = List.of(query.toExport(options));
    return pinFactory
        .apply(request, options)
        .runRead(listener -> serve.read(queries, options, request.eventLoop(), context, listener));
  }

  private static ApiResponse encodeChanges(
      Query query, long fromId, QueryResult oldRows, Answer answer, RequestContext context) {
    QueryResult newRows = answer.results().getFirst();
    String jsonPrefix =
        AnswerEncoder.formatEnvelope(answer) + "\"from_snapshot_id\":" + fromId + ",";
    boolean isCsv = query.options().csv();
    ChangedRowWriter writer =
        new ChangedRowWriter(query, isCsv ? null : jsonPrefix, oldRows, newRows);
    return AnswerEncoder.nameSnapshot(
        answer,
        ApiResponse.ofStream(
            isCsv ? "text/csv; charset=utf-8" : ApiResponse.JSON_TYPE,
            writer::writeChunk,
            context));
  }

  private static String decodeName(String text) {
    try {
      return QueryStringDecoder.decodeComponent(text);
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid("invalid percent-encoding in " + ValueText.quote(text));
    }
  }

  private static void checkParameterName(String name) {
    if (SNAPSHOT_PARAMETERS.contains(name)) {
      throw RequestException.invalid(
          "changes take %s and %s, not %s".formatted(FROM_SNAPSHOT, TO_SNAPSHOT, name));
    }
    if (ORDER_PARAMETERS.contains(name)) {
      throw refusePaging(name);
    }
  }

  private static RequestException refusePaging(String parameterName) {
    return RequestException.invalid(
        "changes do not take %s: they are complete, and ordered by their dimensions"
            .formatted(parameterName));
  }

  private static long parseSnapshotId(Map<String, String> textsByName, String name) {
    String text = textsByName.get(name);
    if (text == null) {
      throw RequestException.invalid("the parameter " + name + " is required");
    }
    Long snapshotId = Longs.tryParse(text);
    if (snapshotId == null || snapshotId < 0) {
      throw RequestException.invalid(name + "=" + ValueText.quote(text) + " is not a snapshot id");
    }
    return snapshotId;
  }
}
