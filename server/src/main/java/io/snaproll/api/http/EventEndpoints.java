package io.snaproll.api.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import io.snaproll.access.Caller;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.IngestService;
import io.snaproll.ingest.load.ConflictPolicy;
import io.snaproll.ingest.load.LoadChunk;
import io.snaproll.ingest.load.LoadCounts;
import io.snaproll.ingest.load.LoadService;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.ingest.parse.GzipInput;
import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Lake;
import io.snaproll.node.IngestPath;
import io.snaproll.node.Node;
import io.snaproll.node.RequestKeys;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/tables/TABLE/events}, {@code POST /v1/events}, and the cursors of loads. */
final class EventEndpoints {
  static final long MAX_BODY_BYTES = 256L << 20;
  static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  private static final long MAX_TINY_BODY_BYTES = 4L << 10;
  private static final long MIN_LARGE_BODY_BYTES = 4L << 20;
  private static final int TYPICAL_GZIP_RATIO = 6;
  private static final long MAX_QUEUE_MILLIS = 5_000;
  private static final long MIN_LAKE_STALL_MILLIS = 2_000;
  private static final long MAX_LAKE_WAIT_MILLIS = 4_000;
  private static final long LAKE_POLL_INTERVAL_MILLIS = 100;

  record Acknowledgement(long snapshotId, long rowCount) {}

  record LoadAcknowledgement(long snapshotId, long rowCount, @JsonUnwrapped LoadCounts counts) {}

  record Load(@Nullable String position) {}

  record LoadFence(@Nullable String fence) {}

  /** Only a request whose rows are compared has {@code lineNumbers}. */
  private record ParsedBody(
      @Nullable Table table,
      List<RowBatch> batches,
      LongList lineNumbers,
      long rowCount,
      long digest) {}

  private final Node node;
  private final Lake lake;
  private final LogFollower log;
  private final Environment environment;

  private final Executor parseExecutor;
  private final Executor largeParseExecutor;
  private volatile long lakeStallEndMillis = Long.MIN_VALUE;

  EventEndpoints(Node node, Environment environment, Lake lake, LogFollower log) {
    this.node = node;
    this.lake = lake;
    this.log = log;
    this.environment = environment;

    parseExecutor =
        environment.createExecutor("parse", Math.clamp(environment.processorCount(), 2, 8));
    largeParseExecutor =
        environment.createExecutor(
            "parse-large", Math.clamp(environment.processorCount() / 2, 1, 4));
  }

  /** Returns the refusal that any event request would get now, or null. */
  @Nullable RequestException findRefusal() {
    try {
      IngestService ingest = node.getIngest();
      if (!isLakeStalled()) {
        ingest.checkBacklog();
      }
      return null;
    } catch (RequestException e) {
      return e;
    }
  }

  boolean isKeyCommitted(HttpRequest head, Caller caller) {
    return RequestKeys.isKeyCommitted(node, caller, head.headers().get(IDEMPOTENCY_KEY));
  }

  CompletableFuture<ApiResponse> postTableEvents(ApiRequest request, String tableName) {
    return ingest(request, tableName);
  }

  CompletableFuture<ApiResponse> postEvents(ApiRequest request) {
    return ingest(request, null);
  }

  private CompletableFuture<ApiResponse> ingest(ApiRequest request, @Nullable String tableName) {
    Schema schema = lake.schema();
    IngestService ingest = node.getIngest();
    LoadHeaders.checkHeaders(request.head().headers(), tableName);
    RequestContext context = request.context().get();
    long deadlineMillis = environment.monotonicMillis() + MAX_QUEUE_MILLIS;
    return CompletableFuture.supplyAsync(
            () -> parse(request, context, schema, tableName, ingest, deadlineMillis),
            task ->
                executeAfterLakeStall(task, selectExecutor(request), ingest, MAX_LAKE_WAIT_MILLIS))
        .thenCompose(body -> commit(request, body))
        .thenApply(acknowledgement -> ApiResponse.ofJson(HttpResponseStatus.OK, acknowledgement));
  }

