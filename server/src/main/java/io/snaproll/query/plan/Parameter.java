package io.snaproll.query.plan;

import com.google.common.base.Ascii;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A parameter that the queries of a view accept.
 *
 * @param dimension null unless the parameter is a filter, such as {@code day.gte}
 */
record Parameter(
    String name, Kind kind, @Nullable ResultColumn dimension, FilterOperator operator) {
  /** Each kind but {@link #FILTER} is one parameter, whose name is the kind's in lower case. */
  enum Kind {
    GROUP_BY,
    MEASURES,
    ORDER_BY,
    LIMIT,
    /** Only for current rows. */
    OFFSET,
    MIN_SNAPSHOT,
    SNAPSHOT,
    TAG,
    MAX_STALENESS_MS,
    FORMAT,
    FILTER
  }

  private static final Set<String> KIND_NAMES =
      Arrays.stream(Kind.values())
          .filter(kind -> kind != Kind.FILTER)
          .map(kind -> Ascii.toLowerCase(kind.name()))
          .collect(Collectors.toUnmodifiableSet());

  static String formatFilterName(View view, String dimensionName, FilterOperator operator) {
    return operator == FilterOperator.EQUAL
        ? view.formatEqualityFilter(dimensionName)
        : dimensionName + operator.suffix;
  }

  /**
   * Returns the parameters by the length of their name; of two equal names the first counts. A view
   * of sums may have a dimension named {@code measures}, so filters come first.
   */
  static Parameter[][] listByNameLength(View view, List<ResultColumn> dimensions) {
    List<Parameter> parameters = new ArrayList<>();
    for (FilterOperator operator : FilterOperator.values()) {
      for (ResultColumn dimension : dimensions) {
        parameters.add(
            new Parameter(
                formatFilterName(view, dimension.name(), operator),
                Kind.FILTER,
                dimension,
                operator));
      }
    }
    // A client that does not know the kind of the view always sends the suffix.
    for (ResultColumn dimension : dimensions) {
      if (view.findRowKey() == null && KIND_NAMES.contains(dimension.name())) {
        parameters.add(
            new Parameter(dimension.name() + ".eq", Kind.FILTER, dimension, FilterOperator.EQUAL));
      }
    }
    for (Kind kind : Kind.values()) {
      if (kind != Kind.FILTER && (kind != Kind.OFFSET || view.findRowKey() != null)) {
        parameters.add(
            new Parameter(Ascii.toLowerCase(kind.name()), kind, null, FilterOperator.EQUAL));
      }
    }
    int maxLength =
        parameters.stream().mapToInt(parameter -> parameter.name.length()).max().orElseThrow();
    return IntStream.rangeClosed(0, maxLength)
        .mapToObj(
            length ->
                parameters.stream()
                    .filter(p -> p.name.length() == length)
                    .toArray(Parameter[]::new))
        .toArray(Parameter[][]::new);
  }
}
