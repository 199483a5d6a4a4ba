package io.snaproll.sql;

import static io.snaproll.query.execute.ResultRows.NO_LONG;

import io.snaproll.change.DimensionValue;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ColumnUnit;
import io.snaproll.schema.Measure;
import io.snaproll.schema.TextType;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SqlType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A view as a relation: its dimensions, and then its measures, whose numbers are NUMERIC. */
final class ViewRelation {
  private final View view;
  private final List<ResultColumn> columns;
  private final SqlType[] types;
  private final Measure[] measures;
  private final int dimensionCount;

  ViewRelation(View view) {
    this.view = view;
    columns =
        Stream.concat(
                IntStream.range(0, view.dimensions().size())
                    .mapToObj(i -> describeDimension(view, i)),
                view.measures().stream().map(ViewRelation::describeMeasure))
            .toList();
    types = columns.stream().map(ResultColumn::type).toArray(SqlType[]::new);
    measures = view.measures().toArray(Measure[]::new);
    dimensionCount = view.dimensions().size();
  }

  private static ResultColumn describeMeasure(Measure measure) {
    ColumnType type = measure.type();
    return new ResultColumn(measure.name(), type.isNumeric() ? SqlType.NUMERIC : SqlType.of(type));
  }

  private static ResultColumn describeDimension(View view, int index) {
    Column dimension = view.dimensions().get(index);
    TextType type = view.getTextType(index);
    if (type.kind() == TextType.Kind.VARCHAR) {
      return ResultColumn.ofVarchar(dimension.name());
    }
    // The modifier of a CHAR(n) includes the header of a value.
    int modifier = type.length() == 0 ? -1 : type.length() + Integer.BYTES;
    return type.isChar()
        ? new ResultColumn(
            SqlType.TEXT,
            new EngineConnection.Field(dimension.name(), ParameterType.CHAR.oid(), -1, modifier))
        : new ResultColumn(dimension.name(), SqlType.of(dimension.type()));
  }

  View view() {
    return view;
  }

  List<ResultColumn> columns() {
    return columns;
  }

  boolean isDimension(Expression expression) {
    return expression instanceof Slot(int index) && index < dimensionCount;
  }

  boolean isMeasure(Expression expression, Measure.Rule rule) {
    return expression instanceof Slot(int index)
        && index >= dimensionCount
        && measures[index - dimensionCount].rule() == rule;
  }

  /**
   * Returns the columns of the measures that a query should have. It always has the sums, which
   * cost nothing, so that it shares cached results with queries that read other sums.
   */
  List<Integer> selectMeasures(IntPredicate isRead) {
    return IntStream.range(dimensionCount, types.length)
        .filter(
            column ->
                measures[column - dimensionCount].rule() == Measure.Rule.SUM || isRead.test(column))
        .boxed()
        .toList();
  }

  /** Returns whether an expression reads amounts that are not known to have one unit in a row. */
  boolean mayCombineUnits(Expression expression) {
    List<Integer> readColumns =
        expression instanceof Slot
            ? List.of()
            : IntStream.range(0, types.length)
                .filter(column -> expression.contains(new Slot(column)::equals))
                .boxed()
                .toList();
    if (readColumns.size() < 2) {
      return false;
    }
    List<ColumnUnit> units =
        readColumns.stream()
            .flatMap(
                column -> Stream.ofNullable(view.getDeclaredColumns().unitsByColumn().get(column)))
            .toList();
    return units.size() > 1
        && (Set.copyOf(units).size() > 1 || units.getFirst() instanceof ColumnUnit.Unknown);
  }

  boolean isChar(int column) {
    return column < dimensionCount && view.getTextType(column).isChar();
  }

  String getTypeName(int column) {
    return isChar(column)
        ? "bpchar"
        : columns.get(column).isVarchar() ? "varchar" : types[column].toString();
  }

  boolean isNullable(int column) {
    return column < dimensionCount
        ? view.dimensions().get(column).nullable()
        : measures[column - dimensionCount].nonNullCountIndex() >= 0;
  }

  /** Presents a result, of whose dimensions only those in {@code group_by} may be read. */
  RowSet wrap(ResultRows rows) {
    int timeColumn = view.timeDimensionIndex();
    return new RowSet() {
      @Override
      public int rowCount() {
        return rows.rowCount();
      }

      @Override
      public @Nullable Object getValue(int row, int column) {
        if (column >= dimensionCount) {
          BigDecimal number = rows.getDecimal(row, measures[column - dimensionCount]);
          if (number == null || types[column] == SqlType.NUMERIC) {
            return number;
          }
          return types[column] == SqlType.BOOLEAN
              ? (Object) (number.signum() != 0)
              : (Object) number.longValue();
        }
        DimensionValue value = rows.getDimension(row, column);
        if (value.isNull()) {
          return null;
        }
        return switch (types[column]) {
          case TEXT -> value;
          case BOOLEAN -> value.number() != 0;
          case NUMERIC ->
              BigDecimal.valueOf(value.number(), view.dimensions().get(column).type().scale());
          default -> value.number();
        };
      }

      @Override
      public long getLong(int row, int column) {
        if (column >= dimensionCount) {
          Measure measure = measures[column - dimensionCount];
          return measure.type().scale() == 0 && types[column] != SqlType.BOOLEAN
              ? rows.getUnscaledValue(row, measure)
              : NO_LONG;
        }
        return column == timeColumn ? rows.getTime(row) : NO_LONG;
      }
    };
  }
}
