package io.snaproll.schema;

import com.google.common.base.Ascii;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compiles GRANT and REVOKE. Only a token names the dimension that limits its seller, so a new
 * GRANT is checked against the names that the schema suggests, and can state another. One thread
 * uses it.
 */
final class GrantCompiler {
  private static final String USUAL_FILTER_COLUMN = "seller_id";

  /** Holds instances, not names, so a view that takes a dropped view's name has no grant. */
  private final Map<DeclaredView, Grant> grants;

  private final List<Table> tables;
  private final Function<String, DeclaredView> viewFinder;
  private final boolean validatesGrants;

  /** {@code tables} is the list that the script's statements change. */
  GrantCompiler(
      Map<DeclaredView, Grant> baseGrants,
      List<Table> tables,
      Function<String, DeclaredView> viewFinder,
      boolean validatesGrants) {
    grants = new HashMap<>(baseGrants);
    this.tables = tables;
    this.viewFinder = viewFinder;
    this.validatesGrants = validatesGrants;
  }

  Map<DeclaredView, Grant> getGrants() {
    return grants;
  }

  void grantOwnRows(DeclaredView view) {
    grants.put(view, Grant.OWN_ROWS);
  }

  /** Returns false, and reads nothing, if the statement is neither GRANT nor REVOKE. */
  boolean tryCompileStatement(DdlReader reader) {
    TokenReader tokens = reader.tokens;
    if (tokens.accept("revoke")) {
      List<String> names = parseViewNames(reader, "REVOKE", "from");
      requireEnd(tokens, "REVOKE", "from");
      names.stream().map(viewFinder).forEach(grants::remove);
      return true;
    }
    if (!tokens.accept("grant")) {
      return false;
    }
    List<String> names = parseViewNames(reader, "GRANT", "to");
    boolean hasAllRows = tokens.acceptAll("with", "all", "rows");
    String filterColumn =
        !hasAllRows && tokens.acceptAll("with", "rows", "by") ? reader.readName() : null;
    requireEnd(tokens, "GRANT", "to");
    for (String name : names) {
      DeclaredView view = viewFinder.apply(name);
      if (validatesGrants && !hasAllRows) {
        checkFilterColumn(view.compileView(), filterColumn);
      }
      grants.put(view, hasAllRows ? Grant.ALL_ROWS : Grant.OWN_ROWS);
    }
    return true;
  }

  private static List<String> parseViewNames(DdlReader reader, String keyword, String preposition) {
    TokenReader tokens = reader.tokens;
    if (tokens.acceptAll("select", "on")) {
      tokens.accept("table");
      List<String> names = tokens.readList(reader::readName);
      if (tokens.accept(preposition) && Ascii.equalsIgnoreCase(tokens.peek().text(), "seller")) {
        tokens.readName();
        return names;
      }
    }
    throw createSyntaxError(tokens, keyword, preposition);
  }

  private static void requireEnd(TokenReader tokens, String keyword, String preposition) {
    if (tokens.peek().kind() != Token.Kind.END) {
      throw createSyntaxError(tokens, keyword, preposition);
    }
  }

  private static RuntimeException createSyntaxError(
      TokenReader tokens, String keyword, String preposition) {
    return tokens.createError(
        "no other privilege, role or option; use %s SELECT ON view %s seller%s. Admins and analysts read every view"
            .formatted(
                keyword,
                Ascii.toUpperCase(preposition),
                keyword.equals("GRANT") ? " [WITH ALL ROWS | WITH ROWS BY dimension]" : ""));
  }

  /** Refuses a grant under which no seller's read could succeed. */
  private void checkFilterColumn(View view, @Nullable String statedColumn) {
    Set<String> columns =
        statedColumn == null ? listKnownFilterColumns() : Set.of(Ascii.toLowerCase(statedColumn));
    List<String> dimensions =
        view.dimensions().stream()
            .map(Column::name)
            .filter(name -> columns.isEmpty() || columns.contains(Ascii.toLowerCase(name)))
            .toList();
    if (dimensions.isEmpty()) {
      throw new SchemaException(
          ("view %s cannot be granted to sellers, because it has no dimension %s. If every seller"
                  + " may read all of it, as of exchange rates, add WITH ALL ROWS. If their tokens"
                  + " filter by another dimension, add WITH ROWS BY and its name")
              .formatted(view, columns.isEmpty() ? "to filter by" : String.join(" or ", columns)));
    }
    if (dimensions.stream().noneMatch(view::isIsolatedBy)) {
      throw new SchemaException(
          ("view %s cannot be granted to sellers, because a row of one of its tables can reach the"
               + " groups of several. Join each table on the sellers' dimension or on a primary"
               + " key, and group each subquery by one of those. Equate every column that has the"
               + " dimension's name with it, as in AND r.seller_id = o.seller_id")
              .formatted(view));
    }
  }

  /** Returns the usual name if a table has it, and the shard columns of the granted views. */
  private Set<String> listKnownFilterColumns() {
    Set<String> columns = new TreeSet<>();
    if (tables.stream()
        .anyMatch(table -> Column.findIndexInAnyCase(table.columns(), USUAL_FILTER_COLUMN) >= 0)) {
      columns.add(USUAL_FILTER_COLUMN);
    }
    grants.forEach(
        (declared, grant) -> {
          if (grant == Grant.OWN_ROWS) {
            View view = declared.compileView();
            columns.add(
                Ascii.toLowerCase(view.storedDimensions().get(view.shardDimensionIndex()).name()));
          }
        });
    return columns;
  }

  /** Forgets the grant of a view that is dropped. */
  void removeView(DeclaredView view) {
    grants.remove(view);
  }
}
