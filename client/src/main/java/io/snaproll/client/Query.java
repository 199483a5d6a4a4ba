package io.snaproll.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A query of one view. Immutable: each method returns a copy with one more parameter. Values are
 * strings, numbers, booleans, or dates and times of {@code java.time}.
 */
public final class Query {
  private static final Set<String> PARAMETER_NAMES =
      Set.of(
          "format",
          "group_by",
          "limit",
          "max_staleness_ms",
          "measures",
          "min_snapshot",
          "offset",
          "order_by",
          "snapshot",
          "tag");

  private final String text;

  private Query(String text) {
    this.text = text;
  }

  /** Returns a query for every group of {@code view}. */
  public static Query from(String view) {
    return new Query(encode(view) + "?");
  }

  /** Keeps the groups in which {@code dimension} has this value or one that another call named. */
  public Query where(String dimension, Object value) {
    return whereIn(dimension, List.of(value));
  }

  /** Like {@link #where} for each of {@code values}, which must not be empty. */
  public Query whereIn(String dimension, Collection<?> values) {
    if (values.isEmpty()) {
      throw new IllegalArgumentException("the values of " + dimension + " are empty");
    }
    StringBuilder extended = new StringBuilder(text);
    values.forEach(value -> extended.append(formatParameter(formatEquality(dimension), value)));
    return new Query(extended.toString());
  }

  /** Like {@link #where} for NULL. */
  public Query whereNull(String dimension) {
    return addParameter(dimension + ".is_null", true);
  }

  public Query atLeast(String dimension, Object value) {
    return addParameter(dimension + ".gte", value);
  }

  public Query above(String dimension, Object value) {
    return addParameter(dimension + ".gt", value);
  }

  public Query atMost(String dimension, Object value) {
    return addParameter(dimension + ".lte", value);
  }

  public Query below(String dimension, Object value) {
    return addParameter(dimension + ".lt", value);
  }

  /** Combines the groups over the other dimensions. Without any, the result is one total row. */
  public Query groupBy(String... dimensions) {
    return addParameter("group_by", String.join(",", dimensions));
  }

  /** Returns only these measures, as a grouping needs under which the others are not exact. */
  public Query measures(String... measures) {
    return addParameter("measures", String.join(",", measures));
  }

  /** Orders by these columns; a leading {@code -} is descending. */
  public Query orderBy(String... columns) {
    return addParameter("order_by", String.join(",", columns));
  }

  public Query limit(long rowCount) {
    return addParameter("limit", rowCount);
  }

  /** Returns the view's name and the URL query string, as the HTTP API takes them. */
  @Override
  public String toString() {
    return text.substring(0, text.length() - 1);
  }

  /** Returns the path of this query's changes, ready for a further parameter. */
  String formatChangesPath() {
    int viewEnd = text.indexOf('?');
    return "/v1/rollups/" + text.substring(0, viewEnd) + "/changes" + text.substring(viewEnd);
  }

  /** Returns the value of {@code dimension}, if this query is of {@code view} and names one. */
  @Nullable String findSingleValue(String view, String dimension) {
    String viewPrefix = encode(view) + "?";
    if (!text.startsWith(viewPrefix)) {
      return null;
    }
    String prefix = encode(formatEquality(dimension)) + "=";
    List<String> parameters =
        Arrays.stream(text.substring(viewPrefix.length()).split("&", -1))
            .filter(parameter -> parameter.startsWith(prefix))
            .toList();
    return parameters.size() == 1
        ? URLDecoder.decode(parameters.getFirst().substring(prefix.length()), UTF_8)
        : null;
  }

  private static String formatEquality(String dimension) {
    return PARAMETER_NAMES.contains(dimension) ? dimension + ".eq" : dimension;
  }

  private Query addParameter(String name, Object value) {
    return new Query(text + formatParameter(name, value));
  }

  private static String formatParameter(String name, Object value) {
    if (value instanceof Collection || value instanceof Optional || value.getClass().isArray()) {
      throw new IllegalArgumentException(
          name + " needs a single value, but got a " + value.getClass().getTypeName());
    }
    // The text must be that of a written row. The toString of a BigDecimal may have an exponent.
    String valueText =
        switch (value) {
          case BigDecimal number -> number.toPlainString();
          case String string -> string;
          case Number number -> number.toString();
          default -> {
            JsonNode json = Json.MAPPER.valueToTree(value);
            yield json.isValueNode() ? json.asString() : value.toString();
          }
        };
    return encode(name) + "=" + encode(valueText) + "&";
  }

  private static String encode(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("text=" + text + " has an unpaired surrogate");
    }
    return URLEncoder.encode(text, UTF_8);
  }
}
