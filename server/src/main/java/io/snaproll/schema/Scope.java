package io.snaproll.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.ArrayList;
import java.util.List;

/** The row over which expressions are compiled. Immutable. */
final class Scope {
  private final String qualifier;
  private final List<Field> fields;
  private final List<Column> columns;

  private Scope(String qualifier, List<Field> fields, List<Column> columns) {
    this.qualifier = qualifier;
    this.fields = fields;
    this.columns = columns;
  }

  static Scope ofTable(String qualifier, List<Column> columns, List<TextType> textTypes) {
    return new Scope(qualifier, Fields.describeColumns(columns, textTypes), columns);
  }

  static Scope ofTable(String qualifier, Table table) {
    return ofTable(qualifier, table.columns(), table.constraints().textTypes());
  }

  /** Returns a row whose columns have the names of {@link Relation.Term#nameColumn}. */
  static Scope ofPositions(List<Field> fields) {
    List<Column> columns = new ArrayList<>();
    for (Field field : fields) {
      String name = Relation.Term.nameColumn(columns.size());
      columns.add(new Column(name, field.type(), field.nullable()));
    }
    return new Scope("", fields, columns);
  }

  List<Column> columns() {
    return columns;
  }

  List<Field> fields() {
    return fields;
  }

  List<TextType> textTypes() {
    return Lists.transform(fields, Field::textType);
  }

  /** Returns the name by which the user knows a column. */
  String getDeclaredName(int columnIndex) {
    return fields.get(columnIndex).name();
  }

  long getBucketWidth(int columnIndex) {
    return fields.get(columnIndex).bucketWidth();
  }

  boolean hasColumn(String name) {
    return Column.findIndexInAnyCase(columns, name) >= 0;
  }

  Expression resolveColumns(Expression expression) {
    return expression.replace(
        node -> node instanceof Name name ? new Slot(resolveColumn(name)) : null);
  }

  int resolveColumn(Name column) {
    boolean isOwn =
        column.qualifier() == null || Ascii.equalsIgnoreCase(column.qualifier(), qualifier);
    int index = Column.findIndexInAnyCase(columns, requireNonNullElse(column.name(), "*"));
    if (isOwn && index >= 0) {
      return index;
    }
    throw new SchemaException(
        "column %s does not %s %s"
            .formatted(column.getSource(), isOwn ? "exist in" : "belong to", qualifier));
  }
}
