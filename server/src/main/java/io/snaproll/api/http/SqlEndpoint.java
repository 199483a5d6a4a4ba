package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.ParameterType;
import io.snaproll.sql.Prepared;
import io.snaproll.sql.RequestPin;
import io.snaproll.sql.Result;
import io.snaproll.sql.ResultColumn;
import io.snaproll.sql.SqlMemory;
import io.snaproll.sql.SqlRequest;
import io.snaproll.sql.SqlService;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.JsonNode;

/** {@code POST /v1/sql}: one SELECT, answered in the JSON format of a rollup. */
final class SqlEndpoint {
  private static final int CHUNK_CHARACTER_COUNT = 48 * 1024;
  private static final Set<String> FIELDS =
      Set.of("query", "parameters", "min_snapshot", "snapshot", "tag", "max_staleness_ms");

  private static final Pattern ORDINARY_TIME = Pattern.compile("\\d{4}-.*\\d");

  private final SqlService sql;
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;

  SqlEndpoint(
      SqlService sql,
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Peers peers) {
    this.sql = sql;
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
  }

  CompletableFuture<ApiResponse> postSql(ApiRequest request) {
    JsonNode body = request.readObject(FIELDS);
    ReadOptions options = QueryEndpoints.readOptions(body, 0);
    if (!body.path("query").isString()) {
      throw RequestException.invalid("query must be a string of SQL");
    }
    RequestContext context = request.context().get();
    SqlRequest sqlRequest =
        new SqlRequest(
            request.caller(), options, request.eventLoop(), sql.startTimer(request.caller()));
    return completedFuture(body.path("query"))
        .thenCompose(
            query -> {
              context.reserve(SqlMemory.estimateDescriptionBytes(query.asString().length(), 0, 0));
              CompletableFuture<List<Prepared>> preparation =
                  sql.prepare(sqlRequest, readText(query), List.of());
              context.addCancelListener(preparation::completeExceptionally);
              return preparation;
            })
        .thenCompose(
            statements -> select(request, context, statements, body.path("parameters"), sqlRequest))
        .exceptionally(SqlEndpoint::encodeRefusal);
  }

  private CompletableFuture<ApiResponse> select(
      ApiRequest request,
      RequestContext context,
      List<Prepared> statements,
      JsonNode parameters,
      SqlRequest sqlRequest) {
    if (statements.size() != 1 || !statements.getFirst().returnsQueryRows()) {
      throw SqlException.unsupported("a query other than one SELECT");
    }
    Prepared statement = statements.getFirst();
    context.reserve(statement.getSizeBytes());
    List<@Nullable Object> values = readParameters(parameters, statement.parameterTypes(), context);
    long timeMillis = environment.currentTimeMillis();
    return new RequestPin(
            environment,
            lake,
            log,
            proposer,
            peers,
            request.caller(),
            sqlRequest.options(),
            request.eventLoop())
        .runRead(
            listener ->
                sql.select(
                    sqlRequest, statement, values, new boolean[0], timeMillis, context, listener))
        .thenApply(result -> encodeResult(request, context, statement.columns(), result));
  }

  private static ApiResponse encodeRefusal(Throwable failure) {
    SqlException error = SqlException.from(failure);
    return ApiResponse.ofRefusal(new RequestException(error.state().errorCode(), error.detail()))
        .withHeader("Sql-State", error.code());
  }

