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
 */
public record ViewDeclaration(
    String name,
    String selectSql,
    Map<String, String> options,
    Relation relation,
    boolean isPortable,
    List<ViewDeclaration> parents) {
  ViewDeclaration withName(String newName) {
    return new ViewDeclaration(newName, selectSql, options, relation, isPortable, parents);
  }
}
