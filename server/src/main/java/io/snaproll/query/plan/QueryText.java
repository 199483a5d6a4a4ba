package io.snaproll.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.schema.Column;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Query} in the syntax of {@link QueryParser}, which is also its form between
 * nodes.
 */
final class QueryText {
  private final View view;
  private final StringBuilder text;

  private QueryText(View view, String prefix) {
    this.view = view;
    text = new StringBuilder(160).append(prefix);
  }

  /** Of the read options it keeps only the format, because a sender names the snapshot itself. */
  static String format(Query query) {
    View view = query.view();
    QueryText writer = new QueryText(view, view.name() + query.shape().parameterText());
    for (int i = 0; i < view.dimensions().size(); i++) {
      writer.appendFilter(view.dimensions().get(i), query.filters()[i]);
    }
    if (query.limit() < Long.MAX_VALUE) {
      writer.text.append("&limit=").append(query.limit() - query.offset());
    }
    return writer.text.append(query.options().csv() ? "&format=csv" : "").toString();
  }

  private void appendFilter(Column dimension, @Nullable DimensionFilter filter) {
    switch (filter) {
      case null -> {}
      case DimensionFilter.NullOr _, DimensionFilter.HashRange _ ->
          throw new IllegalArgumentException("filter=" + filter + " has no text");
      case DimensionFilter.ValueList(DimensionValue[] values) -> {
        for (int i = 0; i < values.length; i++) {
          if (i > 0 && !values[i].isNull() && FilterBuilder.splitsAtCommas(dimension.type())) {
            text.append(',').append(ValueText.format(dimension.type(), values[i].number()));
          } else {
            appendCondition(dimension, FilterOperator.EQUAL, values[i]);
          }
        }
        if (values.length == 0) {
          appendName(dimension, FilterOperator.IS_NULL).append(true);
          appendName(dimension, FilterOperator.IS_NULL).append(false);
        }
      }
      case DimensionFilter.Range(var lower, var upper) -> {
        if (lower != null) {
          appendCondition(
              dimension,
              lower.inclusive() ? FilterOperator.AT_LEAST : FilterOperator.ABOVE,
              lower.value());
        }
        if (upper != null) {
          appendCondition(
              dimension,
              upper.inclusive() ? FilterOperator.AT_MOST : FilterOperator.BELOW,
              upper.value());
        }
        if (lower == null && upper == null) {
          appendName(dimension, FilterOperator.IS_NULL).append(false);
        }
      }
    }
  }

  private void appendCondition(Column dimension, FilterOperator operator, DimensionValue value) {
    if (value.isNull()) {
      appendName(dimension, FilterOperator.IS_NULL).append(true);
    } else {
      appendName(dimension, operator)
          .append(
              dimension.type().isVarchar()
                  ? URLEncoder.encode(new String(value.text(), UTF_8), UTF_8)
                  : ValueText.format(dimension.type(), value.number()));
    }
  }

  private StringBuilder appendName(Column dimension, FilterOperator operator) {
    return text.append('&')
        .append(Parameter.formatFilterName(view, dimension.name(), operator))
        .append('=');
  }
}
