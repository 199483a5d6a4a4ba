package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compiles GRANT and REVOKE. Only a token names the dimension that limits its seller, so a new
 * GRANT is checked against the names that the schema suggests, and can state another. One thread
 * uses it.
 */
final class GrantCompiler {
  /** {@code filterColumn} is the dimension of WITH ROWS BY. */
  record ViewGrant(Grant grant, @Nullable String filterColumn) {}

  /** A GRANT or a REVOKE, as it narrows the earlier definitions of a lineage and of a name. */
  record GrantLimit(int lineageId, String viewName, Grant grant) {}

  /** By view id, so a view that takes a dropped view's name has no grant. */
  private final Map<Integer, ViewGrant> grants;

  private final Map<Integer, ViewGrant> baseGrants;
  private final List<GrantLimit> limits = new ArrayList<>();
  private final GrantedIsolation isolation;
  private final List<DeclaredView> views;
  private final Function<String, List<DeclaredView>> viewFinder;
  private final int firstViewId;
  private final boolean validatesGrants;

  /**
   * {@code tables} and {@code views} are the lists that the script's statements change.
   *
   * @param viewFinder returns the view of a name, and then its replacement
   * @param firstViewId that of the script's first view
   */
  GrantCompiler(
      Map<Integer, ViewGrant> baseGrants,
      List<Table> tables,
      List<DeclaredView> views,
      Function<String, List<DeclaredView>> viewFinder,
      int firstViewId,
      boolean validatesGrants) {
    this.baseGrants = baseGrants;
    grants = new HashMap<>(baseGrants);
    isolation = new GrantedIsolation(tables, views, grants);
    this.views = views;
    this.viewFinder = viewFinder;
    this.firstViewId = firstViewId;
    this.validatesGrants = validatesGrants;
  }

  Map<Integer, ViewGrant> copyGrants() {
    return Map.copyOf(grants);
  }

  List<GrantLimit> copyLimits() {
    return List.copyOf(limits);
  }

  /** Refuses table DDL that ends the isolation of a granted view. */
  void validateTableChanges(List<Table> baseTables) {
    GrantedIsolation baseIsolation = new GrantedIsolation(baseTables, views, grants);
    for (DeclaredView view : Iterables.filter(views, isolation::hasOwnRowsGrant)) {
      List<String> exposed = new ArrayList<>(isolation.listExposedDimensions(view));
      if (exposed.isEmpty()) {
        continue;
      }
      exposed.retainAll(isolation.listSellerDimensions(view));
      if (view.id() < firstViewId) {
        exposed.removeAll(baseIsolation.listExposedDimensions(view));
      }
      if (!exposed.isEmpty()) {
        throw new SchemaException(
            "view %s is granted to sellers by its dimension %s, and the change ties the rows of a table that it reads to sellers, so that one could read another's values; REVOKE the grant first"
                .formatted(view, exposed.getFirst()));
      }
    }
  }

  /**
   * Undoes what the script has opened of each view to which it gives a replacement with another
   * query. Its statements take effect together, and some replacements are declared only after the
   * last one.
   */
  void closeSupersededViews() {
    Map<Integer, DeclaredView> newestByLineageId = new HashMap<>();
    views.forEach(view -> newestByLineageId.put(view.lineageId(), view));
    for (DeclaredView view : Iterables.filter(views, view -> view.id() < firstViewId)) {
      DeclaredView newest = newestByLineageId.getOrDefault(view.lineageId(), view);
      if (newest.id() >= firstViewId && newest.queryId() != view.queryId()) {
        ViewGrant base = baseGrants.get(view.id());
        grants.computeIfPresent(
            view.id(),
            (_, grant) -> base != null && base.grant.includes(grant.grant) ? grant : base);
      }
    }
  }

  void grantOwnRows(DeclaredView view) {
    grants.put(view.id(), new ViewGrant(Grant.OWN_ROWS, null));
  }

  /** Refuses a new definition that does not isolate the sellers by the granted dimension. */
  void inheritGrant(DeclaredView previous, DeclaredView replacement) {
    ViewGrant grant = grants.get(previous.id());
    if (grant == null) {
      return;
    }
    if (validatesGrants
        && grant.grant == Grant.OWN_ROWS
        && previous.definitionId() != replacement.definitionId()) {
      String column = Iterables.getFirst(isolation.listSellerDimensions(previous), null);
      View view = replacement.compileView();
      if (column != null && (view.findDimensionIndex(column) < 0 || !view.isIsolatedBy(column))) {
        throw new SchemaException(
            "view %s is granted to sellers by its dimension %s, and its new definition %s; REVOKE the grant first"
                .formatted(
                    view,
                    column,
                    view.findDimensionIndex(column) < 0
                        ? "lacks that dimension"
                        : "lets a row of one of its tables reach the groups of several sellers"));
      }
    }
    grants.put(replacement.id(), grant);
  }

  /** Returns false, and reads nothing, if the statement is neither GRANT nor REVOKE. */
  boolean tryCompileStatement(DdlReader reader) {
    TokenReader tokens = reader.tokens;
    if (tokens.accept("revoke")) {
      List<String> names = parseViewNames(reader, "REVOKE", "from");
      requireEnd(tokens, "REVOKE", "from");
      for (String name : names) {
        addLimit(viewFinder.apply(name).getFirst(), Grant.NONE);
        viewFinder.apply(name).forEach(this::removeView);
      }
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
    ViewGrant grant = new ViewGrant(hasAllRows ? Grant.ALL_ROWS : Grant.OWN_ROWS, filterColumn);
    names.forEach(name -> grantViews(viewFinder.apply(name), grant));
    return true;
  }

  private void addLimit(DeclaredView view, Grant grant) {
    limits.add(new GrantLimit(view.lineageId(), view.name(), grant));
  }

  /** A GRANT that follows a replacement in one script opens no more of the old definition. */
  private void grantViews(List<DeclaredView> namedViews, ViewGrant grant) {
    addLimit(namedViews.getFirst(), grant.grant);
    boolean isForNewestOnly = namedViews.getLast().id() >= firstViewId;
    for (DeclaredView view : namedViews) {
      if (!isForNewestOnly || view.id() >= firstViewId) {
        if (validatesGrants && grant.grant == Grant.OWN_ROWS) {
          checkFilterColumn(view, grant.filterColumn);
        }
        grants.put(view.id(), grant);
      } else {
        grants.computeIfPresent(
            view.id(), (_, old) -> grant.grant.includes(old.grant) ? old : grant);
      }
    }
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
  private void checkFilterColumn(DeclaredView declared, @Nullable String statedColumn) {
    View view = declared.compileView();
    Set<String> columns =
        statedColumn == null
            ? isolation.listKnownFilterColumns()
            : Set.of(Ascii.toLowerCase(statedColumn));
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
    if (dimensions.stream()
        .noneMatch(
            name -> view.isIsolatedBy(name) && isolation.isStillIsolatedBy(declared, name))) {
      throw new SchemaException(
          ("view %s cannot be granted to sellers, because a row of one of its tables can reach the"
               + " groups of several. Join each table on the sellers' dimension or on a primary"
               + " key, and group each subquery by one of those. Equate every column that has the"
               + " dimension's name with it, as in AND r.seller_id = o.seller_id")
              .formatted(view));
    }
  }

  /** Forgets the grant of a view that is dropped. */
  void removeView(DeclaredView view) {
    grants.remove(view.id());
  }
}
