package io.snaproll.sql.engine;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * A result of a CASE, with the tests that lead to it. Immutable.
 *
 * @param subject the operand of a simple CASE, which may be absent
 * @param failedTests the earlier tests, each of which is false or NULL
 * @param test is absent for the ELSE
 */
record CaseBranch(
    QueryTree subject, List<QueryTree> failedTests, QueryTree test, QueryTree result) {
  static List<CaseBranch> listBranches(QueryTree node) {
    List<QueryTree> clauses = node.getList("args");
    List<QueryTree> tests = Lists.transform(clauses, clause -> clause.get("expr"));
    List<CaseBranch> branches = new ArrayList<>();
    for (int i = 0; i < clauses.size(); i++) {
      branches.add(
          new CaseBranch(
              node.get("arg"), tests.subList(0, i), tests.get(i), clauses.get(i).get("result")));
    }
    branches.add(new CaseBranch(node.get("arg"), tests, QueryTree.ABSENT, node.get("defresult")));
    return branches;
  }

  /** Returns the branches in which {@code factor} is 1, if it is 0 or NULL in all others. */
  static List<CaseBranch> listIndicatorBranches(QueryTree factor) {
    QueryTree node = factor.removeCasts();
    if (node.isCondition()) {
      return List.of(new CaseBranch(QueryTree.ABSENT, List.of(), node, factor));
    }
    if (!node.is("CASEEXPR")) {
      return List.of();
    }
    List<CaseBranch> branches = listBranches(node);
    branches.removeIf(branch -> branch.result.isNullLiteral() || branch.result.isByteLiteral(0));
    return branches.stream().allMatch(branch -> branch.result.isByteLiteral(1))
        ? branches
        : List.of();
  }

  /** Returns the pairs of expressions that are equal if {@code condition} has {@code value}. */
  List<List<QueryTree>> listEqualPairs(QueryTree condition, boolean value, EngineCatalog catalog) {
    List<QueryTree> operands = condition.getList("args");
    boolean isNegation = condition.get("boolop").is("not");
    if (isNegation || condition.get("boolop").is(value ? "and" : "or")) {
      return operands.stream()
          .flatMap(operand -> listEqualPairs(operand, value != isNegation, catalog).stream())
          .toList();
    }
    boolean isEquality =
        condition.is("OPEXPR")
            ? catalog.getOperatorName(condition).equals(value ? "=" : "<>")
            : condition.is("DISTINCTEXPR") && !value;
    return isEquality
        ? List.of(Lists.transform(operands, operand -> unwrapOperand(operand, catalog)))
        : List.of();
  }

  /** Spellings that differ only in case or padding count as one unit. */
  private QueryTree unwrapOperand(QueryTree operand, EngineCatalog catalog) {
    QueryTree node = ColumnCondition.removeExactCast(operand);
    if (node.is("CASETESTEXPR")) {
      return unwrapOperand(subject, catalog);
    }
    String name = catalog.findImmutableFunctionName(node);
    return name != null
            && List.of("lower", "upper", "btrim", "ltrim", "rtrim").contains(name)
            && node.getList("args").size() == 1
            && !node.findFreeColumns().isEmpty()
        ? unwrapOperand(node.getList("args").getFirst(), catalog)
        : node;
  }
}
