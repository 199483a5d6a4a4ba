package io.snaproll.api.http;

import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Relation;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Expression.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The column of a table's current rows whose date in UTC is the value of a view's dimension. */
record UtcDateSource(String table, String column) {
  private static final Set<Expression> UTC_NAMES =
      Set.of(new StringLiteral("UTC"), new StringLiteral("Etc/UTC"));

  /**
   * Returns null unless the declaration proves it. The first call for a view binds its text, if the
   * dimension is a DATE and the view reads one of the tables.
   *
   * @param rowViewsByTableId the views of current rows that the caller may read
   */
  static @Nullable UtcDateSource findSource(
      View view, Column dimension, Map<Integer, View> rowViewsByTableId) {
    if (!dimension.type().equals(ColumnType.DATE)
        || view.findRowKey() != null
        || view.tables().stream().map(Table::id).noneMatch(rowViewsByTableId::containsKey)) {
      return null;
    }
    Relation relation = view.declaration().relation();
    Expression value =
        new Slot(relation.columns().stream().map(Column::name).toList().indexOf(dimension.name()));
    while (value != null) {
      if (!(value instanceof Slot(int index))) {
        value = findOperandWithSameDate(value);
        continue;
      }
      switch (relation) {
        case Relation.TableRows(Table table, _) -> {
          View rows = rowViewsByTableId.get(table.id());
          boolean isReadOnce =
              view.declaration()
                      .relation()
                      .streamTables()
                      .filter(other -> other.id() == table.id())
                      .count()
                  == 1;
          return rows != null && isReadOnce ? describeColumn(rows, table, index) : null;
        }
        case Relation.Select(Relation input, _, List<Relation.Term> values) -> {
          value = values.get(index).expression();
          relation = input;
        }
        case Relation.Group(Relation input, List<Relation.Term> keys, _) -> {
          value = index < keys.size() ? keys.get(index).expression() : null;
          relation = input;
        }
        case Relation.Join join -> {
          int leftCount = join.left().fields().size();
          value = new Slot(index < leftCount ? index : index - leftCount);
          relation = index < leftCount ? join.left() : join.right();
        }
        case Relation.Rank _, Relation.Union _ -> value = null;
      }
    }
    return null;
  }

  /** Returns the operand whose date in UTC is that of {@code value}, or null. */
  private static @Nullable Expression findOperandWithSameDate(Expression value) {
    if (!(value instanceof Call call) || call.operands().isEmpty()) {
      return null;
    }
    Expression first = call.operands().getFirst();
    Expression last = call.operands().getLast();
    return switch (call.operator()) {
      case DATE -> first;
      case CAST -> last instanceof TypeName type && type.name().equals("date") ? first : null;
      case AT_TIME_ZONE -> UTC_NAMES.contains(last) ? first : null;
      case DATE_TRUNC -> first.equals(new StringLiteral("day")) ? last : null;
      default -> null;
    };
  }

  /** A column keeps its index when it is renamed, and {@code rows} may have its newer name. */
  private static @Nullable UtcDateSource describeColumn(View rows, Table table, int columnIndex) {
    Table rowTable = rows.tables().getFirst();
    if (!rowTable.listVisibleColumnIndexes().contains(columnIndex)) {
      return null;
    }
    Column column = rowTable.columns().get(columnIndex);
    return column.type().isTemporal()
            && column.type().equals(table.columns().get(columnIndex).type())
        ? new UtcDateSource(rows.name(), column.name())
        : null;
  }
}
