package io.snaproll.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.UrlEscapers;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.RowFilter;
import io.snaproll.access.Tokens;
import io.snaproll.api.http.ApiRouter;
import io.snaproll.common.Json;
import io.snaproll.node.process.WarmUpConnection.Request;
import io.snaproll.schema.Grant;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Generates the tiles of a typical dashboard for the views that have a time dimension, from keys
 * and times that exist in them. Thread-safe.
 */
final class WarmUpQueries {
  private static final int MAX_VIEW_COUNT = 2;
  private static final int MAX_TOTAL_COUNT = 600;
  private static final int KEY_COUNT = 32;
  private static final int MAX_VALUE_LENGTH = 256;
  private static final int SERIES_LENGTH = 30;
  private static final int LIST_LENGTH = 10;
  private static final int PAGE_TILE_COUNT = 6;
  private static final int REQUESTS_PER_PAGE = 16;
  private static final int REQUESTS_PER_EXPORT = 64;
  private static final int REQUESTS_PER_NEW_TOKEN = 32;
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TOKEN_LIFETIME = Duration.ofMinutes(1);

  /**
   * @param unit empty if the view has none
   * @param times escaped, the newest first
   * @param ranking the parameters that rank the keys of one unit, up to the value of the limit
   */
  private record Source(
      View view,
      String key,
      String time,
      String unit,
      List<String> keys,
      List<String> times,
      String ranking) {}

  private final Schema schema;
  private final @Nullable Tokens tokens;
  private final List<Source> sources = new ArrayList<>();
  private final Map<@Nullable RowFilter, String> tokensByFilter = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom();

  /** Blocks while it reads the keys and times through {@code connection}. */
  WarmUpQueries(Schema schema, @Nullable Tokens tokens, WarmUpConnection connection)
      throws InterruptedException, ExecutionException, TimeoutException {
    this.schema = schema;
    this.tokens = tokens;
    for (View view : schema.namedViews()) {
      if (view.timeDimensionIndex() >= 0 && sources.size() < MAX_VIEW_COUNT) {
        addSource(view, connection);
      }
    }
  }

  boolean isEmpty() {
    return sources.isEmpty();
  }

  synchronized Request drawRequest(boolean hasRankings) {
    Source source = random.nextInt(8) > 0 ? sources.getFirst() : drawElement(sources);
    String key = random.nextInt(4) == 0 ? source.keys.getFirst() : drawElement(source.keys);
    if (random.nextInt(REQUESTS_PER_PAGE) == 0) {
      StringJoiner body = new StringJoiner("\",\"", "{\"min_snapshot\":1,\"queries\":[\"", "\"]}");
      for (int index = 1; index < PAGE_TILE_COUNT; index++) {
        body.add(drawSingleKeyTile(source, key));
      }
      return new Request(
          "/v1/queries",
          findToken(null),
          body.add(drawAnalystTile(source, hasRankings)).toString());
    }
    // Otherwise the first export invalidates the compiled code that it shares with tiles.
    if (random.nextInt(REQUESTS_PER_EXPORT) == 0) {
      String firstTime = source.times.get(Math.min(SERIES_LENGTH, source.times.size()) - 1);
      String export =
          "%s?format=csv&%s=%s&%s.gte=%s"
              .formatted(source.view.name(), source.key, escapeValue(key), source.time, firstTime);
      return new Request(ApiRouter.ROLLUPS_PREFIX + export, findToken(null), null);
    }
    boolean isSeller = random.nextInt(5) > 0;
    String tile = isSeller ? drawSingleKeyTile(source, key) : drawAnalystTile(source, hasRankings);
    RowFilter filter =
        isSeller && schema.getGrant(source.view) != Grant.NONE
            ? new RowFilter(source.key, key)
            : null;
    return new Request(
        ApiRouter.ROLLUPS_PREFIX + tile + "&min_snapshot=1", findToken(filter), null);
  }

  private String drawSingleKeyTile(Source source, String key) {
    String tile =
        random.nextInt(4) > 0
            ? drawRangeTile(source, source.time, SERIES_LENGTH)
            : drawRangeTile(source, "", 1 + random.nextInt(source.times.size()));
    return tile + "&" + source.key + "=" + escapeValue(key);
  }