  private static List<@Nullable Object> readParameters(
      JsonNode values, List<ParameterType> types, RequestContext context) {
    if (!(values.isArray() || values.isMissingNode()) || values.size() != types.size()) {
      throw RequestException.invalid("parameters must be an array of " + types.size() + " values");
    }
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      JsonNode value = values.get(i);
      ParameterType type = types.get(i);
      boolean isArrayText = type.isArray() && value.isString() && value.asString().startsWith("{");
      if (!value.isNull()
          && !isArrayText
          && value.isArray() != type.isArray()
          && type.type() != SqlType.ENCODED) {
        throw RequestException.invalid(
            "parameters[%d] must %sbe an array".formatted(i, value.isArray() ? "not " : ""));
      }
      String text =
          value.isArray()
              ? Values.formatArray(
                  SqlType.TEXT, value.valueStream().map(SqlEndpoint::readScalar).toList())
              : readScalar(value);
      context.reserve(text == null ? 0 : SqlMemory.estimateDecodedBytes(text.length()));
      parameters.add(text == null ? null : type.parseOrEncode(text, SessionZone.UTC));
    }
    return parameters;
  }

  private static @Nullable String readScalar(JsonNode value) {
    if (!value.isValueNode() || value.isFloatingPointNumber()) {
      throw RequestException.invalid(
          "parameter %s is not a string, an integer, a boolean or null; send a fraction as a string"
              .formatted(ValueText.quote(value.toString())));
    }
    return value.isNull() ? null : readText(value);
  }

  private static String readText(JsonNode value) {
    String text = value.asString();
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError(
          ValueText.quote(text) + " has an unpaired surrogate");
    }
    return text;
  }

  /** The result's memory is released with the request. */
  private static ApiResponse encodeResult(
      ApiRequest request, RequestContext context, List<ResultColumn> columns, Result result) {

    JsonRows rows = new JsonRows(columns, result);
    ByteBuf body = ResponseBuffers.allocateBody(request.allocator());
    boolean hasMore;
    try {
      hasMore = rows.writeChunk(body);
    } catch (RuntimeException e) {
      body.release();
      throw e;
    }
    if (!hasMore) {
      return AnswerEncoder.nameSnapshot(
          result.answer(), ApiResponse.of(HttpResponseStatus.OK, ApiResponse.JSON_TYPE, body));
    }
    body.release();

    return AnswerEncoder.nameSnapshot(
        result.answer(),
        ApiResponse.ofStream(ApiResponse.JSON_TYPE, new JsonRows(columns, result), context));
  }

  /** Formats the whole body in chunks. One thread at a time uses it. */
  private static final class JsonRows implements ApiResponse.BodyStream {
    private final List<ResultColumn> columns;
    private final RowSet rows;
    private final StringBuilder json;
    private int nextRow;

    JsonRows(List<ResultColumn> columns, Result result) {
      this.columns = columns;
      rows = result.rows();
      json =
          new StringBuilder(AnswerEncoder.formatEnvelope(result.answer())).append("\"columns\":[");
      for (int i = 0; i < columns.size(); i++) {
        json.append(i == 0 ? "" : ",");
        appendString(columns.get(i).name());
      }
      json.append("],\"rows\":[");
    }

    @Override
    public boolean writeChunk(ByteBuf target) {
      for (; nextRow < rows.rowCount() && json.length() < CHUNK_CHARACTER_COUNT; nextRow++) {
        int rowStart = json.length();
        json.append(nextRow == 0 ? "[" : ",[");
        for (int column = 0; column < columns.size(); column++) {
          appendValue(columns.get(column).type(), rows.getValue(nextRow, column));
          json.append(column + 1 < columns.size() ? ',' : ']');
          Result.checkRowLength(json.length() - rowStart);
        }
      }
      boolean hasMore = nextRow < rows.rowCount();
      target.writeBytes(json.append(hasMore ? "" : "]}").toString().getBytes(UTF_8));
      json.setLength(0);
      return hasMore;
    }

    private void appendValue(SqlType type, @Nullable Object value) {
      if (value == null) {
        json.append("null");
      } else if (value instanceof String text) {
        appendEngineValue(type, text);
      } else if (type.isTemporal()) {
        json.append('"').append(ValueText.format(type.toColumnType(), (Long) value)).append('"');
      } else if (!type.isNumeric() && type != SqlType.BOOLEAN) {
        appendString(Values.format(type, value));
      } else {
        json.append(Values.format(type, value));
      }
    }

    private void appendEngineValue(SqlType type, String text) {
      if (type == SqlType.BOOLEAN || (type.isTemporal() && ORDINARY_TIME.matcher(text).matches())) {
        appendValue(type, Values.parse(type, text));
      } else if (type.isNumeric() && Character.isDigit(text.charAt(text.length() - 1))) {
        json.append(text);
      } else {
        appendString(text);
      }
    }

    private void appendString(String text) {
      JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
      json.append('"');
    }
  }
}
