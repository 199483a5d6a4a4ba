package io.snaproll.schema;

import java.util.List;
import java.util.Map;

/**
 * A view as it was declared, which owes nothing to a plan. Immutable.
 *
 * @param relation has the columns in SELECT order, and contains the relations of {@code parents}
 * @param isPortable whether DuckDB gives {@code selectSql}, and that of every parent, this meaning
 *     as it was written, once its AVG is exact
 * @param parents the views that {@code selectSql} names
 * @param formerRules the forms of the text, or of a parent's, that have the meaning of release 4
 *     instead of PostgreSQL's
 */
public record ViewDeclaration(
    String name,
    String selectSql,
    Map<String, String> options,
    Relation relation,
    boolean isPortable,
    List<ViewDeclaration> parents,
    List<String> formerRules) {
  ViewDeclaration withName(String newName) {
    return new ViewDeclaration(
        newName, selectSql, options, relation, isPortable, parents, formerRules);
  }

  /** Returns the reasons, other than {@link #formerRules}, for which new DDL cannot declare it. */
  List<String> listViolations(TermCompiler terms) {
    PostgresTypes types = new PostgresTypes(terms);
    var _ = types.inferTypes(relation);
    return Expressions.concat(new UnitLineage(this).listViolations(), types.listDifferences());
  }
}
