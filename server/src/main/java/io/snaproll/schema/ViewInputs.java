package io.snaproll.schema;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tables and views that a view's statement may read, so that the view retains no list of all.
 * Immutable.
 *
 * @param tables includes those that {@code views} may read, as they are now
 */
record ViewInputs(List<Table> tables, List<DeclaredView> views) implements RelationBinder.Catalog {
  private static final Splitter WORD_SPLITTER = Splitter.onPattern("[^\\w\\p{L}]+");

  /** {@code allTables} is indexed by id. */
  static ViewInputs find(String sql, List<Table> allTables, List<DeclaredView> allViews) {
    Set<String> words =
        ImmutableSortedSet.copyOf(String.CASE_INSENSITIVE_ORDER, WORD_SPLITTER.split(sql));
    List<DeclaredView> views =
        allViews.stream().filter(view -> words.contains(view.name())).toList();
    Set<Integer> inheritedIds =
        views.stream()
            .flatMap(view -> view.inputs().tables.stream())
            .map(Table::id)
            .collect(Collectors.toSet());
    return new ViewInputs(
        allTables.stream()
            .filter(table -> words.contains(table.name()) || inheritedIds.contains(table.id()))
            .toList(),
        views);
  }

  @Override
  public @Nullable Table findTable(String name) {
    return tables.stream()
        .filter(table -> table.name().equalsIgnoreCase(name))
        .findAny()
        .orElse(null);
  }

  @Override
  public @Nullable ViewDeclaration findView(String name) {
    DeclaredView view =
        views.stream().filter(other -> other.name().equalsIgnoreCase(name)).findAny().orElse(null);
    if (view == null) {
      return null;
    }
    ViewDeclaration declaration = view.bindDeclaration();
    // A plan repeats its parents' expressions, under the rules of its own version.
    if (view.ddlVersion() < SchemaDefinition.POSTGRES_TEXT_DDL_VERSION
        && declaration
            .relation()
            .streamTables()
            .anyMatch(table -> !table.constraints().paddedColumnIndexes().isEmpty())) {
      throw new SchemaException(
          "view %s compares CHAR(n) by the rules of release 1 or 2, so no view can read it; drop it and create it again"
              .formatted(view));
    }
    return declaration;
  }
}
