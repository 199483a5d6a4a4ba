package io.snaproll.sql.engine;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.View;
import io.snaproll.sql.engine.Quantity.Unit;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement that aggregates or adds amounts of different units. It follows each amount
 * through joins, subqueries and unions. Amounts may meet if their unit is a grouping key or is
 * filtered to one value, or in an expression that depends on the unit, such as a CASE or a joined
 * rate. Counts have no unit. One thread uses it.
 */
public final class UnitChecker {
  private static final int NUMERIC_OID = 1_700;
  private static final Set<Integer> FLOAT_OIDS = Set.of(700, 701);
  private static final Set<Integer> NUMBER_OIDS = Set.of(20, 21, 23, 700, 701, 790, NUMERIC_OID);
  private static final int BOOLEAN_OID = 16;
  private static final int COUNT_OID = 2_147;
  private static final Set<Integer> EQUALITY_OIDS =
      Set.of(15, 91, 94, 96, 98, 410, 416, 532, 533, 1_093, 1_320, 1_752, 1_862, 1_868, 2_060);
  private static final int IMPLICIT_CAST_FORMAT = 2;
  private static final int SCALAR_SUBLINK_TYPE = 4;
  private static final Map<Integer, String> NULLABLE_SIDES_BY_JOIN_TYPE =
      Map.of(1, "rarg", 3, "larg");

  private final EngineCatalog catalog;
  private final Set<View> singleUnitViews;
  private final WorkLimits limits;
  private final boolean namesFloatType;

  private UnitChecker(
      QueryTree statement, EngineCatalog catalog, Set<View> singleUnitViews, WorkLimits limits) {
    this.catalog = catalog;
    this.singleUnitViews = singleUnitViews;
    this.limits = limits;
    namesFloatType =
        statement.findAll("PARAM").stream()
                .anyMatch(node -> FLOAT_OIDS.contains(node.getInt("paramtype")))
            || statement.findAll("FUNCEXPR").stream()
                .anyMatch(
                    node ->
                        node.getInt("funcformat") == 1
                            && FLOAT_OIDS.contains(node.getInt("funcresulttype")));
  }

  /** The rows that are read of each of {@code singleUnitViews} have at most one unit. */
  public static void check(
      QueryTree statement, EngineCatalog catalog, Set<View> singleUnitViews, WorkLimits limits) {
    new UnitChecker(statement, catalog, singleUnitViews, limits).checkQuery(statement, null);
  }

  /** Returns the query's columns. */
  private List<Quantity> checkQuery(QueryTree query, @Nullable UnitScope parent) {
    UnitScope scope = new UnitScope(query, parent);
    for (QueryTree table : query.getList("cteList")) {
      scope.commonTables.put(table.get("ctename").tag(), checkQuery(table.get("ctequery"), scope));
    }
    query.getList("rtable").forEach(relation -> scope.addRelation(listColumns(relation, scope)));
    if (query.has("setOperations")) {
      return mergeBranches(scope.relations);
    }
    addJoinConditions(query.get("jointree"), scope);
    evaluate(query.get("havingQual"), scope);
    return evaluateAll(query.getList("targetList"), scope);
  }

  private List<Quantity> listColumns(QueryTree relation, UnitScope scope) {
    List<Quantity> columns =
        new ArrayList<>(
            Collections.nCopies(relation.get("eref").getList("colnames").size(), Quantity.NONE));
    View view = catalog.findView(relation);
    if (relation.has("subquery")) {
      return checkQuery(relation.get("subquery"), scope).subList(0, columns.size());
    } else if (relation.has("ctename")) {
      List<Quantity> known =
          scope
              .getAncestor(relation.getInt("ctelevelsup"))
              .commonTables
              .getOrDefault(relation.get("ctename").tag(), columns);
      Collections.copy(columns, known);
    } else if (view != null && view.unitDimensionIndex() >= 0) {
      Unit unit =
          singleUnitViews.contains(view)
              ? Unit.CONVERTED
              : Unit.createVariable(view.dimensions().get(view.unitDimensionIndex()).name());
      columns.set(view.unitDimensionIndex(), Quantity.ofUnit(unit));
      for (int i = 0; i < view.measures().size(); i++) {
        if (!view.formula().aggregates().get(i).countsRows()) {
          columns.set(view.dimensions().size() + i, Quantity.ofAmount(unit));
        }
      }
    }
    return columns;
  }

