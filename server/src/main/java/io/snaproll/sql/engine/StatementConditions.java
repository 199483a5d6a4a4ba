package io.snaproll.sql.engine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.View;
import io.snaproll.sql.error.SqlException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of each WHERE, ON, HAVING and FILTER that are constant, or compare a column with a
 * constant, and such equalities in each WHEN. The engine evaluates the constants, outside the
 * statement. Immutable once {@link #evaluate} has returned.
 */
public final class StatementConditions {
  private static final int MAX_CONSTANT_COUNT = 1_024;

  final QueryScopes scopes;
  private final Map<QueryTree, ColumnCondition> conditionsByNode = new HashMap<>();

  /** No NOT encloses these nodes, so NULL counts as false. */
  private final Map<QueryTree, Boolean> truthsByNode = new HashMap<>();

  /** The constants that may name a unit, other than literals. */
  private final Map<QueryTree, @Nullable String> textsByNode = new HashMap<>();

  private boolean hasUnknownConstant;

  private StatementConditions(QueryTree statement) {
    scopes = new QueryScopes(statement);
  }

  public static StatementConditions evaluate(
      EngineConnection connection,
      EngineConnection.Binding binding,
      QueryTree statement,
      EngineCatalog catalog,
      WorkLimits limits)
      throws IOException {
    StatementConditions result = new StatementConditions(statement);
    ConstantFormatter formatter = new ConstantFormatter(catalog, binding, result.scopes);
    // A guard, such as $1 = '', comes first: it may keep a constant from being evaluated.
    Map<QueryTree, String> sqlByNode = new LinkedHashMap<>();
    result.visitOperands(
        statement,
        limits,
        node -> {
          String sql = formatter.tryFormat(node);
          if (sql != null) {
            sqlByNode.put(node, sql);
          }
          return sql == null;
        });
    result
        .queryValues(connection, binding, sqlByNode, limits)
        .forEach((node, value) -> result.truthsByNode.put(node, "t".equals(value)));
    List<QueryTree> filters = new ArrayList<>();
    result.visitOperands(statement, limits, filters::add);
    Map<QueryTree, QueryTree> caseTests = result.findCaseTests(statement, catalog);
    // A separate query, so that a constant that fails in a CASE leaves those of the filters known.
    for (List<QueryTree> nodes : List.of(filters, List.copyOf(caseTests.keySet()))) {
      sqlByNode.clear();
      Map<QueryTree, ColumnCondition> unevaluated = new HashMap<>();
      for (QueryTree node : nodes) {
        limits.checkActivePeriodically();
        ColumnCondition condition =
            ColumnCondition.match(caseTests.getOrDefault(node, node), catalog, formatter);
        if (condition != null && condition.value() == null) {
          result.conditionsByNode.put(node, condition);
        } else if (condition != null) {
          unevaluated.put(node, condition);
          sqlByNode.put(node, condition.value());
        }
      }
      result
          .queryValues(connection, binding, sqlByNode, limits)
          .forEach(
              (node, value) ->
                  result.conditionsByNode.compute(
                      node, (_, _) -> requireNonNull(unevaluated.get(node)).tryAssignValue(value)));
      result.hasUnknownConstant |=
          !result.conditionsByNode.keySet().containsAll(unevaluated.keySet());
    }
    result.textsByNode.putAll(
        result.queryValues(
            connection, binding, result.formatTexts(statement, catalog, formatter), limits));
    return result;
  }

  /** Returns the constants whose values are known, other than those of conditions. */
  public Set<QueryTree> listEvaluatedNodes() {
    return Sets.union(truthsByNode.keySet(), textsByNode.keySet());
  }

  public List<ColumnCondition> listConditions() {
    return List.copyOf(conditionsByNode.values());
  }

  /** Returns whether other parameters might give a constant or a condition that these do not. */
  public boolean hasUnknownConstant() {
    return hasUnknownConstant;
  }

  /** Returns whether the check of units is likely to need the value of {@code condition}. */
  public boolean mayNameUnit(ColumnCondition condition, EngineCatalog catalog) {
    QueryScopes.Source source = scopes.findUngroupedSource(condition.column());
    View view = source == null ? null : catalog.findView(source.relation().getEntry());
    return (source == null || view == null)
        ? condition.column().isText()
        : view.getDeclaredColumns().getColumn(source.index())
            == view.getDeclaredColumns().unitDimensionIndex();
  }

  /** Returns the SQL of the constant texts in convert_unit and in the remaining comparisons. */
  private Map<QueryTree, String> formatTexts(
      QueryTree statement, EngineCatalog catalog, ConstantFormatter formatter) {
    Map<QueryTree, String> sqlByNode = new LinkedHashMap<>();
    Stream.of("OPEXPR", "DISTINCTEXPR", "FUNCEXPR")
        .flatMap(tag -> statement.findAll(tag).stream())
        .filter(call -> !conditionsByNode.containsKey(call))
        .filter(
            call ->
                call.isCondition()
                    || "convert_unit".equals(catalog.findImmutableFunctionName(call)))
        .flatMap(call -> call.getList("args").stream())
        .map(ColumnCondition::removeExactCast)
        .filter(node -> node.isText() && !node.is("CONST") && node.findFreeColumns().isEmpty())
        .forEach(node -> sqlByNode.computeIfAbsent(node, formatter::tryFormat));
    return sqlByNode;
  }

  /** Returns null unless {@code operand} is a text whose value is known and is not NULL. */
  @Nullable String findText(QueryTree operand) {
    QueryTree node = ColumnCondition.removeExactCast(operand);
    return node.is("CONST") ? node.findLiteralText() : textsByNode.get(node);
  }

  /** Maps each test that may select a unit to itself, with the operand of a simple CASE inlined. */
  private Map<QueryTree, QueryTree> findCaseTests(QueryTree statement, EngineCatalog catalog) {
    Map<QueryTree, QueryTree> tests = new LinkedHashMap<>();
    statement.findAll("CASEWHEN").stream()
        .flatMap(clause -> clause.get("expr").listCommonConjuncts().stream())
        .filter(test -> test.is("NULLTEST") || catalog.getOperatorName(test).equals("="))
        .forEach(test -> tests.put(test, test));
    statement.findAll("VAR").stream()
        .filter(QueryTree::isCondition)
        .map(scopes::resolveDefinition)
        .filter(test -> catalog.getOperatorName(test).equals("="))
        .forEach(test -> tests.put(test, test));
    for (QueryTree node : statement.findAll("CASEEXPR")) {
      if (node.get("arg").is("VAR")) {
        for (QueryTree clause : node.getList("args")) {
          QueryTree test = clause.get("expr");
          tests.put(
              test, test.replaceNode(test.findAll("CASETESTEXPR").getFirst(), node.get("arg")));
        }
      }
    }
    return tests;
  }

  @Nullable ColumnCondition findCondition(QueryTree node) {
    return conditionsByNode.get(node);
  }

  /** Returns what {@code clause} implies, if {@code restrict} gives that of each condition. */
  Restriction deriveRestriction(QueryTree clause, Function<ColumnCondition, Restriction> restrict) {
    Boolean isTrue = truthsByNode.get(clause);
    ColumnCondition condition = conditionsByNode.get(clause);
    if (isTrue != null) {
      return isTrue ? Restriction.ALL_VALUES : Restriction.NO_VALUES;
    } else if (condition != null) {
      return restrict.apply(condition);
    }
    List<Restriction> alternatives = new ArrayList<>();
    for (List<QueryTree> conjuncts : listAlternatives(clause)) {
      Restriction restriction = Restriction.ALL_VALUES;
      for (QueryTree conjunct : conjuncts) {
        restriction = restriction.intersect(deriveRestriction(conjunct, restrict));
      }
      alternatives.add(restriction);
    }
    return Restriction.unite(alternatives);
  }

  /** Returns the conjuncts of {@code clause}, also within an OR whose other operands are false. */
  List<QueryTree> listImpliedConjuncts(QueryTree clause) {
    List<List<QueryTree>> alternatives = listAlternatives(clause);
    return alternatives.size() == 1 && !alternatives.getFirst().isEmpty()
        ? alternatives.getFirst().stream()
            .flatMap(operand -> listImpliedConjuncts(operand).stream())
            .toList()
        : clause.listConjuncts();
  }

  /** Returns lists of operands, such that all of one list are true if {@code node} is. */
  private List<List<QueryTree>> listAlternatives(QueryTree node) {
    List<QueryTree> operands = node.getList("args");
    List<List<QueryTree>> alternatives = new ArrayList<>();
    if (node.get("boolop").is("and")) {
      alternatives.add(operands);
    } else if (node.get("boolop").is("or")) {
      alternatives.addAll(Lists.transform(operands, List::of));
    } else if (node.is("CASEEXPR") && !node.has("arg")) {
      for (QueryTree branch : operands) {
        alternatives.add(List.of(branch.get("expr"), branch.get("result")));
        if (truthsByNode.getOrDefault(branch.get("expr"), false)) {
          break;
        }
      }
      if (!truthsByNode.getOrDefault(alternatives.getLast().getFirst(), false)) {
        alternatives.add(List.of(node.get("defresult")));
      }
    } else {
      alternatives.add(List.of());
    }
    alternatives.removeIf(
        conjuncts -> conjuncts.stream().anyMatch(other -> !truthsByNode.getOrDefault(other, true)));
    return alternatives.stream().anyMatch(truthsByNode.keySet()::containsAll)
        ? List.of(List.of())
        : alternatives;
  }

  /** Visits outer nodes first. {@code visitor} returns whether to visit a node's operands. */
  private void visitOperands(QueryTree statement, WorkLimits limits, Predicate<QueryTree> visitor) {
    List<QueryTree> nodes = new ArrayList<>();
    for (String tag : List.of("FROMEXPR", "JOINEXPR", "QUERY", "AGGREF", "WINDOWFUNC")) {
      for (QueryTree owner : statement.findAll(tag)) {
        for (String field : List.of("quals", "havingQual", "aggfilter")) {
          if (owner.has(field)) {
            nodes.add(owner.get(field));
          }
        }
      }
    }
    for (int i = 0; i < nodes.size(); i++) {
      limits.checkActivePeriodically();
      if (visitor.test(nodes.get(i))) {
        listAlternatives(nodes.get(i)).forEach(nodes::addAll);
      }
    }
  }

  /** Returns the text of the first {@link #MAX_CONSTANT_COUNT} expressions' values. */
  private Map<QueryTree, @Nullable String> queryValues(
      EngineConnection connection,
      EngineConnection.Binding binding,
      Map<QueryTree, String> sqlByNode,
      WorkLimits limits)
      throws IOException {
    Map<QueryTree, @Nullable String> valuesByNode = new HashMap<>();
    List<QueryTree> nodes = sqlByNode.keySet().stream().limit(MAX_CONSTANT_COUNT).toList();
    if (nodes.isEmpty()) {
      return valuesByNode;
    }
    String sql = nodes.stream().map(sqlByNode::get).collect(joining(",", "SELECT ", ""));
    try {
      List<@Nullable String> values =
          connection
              .queryText(
                  new EngineConnection.Binding(
                      sql, binding.oids(), binding.values(), binding.assignments()),
                  limits)
              .getFirst();
      for (int i = 0; i < nodes.size(); i++) {
        valuesByNode.put(nodes.get(i), values.get(i));
      }
    } catch (SqlException e) {
      // The statement reports a data exception itself, unless it never evaluates that constant.
      if (!e.isDataException()) {
        throw e;
      }
      hasUnknownConstant = true;
    }
    return valuesByNode;
  }
}
