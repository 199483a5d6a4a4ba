package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.ErasurePart;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.FeatureLevel;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Retention;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** {@code POST} and {@code GET /v1/erasure}, and {@code POST /v1/erasure/parts}, on any node. */
final class ErasureEndpoints {
  record ErasureBody(
      int erasureCount,
      String phase,
      int phasePercent,
      int queuedPartCount,
      List<String> blockingPinIds) {}

  record PartBody(String partId) {}

  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;

  /** Refuses or limits an erasure, so that it changes no current row of a source. */
  private final Function<Command.StartErasure, CompletableFuture<Command.StartErasure>> sourceCheck;

  ErasureEndpoints(
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Function<Command.StartErasure, CompletableFuture<Command.StartErasure>> sourceCheck) {
    this.sourceCheck = sourceCheck;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
  }

  CompletableFuture<ApiResponse> startErasure(ApiRequest request) {
    JsonNode body =
        request.readObject(Set.of("table", "columns", "keys", "part_ids", "base_version"));
    long baseSnapshotId = log.getState().getLatest().id();
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    Table table = TableEndpoint.getTable(versions.getLatest(), body.path("table").asString(""));
    List<String> columnNames = readTexts(body.path("columns"), "columns");
    Long baseVersion = ApiRequest.readInteger(body, "base_version", 0, Integer.MAX_VALUE);
    if (baseVersion != null) {
      checkSameColumns(versions, baseVersion.intValue(), table, columnNames);
    }
    List<Integer> columnIndexes =
        columnNames.stream()
            .flatMap(name -> listErasableIndexes(versions, table, name).stream())
            .distinct()
            .sorted()
            .toList();
    Erasure erasure = new Erasure(table.id(), columnIndexes, readKeys(body, table));
    JsonNode parts = body.path("part_ids");
    List<String> partIds =
        parts.isMissingNode() || (parts.isArray() && parts.isEmpty())
            ? List.of()
            : readTexts(parts, "part_ids");
    checkReplayKeepsViews(versions, !partIds.isEmpty());
    var command = new Command.StartErasure(erasure, versions.getLatest().version(), partIds);
    Command.ChangeSchema rowsChange = createRowsChange(versions, table);
    return sourceCheck
        .apply(command)
        .thenApply(checked -> checked.withRowsChange(rowsChange))
        .thenCompose(checked -> Proposals.propose(proposer, baseSnapshotId, checked))
        .thenApply(_ -> getProgress());
  }