  /** An amount of a union has the unit of a column that holds its unit in every branch. */
  private static List<Quantity> mergeBranches(List<List<Quantity>> branches) {
    int columnCount = branches.getFirst().size();
    List<Quantity> merged = new ArrayList<>(Collections.nCopies(columnCount, Quantity.NONE));
    for (int i = 0; i < columnCount; i++) {
      int column = i;
      Set<Unit> units =
          Quantity.combine(Lists.transform(branches, branch -> branch.get(column))).amounts();
      if (units.isEmpty()) {
        continue;
      }
      Unit unit =
          units.stream()
              .filter(other -> !other.isConstant())
              .findAny()
              .map(other -> Unit.createVariable(other.columnName()))
              .orElse(Unit.CONVERTED);
      for (int j = 0; j < columnCount; j++) {
        int candidate = j;
        if (branches.stream()
                .allMatch(
                    branch ->
                        branch.get(column).amounts().stream()
                            .allMatch(
                                amount ->
                                    amount.isConstant()
                                        || amount.equals(branch.get(candidate).value())))
            && !unit.isConstant()) {
          unit = requireNonNullElse(merged.get(candidate).value(), unit);
          merged.set(candidate, Quantity.ofUnit(unit));
        }
      }
      merged.set(column, Quantity.ofAmount(unit));
    }
    return merged;
  }

  /** The condition of an outer join says nothing about the rows of its preserved side. */
  private void addJoinConditions(QueryTree join, UnitScope scope) {
    List<QueryTree> inputs =
        join.is("JOINEXPR")
            ? List.of(join.get("larg"), join.get("rarg"))
            : join.getList("fromlist");
    inputs.forEach(input -> addJoinConditions(input, scope));
    String side = NULLABLE_SIDES_BY_JOIN_TYPE.get(join.getInt("jointype"));
    addCondition(
        join.get("quals"),
        scope,
        number ->
            side == null
                || join.get(side).findAll("RANGETBLREF").stream()
                    .anyMatch(input -> input.getInt("rtindex") == number));
    evaluate(join.get("quals"), scope);
  }

  private void addCondition(QueryTree condition, UnitScope scope, IntPredicate acceptsRelation) {
    if (condition.is("BOOLEXPR") && condition.get("boolop").is("and")) {
      condition.getList("args").forEach(part -> addCondition(part, scope, acceptsRelation));
    } else if (condition.is("OPEXPR") && EQUALITY_OIDS.contains(condition.getInt("opno"))) {
      List<QueryTree> sides = condition.getList("args");
      addEquality(sides.getLast(), sides.getFirst(), scope, acceptsRelation);
      addEquality(sides.getFirst(), sides.getLast(), scope, acceptsRelation);
    }
  }

  private void addEquality(
      QueryTree left, QueryTree right, UnitScope scope, IntPredicate acceptsRelation) {
    Unit unit = left.findAll("QUERY").isEmpty() ? evaluate(left, scope).value() : null;
    if (unit == null || unit.isConstant()) {
      return;
    }
    List<QueryTree> columns = right.findAll("VAR");
    Unit other =
        columns.isEmpty() || right.is("SUBLINK") ? Unit.CONVERTED : evaluate(right, scope).value();
    if (other != null) {
      scope.tryReplace(unit, other, acceptsRelation);
    } else if (columns.size() == 1
        && right.findAll("QUERY").isEmpty()
        && columns.getFirst().getInt("varlevelsup") == 0) {
      // A relation that is joined on the unit, such as one of rates, depends on it.
      scope
          .relations
          .get(columns.getFirst().getInt("varno") - 1)
          .replaceAll(column -> Quantity.combine(List.of(column, Quantity.ofUnit(unit))));
      if (right.is("VAR")) {
        scope
            .relations
            .get(right.getInt("varno") - 1)
            .set(right.getInt("varattno") - 1, Quantity.ofUnit(unit));
      }
    }
  }

  private List<Quantity> evaluateAll(List<QueryTree> nodes, UnitScope scope) {
    List<Quantity> quantities = new ArrayList<>();
    for (QueryTree node : nodes) {
      quantities.add(node.children().isEmpty() ? Quantity.NONE : evaluate(node, scope));
    }
    return quantities;
  }

  private Quantity evaluate(QueryTree node, UnitScope scope) {
    limits.checkActivePeriodically();
    return switch (node.tag()) {
      case "VAR" ->
          evaluateColumn(node, scope.getAncestor(node.getInt("varlevelsup")))
              .mapUnits(scope::resolve);
      case "TARGETENTRY" -> evaluate(node.get("expr"), scope);
      case "RELABELTYPE" -> evaluate(node.get("arg"), scope);
      case "SUBLINK" -> {
        evaluate(node.get("testexpr"), scope);
        List<Quantity> columns = checkQuery(node.get("subselect"), scope);
        yield node.getInt("subLinkType") == SCALAR_SUBLINK_TYPE
            ? columns.getFirst()
            : Quantity.NONE;
      }
      case "AGGREF" -> evaluateAggregate(node, "aggfnoid", "aggtype", scope);
      case "WINDOWFUNC" -> evaluateAggregate(node, "winfnoid", "wintype", scope);
      case "BOOLEXPR", "NULLTEST", "SCALARARRAYOPEXPR" ->
          Quantity.combine(evaluateAll(node.children(), scope)).removeAmounts();
      case "OPEXPR", "FUNCEXPR", "COALESCEEXPR" ->
          evaluateCall(node, evaluateAll(node.getList("args"), scope));
      default -> convertAmounts(Quantity.combine(evaluateAll(node.children(), scope)));
    };
  }

