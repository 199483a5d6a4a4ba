package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The names by which the clauses of a SELECT refer to the columns of its FROM. Immutable. */
record Namespace(List<String> qualifiers, List<Entry> entries) {
  /**
   * @param qualifier empty for a column of USING, and of a subquery without an alias
   * @param isMerged whether a column of USING stands for it, unless the name has a qualifier
   */
  record Entry(String qualifier, String name, Expression value, boolean isMerged) {
    private String getQualifiedName() {
      return qualifier.isEmpty() ? name : qualifier + "." + name;
    }
  }

  static Namespace create(String qualifier, List<String> names) {
    return new Namespace(
        qualifier.isEmpty() ? List.of() : List.of(qualifier),
        IntStream.range(0, names.size())
            .filter(index -> !ColumnDetails.isDroppedName(names.get(index)))
            .mapToObj(index -> new Entry(qualifier, names.get(index), new Slot(index), false))
            .toList());
  }

  Namespace shiftSlots(int distance) {
    return new Namespace(
        qualifiers,
        entries.stream()
            .map(
                entry ->
                    new Entry(
                        entry.qualifier,
                        entry.name,
                        Expressions.shiftSlots(entry.value, distance),
                        entry.isMerged))
            .toList());
  }

  /** Returns the names of a join, whose {@code usingEntries} come first. */
  Namespace join(Namespace right, List<Entry> usingEntries) {
    List<String> allQualifiers = Expressions.concat(qualifiers, right.qualifiers);
    DdlReader.requireDistinct(allQualifiers.stream());
    List<Entry> allEntries = new ArrayList<>(usingEntries);
    for (Entry entry : Iterables.concat(entries, right.entries)) {
      boolean isMerged =
          entry.isMerged
              || usingEntries.stream().anyMatch(using -> using.name.equalsIgnoreCase(entry.name));
      allEntries.add(new Entry(entry.qualifier, entry.name, entry.value, isMerged));
    }
    return new Namespace(allQualifiers, allEntries);
  }

  Expression resolveNames(Expression expression) {
    return expression.replace(node -> node instanceof Name name ? getEntry(name).value : null);
  }

  /** Returns whether {@code name} refers to this FROM, and not to that of an enclosing query. */
  boolean hasColumn(Name name) {
    String qualifier = name.qualifier();
    return qualifier == null
        ? !findEntries(name).isEmpty()
        : qualifiers.stream().anyMatch(qualifier::equalsIgnoreCase);
  }

  /** Returns the columns that {@code name} can mean, which are several for a star. */
  List<Entry> findEntries(Name name) {
    String qualifier = name.qualifier();
    if (qualifier != null && qualifiers.stream().noneMatch(qualifier::equalsIgnoreCase)) {
      throw createError(name, "does not belong to ", qualifiers);
    }
    return entries.stream()
        .filter(
            entry -> qualifier == null ? !entry.isMerged : isEqualName(qualifier, entry.qualifier))
        .filter(entry -> name.name() == null || isEqualName(name.name(), entry.name))
        .toList();
  }

  Entry getEntry(Name name) {
    List<Entry> matches = findEntries(name);
    if (matches.isEmpty() || name.name() == null) {
      List<String> searchedNames =
          name.qualifier() != null
              ? List.of(name.qualifier())
              : qualifiers.isEmpty() ? List.of("the subquery") : qualifiers;
      throw createError(name, "does not exist in ", searchedNames);
    }
    if (matches.size() > 1) {
      throw createError(
          name, "is ambiguous; write ", Lists.transform(matches, Entry::getQualifiedName));
    }
    return matches.getFirst();
  }

  private static boolean isEqualName(String left, String right) {
    return Ascii.equalsIgnoreCase(left, right);
  }

  private static SchemaException createError(Name name, String problem, List<String> names) {
    return new SchemaException(
        "column " + name.getSource() + " " + problem + String.join(" or ", names));
  }
}
