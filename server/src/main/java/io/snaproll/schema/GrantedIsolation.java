package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.snaproll.schema.GrantCompiler.ViewGrant;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the {@link SellerIsolation} of views to their grants and to the present tables. A view
 * keeps the isolation of its plan until a table that it reads gets a column that ties its rows to
 * sellers; other tables have no effect on what the view shows. The methods need a {@link
 * CompilerThread}.
 */
final class GrantedIsolation {
  private static final String USUAL_FILTER_COLUMN = "seller_id";

  private final List<Table> tables;
  private final List<DeclaredView> views;
  private final Map<Integer, ViewGrant> grants;

  /** A script's statements may change the arguments. {@code tables} is indexed by id. */
  GrantedIsolation(List<Table> tables, List<DeclaredView> views, Map<Integer, ViewGrant> grants) {
    this.tables = tables;
    this.views = views;
    this.grants = grants;
  }

  /**
   * Returns the dimensions for whose tokens the grant is meant, the most likely first: the stated
   * and the usual one, or else all that isolate the view. They decide which DDL is refused and
   * which defects are reported, but never who may read.
   */
  List<String> listSellerDimensions(DeclaredView declared) {
    View view = declared.compileView();
    List<String> named = findDimensions(view, streamExplicitNames(declared));
    if (named.stream().anyMatch(view::isIsolatedBy)) {
      return named.stream().filter(view::isIsolatedBy).toList();
    }
    Stream<String> names =
        Streams.concat(
            Stream.of(view.storedDimensions().get(view.shardDimensionIndex()).name()),
            listKnownFilterColumns().stream(),
            view.dimensions().stream().map(Column::name));
    return findDimensions(view, names).stream().filter(view::isIsolatedBy).toList();
  }

  private Stream<String> streamExplicitNames(DeclaredView view) {
    ViewGrant grant = grants.get(view.id());
    return Stream.concat(
        Stream.ofNullable(grant == null ? null : grant.filterColumn()),
        Stream.of(USUAL_FILTER_COLUMN));
  }

  private static List<String> findDimensions(View view, Stream<String> names) {
    return names
        .flatMap(
            name -> view.dimensions().stream().map(Column::name).filter(name::equalsIgnoreCase))
        .distinct()
        .toList();
  }

  /** Returns the usual name if a table has it, and the shard columns of the granted views. */
  Set<String> listKnownFilterColumns() {
    Set<String> columns = new TreeSet<>();
    if (tables.stream()
        .filter(table -> !table.isDropped())
        .anyMatch(table -> Column.findIndexInAnyCase(table.columns(), USUAL_FILTER_COLUMN) >= 0)) {
      columns.add(USUAL_FILTER_COLUMN);
    }
    for (DeclaredView declared : views) {
      if (hasOwnRowsGrant(declared)) {
        View view = declared.compileView();
        columns.add(
            Ascii.toLowerCase(view.storedDimensions().get(view.shardDimensionIndex()).name()));
      }
    }
    return columns;
  }

  boolean hasOwnRowsGrant(DeclaredView view) {
    ViewGrant grant = grants.get(view.id());
    return grant != null && grant.grant() == Grant.OWN_ROWS;
  }

  /** Applies the rule of a new GRANT, for which all tables count. */
  boolean isStillIsolatedBy(DeclaredView view, String dimensionName) {
    return view.findPlan() == null || isIsolated(view, dimensionName, tables, Set.of());
  }

  /**
   * Returns the defect of a view that some tokens could read by their filter, and no longer can.
   */
  @Nullable ViewDefect findLoss(DeclaredView view) {
    List<String> exposed = listExposedDimensions(view);
    List<String> reported =
        exposed.isEmpty()
            ? exposed
            : listSellerDimensions(view).stream().filter(exposed::contains).toList();
    boolean isClosed = reported.isEmpty() && isClosedByRebuild(view);
    if (exposed.isEmpty() && !isClosed) {
      return null;
    }
    String message =
        isClosed
            ? "view %1$s is granted, but release 0.4 rebuilt it while another table had the sellers' dimension and the key of its reference table; drop that table or rename its column, and apply REFRESH MATERIALIZED VIEW %1$s"
                .formatted(view)
            : "view %s no longer keeps the values of %s apart, because a table that it reads has got a column that ties its rows to sellers; REVOKE the grant, and join that table on the sellers' dimension"
                .formatted(view, String.join(" and ", exposed));
    return new ViewDefect(
        view.id(),
        ViewDefect.Kind.LOST_ISOLATION,
        message,
        false,
        exposed.stream().map(view.compileView()::findDimensionIndex).toList(),
        isClosed || !reported.isEmpty());
  }