  private String drawAnalystTile(Source source, boolean hasRankings) {
    int percentile = random.nextInt(100);
    if (hasRankings && percentile >= 80) {
      return formatGrouping(source.view, source.key, "")
          + drawRange(source, 1 + random.nextInt(SERIES_LENGTH))
          + source.ranking
          + LIST_LENGTH;
    }
    if (percentile < 20) {
      StringBuilder tile = new StringBuilder(drawRangeTile(source, source.key, SERIES_LENGTH));
      for (int index = 0; index < LIST_LENGTH; index++) {
        tile.append("&" + source.key + "=" + escapeValue(drawElement(source.keys)));
      }
      return tile.toString();
    }
    return drawRangeTile(
        source, random.nextBoolean() ? source.time : "", 1 + random.nextInt(3 * SERIES_LENGTH));
  }

  private String drawRangeTile(Source source, String dimension, int length) {
    return formatGrouping(source.view, dimension, source.unit) + drawRange(source, length);
  }

  /** Most ranges end at the newest time. */
  private String drawRange(Source source, int length) {
    int lastIndex = random.nextInt(5) > 0 ? 0 : random.nextInt(source.times.size());
    int firstIndex = Math.min(lastIndex + length, source.times.size()) - 1;
    return ("&" + source.time + ".gte=" + source.times.get(firstIndex))
        + ("&" + source.time + ".lte=" + source.times.get(lastIndex));
  }

  private void addSource(View view, WarmUpConnection connection)
      throws InterruptedException, ExecutionException, TimeoutException {
    String key = view.dimensions().get(view.shardDimensionIndex()).name();
    String time = view.dimensions().get(view.timeDimensionIndex()).name();
    String unit =
        view.unitDimensionIndex() < 0
            ? ""
            : view.dimensions().get(view.unitDimensionIndex()).name();
    JsonNode totals =
        readRows(
            connection,
            formatGrouping(view, time, unit) + "&order_by=-" + time + "&limit=" + MAX_TOTAL_COUNT);
    List<String> times = listValues(totals, 0).stream().map(WarmUpQueries::escapeValue).toList();
    List<String> units = listValues(totals, 1);
    if (times.isEmpty() || units.isEmpty() || view.measures().isEmpty()) {
      return;
    }
    String ranking =
        (unit.isEmpty() ? "" : "&" + unit + "=" + escapeValue(units.getFirst()))
            + ("&order_by=-" + view.measures().getLast().name() + "&limit=");
    // Unlike a listing of the keys, a ranking does not scan the view.
    String filter = "&" + time + "=" + times.get(times.size() / 2);
    List<String> keys =
        listValues(
            readRows(connection, formatGrouping(view, key, "") + filter + ranking + KEY_COUNT), 0);
    if (!keys.isEmpty()) {
      sources.add(new Source(view, key, time, unit, keys, times, ranking));
    }
  }

  /** Returns no rows if the query is refused. */
  private JsonNode readRows(WarmUpConnection connection, String query)
      throws InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture<String> response = new CompletableFuture<>();
    connection.sendRequest(
        new Request(ApiRouter.ROLLUPS_PREFIX + query, findToken(null), null),
        body -> response.complete(body == null ? "{}" : body.toString(UTF_8)));
    return Json.MAPPER
        .readTree(response.get(DISCOVERY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
        .path("rows");
  }

  /** Returns the distinct values of a column that a token can name. */
  private static List<String> listValues(JsonNode rows, int columnIndex) {
    return rows.valueStream()
        .filter(row -> row.hasNonNull(columnIndex))
        .map(row -> row.get(columnIndex).asString())
        .filter(value -> !value.isEmpty() && value.length() <= MAX_VALUE_LENGTH)
        .distinct()
        .toList();
  }

  /** Replaces a token now and then, because only a new one is verified. */
  private @Nullable String findToken(@Nullable RowFilter filter) {
    if (tokens != null
        && (!tokensByFilter.containsKey(filter) || random.nextInt(REQUESTS_PER_NEW_TOKEN) == 0)) {
      AccessRole role = filter == null ? AccessRole.ANALYST : AccessRole.SELLER;
      Caller caller = new Caller(role, "warm-up-" + random.nextInt(), filter);
      tokensByFilter.put(filter, tokens.issue(caller, null, Instant.now().plus(TOKEN_LIFETIME)));
    }
    return tokensByFilter.get(filter);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String formatGrouping(View view, String dimension, String unit) {
    return view.name()
        + "?group_by="
        + (dimension.isEmpty() || unit.isEmpty() ? dimension + unit : dimension + "," + unit);
  }

  private static String escapeValue(String value) {
    return UrlEscapers.urlFormParameterEscaper().escape(value);
  }
}
