package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.snaproll.schema.GrantCompiler.ViewGrant;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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

  /** Returns the dimension by which the sellers' tokens most likely filter a view. */
  String chooseFilterColumn(DeclaredView declared) {
    View view = declared.compileView();
    ViewGrant grant = grants.get(declared.id());
    String statedColumn = grant == null ? null : grant.filterColumn();
    String shardColumn = view.storedDimensions().get(view.shardDimensionIndex()).name();
    Stream<String> candidates =
        statedColumn != null
            ? Stream.of(statedColumn)
            : Stream.concat(
                Stream.of(USUAL_FILTER_COLUMN, shardColumn),
                Stream.of(this).flatMap(self -> self.listKnownFilterColumns().stream()));
    return candidates
        .flatMap(
            name -> view.dimensions().stream().map(Column::name).filter(name::equalsIgnoreCase))
        .filter(view::isIsolatedBy)
        .findFirst()
        .orElse(shardColumn);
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
    return view.findPlan() == null || isIsolated(view, dimensionName, tables);
  }

  /** Returns why sellers cannot read their own rows of the view although they could, or null. */
  @Nullable String describeLoss(DeclaredView view) {
    String column = findExposedColumn(view);
    if (column != null) {
      return "view %s no longer keeps the values of %s apart, because a table that it reads has got a column that ties its rows to sellers; REVOKE the grant, and join that table on the sellers' dimension"
          .formatted(view, column);
    }
    boolean isRefreshed = view.id() != view.definitionId();
    return isRefreshed
            && view.findPlan() != null
            && hasOwnRowsGrant(view)
            && !view.compileView().isIsolatedBy(chooseFilterColumn(view))
        ? "view %1$s is granted, but release 0.4 rebuilt it while another table had the sellers' dimension and the key of its reference table; drop that table or rename its column, and apply REFRESH MATERIALIZED VIEW %1$s"
            .formatted(view)
        : null;
  }

  /** Returns the view's filter column if a change of the view's own tables ended its isolation. */
  @Nullable String findExposedColumn(DeclaredView view) {
    ViewPlan plan = view.findPlan();
    if (plan == null || !hasNewOwnerColumn(view, plan.output().isolatingDimensions())) {
      return null;
    }
    String column = chooseFilterColumn(view);
    if (!plan.output().isolatingDimensions().contains(column)) {
      return null;
    }
    List<Table> declaredTables = view.bindDeclaration().relation().streamTables().toList();
    // The former names count too, since a RENAME does not change whose rows a table has.
    List<Table> ownTables =
        declaredTables.stream().flatMap(table -> Stream.of(table, tables.get(table.id()))).toList();
    List<Table> unalteredTables = new ArrayList<>(tables);
    declaredTables.forEach(table -> unalteredTables.set(table.id(), table));
    boolean isExposed =
        !isIsolated(view, column, ownTables)
            || (!isIsolated(view, column, tables) && isIsolated(view, column, unalteredTables));
    return isExposed ? column : null;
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

  private static boolean isIsolated(DeclaredView view, String dimensionName, List<Table> tables) {
    Relation relation = view.bindDeclaration().relation();
    int index = Iterables.indexOf(relation.fields(), field -> field.name().equals(dimensionName));
    return index >= 0
        && SellerIsolation.isIsolating(relation, dimensionName, new Slot(index), tables);
  }
}