  /** The plan of such a view already refuses the tokens. */
  private boolean isClosedByRebuild(DeclaredView declared) {
    if (declared.id() == declared.definitionId()
        || declared.findPlan() == null
        || !hasOwnRowsGrant(declared)) {
      return false;
    }
    View view = declared.compileView();
    Stream<String> names =
        listSellerDimensions(declared).isEmpty()
            ? view.dimensions().stream().map(Column::name)
            : streamExplicitNames(declared);
    return findDimensions(view, names).stream()
        .anyMatch(name -> !view.isIsolatedBy(name) && isIsolatedByOwnTables(declared, name));
  }

  /** Returns the dimensions whose isolation a change of the view's own tables has ended. */
  List<String> listExposedDimensions(DeclaredView view) {
    ViewPlan plan = view.findPlan();
    if (plan == null || !hasNewOwnerColumn(view, plan.output().isolatingDimensions())) {
      return List.of();
    }
    return view.compileView().dimensions().stream()
        .map(Column::name)
        .filter(plan.output().isolatingDimensions()::contains)
        .filter(name -> !isIsolatedByOwnTables(view, name))
        .toList();
  }

  /** Another table counts only if one of the view's has got its key since the declaration. */
  private boolean isIsolatedByOwnTables(DeclaredView view, String dimensionName) {
    List<Table> declaredTables = view.bindDeclaration().relation().streamTables().toList();
    // The former names count too, since a RENAME does not change whose rows a table has.
    List<Table> ownTables =
        declaredTables.stream().flatMap(table -> Stream.of(table, tables.get(table.id()))).toList();
    Set<Integer> newChildIds =
        declaredTables.stream()
            .filter(
                table ->
                    SellerTables.hasNewParent(table, tables.get(table.id()), tables, dimensionName))
            .map(Table::id)
            .collect(Collectors.toSet());
    return isIsolated(view, dimensionName, ownTables, newChildIds);
  }

  /** It binds nothing, and may also count a table that the view does not read. */
  private boolean hasNewOwnerColumn(DeclaredView view, List<String> dimensionNames) {
    Set<String> newNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    addNewColumnNames(view, newNames, new HashSet<>());
    return !newNames.isEmpty()
        && Stream.concat(dimensionNames.stream(), SellerTables.streamKeyNames(tables))
            .anyMatch(newNames::contains);
  }

  private void addNewColumnNames(DeclaredView view, Set<String> names, Set<Integer> visitedIds) {
    if (!visitedIds.add(view.id())) {
      return;
    }
    for (Table declared : view.source().inputs().namedTables()) {
      List<Column> columns = tables.get(declared.id()).columns();
      for (int i = 0; i < columns.size(); i++) {
        String name = columns.get(i).name();
        if (i >= declared.columns().size() || !name.equals(declared.columns().get(i).name())) {
          names.add(name);
        }
      }
    }
    view.source().inputs().views().forEach(input -> addNewColumnNames(input, names, visitedIds));
  }

  private static boolean isIsolated(
      DeclaredView view,
      String dimensionName,
      List<Table> tables,
      Set<Integer> otherSellerTableIds) {
    Relation relation = view.bindDeclaration().relation();
    int index = Iterables.indexOf(relation.fields(), field -> field.name().equals(dimensionName));
    return index >= 0
        && SellerIsolation.isIsolating(
            relation, dimensionName, new Slot(index), tables, otherSellerTableIds);
  }
}
