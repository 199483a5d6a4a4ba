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
}
