package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the {@link SellerIsolation} of views to their grants and to the present tables. Only a
 * grant shares a table among sellers. Column names can merely close a dimension of a grant: when a
 * table of the view has a column that ties its rows to sellers. The methods need a {@link
 * CompilerThread}.
 */
final class GrantedIsolation {
  static final String USUAL_FILTER_COLUMN = "seller_id";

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

  /** Returns those of {@link #listSellerDimensions} that the view's grant has not closed. */
  List<String> listOpenSellerDimensions(DeclaredView view) {
    Set<String> closed = grants.getOrDefault(view.id(), ViewGrant.NONE).closedDimensions();
    return listSellerDimensions(view).stream().filter(name -> !closed.contains(name)).toList();
  }

  /** Returns the dimensions that the present tables close in a new GRANT, for which all count. */
  List<String> listTiedDimensions(DeclaredView view) {
    return Stream.concat(
            listPlannedDimensions(view).stream()
                .filter(name -> findReferenceTableIds(view, name, tables, Set.of()) == null),
            listExposedDimensions(view).stream())
        .toList();
  }

  /**
   * Returns {@code grant} without the dimensions that need a table that it does not share. Tables
   * of exchange rates need no sharing. With {@code sharesAllTables} it shares all reference data.
   */
  ViewGrant applySharing(DeclaredView view, ViewGrant grant, boolean sharesAllTables) {
    ViewGrant result = grant;
    for (String name : listPlannedDimensions(view)) {
      if (!grant.closedDimensions().contains(name)) {
        Set<Integer> ids = findReferenceTableIds(view, name, List.of(), Set.of());
        if (ids == null) {
          result = result.closeDimensions(List.of(name));
        } else {
          Set<Integer> requiredIds =
              grant
                  .requiredTableIds()
                  .getOrDefault(
                      name, Sets.filter(ids, id -> !hasOnlyExchangeRates(tables.get(id))));
          result = result.requireTables(name, requiredIds);
          result = sharesAllTables ? result.shareTables(requiredIds) : result;
        }
      }
    }
    return result.limitSharing(result.sharedTableIds());
  }

  /** Returns the tables that {@code grant} must also share to open the dimension. */
  List<Table> listUnsharedTables(DeclaredView view, String dimensionName, ViewGrant grant) {
    Set<Integer> ids =
        view.findPlan() == null
            ? null
            : findReferenceTableIds(view, dimensionName, List.of(), Set.of());
    return Objects.requireNonNullElse(ids, Set.<Integer>of()).stream()
        .filter(id -> !grant.sharedTableIds().contains(id))
        .sorted()
        .map(tables::get)
        .filter(table -> !hasOnlyExchangeRates(table))
        .toList();
  }

  /** One value for each time and currency leaves no column that could name a row's owner. */
  private static boolean hasOnlyExchangeRates(Table table) {
    List<Column> key = Lists.transform(table.keyColumnIndexes(), table.columns()::get);
    Predicate<Column> isCurrency = column -> Ascii.toLowerCase(column.name()).contains("currency");
    return key.stream().anyMatch(isCurrency)
        && key.stream().allMatch(isCurrency.or(column -> column.type().isTemporal()))
        && table.listVisibleColumnIndexes().stream()
                .filter(i -> i != table.versionColumnIndex())
                .filter(i -> !table.keyColumnIndexes().contains(i))
                .count()
            <= 1;
  }

  private static List<String> listPlannedDimensions(DeclaredView view) {
    ViewPlan plan = view.findPlan();
    return plan == null ? List.of() : plan.output().isolatingDimensions();
  }

  /** Returns the defect of a view whose grant refuses the tokens that it is meant for. */
  @Nullable ViewDefect findLoss(DeclaredView view) {
    if (!hasOwnRowsGrant(view)) {
      return null;
    }
    Set<String> closed = grants.getOrDefault(view.id(), ViewGrant.NONE).closedDimensions();
    List<String> lost =
        closed.isEmpty()
            ? List.of()
            : listSellerDimensions(view).stream().filter(closed::contains).toList();
    String message;
    if (!lost.isEmpty()
        && (listOpenSellerDimensions(view).isEmpty()
            || !Collections.disjoint(lost, listExposedDimensions(view)))) {
      message =
          "view %s no longer keeps the values of %s apart, because a table that it reads has got a column that ties its rows to sellers; REVOKE the grant, and join that table on the sellers' dimension"
              .formatted(view, String.join(" and ", lost));
    } else if (isClosedByRebuild(view)) {
      message =
          "view %1$s is granted, but release 0.4 rebuilt it while another table had the sellers' dimension and the key of its reference table; drop that table or rename its column, and apply REFRESH MATERIALIZED VIEW %1$s"
              .formatted(view);
    } else {
      return null;
    }
    return new ViewDefect(view.id(), ViewDefect.Kind.LOST_ISOLATION, message, false);
  }

  /** The plan of such a view already refuses the tokens. */
  private boolean isClosedByRebuild(DeclaredView declared) {
    if (declared.id() == declared.definitionId() || declared.findPlan() == null) {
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
    List<String> names = listPlannedDimensions(view);
    return names.isEmpty() || !hasNewOwnerColumn(view, names)
        ? List.of()
        : names.stream().filter(name -> !isIsolatedByOwnTables(view, name)).toList();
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
    return findReferenceTableIds(view, dimensionName, ownTables, newChildIds) != null;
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

  private static @Nullable Set<Integer> findReferenceTableIds(
      DeclaredView view,
      String dimensionName,
      List<Table> tables,
      Set<Integer> otherSellerTableIds) {
    Relation relation = view.bindDeclaration().relation();
    int index = Iterables.indexOf(relation.fields(), field -> field.name().equals(dimensionName));
    return index < 0
        ? null
        : SellerIsolation.findReferenceTableIds(
            relation, dimensionName, new Slot(index), tables, otherSellerTableIds);
  }
}