  private Quantity evaluateColumn(QueryTree column, UnitScope scope) {
    int relationIndex = column.getInt("varno") - 1;
    int index = column.getInt("varattno") - 1;
    QueryTree relation = scope.query.getList("rtable").get(relationIndex);
    List<QueryTree> aliases =
        relation.getList(relation.has("groupexprs") ? "groupexprs" : "joinaliasvars");
    if (index < 0) {
      return Quantity.NONE;
    }
    return aliases.isEmpty()
        ? scope.relations.get(relationIndex).get(index).mapUnits(scope::resolve)
        : evaluate(aliases.get(index), scope);
  }

  private Quantity evaluateCall(QueryTree call, List<Quantity> operands) {
    Quantity result = convertAmounts(Quantity.combine(operands));
    if (call.getInt("opresulttype") == BOOLEAN_OID) {
      return result.removeAmounts();
    }
    if (ViewUsage.NUMERIC_ADDITION_OIDS.contains(call.getInt("opfuncid"))
        && operands.stream().noneMatch(operand -> operand.amounts().isEmpty())
        && Collections.disjoint(operands.getFirst().amounts(), operands.getLast().amounts())) {
      refuseAny(result.amounts().stream().filter(unit -> !unit.isConstant()), "add", "join on");
    }
    if (!namesFloatType
        && !result.amounts().isEmpty()
        && call.getInt("funcformat") == IMPLICIT_CAST_FORMAT
        && FLOAT_OIDS.contains(call.getInt("funcresulttype"))) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "the query would convert an amount to floating point; cast it to float8 to accept that");
    }
    return call.is("COALESCEEXPR") && operands.getFirst().value() != null
        ? operands.getFirst()
        : result;
  }

  private static Quantity convertAmounts(Quantity quantity) {
    return new Quantity(
        quantity.amounts().stream()
            .map(unit -> quantity.mentions().contains(unit) ? Unit.CONVERTED : unit)
            .collect(toSet()),
        quantity.mentions(),
        null);
  }

  private Quantity evaluateAggregate(
      QueryTree call, String functionField, String typeField, UnitScope scope) {
    Quantity operands = convertAmounts(Quantity.combine(evaluateAll(call.children(), scope)));
    if (call.getInt(functionField) == COUNT_OID || !NUMBER_OIDS.contains(call.getInt(typeField))) {
      return Quantity.NONE;
    }
    Set<Unit> variables = new HashSet<>(Sets.filter(operands.amounts(), scope::isVariable));
    Set<Integer> keyNumbers = variables.isEmpty() ? Set.of() : listKeyNumbers(call, scope.query);
    for (QueryTree output : scope.query.getList("targetList")) {
      if (keyNumbers.contains(output.getInt("ressortgroupref"))) {
        variables.remove(evaluate(output, scope).value());
      }
    }
    refuseAny(variables.stream(), "aggregate", call.is("AGGREF") ? "group by" : "partition by");
    return new Quantity(operands.amounts(), Set.of(), null);
  }

  /** Returns the outputs that have one value among the rows of any one result of {@code call}. */
  private static Set<Integer> listKeyNumbers(QueryTree call, QueryTree query) {
    if (call.is("AGGREF") && query.has("groupingSets")) {
      return query.getList("groupingSets").stream()
          .flatMap(set -> listCommonKeys(set).stream())
          .collect(toSet());
    }
    List<QueryTree> keys =
        call.is("AGGREF")
            ? query.getList("groupClause")
            : query
                .getList("windowClause")
                .get(call.getInt("winref") - 1)
                .getList("partitionClause");
    return keys.stream().map(key -> key.getInt("tleSortGroupRef")).collect(toSet());
  }

  /** Kind 1 is a list of keys and kind 4 GROUPING SETS; ROLLUP and CUBE include the empty set. */
  private static Set<Integer> listCommonKeys(QueryTree set) {
    Stream<QueryTree> content = set.getList("content").stream();
    return switch (set.getInt("kind")) {
      case 1 -> content.skip(1).map(key -> Integer.parseInt(key.tag())).collect(toSet());
      case 4 ->
          content
              .map(UnitChecker::listCommonKeys)
              .reduce((left, right) -> Set.copyOf(Sets.intersection(left, right)))
              .orElse(Set.of());
      default -> Set.of();
    };
  }

  private static void refuseAny(Stream<Unit> mixedUnits, String operation, String remedy) {
    Optional<Unit> unit = mixedUnits.findAny();
    if (unit.isPresent()) {
      throw SqlState.GROUPING_ERROR.createError(
          "the query would %1$s values of different units; %2$s %3$s, filter %3$s to one value, or convert them by an expression that names %3$s"
              .formatted(operation, remedy, unit.get().columnName()));
    }
  }
}
