package io.snaproll.sql.engine;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import io.snaproll.runtime.WorkLimits;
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
 * Refuses a statement that aggregates or adds amounts, unless they are known to have one unit: it
 * is a grouping key, is joined or is filtered to one value, or an expression that depends on it has
 * converted them, such as a CASE with several factors or a joined rate. A node that it does not
 * know passes on all the amounts of its operands. Counts have no unit. One thread uses it.
 */
public final class UnitChecker {
  private static final Set<Integer> FLOAT_OIDS = Set.of(700, 701);

  /** The integers, floats, money, interval and numeric. */
  private static final Set<Integer> NUMBER_OIDS = Set.of(20, 21, 23, 700, 701, 790, 1_186, 1_700);

  private static final int COUNT_OID = 2_147;
  private static final Set<String> PRODUCT_OPERATORS = Set.of("*", "/");
  private static final int IMPLICIT_CAST_FORMAT = 2;
  private static final int SCALAR_SUBLINK_TYPE = 4;
  private static final int ARRAY_SUBLINK_TYPE = 6;
  private static final int PASS_COUNT = 4;

  private final EngineCatalog catalog;
  private final UnitEqualities equalities;
  private final WorkLimits limits;
  private final boolean namesFloatType;

  private final ScanConditions scans;
  private final Function<ColumnCondition, @Nullable String> singleValueFinder;
  private boolean appliesRestrictions;

