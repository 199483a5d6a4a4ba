package io.snaproll.sql.engine;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ColumnUnit;
import io.snaproll.schema.View;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement that adds or aggregates amounts, unless it proves that they have one unit.
 * One thread uses it.
 *
 * <p>The invariant: wherever an expression holds an amount, that amount's unit equals each {@link
 * Amount#units unit} that the check gives the expression. It holds by induction over expressions.
 *
 * <ul>
 *   <li>A view's amount has its {@link ColumnUnit}, and {@code convert_unit} the one that it
 *       declares. No other rule introduces a unit.
 *   <li>A sum, a CASE, a COALESCE and a set operation keep only the units that all their amounts
 *       have, and a sum with none left is refused. Two units are the same only where a condition on
 *       the row makes them so; see {@link UnitEqualities}.
 *   <li>An aggregate or a window keeps only the units that are the same in all of its input rows:
 *       constants, keys, and those of an enclosing query. With none left it is refused.
 *   <li>A product keeps the units if its factor consists of literals and counts, or if {@code
 *       scale_amount} declares so. Any other product or nonlinear function is marked, and shares no
 *       unit with any amount. It can still be aggregated within its original unit.
 *   <li>Only a count, a sign, a condition and a ratio have no unit although an operand has one. A
 *       ratio needs two {@link Quantity#isProportional proportional} operands of one unit. That is
 *       a second invariant: it holds for measures, 0 and NULL, and only listed operations keep it.
 *   <li>Any other operation needs operands of one unit; see {@link UnitOperations}.
 * </ul>
 *
 * <p>So every addition that is accepted has operands of one unit. No rule reads a factor's value or
 * what it depends on, so no spelling of a factor can pass for a conversion. The check trusts the
 * two declarations, and that a literal factor is no rate. It follows values, not the conditions and
 * row counts that amounts decide.
 */
public final class UnitChecker {
  /** The types jsonpath and xml. A path can add the elements of a document. */
  private static final Set<Integer> PATH_OIDS = Set.of(4_072, 142);

  private static final int SCALAR_SUBLINK_TYPE = 4;
  private static final int ARRAY_SUBLINK_TYPE = 6;

  private final EngineCatalog catalog;
  private final UnitEqualities equalities;
  private final UnitLabels labels;
  private final WorkLimits limits;
  private final UnitOperations operations;

  private final ScanConditions scans;
  private final Function<ColumnCondition, @Nullable String> singleValueFinder;
  private boolean appliesRestrictions;

  private UnitChecker(
      QueryTree statement,
      EngineCatalog catalog,
      ScanConditions scans,
      Function<ColumnCondition, @Nullable String> singleValueFinder,
      WorkLimits limits) {
    this.catalog = catalog;
    this.scans = scans;
    this.singleValueFinder = singleValueFinder;
    this.limits = limits;
    equalities =
        new UnitEqualities(catalog, scans.conditions, this::findSingleValue, this::evaluate);
    equalities.hasNullableUnit =
        statement.findAll("RANGETBLENTRY").stream()
            .map(catalog::findView)
            .anyMatch(
                view ->
                    view != null
                        && getUnitIndex(view) >= 0
                        && view.dimensions().get(getUnitIndex(view)).nullable());
    labels = new UnitLabels(catalog, scans.conditions.scopes);
    boolean namesFloatType =
        statement.findAll("PARAM").stream()
                .anyMatch(node -> UnitOperations.FLOAT_OIDS.contains(node.getInt("paramtype")))
            || statement.findAll("FUNCEXPR").stream()
                .anyMatch(
                    node ->
                        node.getInt("funcformat") == 1
                            && UnitOperations.FLOAT_OIDS.contains(node.getInt("funcresulttype")));
    operations = new UnitOperations(namesFloatType);
  }

  /** {@code singleValueFinder} returns null unless a condition admits at most one value. */
  public static void check(
      QueryTree statement,
      EngineCatalog catalog,
      ScanConditions scans,
      Function<ColumnCondition, @Nullable String> singleValueFinder,
      WorkLimits limits) {
    UnitChecker checker = new UnitChecker(statement, catalog, scans, singleValueFinder, limits);
    // Either pass is a proof. A unit that is constant from the start hides an outer join on it.
    try {
      checker.checkQuery(statement, null);
    } catch (SqlException e) {
      if (e.state() != SqlState.GROUPING_ERROR) {
        throw e;
      }
      checker.appliesRestrictions = true;
      checker.equalities.mergesConstants = true;
      checker.checkQuery(statement, null);
    }
  }

  private @Nullable String findSingleValue(QueryTree node) {
    ColumnCondition condition = scans.conditions.findCondition(node);
    return condition == null ? null : singleValueFinder.apply(condition);
  }

  /** Returns the unit of a view's rows on which the result depends, or null for no rows. */
  private @Nullable Unit findUnit(View view, UnitScope scope) {
    String name = view.dimensions().get(getUnitIndex(view)).name();
    if (!appliesRestrictions) {
      return Unit.createVariable(name);
    }
    var relation = new QueryScopes.Relation(scope.query, scope.relations.size() + 1);
    Set<Optional<String>> values = new HashSet<>();
    for (List<ColumnCondition> conditions :
        scans
            .getRestriction(
                new QueryScopes.Source(
                    relation, view.getDeclaredColumns().getPosition(getUnitIndex(view))))
            .alternatives()) {
      values.add(conditions.stream().map(singleValueFinder).filter(Objects::nonNull).findFirst());
    }
    if (values.size() != 1) {
      return values.isEmpty() ? null : Unit.createVariable(name);
    }
    return values
        .iterator()
        .next()
        .map(value -> Unit.createConstant(name, value))
        .orElseGet(() -> Unit.createVariable(name));
  }

  /** Returns the query's columns. */
  private List<Quantity> checkQuery(QueryTree query, @Nullable UnitScope parent) {
    limits.checkActivePeriodically();
    UnitScope scope = new UnitScope(query, parent);
    query.getList("cteList").forEach(table -> addCommonTable(table, scope));
    query.getList("rtable").forEach(relation -> scope.addRelation(listColumns(relation, scope)));
    for (String clause : List.of("limitCount", "limitOffset", "windowClause")) {
      evaluate(query.get(clause), scope);
    }
    if (query.has("setOperations")) {
      return UnitUnion.merge(scope.relations, scope);
    }
    List<QueryTree> joins = new ArrayList<>(query.get("jointree").listJoins());
    joins.add(query.get("jointree"));
    joins.forEach(
        join ->
            equalities.addCondition(
                scans.conditions.listImpliedConjuncts(join.get("quals")), join, scope));
    joins.forEach(join -> evaluate(join.get("quals"), scope));
    evaluate(query.get("havingQual"), scope);
    return evaluateAll(query.getList("targetList"), scope);
  }

  /** Each pass over a recursive query carries amounts into at least one more column. */
  private void addCommonTable(QueryTree table, UnitScope scope) {
    String name = table.get("ctename").tag();
    List<List<Integer>> patterns = new ArrayList<>();
    do {
      List<Quantity> columns = checkQuery(table.get("ctequery"), scope);
      scope.commonTables.put(name, columns);
      List<Integer> pattern = describeUnits(columns);
      if (patterns.contains(pattern)) {
        return;
      }
      patterns.add(pattern);
    } while (table.get("cterecursive").is("true"));
  }

  /** Returns equal lists for columns that differ only in the identities of their variables. */
  private static List<Integer> describeUnits(List<Quantity> columns) {
    Map<Object, Integer> numbersByIdentity = new HashMap<>();
    List<Integer> pattern = new ArrayList<>();
    for (Quantity column : columns) {
      Amount amount = column.amount();
      Set<Unit> units = amount == null ? Set.of() : amount.units();
      pattern.add(amount == null ? -1 : -2 - units.size());
      pattern.add(amount != null && amount.hasUndeclaredFactor() ? 1 : 0);
      pattern.add(column.isProportional() ? 1 : 0);
      pattern.add(column.origin() == Quantity.Origin.DATA ? 1 : 0);
      Stream.concat(
              units.stream(),
              Stream.of(column.value(), column.key(), column.labeledUnit())
                  .filter(Objects::nonNull))
          .map(Unit::getRoot)
          .forEach(
              unit -> {
                numbersByIdentity.putIfAbsent(unit.identity(), numbersByIdentity.size());
                pattern.add(numbersByIdentity.get(unit.identity()));
                pattern.add(unit.kind().name().hashCode());
              });
    }
    return pattern;
  }

  private List<Quantity> listColumns(QueryTree relation, UnitScope scope) {
    List<Quantity> known = listKnownColumns(relation, scope);
    int columnCount = relation.get("eref").getList("colnames").size();
    List<Quantity> columns = new ArrayList<>(known.subList(0, Math.min(columnCount, known.size())));
    // SEARCH and CYCLE append columns that hold earlier rows.
    Quantity rest =
        relation.has("ctename") ? mixAmounts(Quantity.unite(known), scope) : Quantity.DATA;
    columns.addAll(Collections.nCopies(columnCount - columns.size(), rest));
    return columns;
  }

  private List<Quantity> listKnownColumns(QueryTree relation, UnitScope scope) {
    List<Quantity> columns = new ArrayList<>();
    View view = catalog.findView(relation);
    if (relation.has("subquery")) {
      return checkQuery(relation.get("subquery"), scope);
    } else if (relation.has("ctename")) {
      // The first pass over a recursive query knows nothing yet.
      return scope
          .getAncestor(relation.getInt("ctelevelsup"))
          .commonTables
          .getOrDefault(relation.get("ctename").tag(), List.of());
    } else if (relation.has("values_lists")) {
      return UnitUnion.merge(
          relation.getList("values_lists").stream()
              .map(row -> evaluateAll(row.children(), scope))
              .toList(),
          scope);
    } else if (relation.has("tablefunc")) {
      return Collections.nCopies(
          relation.get("eref").getList("colnames").size(),
          evaluate(relation.get("tablefunc"), scope));
    } else if (view != null) {
      return listViewColumns(view, scope);
    }
    for (QueryTree function : relation.getList("functions")) {
      columns.addAll(
          Collections.nCopies(
              function.getInt("funccolcount"),
              evaluate(function.get("funcexpr"), scope).withValue(null)));
    }
    return columns;
  }

  private List<Quantity> listViewColumns(View view, UnitScope scope) {
    List<Quantity> columns =
        new ArrayList<>(Collections.nCopies(view.dimensions().size(), Quantity.DATA));
    view.measures()
        .forEach(measure -> columns.add(measure.isCount() ? Quantity.COUNT : Quantity.DATA));
    Unit rowUnit = getUnitIndex(view) < 0 ? null : findUnit(view, scope);
    if (getUnitIndex(view) >= 0) {
      columns.set(
          getUnitIndex(view),
          Quantity.DATA.withValue(
              rowUnit == null ? Unit.createConstant("", new Object()) : rowUnit));
    }
    view.getDeclaredColumns()
        .unitsByColumn()
        .forEach(
            (index, unit) -> {
              Amount amount =
                  switch (unit) {
                    case ColumnUnit.Dimension _ -> rowUnit == null ? null : Amount.of(rowUnit);
                    case ColumnUnit.Constant(String name) ->
                        Amount.of(Unit.createConstant("", name));
                    case ColumnUnit.Unknown _ -> Amount.of(Unit.createVariable(""));
                  };
              // A dimension may as well be a quantity, by which a quotient is no ratio.
              boolean isMeasure = index >= view.dimensions().size();
              columns.set(index, Quantity.ofAmount(amount).withProportionality(isMeasure));
            });
    return view.getDeclaredColumns().selectOrder().stream().map(columns::get).toList();
  }

  private static int getUnitIndex(View view) {
    return view.getDeclaredColumns().unitDimensionIndex();
  }

  private List<Quantity> evaluateAll(List<QueryTree> nodes, UnitScope scope) {
    List<Quantity> quantities = new ArrayList<>();
    for (QueryTree node : nodes) {
      quantities.add(node.children().isEmpty() ? Quantity.LITERAL : evaluate(node, scope));
    }
    return quantities;
  }

  private Quantity evaluate(QueryTree node, UnitScope scope) {
    limits.checkActivePeriodically();
    return switch (node.tag()) {
      case "VAR" -> evaluateVariable(node, scope);
      case "CONST" ->
          Quantity.LITERAL
              .withValue(UnitEqualities.findLiteralUnit(node))
              .withProportionality(node.isZeroOrNull());
      case "TARGETENTRY" -> evaluate(node.get("expr"), scope);
      case "RELABELTYPE" -> evaluate(node.get("arg"), scope);
      case "SUBLINK" -> evaluateSubquery(node, scope).readAsColumn();
      case "AGGREF" ->
          evaluateAggregate(node, scope, scope.getAncestor(node.getInt("agglevelsup")));
      case "WINDOWFUNC" -> evaluateAggregate(node, scope, scope);
      case "BOOLEXPR",
          "BOOLEANTEST",
          "JSONISPREDICATE",
          "NULLTEST",
          "SCALARARRAYOPEXPR",
          "ROWCOMPAREEXPR" ->
          Quantity.unite(evaluateAll(node.children(), scope)).removeAmount();
      case "OPEXPR", "FUNCEXPR" ->
          ColumnCondition.convertsCharToText(node)
              ? evaluate(node.getList("args").getFirst(), scope)
              : evaluateCall(node, scope);
      case "JSONEXPR", "TABLEFUNC" ->
          UnitOperations.evaluatePath(uniteValues(node, evaluateAll(node.children(), scope)));
      case "CASEEXPR" -> evaluateCase(node, scope);
      case "NULLIFEXPR" -> {
        List<Quantity> operands = evaluateAll(node.getList("args"), scope);
        yield uniteValues(node, List.of(operands.getFirst(), operands.getLast().removeAmount()))
            .withProportionality(operands.getFirst().isProportional());
      }
      case "COALESCEEXPR" -> {
        List<Quantity> operands = evaluateAll(node.getList("args"), scope);
        yield equalities.assignCoalescedUnit(
            Quantity.choose(operands), node.getList("args"), operands);
      }
      case "MINMAXEXPR" -> Quantity.choose(evaluateAll(node.getList("args"), scope));
      default ->
          UnitOperations.evaluateOtherNode(
              node, uniteValues(node, evaluateAll(node.children(), scope)));
    };
  }

  private static Quantity uniteValues(QueryTree node, List<Quantity> operands) {
    Quantity united = Quantity.unite(operands);
    return node.getTypeOid() == QueryTree.BOOLEAN_OID ? united.removeAmount() : united;
  }

  private Quantity evaluateVariable(QueryTree column, UnitScope scope) {
    UnitScope owner = scope.getAncestor(column.getInt("varlevelsup"));
    Quantity quantity = evaluateColumn(column, owner).mapUnits(scope::resolve);
    Unit unit = quantity.value();
    // The condition that has fixed the unit may be within the nullable side of an outer join.
    return unit != null && unit.parent() == null && owner.isFixed(unit) && column.isNulledByQuery()
        ? quantity.withValue(unit.createNullableChild()).withKey(unit)
        : quantity;
  }

  private Quantity evaluateColumn(QueryTree column, UnitScope scope) {
    int relationIndex = column.getInt("varno") - 1;
    int index = column.getInt("varattno") - 1;
    QueryTree relation = scope.query.getList("rtable").get(relationIndex);
    boolean isGroupKey = relation.has("groupexprs");
    List<QueryTree> aliases = relation.getList(isGroupKey ? "groupexprs" : "joinaliasvars");
    List<Quantity> columns = scope.relations.get(relationIndex);
    if (index < 0) {
      return Quantity.unite(
          aliases.isEmpty()
              ? Lists.transform(columns, other -> other.mapUnits(scope::resolve))
              : evaluateAll(aliases, scope));
    }
    Quantity quantity =
        aliases.isEmpty() ? columns.get(index) : evaluate(aliases.get(index), scope);
    return isGroupKey && column.isNulledByQuery() ? quantity.withValue(null) : quantity;
  }

  private Quantity evaluateSubquery(QueryTree link, UnitScope scope) {
    evaluate(link.get("testexpr"), scope);
    List<Quantity> columns = checkQuery(link.get("subselect"), scope);
    return switch (link.getInt("subLinkType")) {
      // Without a row it is NULL, so it does not tell the unit of another amount.
      case SCALAR_SUBLINK_TYPE -> columns.getFirst().withValue(null);
      case ARRAY_SUBLINK_TYPE -> mixAmounts(columns.getFirst(), scope);
      default -> Quantity.DATA;
    };
  }

  /**
   * Returns the quantity of a value that holds those of all rows of a subquery of {@code scope}.
   */
  private static Quantity mixAmounts(Quantity rows, UnitScope scope) {
    return rows.mapAmount(
        amount -> amount.retainUnits(unit -> unit.isUniform() || scope.isDeclared(unit.getRoot())));
  }

  /** A result is evaluated without its test, which does not filter the input of a window in it. */
  private Quantity evaluateCase(QueryTree node, UnitScope scope) {
    List<Quantity> operands = new ArrayList<>();
    List<Quantity> results = new ArrayList<>();
    operands.add(evaluate(node.get("arg"), scope).removeAmount());
    for (CaseBranch branch : CaseBranch.listBranches(node)) {
      operands.add(evaluate(branch.test(), scope).removeAmount());
      results.add(
          evaluate(branch.result(), scope)
              .mapAmount(amount -> equalities.restrictToBranch(amount, branch, scope)));
    }
    operands.addAll(results);
    return uniteValues(node, operands)
        .withProportionality(results.stream().allMatch(Quantity::isProportional));
  }

  private Quantity evaluateCall(QueryTree call, UnitScope scope) {
    List<Quantity> operands = evaluateAll(call.getList("args"), scope);
    String name =
        call.is("OPEXPR")
            ? catalog.getOperatorName(call)
            : Objects.requireNonNullElse(catalog.findImmutableFunctionName(call), "");
    if (call.getList("args").stream()
        .anyMatch(operand -> PATH_OIDS.contains(operand.getTypeOid()))) {
      return UnitOperations.evaluatePath(uniteValues(call, operands));
    }
    if (name.equals("convert_unit")) {
      return convertUnit(call.getList("args").getLast(), operands.getLast())
          .withProportionality(operands.getFirst().isProportional());
    }
    if (UnitOperations.hasNonArithmeticType(call)) {
      return describeUnitUse(call, operands, scope);
    }
    if (name.equals("scale_amount")
        && operands.getFirst().amount() != null
        && isDimensionAmount(call.getList("args").getLast(), operands.getLast())) {
      return operands.getFirst().withProportionality(false);
    }
    if (((name.equals("*") || name.equals("/")) && isScaledConversion(call, operands, 0))
        || (name.equals("*") && isScaledConversion(call, operands, 1))) {
      // A constant of its own, so that a quotient by another conversion does not cancel it.
      return Quantity.ofAmount(
          Amount.of(Unit.createConstant("", new Object())).addUndeclaredFactor());
    }
    return operations.evaluateCall(call, name, operands);
  }

  /**
   * Returns whether the operand {@code conversionIndex} converts to a constant unit, and the other
   * is a dimension, which is then a quantity or a rate.
   */
  private boolean isScaledConversion(QueryTree call, List<Quantity> operands, int conversionIndex) {
    List<QueryTree> arguments = call.getList("args");
    QueryTree conversion = arguments.get(conversionIndex).removeCasts();
    Amount amount = operands.get(conversionIndex).amount();
    return conversion.is("FUNCEXPR")
        && "convert_unit".equals(catalog.findImmutableFunctionName(conversion))
        && amount != null
        && amount.isUniform()
        && isDimensionAmount(arguments.get(1 - conversionIndex), operands.get(1 - conversionIndex));
  }

  /** Returns whether {@code node} is an amount in a dimension of a view. */
  private boolean isDimensionAmount(QueryTree node, Quantity quantity) {
    QueryScopes.Source source = scans.conditions.scopes.findUngroupedSource(node.removeCasts());
    View view = source == null ? null : catalog.findView(source.relation().getEntry());
    return source != null
        && view != null
        && quantity.amount() != null
        && view.getDeclaredColumns().getColumn(source.index()) < view.dimensions().size();
  }

  private Quantity convertUnit(QueryTree target, Quantity quantity) {
    Unit unit =
        quantity.value() != null ? quantity.value() : equalities.findConstantUnit(target, "");
    if (unit == null) {
      throw SqlState.GROUPING_ERROR.createError(
          "the third argument of convert_unit must be a constant, such as 'USD', or a unit column");
    }
    return Quantity.ofAmount(Amount.of(unit));
  }

  /** A condition may test a unit, and a text may be a label that contains one. */
  private Quantity describeUnitUse(QueryTree call, List<Quantity> operands, UnitScope scope) {
    Quantity result = uniteValues(call, operands);
    if (call.getTypeOid() == QueryTree.BOOLEAN_OID) {
      ColumnCondition condition = scans.conditions.findCondition(call);
      return condition == null
          ? result
          : result.withTestedUnit(evaluate(condition.column(), scope).value());
    }
    if (EqualOperands.changesSpelling(call, catalog)) {
      return result.withKey(operands.getFirst().key());
    }
    QueryTree column = labels.findDeterminedColumn(call);
    return column == null ? result : result.withLabeledUnit(evaluate(column, scope).key());
  }

  /** {@code owner} is the level over whose rows {@code call} aggregates. */
  private Quantity evaluateAggregate(QueryTree call, UnitScope scope, UnitScope owner) {
    String name = catalog.getAggregateName(call);
    Quantity result =
        scope
            .evaluateInIsolation(() -> evaluateArguments(call, name, scope))
            .mapAmount(amount -> retainGroupUnits(amount, call, scope, owner));
    if (name.equals("count")) {
      return Quantity.COUNT;
    }
    UnitOperations.checkAggregate(call, name, result);
    return result.readAsColumn();
  }

  private void addFilter(QueryTree call, UnitScope scope) {
    equalities.addCondition(
        scans.conditions.listImpliedConjuncts(call.get("aggfilter")), call, scope);
  }

  private Quantity evaluateArguments(QueryTree call, String name, UnitScope scope) {
    addFilter(call, scope);
    evaluate(call.get("aggfilter"), scope);
    List<Quantity> arguments = new ArrayList<>();
    for (QueryTree argument : call.getList("args")) {
      Quantity quantity = evaluate(argument, scope);
      // The keys of an aggregate's ORDER BY are junk.
      if (!argument.get("resjunk").is("true")) {
        arguments.add(quantity);
      }
    }
    // The result of percentile_cont is linear in its fraction, which may be an amount.
    evaluateAll(call.getList("aggdirectargs"), scope).stream()
        .filter(argument -> argument.amount() != null)
        .forEach(arguments::add);
    return UnitOperations.combineArguments(call, name, arguments);
  }

  /** A key still tells the unit if the FILTER has replaced it by a constant. */
  private Amount retainGroupUnits(Amount amount, QueryTree call, UnitScope scope, UnitScope owner) {
    List<Unit> keys = listKeyUnits(call, owner);
    return scope.evaluateInIsolation(
        () -> {
          addFilter(call, scope);
          return amount.withUnits(
              Stream.concat(
                      // The FILTER may have given a unit a parent that it lacks in other rows.
                      amount.units().stream().filter(owner::isFixed).map(Unit::getRoot),
                      keys.stream()
                          .filter(key -> amount.hasUnit(scope.resolve(key)))
                          .map(key -> detachPartitionUnit(key, call, scope)))
                  .collect(toSet()));
        });
  }

  /**
   * The partition of the NULL unit also has the rows that an outer join has added. In those rows,
   * the window's amounts do not have the unit of the key's parent.
   */
  private Unit detachPartitionUnit(Unit key, QueryTree call, UnitScope scope) {
    return call.is("WINDOWFUNC") && equalities.hasNullableUnit && key.parent() != null
        ? scope.declareVariable(key.columnName(), 0)
        : key;
  }

  /** Returns the units that the keys of an aggregate or a window tell. */
  private List<Unit> listKeyUnits(QueryTree call, UnitScope owner) {
    Set<Integer> keyNumbers = listKeyNumbers(call, owner.query);
    return owner.query.getList("targetList").stream()
        .filter(output -> keyNumbers.contains(output.getInt("ressortgroupref")))
        .map(output -> evaluate(output, owner))
        .flatMap(key -> Stream.of(key.key(), key.labeledUnit()))
        .filter(Objects::nonNull)
        .toList();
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
}
