package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles GRANT and REVOKE. Only a token names the dimension that limits its seller, so a new
 * GRANT is checked against the names that the schema suggests, and can state another. One thread
 * uses it.
 */
final class GrantCompiler {
  /**
   * A GRANT or a REVOKE, as it narrows the earlier definitions of a lineage and of a name.
   *
   * @param sharedTableIds null if the statement does not limit the shared tables
   */
  record GrantLimit(
      int lineageId, String viewName, Grant grant, @Nullable Set<Integer> sharedTableIds) {
    ViewGrant narrowGrant(ViewGrant earlier) {
      ViewGrant limited = earlier.limitTo(grant);
      return sharedTableIds == null ? limited : limited.limitSharing(sharedTableIds);
    }
  }

  /** By view id, so a view that takes a dropped view's name has no grant. */
  private final Map<Integer, ViewGrant> grants;

  private final Map<Integer, ViewGrant> baseGrants;
  private final List<GrantLimit> limits = new ArrayList<>();
  private final GrantedIsolation isolation;
  private final List<DeclaredView> views;
  private final Function<String, List<DeclaredView>> viewFinder;
  private final int firstViewId;
  private final List<Table> tables;
  private final ScriptContext script;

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
      ScriptContext script) {
    this.baseGrants = baseGrants;
    grants = new HashMap<>(baseGrants);
    isolation = new GrantedIsolation(tables, views, grants);
    this.views = views;
    this.viewFinder = viewFinder;
    this.firstViewId = firstViewId;
    this.tables = tables;
    this.script = script;
  }

  Map<Integer, ViewGrant> copyGrants() {
    return Map.copyOf(grants);
  }

  List<GrantLimit> copyLimits() {
    return List.copyOf(limits);
  }

  /**
   * Closes each dimension whose isolation the script's table DDL has ended, until the next GRANT.
   * New DDL is refused if the grant is meant for that dimension.
   */
  void closeExposedDimensions() {
    for (DeclaredView view : views) {
      ViewGrant grant = grants.get(view.id());
      List<String> exposed = grant == null ? List.of() : isolation.listExposedDimensions(view);
      if (grant == null || exposed.isEmpty()) {
        continue;
      }
      if (script.isNew() && grant.grant() == Grant.OWN_ROWS) {
        for (String name : isolation.listOpenSellerDimensions(view)) {
          if (exposed.contains(name)) {
            throw new SchemaException(
                "view %s is granted to sellers by its dimension %s, and the change ties the rows of a table that it reads to sellers, so that one could read another's values; REVOKE the grant first"
                    .formatted(view, name));
          }
        }
      }
      grants.put(view.id(), grant.closeDimensions(exposed));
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
        grants.computeIfPresent(view.id(), (_, grant) -> limitToBase(view, grant));
      }
    }
  }

  private ViewGrant limitToBase(DeclaredView view, ViewGrant grant) {
    ViewGrant base = baseGrants.getOrDefault(view.id(), ViewGrant.NONE);
    if (base.grant().includes(grant.grant())) {
      return base.grant() == grant.grant() ? grant.closeDimensions(base.closedDimensions()) : grant;
    }
    script.requireRelease5Rules(
        "granting view %s in the change that gives it or a parent a new definition"
            .formatted(view));
    return script.hasRelease5Rules() ? base : base.withFallback(grant);
  }

  /** Ends the wait of a view's grant for its replacement, which has failed. */
  void applyFallback(DeclaredView view) {
    grants.computeIfPresent(
        view.id(), (_, grant) -> Objects.requireNonNullElse(grant.fallback(), grant));
  }

  void grantOwnRows(DeclaredView view) {
    grants.put(view.id(), new ViewGrant(Grant.OWN_ROWS, null, Set.of()));
  }

  /** Refuses a new definition that does not isolate the sellers by the granted dimension. */
  void inheritGrant(DeclaredView previous, DeclaredView replacement) {
    ViewGrant grant = grants.get(previous.id());
    if (grant == null) {
      return;
    }
    if (script.isNew()
        && grant.grant() == Grant.OWN_ROWS
        && previous.definitionId() != replacement.definitionId()) {
      String column = Iterables.getFirst(isolation.listOpenSellerDimensions(previous), null);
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
      if (column != null) {
        requireSharedTables(
            replacement,
            column,
            grant,
            "REVOKE the grant before the new definition, and after it apply");
      }
    }
    ViewGrant inherited = grant.withFallback(null);
    if (previous.queryId() != replacement.queryId()) {
      // Release 4 decided by the new plan alone.
      inherited =
          script.hasRelease5Rules()
              ? inherited.clearRequiredTables()
              : new ViewGrant(grant.grant(), grant.filterColumn(), grant.sharedTableIds());
    }
    grants.put(replacement.id(), applySharing(replacement, inherited));
  }

  /** Before feature level 5, a stored grant shares all reference data of its view. */
  private ViewGrant applySharing(DeclaredView view, ViewGrant grant) {
    return isolation.applySharing(view, grant, !script.hasRelease5Rules());
  }

  /** Returns false, and reads nothing, if the statement is neither GRANT nor REVOKE. */
  boolean tryCompileStatement(DdlReader reader) {
    TokenReader tokens = reader.tokens;
    if (tokens.accept("revoke")) {
      List<String> names = parseViewNames(reader, "REVOKE", "from");
      requireEnd(tokens, "REVOKE", "from");
      for (String name : names) {
        limits.add(createLimit(viewFinder.apply(name).getFirst(), ViewGrant.NONE));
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
    Set<Integer> sharedTableIds = Set.of();
    if (!hasAllRows && tokens.accept("sharing")) {
      script.requireRelease5Rules("GRANT with SHARING");
      sharedTableIds =
          tokens.readList(reader::readName).stream()
              .map(name -> TableStatements.getTable(tables, name).id())
              .collect(Collectors.toUnmodifiableSet());
    }
    requireEnd(tokens, "GRANT", "to");
    ViewGrant grant =
        new ViewGrant(hasAllRows ? Grant.ALL_ROWS : Grant.OWN_ROWS, filterColumn, sharedTableIds);
    names.forEach(name -> grantViews(viewFinder.apply(name), grant));
    return true;
  }

  private GrantLimit createLimit(DeclaredView view, ViewGrant stated) {
    boolean limitsSharing = stated.grant() == Grant.OWN_ROWS && script.hasRelease5Rules();
    return new GrantLimit(
        view.lineageId(),
        view.name(),
        stated.grant(),
        limitsSharing ? stated.sharedTableIds() : null);
  }

  /** A GRANT that follows a replacement in one script opens no more of the old definition. */
  private void grantViews(List<DeclaredView> namedViews, ViewGrant stated) {
    GrantLimit limit = createLimit(namedViews.getFirst(), stated);
    limits.add(limit);
    boolean isForNewestOnly = namedViews.getLast().id() >= firstViewId;
    for (DeclaredView view : namedViews) {
      ViewGrant tied = stated.closeDimensions(isolation.listTiedDimensions(view));
      if (!isForNewestOnly || view.id() >= firstViewId) {
        if (script.isNew() && stated.grant() == Grant.OWN_ROWS) {
          validateGrant(view, tied);
        }
        grants.put(view.id(), applySharing(view, tied));
      } else {
        grants.computeIfPresent(
            view.id(),
            (_, old) ->
                stated.grant().includes(old.grant())
                    ? limit.narrowGrant(old.withFallback(null))
                    : applySharing(view, tied));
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
                keyword.equals("GRANT")
                    ? " [WITH ALL ROWS | [WITH ROWS BY dimension] [SHARING table, ...]]"
                    : ""));
  }

  /** Refuses a grant under which no seller's read could succeed. */
  private void validateGrant(DeclaredView declared, ViewGrant grant) {
    String statedColumn = grant.filterColumn();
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
    List<String> isolating =
        dimensions.stream()
            .filter(name -> view.isIsolatedBy(name) && !grant.closedDimensions().contains(name))
            .toList();
    if (isolating.isEmpty()) {
      throw new SchemaException(
          ("view %s cannot be granted to sellers, because a row of one of its tables can reach the"
               + " groups of several. Join each table on the sellers' dimension or on a primary"
               + " key, and group each subquery by one of those. Equate every column that has the"
               + " dimension's name with it, as in AND r.seller_id = o.seller_id")
              .formatted(view));
    }
    // The sellers' dimension decides, so that another cannot hide a refusal of their tokens.
    String dimensionName =
        isolating.stream()
            .filter(name -> Ascii.equalsIgnoreCase(name, GrantedIsolation.USUAL_FILTER_COLUMN))
            .findAny()
            .orElse(isolating.getFirst());
    requireSharedTables(declared, dimensionName, grant, "apply");
  }

  private void requireSharedTables(
      DeclaredView view, String dimensionName, ViewGrant grant, String remedy) {
    List<Table> unshared = isolation.listUnsharedTables(view, dimensionName, grant);
    if (unshared.isEmpty()) {
      return;
    }
    Stream<Table> shared =
        grant.sharedTableIds().stream()
            .sorted()
            .map(tables::get)
            .filter(table -> !table.isDropped());
    throw new SchemaException(
        "view %s cannot be granted to sellers, because one row of %s can reach several values of %s. If every seller may see what the view takes from any row of it, %s%s GRANT SELECT ON %1$s TO seller%s SHARING %s. Otherwise join it on the sellers' dimension too"
            .formatted(
                view,
                Joiner.on(" or ").join(unshared),
                dimensionName,
                script.hasRelease5Rules() ? "" : "run snaproll upgrade, and then ",
                remedy,
                grant.filterColumn() == null ? "" : " WITH ROWS BY " + grant.filterColumn(),
                Joiner.on(", ").join(Stream.concat(shared, unshared.stream()).toList())));
  }

  /** Forgets the grant of a view that is dropped. */
  void removeView(DeclaredView view) {
    grants.remove(view.id());
  }
}
