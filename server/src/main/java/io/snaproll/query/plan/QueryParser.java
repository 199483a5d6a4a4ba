package io.snaproll.query.plan;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.access.RowFilter;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.schema.Grant;
import io.snaproll.schema.Schema;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses the text of a query: a view's name and a URL query string. Thread-safe. */
public final class QueryParser {
  private final Schema schema;
  private final Map<String, ViewColumns> viewsByName = new HashMap<>();
  private final Map<Integer, ViewColumns> viewsById = new HashMap<>();

  public QueryParser(Schema schema) {
    this.schema = schema;
    ShapeBudget shapeBudget = new ShapeBudget();
    schema
        .views()
        .forEach(view -> viewsById.put(view.id(), ViewColumns.of(schema, view, shapeBudget)));
    schema.queryableViews().forEach(view -> viewsByName.put(view.name(), viewsById.get(view.id())));
  }

  public int getSchemaVersion() {
    return schema.version();
  }

  /**
   * Parses percent-encoded text such as {@code
   * seller_daily_revenue?seller_id=42&group_by=currency}.
   *
   * @throws RequestException if the view is unknown or a parameter is invalid
   */
  public Query parse(String viewAndParameters) {
    return parse(viewAndParameters, null);
  }

  /**
   * Parses a query that reads only the groups that {@code filter} admits, unless the view has
   * {@link Grant#ALL_ROWS}. The filter becomes an ordinary condition of the query, so neither a
   * cache nor another node needs to know the caller.
   *
   * @param filter that of a seller, or null for a caller that reads every view
   * @throws RequestException FORBIDDEN if the view lacks the filter's column or the query names
   *     another value of it; for a view without a grant, the same as for an unknown one
   */
  public Query parse(String text, @Nullable RowFilter filter) {
    boolean encoded = isEncoded(text);
    int end = findDelimiter(text, '?', 0, text.length());
    return parseParameters(
        startQuery(decode(text.substring(0, end), encoded), filter), text, end, encoded);
  }

  /**
   * Parses the query of another node, whose schema may give {@code viewId} another name. Returns
   * null if this schema lacks the view.
   */
  public @Nullable Query parseForView(int viewId, String text) {
    ViewColumns columns = viewsById.get(viewId);
    return columns == null
        ? null
        : parseParameters(
            new QueryBuilder(columns, null, Grant.NONE),
            text,
            findDelimiter(text, '?', 0, text.length()),
            isEncoded(text));
  }

  private static boolean isEncoded(String text) {
    return text.indexOf('%') >= 0 || text.indexOf('+') >= 0;
  }

  private static Query parseParameters(
      QueryBuilder builder, String text, int viewNameEnd, boolean encoded) {
    int end = viewNameEnd;
    char[] characters = text.toCharArray();
    for (int start = end + 1; start < text.length(); start = end + 1) {
      end = findDelimiter(text, '&', start, text.length());
      if (end > start) {
        int nameEnd = findDelimiter(text, '=', start, end);
        int valueStart = Math.min(nameEnd + 1, end);
        Parameter parameter =
            encoded ? null : builder.columns().findParameter(text, start, nameEnd);
        if (parameter != null) {
          builder.addParameter(parameter, characters, valueStart, end);
        } else {
          builder.addParameter(
              decode(text.substring(start, nameEnd), encoded),
              decode(text.substring(valueStart, end), encoded));
        }
      }
    }
    return builder.build();
  }

  /** Starts a query of typed parts, with the checks of {@link #parse(String, RowFilter)}. */
  public QueryBuilder startQuery(String viewName, @Nullable RowFilter filter) {
    ViewColumns columns = viewsByName.get(viewName);
    Grant grant = filter == null || columns == null ? Grant.NONE : schema.getGrant(columns.view());
    if (filter != null && grant == Grant.NONE) {
      throw createMissingGrantError(viewName, schema);
    }
    if (columns == null) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "view=%s does not exist; the views are %s".formatted(viewName, schema.namedViews()));
    }
    return new QueryBuilder(columns, grant == Grant.OWN_ROWS ? filter : null, grant);
  }

  /** Returns the first value of a parameter in the text of a query, or null. */
  public static @Nullable String findParameter(String text, String name) {
    for (int end = findDelimiter(text, '?', 0, text.length()); end < text.length(); ) {
      int start = end + 1;
      end = findDelimiter(text, '&', start, text.length());
      if (text.startsWith(name, start) && text.startsWith("=", start + name.length())) {
        return decode(text.substring(start + name.length() + 1, end), true);
      }
    }
    return null;
  }

  /** Returns a seller's refusal, which does not reveal whether {@code viewName} exists. */
  public static RequestException createMissingGrantError(String viewName, Schema schema) {
    return new RequestException(
        ErrorCode.NOT_FOUND,
        "view=%s does not exist or is not granted to role seller; the granted views are %s"
            .formatted(viewName, schema.sellerViews()));
  }

  private static int findDelimiter(String text, char delimiter, int start, int end) {
    int index = text.indexOf(delimiter, start, end);
    return index < 0 ? end : index;
  }

  private static String decode(String component, boolean encoded) {
    try {
      return encoded ? QueryStringDecoder.decodeComponent(component) : component;
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid("'" + component + "' is not correctly percent-encoded");
    }
  }
}
