package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression.Name;
import java.util.ArrayList;
import java.util.List;

/**
 * The references of a query that another definition of a parent can redirect without an error:
 * those that have two scopes, and those by position. They are in the order of binding, which the
 * text alone fixes. One thread uses it.
 */
final class NameBindings {
  private record Binding(String reference, Object target) {}

  private final List<Binding> bindings = new ArrayList<>();

  /** {@code isInputColumn} is false for an alias, and for a column of an enclosing query. */
  void addName(Name name, boolean isInputColumn) {
    bindings.add(new Binding("the name " + name.getSource(), isInputColumn));
  }

  /** {@code clause} depends on the order or on the number of {@code columnNames}. */
  void addPositions(String clause, List<String> columnNames) {
    bindings.add(new Binding(clause, List.copyOf(columnNames)));
  }

  /** {@code previous} are those of the same text. */
  void requireSameTargets(NameBindings previous) {
    for (int i = 0; i < Math.min(bindings.size(), previous.bindings.size()); i++) {
      if (!bindings.get(i).equals(previous.bindings.get(i))) {
        throw new SchemaException(bindings.get(i).reference + " would refer to other columns");
      }
    }
  }
}
