package io.snaproll.query;

import io.snaproll.access.RowFilter;
import io.snaproll.common.RequestException;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Validates the decoded parameters of one query and assembles the {@link Query}. */
final class QueryBuilder {

  private final ViewColumns columns;
  private final @Nullable FilterBuilder[] filterBuilders;
  private final List<String> seenNames = new ArrayList<>(4);
  private @Nullable String groupBy;
  private String orderBy = "";
  private long limit = Long.MAX_VALUE;
  private long minSnapshot;
  private OptionalLong snapshot = OptionalLong.empty();
  private Optional<String> tag = Optional.empty();
  private OptionalLong maxStalenessMillis = OptionalLong.empty();
  private boolean csv;

  QueryBuilder(ViewColumns columns) {
    this.columns = columns;
    filterBuilders = new FilterBuilder[columns.dimensions().size()];
  }

  static boolean isReadOption(String name) {
    return switch (name) {
      case "min_snapshot", "snapshot", "tag", "max_staleness_ms", "format" -> true;
      default -> false;
    };
  }

  void addParameter(String name, String value) {
    try {
      switch (name) {
        case "group_by" -> groupBy = value;
        case "order_by" -> orderBy = value;
        case "limit" -> limit = parseCount(value);
        case "min_snapshot" -> minSnapshot = parseCount(value);
        case "snapshot" -> snapshot = OptionalLong.of(parseCount(value));
        case "tag" -> tag = Optional.of(parseTag(value));
        case "max_staleness_ms" -> maxStalenessMillis = OptionalLong.of(parseCount(value));
        case "format" -> csv = parseFormat(value);
        default -> {
          addFilter(findFilterParameter(name), value);
          return;
        }
      }
    } catch (IllegalArgumentException e) {
      throw createError(name, value, String.valueOf(e.getMessage()));
    }
    if (seenNames.contains(name)) {
      throw createError(name, value, "the parameter is repeated");
    }
    seenNames.add(name);
  }

  /**
   * Limits the query to the groups that {@code filter} admits, after all its parameters were added.
   *
   * @return whether that took the filter as one more parameter
   */
  boolean restrict(RowFilter filter) {
    ResultColumn dimension = columns.findDimension(filter.column());
    if (dimension == null) {
      throw RequestException.forbidden(
          "view=%s has no dimension for the token's filter %s"
              .formatted(columns.view().name(), filter));
    }
    FilterBuilder admitted = new FilterBuilder(dimension.type());
    try {
      admitted.addCondition(FilterBuilder.Operator.EQUAL, filter.valueText());
    } catch (IllegalArgumentException e) {
      throw RequestException.forbidden(
          "the token's filter %s is invalid: %s".formatted(filter, e.getMessage()));
    }
    FilterBuilder requested = filterBuilders[dimension.index()];
    if (requested == null || requested.listValues().isEmpty()) {
      addParameter(filter.column(), filter.valueText());
      return true;
    }
    if (!admitted.listValues().containsAll(requested.listValues())) {
      throw RequestException.forbidden(
          "the query names a value of %s outside the token's filter %s"
              .formatted(filter.column(), filter));
    }
    return false;
  }

  Query build(String text, String cacheKey) {
    if (snapshot.isPresent() && tag.isPresent()) {
      throw createError(
          "tag", tag.get(), "it cannot be combined with snapshot=" + snapshot.getAsLong());
    }
    @Nullable DimensionFilter[] filters = new DimensionFilter[filterBuilders.length];
    for (int i = 0; i < filters.length; i++) {
      FilterBuilder builder = filterBuilders[i];
      if (builder != null) {
        filters[i] = builder.build();
      }
    }
    ReadOptions options = new ReadOptions(minSnapshot, snapshot, tag, maxStalenessMillis, csv);
    ResultShape shape = columns.getShape(groupBy, orderBy);
    Query query = new Query(columns.view(), filters, shape, limit, options, text, cacheKey);
    int unitIndex = columns.view().unitDimensionIndex();
    if (unitIndex >= 0 && !query.isConstantInRow(unitIndex)) {
      String unit = columns.dimensions().get(unitIndex).name();
      throw createError(
          "group_by",
          ResultColumn.joinNames(shape.groupBy()),
          "it would add values of different units; group by %s or filter %s to one value"
              .formatted(unit, unit));
    }
    return query;
  }

  private void addFilter(ViewColumns.FilterParameter parameter, String value) {
    ResultColumn dimension = parameter.dimension();
    FilterBuilder builder = filterBuilders[dimension.index()];
    if (builder == null) {
      builder = new FilterBuilder(dimension.type());
      filterBuilders[dimension.index()] = builder;
    }
    builder.addCondition(parameter.operator(), value);
  }

  private ViewColumns.FilterParameter findFilterParameter(String name) {
    ViewColumns.FilterParameter parameter = columns.filterParametersByName().get(name);
    if (parameter != null) {
      return parameter;
    }
    String columnName = name.contains(".") ? name.substring(0, name.lastIndexOf('.')) : name;
    throw new IllegalArgumentException(
        columns.findDimension(columnName) == null
            ? columns.describeUnknownDimension(columnName)
            : "unknown operator; expected .gte, .gt, .lte, .lt or .is_null");
  }

  private static long parseCount(String text) {
    long count = ValueText.parse(ColumnType.BIGINT, text);
    if (count < 0) {
      throw new IllegalArgumentException("expected an integer that is not negative");
    }
    return count;
  }

  private static String parseTag(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("expected the name of a tag");
    }
    return text;
  }

  private static boolean parseFormat(String text) {
    if (!text.equals("csv") && !text.equals("json")) {
      throw new IllegalArgumentException("expected json or csv");
    }
    return text.equals("csv");
  }

  static RequestException createError(String name, String value, String reason) {
    return RequestException.invalid(name + "=" + value + " is invalid: " + reason);
  }
}
