package io.snaproll.query.plan;

import com.google.common.math.LongMath;
import io.snaproll.access.RowFilter;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.RequestException;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Grant;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assembles a {@link Query} from typed parts or from decoded parameters, and limits it to the rows
 * that its caller may read.
 */
public final class QueryBuilder {

  private final ViewColumns columns;
  private final @Nullable FilterBuilder[] filterBuilders;
  private final @Nullable RowFilter rowFilter;
  private final Grant requiredGrant;
  private final Set<Parameter.Kind> seenKinds = EnumSet.noneOf(Parameter.Kind.class);
  private @Nullable String groupBy;
  private @Nullable String measures;
  private String orderBy = "";
  private long limit = Long.MAX_VALUE;
  private long offset;
  private long minSnapshot;
  private OptionalLong snapshot = OptionalLong.empty();
  private Optional<String> tag = Optional.empty();
  private OptionalLong maxStalenessMillis = OptionalLong.empty();
  private boolean csv;
  private Set<Integer> unusedDimensionIndexes = Set.of();

  QueryBuilder(ViewColumns columns, @Nullable RowFilter rowFilter, Grant requiredGrant) {
    this.requiredGrant = requiredGrant;
    this.rowFilter = rowFilter;
    this.columns = columns;
    filterBuilders = new FilterBuilder[columns.dimensions().size()];
  }

  ViewColumns columns() {
    return columns;
  }

  public View view() {
    return columns.view();
  }

  /** Conditions on one dimension combine as {@link FilterBuilder} describes. */
  public void addCondition(int dimensionIndex, FilterOperator operator, DimensionValue operand) {
    getFilterBuilder(columns.dimensions().get(dimensionIndex)).addCondition(operator, operand);
  }

  /** Declares dimensions that only keep the rows apart, and whose values the caller ignores. */
  public void setUnusedDimensions(Set<Integer> dimensionIndexes) {
    unusedDimensionIndexes = dimensionIndexes;
  }

  void addParameter(String name, String value) {
    Parameter parameter = columns.findParameter(name, 0, name.length());
    if (parameter == null) {
      throw createError(name, value, describeUnknownParameter(name));
    }
    addParameter(parameter, value.toCharArray(), 0, value.length());
  }

  /** Adds a parameter whose value is a part of {@code text}. */
  void addParameter(Parameter parameter, char[] text, int start, int end) {
    try {
      switch (parameter.kind()) {
        case GROUP_BY -> groupBy = new String(text, start, end - start);
        case MEASURES -> measures = new String(text, start, end - start);
        case ORDER_BY -> orderBy = new String(text, start, end - start);
        case LIMIT -> limit = parseCount(text, start, end);
        case OFFSET -> offset = parseCount(text, start, end);
        case MIN_SNAPSHOT -> minSnapshot = parseCount(text, start, end);
        case SNAPSHOT -> snapshot = OptionalLong.of(parseCount(text, start, end));
        case TAG -> tag = Optional.of(parseTag(new String(text, start, end - start)));
        case MAX_STALENESS_MS -> maxStalenessMillis = OptionalLong.of(parseCount(text, start, end));
        case FORMAT -> csv = parseFormat(new String(text, start, end - start));
        case FILTER ->
            getFilterBuilder(Objects.requireNonNull(parameter.dimension()))
                .addCondition(parameter.operator(), text, start, end);
      }
      if (parameter.kind() != Parameter.Kind.FILTER && !seenKinds.add(parameter.kind())) {
        throw new IllegalArgumentException("the parameter is repeated");
      }

    } catch (IllegalArgumentException e) {
      throw createError(
          parameter.name(), new String(text, start, end - start), String.valueOf(e.getMessage()));
    }
  }

