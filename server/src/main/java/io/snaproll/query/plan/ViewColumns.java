package io.snaproll.query.plan;

import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns of a view, prepared once for all its queries. Thread-safe. */
record ViewColumns(
    View view,
    List<ResultColumn> dimensions,
    List<ResultColumn> measures,
    List<String> sellerDimensions,
    Map<String, ResultColumn> columnsByName,
    Parameter[][] parametersByNameLength,
    Map<ShapeSpec, ResultShape> shapesBySpec,
    ShapeBudget shapeBudget) {
  private static final int MAX_CACHED_SHAPE_COUNT = 1_024;

  static ViewColumns of(Schema schema, View view, ShapeBudget shapeBudget) {
    List<ResultColumn> dimensions =
        IntStream.range(0, view.dimensions().size())
            .mapToObj(i -> ResultColumn.ofDimension(view, i))
            .toList();
    List<ResultColumn> measures = view.measures().stream().map(ResultColumn::ofMeasure).toList();
    Map<String, ResultColumn> columnsByName = new HashMap<>();
    dimensions.forEach(column -> columnsByName.put(column.name(), column));
    measures.forEach(column -> columnsByName.put(column.name(), column));
    return new ViewColumns(
        view,
        dimensions,
        measures,
        dimensions.stream()
            .map(ResultColumn::name)
            .filter(name -> schema.permitsSellerRead(view, name))
            .toList(),
        columnsByName,
        Parameter.listByNameLength(view, dimensions),
        new ConcurrentHashMap<>(),
        shapeBudget);
  }

  /** Returns the result of {@link ResultShape#of}; dashboards repeat a few shapes. */
  ResultShape getShape(ShapeSpec spec) {
    ResultShape shape = shapesBySpec.get(spec);
    if (shape == null) {
      shape = ResultShape.of(this, spec);
      if (shapesBySpec.size() >= MAX_CACHED_SHAPE_COUNT) {
        shapesBySpec.clear();
      }
      shapeBudget.addShape(shapesBySpec, spec, shape);
    }
    return shape;
  }

  /** Columns are numbered through the dimensions and then the measures. */
  ResultColumn getColumn(int index) {
    return index < dimensions.size()
        ? dimensions.get(index)
        : measures.get(index - dimensions.size());
  }

  /** Returns the parameter whose name is a part of {@code text}, or null. */
  @Nullable Parameter findParameter(String text, int start, int end) {
    if (end - start < parametersByNameLength.length) {
      for (Parameter parameter : parametersByNameLength[end - start]) {
        if (text.startsWith(parameter.name(), start)) {
          return parameter;
        }
      }
    }
    return null;
  }

  @Nullable ResultColumn findDimension(String name) {
    ResultColumn column = columnsByName.get(name);
    return column == null || column.kind() == ResultColumn.Kind.MEASURE ? null : column;
  }

  String describeUnknownDimension(String name) {
    return "'%s' is not a dimension of %s; its dimensions are %s"
        .formatted(name, view.name(), ResultColumn.joinNames(dimensions));
  }
}