  /** The keys were selected at {@code baseVersion}, where the names must have had the same ids. */
  private static void checkSameColumns(
      SchemaCatalog.Versions versions, int baseVersion, Table table, List<String> columnNames) {
    if (baseVersion >= versions.schemas().size()) {
      throw RequestException.unavailable(
          "this node has not read base_version=%d yet; retry".formatted(baseVersion));
    }
    Table base = versions.schemas().get(baseVersion).findTable(table.name()).orElse(null);
    if (base == null
        || base.id() != table.id()
        || !columnNames.stream()
            .allMatch(
                name -> base.listIndexesEverNamed(name).equals(table.listIndexesEverNamed(name)))) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "table %s or one of columns=%s was replaced after base_version=%d; select the keys again"
              .formatted(table, columnNames, baseVersion));
    }
  }

  /**
   * Below feature level 5, a replay gives no operator state to a view that reads a column of an
   * earlier erasure and is dropped when an erasure, or one of its parts, starts.
   */
  private void checkReplayKeepsViews(SchemaCatalog.Versions versions, boolean hasParts) {
    Erasures erasures = log.getState().getErasures();
    streamReadableSchemas(versions, log.getState().getRetention())
        .flatMap(schema -> schema.views().stream())
        .filter(view -> !view.operators().isEmpty() && erasures.hasColumnOf(view))
        .filter(view -> hasParts || versions.getLatest().findView(view.id()).isEmpty())
        .findFirst()
        .ifPresent(
            view ->
                FeatureLevel.requireRelease5(
                    log.getState().getFeatureLevel(),
                    "an erasure beside view %s, which reads the erased column %s at a retained, pinned or tagged snapshot,"
                        .formatted(view, erasures.findColumnOf(view))));
  }

  private static Stream<Schema> streamReadableSchemas(
      SchemaCatalog.Versions versions, Retention retention) {
    return retention.listSchemaVersions(versions.history()).stream().map(versions.schemas()::get);
  }

  /** Returns null if no snapshot has current rows of the table. */
  private Command.@Nullable ChangeSchema createRowsChange(
      SchemaCatalog.Versions versions, Table table) {
    Schema latest = versions.getLatest();
    if (versions.schemas().stream()
        .flatMap(schema -> schema.listRowViewIds(table.id()).stream())
        .noneMatch(viewId -> viewId >= latest.getFirstRowViewId(table.id()))) {
      return null;
    }
    return Command.ChangeSchema.create(
        latest,
        SchemaDefinition.ofDiscard(table),
        Backfill.computeStepCount(log.getState().getLatest().totalRowCount()));
  }

  CompletableFuture<ApiResponse> stagePart(ApiRequest request) {
    JsonNode body = request.readObject(Set.of("table", "keys"));
    Table table = TableEndpoint.getTable(lake.schema(), body.path("table").asString(""));
    ErasurePart part = ErasurePart.create(table.id(), readKeys(body, table));
    return Proposals.propose(proposer, new Command.StageErasurePart(part))
        .thenApply(_ -> ApiResponse.ofJson(HttpResponseStatus.OK, new PartBody(part.id())));
  }

  ApiResponse getProgress() {
    LakeState state = log.getState();
    Erasures erasures = state.getErasures();
    long percent =
        switch (erasures.phase()) {
          case KEY_INDEX -> 100 * erasures.progress() / state.getMembership().bucketOwners().size();
          case EVENT_FILES -> 100 * erasures.progress() / erasures.cutoffSnapshotId();
          case REPLACED_FILES -> 0;
          case COMPLETE -> 100;
        };
    return ApiResponse.ofJson(
        HttpResponseStatus.OK,
        new ErasureBody(
            erasures.count(),
            erasures.phase().name().toLowerCase(Locale.ROOT),
            (int) percent,
            state.countQueuedErasureParts(),
            state.listPinsBlockingErasure()));
  }

  /** The values of a dropped column stay stored, so its last name still selects it. */
  private List<Integer> listErasableIndexes(
      SchemaCatalog.Versions versions, Table table, String name) {
    List<Integer> indexes = table.listIndexesEverNamed(name);
    if (indexes.isEmpty()) {
      throw RequestException.invalid("table " + table + " has no column " + ValueText.quote(name));
    }
    indexes.forEach(index -> checkErasable(versions, table, index, name));
    return indexes;
  }

  private void checkErasable(SchemaCatalog.Versions versions, Table table, int index, String name) {
    if (table.keyColumnIndexes().contains(index) || table.versionColumnIndex() == index) {
      throw RequestException.invalid(
          "column " + name + " cannot be erased: it is a key or the version");
    }
    Retention retention = log.getState().getRetention();
    streamReadableSchemas(versions, retention)
        .flatMap(
            schema -> {
              List<Integer> rowViewIds = schema.listRowViewIds(table.id());
              return schema.views().stream().filter(view -> !rowViewIds.contains(view.id()));
            })
        .filter(view -> view.readsColumn(table.id(), index))
        .findFirst()
        .ifPresent(
            view -> {
              throw RequestException.invalid(
                  "column %s cannot be erased: view %s reads it at a retained, pinned or tagged snapshot%s"
                      .formatted(name, view, describePins(versions, retention, view.id())));
            });
  }

  /** Names the pins whose snapshots have {@code viewId}, since no route lists pins. */
  private static String describePins(
      SchemaCatalog.Versions versions, Retention retention, int viewId) {
    List<String> pinIds =
        retention.pins().stream()
            .filter(
                pin ->
                    versions.findSchema(pin.snapshotId()).views().stream()
                        .anyMatch(view -> view.id() == viewId))
            .map(Hold::name)
            .toList();
    return pinIds.isEmpty()
        ? ""
        : "; these pins keep the view until they expire or are deleted (a pin %s* is for a SQL transaction, and expires about %d minutes after its node is lost): %s"
            .formatted(
                Hold.SQL_PIN_PREFIX,
                Duration.ofMillis(Hold.SQL_PIN_TTL_MILLIS).toMinutes(),
                String.join(", ", pinIds));
  }

  private static List<List<String>> readKeys(JsonNode body, Table table) {
    List<List<String>> keys =
        body.path("keys").valueStream().map(key -> readTexts(key, "each key")).toList();
    if (keys.isEmpty() || keys.size() > Erasure.MAX_KEY_COUNT) {
      throw RequestException.invalid("keys must have 1 to " + Erasure.MAX_KEY_COUNT + " elements");
    }
    try {
      for (List<String> key : keys) {
        var _ = RowText.parseKey(table, key);
      }
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid(String.valueOf(e.getMessage()));
    }
    return keys;
  }

  private static List<String> readTexts(JsonNode array, String name) {
    if (!array.isArray() || array.isEmpty() || !array.valueStream().allMatch(JsonNode::isString)) {
      throw RequestException.invalid(name + " must be an array of one or more strings");
    }
    return array.valueStream().map(JsonNode::asString).toList();
  }
}
