package io.snaproll.schema;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables and views that a view's statement may read, so that the view retains no list of all.
 * Immutable.
 *
 * @param namedTables those that the statement may name
 * @param tables those, and those that {@code views} may read, as they are now
 */
record ViewInputs(List<Table> namedTables, List<Table> tables, List<DeclaredView> views)
    implements RelationBinder.Catalog {
  private static final Splitter WORD_SPLITTER = Splitter.onPattern("[^\\w\\p{L}]+");

  /** {@code allTables} is indexed by id. */
  static ViewInputs find(String sql, List<Table> allTables, List<DeclaredView> allViews) {
    Set<String> words =
        ImmutableSortedSet.copyOf(String.CASE_INSENSITIVE_ORDER, WORD_SPLITTER.split(sql));
    return create(
        allTables.stream()
            .filter(table -> !table.isDropped() && words.contains(table.name()))
            .toList(),
        allViews.stream().filter(view -> words.contains(view.name())).toList(),
        allTables);
  }

  private static ViewInputs create(
      List<Table> namedTables, List<DeclaredView> views, List<Table> allTables) {
    List<Table> tables =
        Stream.concat(
                namedTables.stream(),
                views.stream().flatMap(view -> view.source().inputs().tables.stream()))
            .map(Table::id)
            .distinct()
            .sorted()
            .map(allTables::get)
            .toList();
    return new ViewInputs(namedTables, tables, views);
  }

  /** Returns the inputs of a replacement with the same text, whose names keep their meaning. */
  ViewInputs update(List<Table> allTables, List<DeclaredView> parents) {
    return create(
        namedTables.stream().map(table -> allTables.get(table.id()).withNamesOf(table)).toList(),
        parents,
        allTables);
  }

  /** Returns the tables by id, with the column names that the statement knows. */
  List<Table> applyNames(List<Table> allTables) {
    List<Table> renamed = new ArrayList<>(allTables);
    namedTables.forEach(table -> renamed.set(table.id(), table));
    return renamed;
  }

  /** Returns these inputs as if a column of a table were dropped. */
  ViewInputs hideColumn(int tableId, int columnIndex) {
    List<Table> narrowed = new ArrayList<>(namedTables);
    narrowed.replaceAll(
        table -> {
          if (table.id() != tableId || columnIndex >= table.columns().size()) {
            return table;
          }
          List<Column> columns = new ArrayList<>(table.columns());
          Column column = columns.get(columnIndex);
          String name = ColumnDetails.formatDroppedName(columnIndex);
          columns.set(columnIndex, new Column(name, column.type(), column.nullable()));
          return table.withColumns(columns, table.constraints(), table.getFenceVersion());
        });
    return new ViewInputs(narrowed, tables, views);
  }

  /** Returns those of {@link #views} that a statement with these inputs does name. */
  List<DeclaredView> listParents(ViewDeclaration declaration) {
    return views.stream()
        .filter(
            view ->
                declaration.parents().stream()
                    .anyMatch(parent -> parent.name().equals(view.name())))
        .toList();
  }

  @Override
  public @Nullable Table findTable(String name) {
    return TableStatements.findTable(namedTables, name);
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
    if (view.source().ddlVersion() < SchemaDefinition.POSTGRES_TEXT_DDL_VERSION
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
