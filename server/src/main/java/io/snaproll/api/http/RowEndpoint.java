package io.snaproll.api.http;

import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SourceGap;
import io.snaproll.lake.SourceState;
import io.snaproll.merge.RowLookups;
import io.snaproll.merge.RowLookups.FoundRow;
import io.snaproll.query.coordinate.SchemaRetry;
import io.snaproll.query.coordinate.SnapshotSelector;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/** {@code GET /v1/tables/TABLE/rows}, on any node. Stateless. */
final class RowEndpoint {
  private static final String MIN_SNAPSHOT = "min_snapshot";
  private static final String MAX_STALENESS = "max_staleness_ms";

  record RowBody(
      long snapshotId, long stalenessMs, List<String> columns, List<List<@Nullable Object>> rows) {}

  private final Lake lake;
  private final LogFollower log;
  private final RowLookups lookups;
  private final SnapshotSelector selector;

  RowEndpoint(Lake lake, LogFollower log, RowLookups lookups, SnapshotSelector selector) {
    this.lake = lake;
    this.log = log;
    this.lookups = lookups;
    this.selector = selector;
  }

  CompletableFuture<ApiResponse> getRow(ApiRequest request, String tableName) {
    Table table = TableEndpoint.getTable(lake.schema(), tableName);
    RowBatch key;
    ReadOptions options;
    try {
      Map<String, List<String>> parameters =
          new HashMap<>(
              QueryStringDecoder.builder()
                  .semicolonIsNormalChar(true)
                  .build(request.head().uri())
                  .parameters());
      List<String> keyTexts = new ArrayList<>();
      for (String name : RowText.listKeyNames(table)) {
        keyTexts.add(takeValue(parameters, name, table));
      }
      options =
          new ReadOptions(
              takeNumber(parameters, MIN_SNAPSHOT, table).orElse(0),
              OptionalLong.empty(),
              Optional.empty(),
              takeNumber(parameters, MAX_STALENESS, table),
              false);
      if (options.maxStalenessMillis().orElse(0) < 0) {
        throw RequestException.invalid(MAX_STALENESS + " must not be negative");
      }
      if (!parameters.isEmpty()) {
        throw createUsageError(table);
      }
      key = RowText.parseKey(table, keyTexts);
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid(String.valueOf(e.getMessage()));
    }
    WorkLimits limits = request.context().get();
    return lookUpCompleteRow(key, options.minSnapshot())
        .thenCompose(row -> respondOrRefresh(key, options, row, limits));
  }

  /**
   * The replica may be ahead of this node, which must know the schema and the sources' gaps at its
   * snapshot. {@link SchemaRetry} repeats a request whose table has changed by then.
   */
  private CompletableFuture<FoundRow> lookUpCompleteRow(RowBatch key, long minSnapshotId) {
    Table table = key.table();
    SourceState source = log.getState().getSources().findWriter(table.id());
    long copyId = source == null ? 0 : source.progress().copySnapshotId();
    long firstId = lake.catalog().getVersions().getFirstSnapshotId(table);
    return lookups
        .lookUpRow(key, Longs.max(minSnapshotId, copyId, firstId))
        .thenCompose(row -> log.awaitSnapshot(row.snapshotId()).thenApply(_ -> row))
        .thenApply(
            row -> {
              if (lake.catalog().getVersions().findUnchangedTable(table, row.snapshotId())
                  == null) {
                throw new RequestException(
                    ErrorCode.NOT_FOUND, "table %s was altered or dropped".formatted(table));
              }
              SourceGap gap =
                  log.getState().getSources().findTableGap(table.id(), row.snapshotId());
              if (gap != null) {
                throw RequestException.unavailable(gap.describeRefusal("table=" + table));
              }
              return row;
            });
  }

  /** The replica may lag, or this node may not know that its snapshot is still the newest. */
  private CompletableFuture<ApiResponse> respondOrRefresh(
      RowBatch key, ReadOptions options, FoundRow row, WorkLimits limits) {
    try {
      return CompletableFuture.completedFuture(
          createResponse(key.table().id(), options, row, limits));
    } catch (RequestException _) {
      return log.confirmState()
          .thenCompose(
              _ ->
                  lookUpCompleteRow(
                      key, Math.max(row.snapshotId(), log.getState().getLatest().id())))
          .thenApply(newer -> createResponse(key.table().id(), options, newer, limits));
    }
  }

  private static OptionalLong takeNumber(
      Map<String, List<String>> parameters, String name, Table table) {
    return parameters.containsKey(name)
        ? OptionalLong.of(
            RowText.parseNumber(
                new Column(name, ColumnType.BIGINT, false), takeValue(parameters, name, table)))
        : OptionalLong.empty();
  }

  private static String takeValue(Map<String, List<String>> parameters, String name, Table table) {
    List<String> values = parameters.remove(name);
    if (values == null || values.size() != 1) {
      throw createUsageError(table);
    }
    return values.getFirst();
  }

  private static RequestException createUsageError(Table table) {
    return RequestException.invalid(
        "expected one value for each of the key columns %s, and no other parameter but %s and %s"
            .formatted(RowText.listKeyNames(table), MIN_SNAPSHOT, MAX_STALENESS));
  }

  private ApiResponse createResponse(
      int tableId, ReadOptions options, FoundRow row, WorkLimits limits) {
    Schema schema = lake.catalog().getVersions().findSchema(row.snapshotId());
    long stalenessMillis = selector.checkStaleness(options, row.snapshotId());
    Table table = schema.tables().get(tableId);
    List<Column> columns = table.columns();
    List<@Nullable Object> values = new ArrayList<>();
    long textLength = 0;
    for (int index :
        row.values().isEmpty() ? List.<Integer>of() : table.listVisibleColumnIndexes()) {
      String text = row.values().get(index);
      textLength += text == null ? 0 : text.length();
      values.add(text == null ? null : toJsonValue(columns.get(index).type(), text));
    }
    RowBody body =
        new RowBody(
            row.snapshotId(),
            stalenessMillis,
            table.listVisibleColumns().stream().map(Column::name).toList(),
            values.isEmpty() ? List.of() : List.of(values));
    return ApiResponse.ofUnboundedJson(body, textLength, limits)
        .withHeader("snapshot-id", Long.toString(row.snapshotId()));
  }

  private static Object toJsonValue(ColumnType type, String text) {
    return type.isVarchar() || type.isTemporal() ? text : new RawValue(text);
  }
}