  /** Whether an expression of the unit is taken for a tax or a fee, which converts nothing. */
  private boolean keepsRowUnits;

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
        new UnitEqualities(catalog, scans.conditions.scopes, this::findSingleValue, this::evaluate);
    namesFloatType =
        statement.findAll("PARAM").stream()
                .anyMatch(node -> FLOAT_OIDS.contains(node.getInt("paramtype")))
            || statement.findAll("FUNCEXPR").stream()
                .anyMatch(
                    node ->
                        node.getInt("funcformat") == 1
                            && FLOAT_OIDS.contains(node.getInt("funcresulttype")));
  }

  /** {@code singleValueFinder} returns null unless a condition admits at most one value. */
  public static void check(
      QueryTree statement,
      EngineCatalog catalog,
      ScanConditions scans,
      Function<ColumnCondition, @Nullable String> singleValueFinder,
      WorkLimits limits) {
    UnitChecker checker = new UnitChecker(statement, catalog, scans, singleValueFinder, limits);
    // Any pass is a proof. A unit that is constant from the start hides an outer join on it.
    for (int pass = 0; ; pass++) {
      checker.appliesRestrictions = pass % 2 == 1;
      checker.equalities.mergesConstants = checker.appliesRestrictions;
      checker.keepsRowUnits = pass >= 2;
      try {
        checker.checkQuery(statement, null);
        return;
      } catch (SqlException e) {
        if (e.state() != SqlState.GROUPING_ERROR || pass == PASS_COUNT - 1) {
          throw e;
        }
      }
    }
  }

  private @Nullable String findSingleValue(QueryTree node) {
    ColumnCondition condition = scans.conditions.findCondition(node);
    return condition == null ? null : singleValueFinder.apply(condition);
  }

  /** Returns the unit of a view's rows on which the result depends. No rows suit any one unit. */
  private Unit findUnit(View view, UnitScope scope) {
    String name = view.dimensions().get(view.unitDimensionIndex()).name();
    if (!appliesRestrictions) {
      return Unit.createVariable(name);
    }
    var relation = new QueryScopes.Relation(scope.query, scope.relations.size() + 1);
    Set<Optional<String>> values = new HashSet<>();
    for (List<ColumnCondition> conditions :
        scans
            .getRestriction(new QueryScopes.Source(relation, view.unitDimensionIndex()))
            .alternatives()) {
      values.add(conditions.stream().map(singleValueFinder).filter(Objects::nonNull).findFirst());
    }
    if (values.size() != 1) {
      return values.isEmpty() ? Unit.CONVERTED : Unit.createVariable(name);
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
      pattern.add(-1 - column.amounts().size());
      Stream.concat(
              column.amounts().stream(),
              Stream.of(column.value(), column.key()).filter(Objects::nonNull))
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
        relation.has("ctename") ? mixAmounts(Quantity.combine(known), scope) : Quantity.NONE;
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
    } else if (view != null && view.unitDimensionIndex() >= 0) {
      Unit unit = findUnit(view, scope);
      columns.addAll(Collections.nCopies(view.dimensions().size(), Quantity.NONE));
      columns.set(
          view.unitDimensionIndex(),
          unit.equals(Unit.CONVERTED)
              ? Quantity.ofUnit(Unit.createConstant("", new Object()))
              : Quantity.ofUnit(unit));
      for (int i = 0; i < view.measures().size(); i++) {
        columns.add(
            view.formula().aggregates().get(i).countsRows()
                ? Quantity.NONE
                : Quantity.ofAmount(unit));
      }
    }
    for (QueryTree function : relation.getList("functions")) {
      columns.addAll(
          Collections.nCopies(
              function.getInt("funccolcount"),
              evaluate(function.get("funcexpr"), scope).withValue(null)));
    }
    return columns;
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
      case "VAR" -> evaluateVariable(node, scope);
      case "CONST" -> Quantity.NONE.withValue(UnitEqualities.findLiteralUnit(node));
      case "TARGETENTRY" -> evaluate(node.get("expr"), scope);
      case "RELABELTYPE" -> evaluate(node.get("arg"), scope);
      case "SUBLINK" -> evaluateSubquery(node, scope);
      case "AGGREF" ->
          evaluateAggregate(node, scope, scope.getAncestor(node.getInt("agglevelsup")));
      case "WINDOWFUNC" -> evaluateAggregate(node, scope, scope);
      case "BOOLEXPR", "NULLTEST", "SCALARARRAYOPEXPR", "ROWCOMPAREEXPR" ->
          Quantity.combine(evaluateAll(node.children(), scope)).removeAmounts();
      case "OPEXPR", "FUNCEXPR" ->
          ColumnCondition.convertsCharToText(node)
              ? evaluate(node.getList("args").getFirst(), scope)
              : evaluateCall(node, scope);
      case "CASEEXPR" -> evaluateCase(node, scope);
      case "NULLIFEXPR" -> evaluateAll(node.getList("args"), scope).getFirst().withValue(null);
      case "COALESCEEXPR" -> evaluateCoalesce(node, scope);
      default -> finishValue(node, Quantity.unite(evaluateAll(node.children(), scope)));
    };
  }

  /**
   * A sum, a row or a text of an amount and something that depends on its unit converts nothing.
   */
  private static Quantity finishValue(QueryTree node, Quantity quantity) {
    if (node.getTypeOid() == QueryTree.BOOLEAN_OID) {
      return quantity.removeAmounts();
    }
    return quantity.amounts().stream().allMatch(Unit::isConverted)
        ? quantity
        : quantity.removeMentions();
  }

  private static Quantity convertValue(QueryTree node, Quantity quantity) {
    return NUMBER_OIDS.contains(node.getTypeOid())
        ? quantity.convertAmounts()
        : finishValue(node, quantity);
  }

  /** The fallback of a converted amount is taken to have the target unit, which needs no rate. */
  private Quantity evaluateCoalesce(QueryTree node, UnitScope scope) {
    List<Quantity> operands = evaluateAll(node.getList("args"), scope);
    List<Quantity> results = new ArrayList<>();
    Set<Unit> mentions = new HashSet<>();
    for (Quantity operand : operands) {
      results.add(convertValue(node, operand.withMentions(mentions)));
      if (!operand.amounts().isEmpty()) {
        mentions.addAll(operand.mentions());
      }
    }
    return equalities.assignCoalescedUnit(
        finishValue(node, Quantity.unite(results)), node.getList("args"), operands);
  }

  private Quantity evaluateVariable(QueryTree column, UnitScope scope) {
    UnitScope owner = scope.getAncestor(column.getInt("varlevelsup"));
    Quantity quantity = evaluateColumn(column, owner).mapUnits(scope::resolve);
    if (keepsRowUnits) {
      quantity = quantity.removeMentions().withValue(quantity.value()).withKey(quantity.key());
    }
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
                  : evaluateAll(aliases, scope))
          .removeMentions();
    }
    Quantity quantity =
        aliases.isEmpty() ? columns.get(index) : evaluate(aliases.get(index), scope);
    return isGroupKey && column.isNulledByQuery() ? quantity.withValue(null) : quantity;
  }

  private Quantity evaluateSubquery(QueryTree link, UnitScope scope) {
    Quantity test = evaluate(link.get("testexpr"), scope);
    List<Quantity> columns = checkQuery(link.get("subselect"), scope);
    return switch (link.getInt("subLinkType")) {
      // Without a row it is NULL, so it does not tell the unit of another amount.
      case SCALAR_SUBLINK_TYPE -> columns.getFirst().withValue(null);
      case ARRAY_SUBLINK_TYPE -> mixAmounts(columns.getFirst(), scope);
      default -> test.removeAmounts();
    };
  }

  /**
   * Returns the quantity of a value that holds those of all rows of a subquery of {@code scope}.
   */
  private static Quantity mixAmounts(Quantity rows, UnitScope scope) {
    return rows.amounts().stream()
            .allMatch(unit -> unit.isUniform() || scope.isDeclared(unit.getRoot()))
        ? rows.removeMentions()
        : Quantity.ofAmount(Unit.createMixed(rows.getColumnName()));
  }

  /** A CASE converts amounts only if its results have different factors. Otherwise it filters. */
  private Quantity evaluateCase(QueryTree node, UnitScope scope) {
    List<CaseBranch> branches = CaseBranch.listBranches(node);
    List<QueryTree> tests = new ArrayList<>(Lists.transform(branches, CaseBranch::test));
    tests.add(node.get("arg"));
    Set<Unit> mentions = Quantity.combine(evaluateAll(tests, scope)).mentions();
    List<Quantity> results = new ArrayList<>();
    List<Quantity> selections = new ArrayList<>();
    Set<List<Object>> factorLists = new HashSet<>();
    for (CaseBranch branch : branches) {
      Quantity result = evaluate(branch.result(), scope).withMentions(mentions);
      results.add(result);
      if (!mentions.isEmpty() && !result.amounts().isEmpty()) {
        List<Object> factors = listFactors(branch.result(), new HashSet<>());
        factorLists.add(factors);
        Quantity selection = selectAmounts(result, branch, factors, scope);
        boolean isConverted =
            !selection.amounts().stream().allMatch(Unit::isUniform) && joinsRate(branch, scope);
        selections.add(isConverted ? selection.withAmounts(Set.of(Unit.CONVERTED)) : selection);
      }
    }
    if (factorLists.size() > 1) {
      results.replaceAll(result -> convertValue(node, result.mapAmounts(Unit::convertSelection)));
    }
    Quantity all = Quantity.unite(results);
    return finishValue(
        node, factorLists.size() == 1 ? uniteSelections(all, selections, scope) : all);
  }

  /** Returns whether the test of {@code branch} joins a rate that converts its result. */
  private boolean joinsRate(CaseBranch branch, UnitScope scope) {
    // A second evaluation of each nested CASE would take exponential time.
    return branch.result().findAll("CASEEXPR").isEmpty()
        && equalities
            .evaluateInBranch(branch, scope, () -> evaluate(branch.result(), scope))
            .amounts()
            .equals(Set.of(Unit.CONVERTED));
  }

  /** Returns {@code all} with the unit that all of its {@code selections} have, if there is one. */
  private Quantity uniteSelections(Quantity all, List<Quantity> selections, UnitScope scope) {
    Set<Unit> units = Quantity.unite(selections).amounts();
    boolean selectsOneUnit =
        units.stream().noneMatch(unit -> unit.kind() == Unit.Kind.MIXED)
            && (units.stream().allMatch(Unit::isUniform) || !isGroupedByUnit(all, scope));
    return selectsOneUnit ? all.withAmounts(units) : all;
  }

  private Quantity selectAmounts(
      Quantity result, CaseBranch branch, List<Object> factors, UnitScope scope) {
    return equalities
        .restrictToBranch(result, branch, scope)
        .mapAmounts(
            unit -> {
              if (!unit.isUniform() || result.amounts().contains(unit)) {
                return unit;
              }
              Unit selection = unit.createSelection();
              for (Object factor : factors) {
                selection = selection.applyFactor(factor);
              }
              return selection;
            });
  }

  private boolean isGroupedByUnit(Quantity quantity, UnitScope scope) {
    return scope.query.getList("rtable").stream()
        .flatMap(relation -> relation.getList("groupexprs").stream())
        // A function in FROM is evaluated before the later relations are known.
        .filter(key -> key.is("VAR") && key.getInt("varno") <= scope.relations.size())
        .map(key -> evaluate(key, scope).key())
        .anyMatch(key -> quantity.amounts().stream().allMatch(unit -> unit.isSame(key)));
  }

  /**
   * Returns the factors in {@code node} and in the definitions of its columns, inner ones first.
   */
  private List<Object> listFactors(QueryTree node, Set<QueryTree> visitedDefinitions) {
    limits.checkActivePeriodically();
    List<Object> factors = new ArrayList<>();
    for (QueryTree column : node.findAll("VAR")) {
      QueryTree definition = findDefinition(column);
      if (definition != null && visitedDefinitions.add(definition)) {
        factors.addAll(listFactors(definition, visitedDefinitions));
      }
    }
    for (QueryTree call :
        Iterables.concat(node.findAll("OPEXPR").reversed(), node.findAll("FUNCEXPR"))) {
      if ((PRODUCT_OPERATORS.contains(catalog.getOperatorName(call))
              && listIndicatorBranches(call).isEmpty())
          || "div".equals(catalog.findImmutableFunctionName(call))) {
        factors.add(Objects.requireNonNullElseGet(findConstantFactor(call), call::hashStructure));
      }
    }
    return factors;
  }

  private static List<CaseBranch> listIndicatorBranches(QueryTree product) {
    return product.getList("args").stream()
        .flatMap(factor -> CaseBranch.listIndicatorBranches(factor).stream())
        .toList();
  }

  /** A factor that is 0 or 1 only filters. */
  private Quantity evaluateProduct(QueryTree call, List<Quantity> operands, UnitScope scope) {
    Quantity all = Quantity.combine(operands);
    List<CaseBranch> branches = listIndicatorBranches(call);
    if (!branches.isEmpty() && !keepsRowUnits) {
      List<Object> factors =
          call.getList("args").stream()
              .filter(operand -> CaseBranch.listIndicatorBranches(operand).isEmpty())
              .flatMap(operand -> listFactors(operand, new HashSet<>()).stream())
              .toList();
      List<Quantity> selections =
          branches.stream().map(branch -> selectAmounts(all, branch, factors, scope)).toList();
      return finishValue(call, uniteSelections(all, selections, scope));
    }
    Object factor = findConstantFactor(call);
    return convertValue(call, all)
        .mapAmounts(unit -> factor == null ? unit.convertSelection() : unit.applyFactor(factor));
  }

  private Quantity evaluateCall(QueryTree call, UnitScope scope) {
    List<Quantity> operands = evaluateAll(call.getList("args"), scope);
    if (PRODUCT_OPERATORS.contains(catalog.getOperatorName(call))) {
      return evaluateProduct(call, operands, scope);
    }
    Quantity all = Quantity.combine(operands);
    if (NUMBER_OIDS.contains(call.getTypeOid())) {
      Set<Unit> common = Set.of();
      for (Quantity operand : operands) {
        common = Quantity.findCommonUnits(common, operand.amounts());
        if (common == null) {
          if (keepsRowUnits) {
            throw createMixedUnitsError(all, "add", "join on");
          }
          keepsRowUnits = true;
          Quantity sum = evaluateCall(call, scope);
          keepsRowUnits = false;
          return sum;
        }
      }
    }
    if (!namesFloatType
        && !all.amounts().isEmpty()
        && call.getInt("funcformat") == IMPLICIT_CAST_FORMAT
        && FLOAT_OIDS.contains(call.getInt("funcresulttype"))) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "the query would convert an amount to floating point; cast it to float8 to accept that");
    }
    return finishValue(call, Quantity.unite(operands));
  }

  private @Nullable Object findConstantFactor(QueryTree call) {
    for (QueryTree operand : call.getList("args")) {
      if (isConstantFactor(operand)) {
        return List.of(catalog.getOperatorName(call), operand.hashStructure(this::hashReference));
      }
    }
    return null;
  }

  private boolean isConstantFactor(QueryTree operand) {
    return !operand.hasAggregate()
        && operand.findFreeColumns().keySet().stream()
            .allMatch(column -> findConstantDefinition(column) != null);
  }

  /** Returns the hash of what a part of a factor refers to, or null if it is no reference. */
  private @Nullable HashCode hashReference(QueryTree node) {
    limits.checkActivePeriodically();
    if (node.getInt("subLinkType") == SCALAR_SUBLINK_TYPE) {
      QueryTree output = QueryScopes.findOutput(node.get("subselect"), 0);
      return output != null && isConstantFactor(output)
          ? output.hashStructure(this::hashReference)
          : null;
    }
    QueryTree target = node.has("ctelevelsup") ? node.get("ctename") : findConstantDefinition(node);
    return target == null ? null : target.hashStructure();
  }

  private @Nullable QueryTree findDefinition(QueryTree column) {
    QueryScopes scopes = scans.conditions.scopes;
    return column.getInt("varattno") > 0 ? scopes.findDefinition(scopes.getSource(column)) : null;
  }

  private @Nullable QueryTree findConstantDefinition(QueryTree column) {
    QueryTree definition = findDefinition(column);
    if (definition != null && definition.is("VAR")) {
      return findConstantDefinition(definition);
    }
    return definition != null
            && definition.findFreeColumns().isEmpty()
            && !definition.hasAggregate()
        ? definition
        : null;
  }

  /** {@code owner} is the level over whose rows {@code call} aggregates. */
  private Quantity evaluateAggregate(QueryTree call, UnitScope scope, UnitScope owner) {
    boolean isWindow = call.is("WINDOWFUNC");
    Quantity operands =
        scope.evaluateInIsolation(
            () -> {
              equalities.addCondition(
                  scans.conditions.listImpliedConjuncts(call.get("aggfilter")), call, scope);
              evaluate(call.get("aggfilter"), scope);
              evaluate(call.get("aggdirectargs"), scope);
              // The keys of an aggregate's ORDER BY are junk.
              List<Quantity> arguments = new ArrayList<>();
              for (QueryTree argument : call.getList("args")) {
                Quantity quantity = evaluate(argument, scope);
                arguments.add(argument.get("resjunk").is("true") ? Quantity.NONE : quantity);
              }
              return Quantity.unite(arguments);
            });
    if (call.getInt(isWindow ? "winfnoid" : "aggfnoid") == COUNT_OID) {
      return Quantity.NONE;
    }
    List<Unit> variables =
        new ArrayList<>(operands.amounts().stream().filter(unit -> !owner.isFixed(unit)).toList());
    Set<Integer> keyNumbers = variables.isEmpty() ? Set.of() : listKeyNumbers(call, owner.query);
    for (QueryTree output : owner.query.getList("targetList")) {
      if (keyNumbers.contains(output.getInt("ressortgroupref"))) {
        Unit key = evaluate(output, owner).key();
        variables.removeIf(unit -> unit.streamAncestors().anyMatch(other -> other.isSame(key)));
      }
    }
    if (variables.isEmpty()) {
      return operands.removeMentions();
    }
    if (NUMBER_OIDS.contains(call.getTypeOid())) {
      throw createMixedUnitsError(operands, "aggregate", isWindow ? "partition by" : "group by");
    }
    return Quantity.ofAmount(Unit.createMixed(operands.getColumnName()));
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

  private static SqlException createMixedUnitsError(
      Quantity operands, String operation, String remedy) {
    return SqlState.GROUPING_ERROR.createError(
        "the query may %1$s values of different units; %2$s %3$s, filter %3$s to one value, or convert them by a rate that depends on %3$s"
            .formatted(operation, remedy, operands.getColumnName()));
  }
}
