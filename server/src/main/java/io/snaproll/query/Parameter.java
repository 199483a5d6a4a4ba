package io.snaproll.query;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A parameter that the queries of a view accept.
 *
 * @param dimension null unless the parameter is a filter, such as {@code day.gte}
 */
record Parameter(
    String name, Kind kind, @Nullable ResultColumn dimension, FilterBuilder.Operator operator) {
  /** Each kind but {@link #FILTER} is one parameter, whose name is the kind's in lower case. */
  enum Kind {
    GROUP_BY(false),
    ORDER_BY(false),
    LIMIT(false),
    MIN_SNAPSHOT(true),
    SNAPSHOT(true),
    TAG(true),
    MAX_STALENESS_MS(true),
    FORMAT(true),
    FILTER(false);

    /** Whether it belongs to the {@link ReadOptions}, and not to the cache key. */
    final boolean isReadOption;

    Kind(boolean isReadOption) {
      this.isReadOption = isReadOption;
    }
  }

  /** Returns the parameters by the length of their name; of two equal names the first counts. */
  static Parameter[][] listByNameLength(List<ResultColumn> dimensions) {
    List<Parameter> parameters = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      if (kind != Kind.FILTER) {
        parameters.add(
            new Parameter(
                Ascii.toLowerCase(kind.name()), kind, null, FilterBuilder.Operator.EQUAL));
      }
    }
    for (FilterBuilder.Operator operator : FilterBuilder.Operator.values()) {
      for (ResultColumn dimension : dimensions) {
        parameters.add(
            new Parameter(dimension.name() + operator.suffix, Kind.FILTER, dimension, operator));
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