  /**
   * Delays the refusal of a backlog that cannot shrink. Producers would otherwise upload all of
   * their open requests several times a second, through the event loops that also answer tiles.
   */
  private void executeAfterLakeStall(
      Runnable task, Executor executor, IngestService ingest, long timeoutMillis) {
    if (timeoutMillis > 0 && ingest.isBacklogged() && isLakeStalled()) {
      environment.schedule(
          LAKE_POLL_INTERVAL_MILLIS,
          parseExecutor,
          () ->
              executeAfterLakeStall(
                  task, executor, ingest, timeoutMillis - LAKE_POLL_INTERVAL_MILLIS));
    } else {
      executor.execute(task);
    }
  }

  /** A stall includes the time in which the producers' backlog arrives. */
  private boolean isLakeStalled() {
    long nowMillis = environment.monotonicMillis();
    if (log.getLogStalenessMillis() > MIN_LAKE_STALL_MILLIS) {
      lakeStallEndMillis = nowMillis + MAX_LAKE_WAIT_MILLIS;
    }
    return nowMillis < lakeStallEndMillis;
  }

  private CompletableFuture<?> commit(ApiRequest request, ParsedBody body) {
    Table table = body.table();
    HttpHeaders headers = request.head().headers();
    Caller caller = request.caller();
    CursorUpdate update = LoadHeaders.findUpdate(headers, caller);
    ConflictPolicy policy = LoadHeaders.findPolicy(headers);
    if (update != null && policy != null && table != null) {
      RowBatch rows = body.batches().isEmpty() ? new RowBatch(table) : body.batches().getFirst();
      LoadChunk chunk =
          new LoadChunk(rows, body.lineNumbers(), policy, update, LoadHeaders.findFence(headers));
      return IngestPath.submitCompared(node, caller, chunk)
          .thenApply(
              commit ->
                  new LoadAcknowledgement(commit.snapshotId(), body.rowCount(), commit.counts()));
    }
    CompletableFuture<Long> commit =
        update == null
            ? IngestPath.submit(
                node, caller, body.batches(), headers.get(IDEMPOTENCY_KEY), body.digest())
            : IngestPath.submitOrdered(node, caller, body.batches(), update);
    return commit.thenApply(snapshotId -> new Acknowledgement(snapshotId, body.rowCount()));
  }

  CompletableFuture<ApiResponse> getLoad(ApiRequest request, String loadId) {
    Load load = new Load(IngestPath.findLoadPosition(node, request.caller(), loadId));
    return ApiResponse.ofJson(HttpResponseStatus.OK, load).toFuture();
  }

  CompletableFuture<ApiResponse> getLoadFence(String tableName) {
    Table table = TableEndpoint.getTable(lake.schema(), tableName);
    String fence = log.getState().findCursorPosition(LoadService.formatFenceName(table));
    return ApiResponse.ofJson(HttpResponseStatus.OK, new LoadFence(fence)).toFuture();
  }

  /**
   * A tiny body is parsed on the event loop, in less time than waking a thread takes. Large bodies
   * have their own threads, so small ones never queue behind them.
   */
  private Executor selectExecutor(ApiRequest request) {
    long bodyBytes = request.bodyChunks().stream().mapToLong(chunk -> chunk.length).sum();
    boolean encoded = request.head().headers().contains(HttpHeaderNames.CONTENT_ENCODING);
    if (bodyBytes <= MAX_TINY_BODY_BYTES && !encoded) {
      return Runnable::run;
    }
    long textBytes = encoded ? bodyBytes * TYPICAL_GZIP_RATIO : bodyBytes;
    return textBytes < MIN_LARGE_BODY_BYTES ? parseExecutor : largeParseExecutor;
  }