  /**
   * Limits the query to the groups that {@code filter} admits, after all its conditions were added.
   * Returns the name of its dimension.
   */
  private String restrict(RowFilter filter) {
    ResultColumn dimension = columns.findDimension(filter.column());
    if (dimension == null) {
      throw RequestException.forbidden(
          "view=%s has no dimension for the token's filter %s"
              .formatted(columns.view().name(), filter));
    }
    if (!columns.sellerDimensions().contains(dimension.name())) {
      throw RequestException.forbidden(
          "view=%s joins rows of several values of the token's filter %s"
              .formatted(view().name(), filter));
    }
    FilterBuilder admitted = new FilterBuilder(view(), dimension);
    try {
      char[] value = filter.valueText().toCharArray();
      admitted.addCondition(FilterOperator.EQUAL, value, 0, value.length);
    } catch (IllegalArgumentException e) {
      throw RequestException.forbidden(
          "the token's filter %s is invalid: %s".formatted(filter, e.getMessage()));
    }
    if (!getFilterBuilder(dimension).tryRestrictTo(admitted)) {
      throw RequestException.forbidden(
          "the query names a value of %s outside the token's filter %s"
              .formatted(filter.column(), filter));
    }
    return dimension.name();
  }

  /** Builds the query of the added parameters. */
  Query build() {
    if (csv && offset > 0) {
      throw createError(
          "offset", Long.toString(offset), "format=csv has no pages; omit one of them");
    }
    return build(
        new ShapeSpec.Text(groupBy, measures, orderBy, offset),
        LongMath.saturatedAdd(offset, limit));
  }

  /**
   * Builds the query of the added conditions.
   *
   * @param rowLimit Long.MAX_VALUE for none
   * @throws RequestException if the query is invalid, or names rows outside the caller's filter
   */
  public Query build(ShapeSpec shapeSpec, long rowLimit) {
    String sellerDimension = rowFilter == null ? null : restrict(rowFilter);
    if (snapshot.isPresent() && tag.isPresent()) {
      throw createError(
          "tag", tag.get(), "it cannot be combined with snapshot=" + snapshot.getAsLong());
    }
    @Nullable DimensionFilter[] filters = new DimensionFilter[view().storedDimensions().size()];
    for (int i = 0; i < filterBuilders.length; i++) {
      FilterBuilder builder = filterBuilders[i];
      if (builder != null) {
        filters[i] = builder.build();
      }
    }
    ReadOptions options = new ReadOptions(minSnapshot, snapshot, tag, maxStalenessMillis, csv);
    ResultShape shape = columns.getShape(shapeSpec);
    MeasureRules rules = new MeasureRules(view(), shape, filters);
    rules.checkMeasures();
    rules.addHiddenFilter();
    var access =
        new ViewAccess(view().id(), requiredGrant, sellerDimension, listUsedDimensions(shape));
    return new Query(view(), filters, shape, rowLimit, options, access);
  }

  private Set<Integer> listUsedDimensions(ResultShape shape) {
    if (view().findRowKey() == null) {
      return Set.of();
    }
    Set<Integer> indexes = new HashSet<>();
    shape.groupBy().forEach(column -> indexes.add(column.index()));
    indexes.removeAll(unusedDimensionIndexes);
    for (int i = 0; i < filterBuilders.length; i++) {
      if (filterBuilders[i] != null) {
        indexes.add(i);
      }
    }
    return Set.copyOf(indexes);
  }

  private FilterBuilder getFilterBuilder(ResultColumn dimension) {
    FilterBuilder builder = filterBuilders[dimension.index()];
    if (builder == null) {
      builder = new FilterBuilder(view(), dimension);
      filterBuilders[dimension.index()] = builder;
    }
    return builder;
  }

  private String describeUnknownParameter(String name) {
    String columnName = name.contains(".") ? name.substring(0, name.lastIndexOf('.')) : name;
    return columns.findDimension(columnName) == null
        ? columns.describeUnknownDimension(columnName)
        : "unknown operator; expected .gte, .gt, .lte, .lt or .is_null";
  }

  private static long parseCount(char[] text, int start, int end) {
    long count = ValueText.parse(ColumnType.BIGINT, text, start, end - start);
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