  private ParsedBody parse(
      ApiRequest request,
      RequestContext context,
      Schema schema,
      @Nullable String tableName,
      IngestService ingest,
      long deadlineMillis) {
    if (environment.monotonicMillis() > deadlineMillis) {
      throw new RequestException(ErrorCode.OVERLOADED, "too many requests wait to be parsed");
    }
    ingest.checkBacklog();
    ParseOptions options = isCompared(request) ? ParseOptions.FILE_CHUNK : ParseOptions.DEFAULT;
    EventParser parser = new EventParser(schema, context, options);
    String idempotencyKey = request.head().headers().get(IDEMPOTENCY_KEY);
    Long snapshotId = RequestKeys.findKeySnapshotId(node, request.caller(), idempotencyKey);
    if (snapshotId == null) {
      return readBody(
          request, request.openBody(context), parser, findTable(schema, tableName), true);
    }
    ParsedBody body;
    try {
      body = readBody(request, request.peekBody(), parser, findTable(schema, tableName), true);
    } catch (RequestException refusal) {
      return tryReadRetry(request, context, tableName, snapshotId).orElseThrow(() -> refusal);
    }
    return isCommitted(request, body)
        ? body
        : tryReadRetry(request, context, tableName, snapshotId).orElse(body);
  }

  /**
   * Returns the body without its rows, if its key has committed it in {@code snapshotId}: the log
   * answers a retry from its key and digest. The first attempt may have met a larger heap or
   * another schema. It was valid before that snapshot, whose own entry may change the schema.
   */
  private Optional<ParsedBody> tryReadRetry(
      ApiRequest request, RequestContext context, @Nullable String tableName, long snapshotId) {
    Schema schema = lake.catalog().getVersions().findSchema(snapshotId - 1);
    InputStream content = request.openBody(context);
    try {
      Table table = findTable(schema, tableName);
      return Optional.of(readBody(request, content, new EventParser(schema), table, false))
          .filter(body -> isCommitted(request, body));
    } catch (RequestException refusal) {
      if (refusal.code() != ErrorCode.INVALID_REQUEST && refusal.code() != ErrorCode.NOT_FOUND) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  private boolean isCommitted(ApiRequest request, ParsedBody body) {
    String idempotencyKey = request.head().headers().get(IDEMPOTENCY_KEY);
    return RequestKeys.isBodyCommitted(node, request.caller(), idempotencyKey, body.digest());
  }

  private static @Nullable Table findTable(Schema schema, @Nullable String tableName) {
    return tableName == null ? null : TableEndpoint.getTable(schema, tableName);
  }

  private static ParsedBody readBody(
      ApiRequest request,
      InputStream content,
      EventParser parser,
      @Nullable Table table,
      boolean keepsRows) {
    EventFormat format =
        AsciiString.contentEqualsIgnoreCase(HttpUtil.getMimeType(request.head()), "text/csv")
            ? EventFormat.CSV
            : EventFormat.JSON_LINES;
    try (EventBody body = new EventBody(decompress(request, content))) {
      LongList lineNumbers = new LongArrayList();
      LongConsumer lineListener = isCompared(request) ? lineNumbers::add : _ -> {};
      List<RowBatch> batches =
          keepsRows ? parser.parse(body, format, table, lineListener) : List.of();
      long rowCount =
          keepsRows
              ? batches.stream().mapToLong(RowBatch::rowCount).sum()
              : parser.countRows(body, format, table);
      return new ParsedBody(
          table,
          batches,
          lineNumbers,
          rowCount,
          body.getDigest() + (table == null ? -1 : table.id()));
    } catch (CharacterCodingException _) {
      throw RequestException.invalid("the body is not valid UTF-16");
    } catch (IOException e) {
      throw RequestException.invalid("the body is not valid gzip: " + e.getMessage());
    }
  }

  private static boolean isCompared(ApiRequest request) {
    return request.head().headers().contains(ConflictPolicy.HEADER);
  }

  private static InputStream decompress(ApiRequest request, InputStream content)
      throws IOException {
    String encoding = request.head().headers().get(HttpHeaderNames.CONTENT_ENCODING);
    if (encoding == null || HttpHeaderValues.IDENTITY.contentEqualsIgnoreCase(encoding)) {
      return content;
    }
    if (!HttpHeaderValues.GZIP.contentEqualsIgnoreCase(encoding)) {
      throw RequestException.invalid(
          "Content-Encoding " + ValueText.quote(encoding) + " is not supported; use gzip");
    }
    return new GzipInput(content);
  }
}
