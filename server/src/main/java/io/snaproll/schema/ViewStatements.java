package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the statements of a script that create, replace, refresh, rename and drop views.
 *
 * <p>A name has at most one <em>named</em> view, which answers its queries, and one
 * <em>replacement</em>, which is maintained under a new id until a {@link ViewSwitch} gives it the
 * name. A plan contains those of the views that it reads, so a new definition gives each of its
 * dependants a replacement too. One thread uses it.
 */
final class ViewStatements {
  private final ScriptContext script;
  private final List<Table> tables;
  private final GrantCompiler grants;

  /** By ascending id. */
  private final List<DeclaredView> views = new ArrayList<>();

  private final Set<Integer> replacementIds = new HashSet<>();

  private final List<DeclaredView> retiredViews = new ArrayList<>();
  private final List<Table> baseTables;

  /** By view id. New DDL has the final ones only after its last statement. */
  private final Map<Integer, ViewPlan> plans;

  /** Those of the plans that a later view may still widen. */
  private final Map<Integer, ViewPlan.Output> plannedOutputs = new TreeMap<>();

  private final ArrangementPool arrangements;

  /** The lineages to which this script has given another definition. */
  private final Set<Integer> redefinedLineageIds = new HashSet<>();

  /** Keeps the script's new views from being compiled again. */
  private final List<View> validatedViews = new ArrayList<>();

  private final Map<Integer, Integer> firstRowViewIdsByTableId = new HashMap<>();
  private final Set<Integer> suspectPlanIds = new HashSet<>();

  /** Whether release 4, which validated with unfinished plans, may have allocated other ids. */
  private boolean hasSuspectIds;

  private final int firstViewId;
  private int nextViewId;

  /** {@code tables} is the list that the script's statements change. */
  ViewStatements(
      ScriptContext script,
      @Nullable Schema base,
      List<Table> tables,
      Map<Integer, ViewPlan> plans,
      ArrangementPool arrangements) {
    this.script = script;
    this.tables = tables;
    this.plans = plans;
    this.arrangements = arrangements;
    baseTables = List.copyOf(tables);
    if (base != null) {
      retiredViews.addAll(base.viewSet().retiredViews());
      views.addAll(base.viewSet().views());
      replacementIds.addAll(base.viewSet().replacementIds());
      firstRowViewIdsByTableId.putAll(base.viewSet().firstRowViewIdsByTableId());
      suspectPlanIds.addAll(base.viewSet().suspectPlanIds());
      nextViewId = base.nextViewId();
    }
    firstViewId = nextViewId;
    grants =
        new GrantCompiler(
            base == null ? Map.of() : base.viewSet().grantsById(),
            tables,
            views,
            this::getViews,
            firstViewId,
            script);
  }

  /** Returns the named views and the replacements. */
  List<DeclaredView> listViews() {
    return views;
  }

  /** Returns false, and reads nothing, if the statement is of another kind. */
  boolean tryCompileStatement(StatementText statement, DdlReader reader) {
    TokenReader tokens = reader.tokens;
    if (grants.tryCompileStatement(reader)) {
      return true;
    }
    ViewSource.Prefix prefix = ViewSource.Prefix.tryParse(reader);
    if (prefix != null) {
      createView(prefix, statement);
      return true;
    }
    if (script.version() == 0) {
      return false;
    }
    if (reader.acceptViewCommand("drop")) {
      dropViews(reader);
    } else if (reader.acceptViewCommand("alter")) {
      renameView(reader);
    } else if (tokens.acceptAll("refresh", "materialized", "view")) {
      tokens.accept("concurrently");
      refreshView(getViews(reader.readName()).getLast());
      tokens.acceptAll("with", "data");
    } else {
      return false;
    }
    tokens.expectEnd();
    return true;
  }

  void applySwitch(ViewSwitch change) {
    replacementIds.removeAll(change.publishedIds());
    retiredViews.removeIf(view -> change.droppedIds().contains(view.id()));
    for (DeclaredView view : List.copyOf(views)) {
      if (change.retiredIds().contains(view.id())) {
        // A view that needs a former type or NOT NULL would keep the new values out.
        if (!needsFormerColumn(view)) {
          retiredViews.add(view);
        }
        removeView(view);
      } else if (change.droppedIds().contains(view.id())) {
        removeView(view);
        findViews(view.lineageId()).forEach(grants::applyFallback);
      }
    }
  }

  private boolean needsFormerColumn(DeclaredView view) {
    return tables.stream().anyMatch(table -> table.hasViewCheck(view.id()));
  }

  /** Completes the statements of a script: it replaces the remaining dependants. */
  void finishStatements() {
    if (!redefinedLineageIds.isEmpty()) {
      List.copyOf(views).forEach(view -> updateDependant(view.lineageId()));
    }
    grants.closeSupersededViews();
    if (script.isNew()) {
      views.stream()
          .filter(view -> view.id() >= firstViewId && replacementIds.contains(view.id()))
          .flatMap(view -> findViews(view.lineageId()).getFirst().listParents().stream())
          .flatMap(parent -> Stream.ofNullable(findNewest(parent.lineageId())))
          .forEach(this::requireStableParent);
      new ViewLineages(views, replacementIds).validateChange(firstViewId);
      requireConfirmedJoins();
    }
    if (!tables.equals(baseTables)) {
      grants.closeExposedDimensions();
    }
  }

  /** Completes a script or a switch: it finishes the plans. */
  ViewSet finishScript() {
    completePlans();
    // No statement has checked that a retired view can read a changed table.
    boolean keepsRetiredViews =
        baseTables.stream()
            .allMatch(base -> base.isDropped() || tables.get(base.id()).keepsColumnTypesOf(base));
    return new ViewSet(
        List.copyOf(views),
        Set.copyOf(replacementIds),
        keepsRetiredViews ? List.copyOf(retiredViews) : List.of(),
        grants.copyGrants(),
        grants.copyLimits(),
        Map.copyOf(firstRowViewIdsByTableId),
        Set.copyOf(suspectPlanIds),
        nextViewId);
  }

  /** Below feature level 5, a replacement can switch before its join's failure is reported. */
  private void requireConfirmedJoins() {
    for (DeclaredView view : views) {
      if (view.id() >= firstViewId
          && replacementIds.contains(view.id())
          && view.compileView().hasPairLimit()) {
        script.requireRelease5Rules(
            "replacing view %s, which joins many rows to many rows,".formatted(view));
      }
    }
  }

  /**
   * Ends the sharing of the arrangements so far, and gives the views their final plans. Those
   * decide which views a change of a column replaces, and they are the only ones that a replay has.
   */
  void completePlans() {
    arrangements.stopSharing();
    plannedOutputs.forEach((viewId, output) -> plans.put(viewId, arrangements.createPlan(output)));
    views.replaceAll(
        view ->
            plannedOutputs.containsKey(view.id())
                ? view.withPlan(requireNonNull(plans.get(view.id())))
                : view);
    plannedOutputs.clear();
  }

  private void createView(ViewSource.Prefix prefix, StatementText statement) {
    String name = prefix.name();
    List<DeclaredView> existing =
        findViews(name).stream().filter(view -> view.findCurrentRows() == null).toList();
    if (prefix.skipsExisting()
        && (!existing.isEmpty() || TableStatements.findTable(tables, name) != null)) {
      return;
    }
    if (script.isNew()) {
      script.zones().releaseUnusedRules(Lists.transform(views, DeclaredView::compileView));
    }
    DeclaredView previous = prefix.replaces() && !existing.isEmpty() ? existing.getLast() : null;
    ViewSource source = createSource(statement.toString(), previous);
    int viewId = nextViewId++;
    if (previous == null) {
      DeclaredView view = declareView(DeclaredView.Ids.ofNewLineage(viewId), name, source);
      views.add(view);
      if (script.ddlVersion() == SchemaDefinition.IMPLICIT_GRANT_DDL_VERSION) {
        grants.grantOwnRows(view);
      }
    } else {
      var ids = new DeclaredView.Ids(viewId, previous.lineageId(), viewId, viewId);
      addReplacement(previous, declareView(ids, previous.name(), source));
      redefinedLineageIds.add(previous.lineageId());
    }
    if (script.isNew()) {
      ViewRules.checkNewView(source);
    }
  }

  /** The new view reads the newest definition of each view. */
  private ViewSource createSource(String sql, @Nullable DeclaredView replaced) {
    ViewSource source = findInputs(sql);
    if (replaced == null && replacementIds.isEmpty() && redefinedLineageIds.isEmpty()) {
      return source;
    }
    List<DeclaredView> parents = source.inputs().listParents(source.bindDeclaration(""));
    for (DeclaredView parent : parents) {
      if (replaced != null && dependsOn(parent.lineageId(), replaced.lineageId())) {
        throw new SchemaException(
            "view %s cannot read %s, which would make it depend on itself"
                .formatted(replaced, parent));
      }
      updateDependant(parent.lineageId());
    }
    ViewSource updated = findInputs(sql);
    updated.inputs().listParents(updated.bindDeclaration("")).forEach(this::requireStableParent);
    return updated;
  }

  private ViewSource findInputs(String sql) {
    List<DeclaredView> newestViews =
        views.stream()
            .filter(view -> view.findCurrentRows() == null)
            .filter(view -> replacementIds.isEmpty() || view.equals(findNewest(view.lineageId())))
            .toList();
    return new ViewSource(
        sql,
        script.ddlVersion(),
        script.zones(),
        ViewInputs.find(sql, tables, newestViews),
        null,
        null);
  }

  /** The replacements of separate changes switch or fail separately. */
  private void requireStableParent(DeclaredView parent) {
    if (parent.id() < firstViewId
        && replacementIds.contains(parent.id())
        && parent.definitionId() != findViews(parent.lineageId()).getFirst().definitionId()) {
      throw new SchemaException(
          "view %s is being replaced together with the views that read it; wait until its replacement is ready"
              .formatted(parent));
    }
  }

  private boolean dependsOn(int lineageId, int ancestorLineageId) {
    Set<Integer> visitedIds = new HashSet<>();
    List<Integer> pendingIds = new ArrayList<>(List.of(lineageId));
    while (!pendingIds.isEmpty()) {
      int id = pendingIds.removeLast();
      DeclaredView view = findNewest(id);
      if (visitedIds.add(id) && view != null) {
        view.listParents().forEach(parent -> pendingIds.add(parent.lineageId()));
      }
    }
    return visitedIds.contains(ancestorLineageId);
  }

  /** Replaces a view that reads, at any depth, a definition that this script has superseded. */
  private void updateDependant(int lineageId) {
    DeclaredView view = findNewest(lineageId);
    if (view == null || view.source().inputs().views().isEmpty()) {
      return;
    }
    boolean isOutdated = false;
    for (DeclaredView parent : view.listParents()) {
      updateDependant(parent.lineageId());
      DeclaredView newest = findNewest(parent.lineageId());
      isOutdated |=
          newest != null
              && newest.definitionId() != parent.definitionId()
              && redefinedLineageIds.contains(parent.lineageId());
    }
    if (isOutdated) {
      replaceDependant(view);
    }
  }

  private void replaceDependant(DeclaredView view) {
    List<DeclaredView> parents = new ArrayList<>();
    boolean keepsQuery = true;
    try {
      for (DeclaredView parent : view.listParents()) {
        DeclaredView newest = findNewest(parent.lineageId());
        if (newest != null) {
          requireStableParent(newest);
          keepsQuery &= newest.queryId() == parent.queryId();
        }
        parents.add(newest == null ? parent : newest.withName(parent.name(), script.version()));
      }
      ViewSource source = view.source().withInputs(view.source().inputs().update(tables, parents));
      if (script.isNew() && !parents.isEmpty()) {
        source.findNameBindings().requireSameTargets(view.source().findNameBindings());
        requireSameColumns(view, source);
      }
      int viewId = nextViewId++;
      var ids =
          new DeclaredView.Ids(
              viewId, view.lineageId(), viewId, keepsQuery ? view.queryId() : viewId);
      addReplacement(view, declareView(ids, view.name(), source));
      if (script.isNew()) {
        ViewRules.checkReplacement(source, view.source());
      }
    } catch (SchemaException e) {
      throw new SchemaException(
          "the change would break the dependent view %s: %s; replace or drop it in the same change"
              .formatted(view, e.getMessage()));
    }
    redefinedLineageIds.add(view.lineageId());
  }

  /** As in PostgreSQL, a {@code *} means the columns that it had when the view was created. */
  private static void requireSameColumns(DeclaredView view, ViewSource source) {
    List<String> oldNames = listColumnNames(view.bindDeclaration());
    List<String> newNames = listColumnNames(source.bindDeclaration(view.name()));
    if (!newNames.equals(oldNames)) {
      throw new SchemaException(
          "it would have the columns %s instead of %s".formatted(newNames, oldNames));
    }
  }

  private static List<String> listColumnNames(ViewDeclaration declaration) {
    return declaration.relation().fields().stream().map(ViewPlan.Field::name).toList();
  }

  /**
   * The definition stays, so no dependant changes. The exceptions are a view that a failed
   * replacement has left with a column's former type or NOT NULL, which its dependants' plans have
   * too, and from feature level 5 a view with a former definition of a parent.
   */
  private void refreshView(DeclaredView view) {
    if (view.id() >= firstViewId) {
      return;
    }
    CurrentRows rows = view.findCurrentRows();
    if (rows != null) {
      listRowViews(rows.table().id()).stream()
          .map(this::updateRows)
          .forEach(this::defineCurrentRows);
      return;
    }
    requireStableDefinition(view);
    if (needsFormerColumn(view) || (script.hasRelease5Rules() && hasReplacedParent(view))) {
      replaceDependant(view);
      return;
    }
    ViewSource source =
        view.source().withInputs(view.source().inputs().update(tables, view.listParents()));
    var ids =
        new DeclaredView.Ids(nextViewId++, view.lineageId(), view.definitionId(), view.queryId());
    addReplacement(view, declareView(ids, view.name(), source));
  }

  private boolean hasReplacedParent(DeclaredView view) {
    return view.listParents().stream()
        .anyMatch(
            parent ->
                findViews(parent.lineageId()).stream()
                    .limit(1)
                    .anyMatch(named -> named.queryId() != parent.queryId()));
  }

  /** A refresh would take the replacement out of the change with whose dependants it switches. */
  private void requireStableDefinition(DeclaredView view) {
    if (view.definitionId() != findViews(view.lineageId()).getFirst().definitionId()) {
      throw new SchemaException(
          "view %s is being replaced; wait until its replacement is ready".formatted(view));
    }
  }

  /** A view that has answered no query yet is superseded at once. */
  private void addReplacement(DeclaredView previous, DeclaredView replacement) {
    grants.inheritGrant(previous, replacement);
    if (previous.id() >= firstViewId || replacementIds.contains(previous.id())) {
      removeView(previous);
    }
    if (!findViews(previous.lineageId()).isEmpty()) {
      replacementIds.add(replacement.id());
    }
    views.add(replacement);
  }

  private DeclaredView declareView(DeclaredView.Ids ids, String name, ViewSource source) {
    if (!script.isNew()) {
      if (hasSuspectIds) {
        suspectPlanIds.add(ids.viewId());
      }
      return new DeclaredView(ids, name, source, plans.get(ids.viewId()));
    }
    if (source.needsPlan()) {
      TermCompiler terms = source.createTermCompiler();
      ViewPlan.Output output =
          ViewPlanner.planView(
              source.bindDeclaration(name),
              source.inputs().applyNames(tables),
              arrangements,
              terms);
      output = keepIsolation(output, ids);
      ViewPlan plan = arrangements.createPlan(output);
      PlanValidator.validatePlan(plan, terms);
      plannedOutputs.put(ids.viewId(), output);
      plans.put(ids.viewId(), plan);
    }
    DeclaredView view = new DeclaredView(ids, name, source, plans.get(ids.viewId()));
    validatedViews.add(view.compileView());
    return view;
  }

  /** A table that the view does not read has no effect on who may read the same query. */
  private ViewPlan.Output keepIsolation(ViewPlan.Output output, DeclaredView.Ids ids) {
    DeclaredView previous = findNewest(ids.lineageId());
    ViewPlan plan = previous == null ? null : previous.findPlan();
    if (previous == null
        || plan == null
        || previous.queryId() != ids.queryId()
        || (suspectPlanIds.contains(previous.id()) && !PlanSignature.hasOwnPlan(previous))) {
      return output;
    }
    return new ViewPlan.Output(
        output.dimensions(),
        output.declaredDimensionCount(),
        output.measures(),
        output.flows(),
        output.shardDimensionIndex(),
        output.unitDimensionIndex(),
        output.rangeDimensionIndex(),
        output.hasDuplicates(),
        Stream.concat(
                output.isolatingDimensions().stream(), plan.output().isolatingDimensions().stream())
            .distinct()
            .toList());
  }

  private void renameView(DdlReader reader) {
    boolean skipsMissing = reader.tokens.acceptAll("if", "exists");
    String name = reader.readName();
    if (!reader.tokens.acceptAll("rename", "to")) {
      throw reader.tokens.createError(
          "RENAME TO; use CREATE OR REPLACE MATERIALIZED VIEW for any other change");
    }
    String newName = reader.readName();
    for (DeclaredView view : skipsMissing ? findViews(name) : getViews(name)) {
      requireDeclared(view);
      views.set(views.indexOf(view), view.withName(newName, script.version()));
    }
  }

  private void dropViews(DdlReader reader) {
    boolean skipsMissing = reader.tokens.acceptAll("if", "exists");
    List<DeclaredView> dropped =
        reader.tokens.readList(reader::readName).stream()
            .flatMap(name -> (skipsMissing ? findViews(name) : getViews(name)).stream())
            .toList();
    dropped.forEach(ViewStatements::requireDeclared);
    List<DeclaredView> before = List.copyOf(views);
    dropViews(dropped, reader.readCascade());
    requireNewestDependants(before, dropped);
  }

  private static void requireDeclared(DeclaredView view) {
    if (view.findCurrentRows() != null) {
      throw new SchemaException(
          "%1$s is a table; ALTER TABLE %1$s RESET (time_column, sort_columns) drops its current rows"
              .formatted(view));
    }
  }

  /** Returns the newest definition of one of the views of a table's current rows, or null. */
  @Nullable CurrentRows findCurrentRows(int tableId, CurrentRows.Kind kind) {
    DeclaredView view = findRowView(tableId, kind);
    return view == null ? null : view.findCurrentRows();
  }

  List<Integer> listTablesWithCurrentRows() {
    return views.stream()
        .flatMap(view -> Stream.ofNullable(view.findCurrentRows()))
        .map(rows -> rows.table().id())
        .distinct()
        .toList();
  }

  /** Creates the view, or its replacement. */
  void defineCurrentRows(CurrentRows rows) {
    DeclaredView previous = findRowView(rows.table().id(), rows.kind());
    DeclaredView view = declareRowView(rows, previous);
    if (previous == null) {
      views.add(view);
    } else {
      addReplacement(previous, view);
    }
  }

  void dropCurrentRows(int tableId, CurrentRows.Kind kind) {
    DeclaredView view = findRowView(tableId, kind);
    if (view != null) {
      findViews(view.lineageId()).forEach(this::removeView);
    }
  }

  /** Like {@link #recreateCurrentRows}, but no tag keeps the old views. */
  void discardCurrentRows(int tableId) {
    firstRowViewIdsByTableId.put(tableId, nextViewId);
    retiredViews.removeIf(view -> view.hasRowsOf(tableId));
    recreateCurrentRows(tableId);
  }

  /** Unlike a replacement, the new views have their names at once. */
  void recreateCurrentRows(int tableId) {
    for (DeclaredView previous : listRowViews(tableId)) {
      DeclaredView view = declareRowView(updateRows(previous), previous);
      grants.inheritGrant(previous, view);
      findViews(previous.lineageId()).forEach(this::removeView);
      views.add(view);
    }
  }

  /**
   * Returns a view's definition for the present table, which it lacks if its replacement failed.
   */
  private CurrentRows updateRows(DeclaredView view) {
    CurrentRows rows = requireNonNull(view.findCurrentRows());
    return new CurrentRows(rows.kind(), tables.get(rows.table().id()), rows.options());
  }

  private DeclaredView declareRowView(CurrentRows rows, @Nullable DeclaredView previous) {
    int viewId = nextViewId++;
    boolean keepsQuery =
        previous != null
            && requireNonNull(previous.findCurrentRows())
                .table()
                .listVisibleColumnIndexes()
                .equals(rows.table().listVisibleColumnIndexes());
    var ids =
        previous == null
            ? DeclaredView.Ids.ofNewLineage(viewId)
            : new DeclaredView.Ids(
                viewId, previous.lineageId(), viewId, keepsQuery ? previous.queryId() : viewId);
    ViewInputs inputs = ViewInputs.find(rows.table().name(), tables, List.of());
    var source =
        new ViewSource(
            rows.formatStatement(), script.ddlVersion(), script.zones(), inputs, rows, null);
    return declareView(ids, rows.formatName(), source);
  }

  private List<DeclaredView> listRowViews(int tableId) {
    return Stream.of(CurrentRows.Kind.values())
        .flatMap(kind -> Stream.ofNullable(findRowView(tableId, kind)))
        .toList();
  }

  private @Nullable DeclaredView findRowView(int tableId, CurrentRows.Kind kind) {
    for (DeclaredView view : views.reversed()) {
      if (view.hasRowsOf(tableId) && requireNonNull(view.findCurrentRows()).kind() == kind) {
        return view;
      }
    }
    return null;
  }

  /** Drops the views with their replacements, and with {@code cascades} their dependants too. */
  private void dropViews(List<DeclaredView> dropped, boolean cascades) {
    dropped.forEach(view -> findViews(view.lineageId()).forEach(this::removeView));
    // Before feature level 4, the log dropped a failed view with this statement.
    if (!script.isNew() && !cascades) {
      return;
    }
    for (DeclaredView view : dropped) {
      cascadeDrop(
          "view " + view, views.stream().filter(other -> other.readsView(view)).toList(), cascades);
    }
  }

  /** Returns the views and replacements that read a table. */
  List<DeclaredView> listReaders(Table table) {
    return streamDeclaredViews().filter(view -> view.readsTable(table.id())).toList();
  }

  /** Returns those of {@link #listReaders} that a change of a column concerns. */
  List<DeclaredView> listUsers(Table table, int columnIndex) {
    List<DeclaredView> users =
        streamDeclaredViews().filter(view -> view.usesColumn(table.id(), columnIndex)).toList();
    hasSuspectIds |=
        !script.isNew()
            && !script.hasRelease5Rules()
            && users.stream()
                .anyMatch(
                    view ->
                        view.id() >= firstViewId && !view.refersToColumn(table.id(), columnIndex));
    return users;
  }

  /** Returns the views and replacements of a table's current rows that have a column. */
  List<DeclaredView> listRowViewsWithColumn(Table table, int columnIndex) {
    return views.stream()
        .filter(
            view -> {
              CurrentRows rows = view.findCurrentRows();
              return rows != null
                  && rows.table().id() == table.id()
                  && columnIndex < rows.table().columns().size()
                  && !rows.table().isColumnDropped(columnIndex);
            })
        .toList();
  }

  private Stream<DeclaredView> streamDeclaredViews() {
    return views.stream()
        .filter(view -> view.source().validatedCheck() == null && view.findCurrentRows() == null);
  }

  /** Refuses to drop {@code subject} while it has {@code dependants}, unless it cascades. */
  void dropDependants(String subject, List<DeclaredView> dependants, boolean cascades) {
    List<DeclaredView> before = List.copyOf(views);
    cascadeDrop(subject, dependants, cascades);
    requireNewestDependants(before, dependants);
  }

  /**
   * Refuses a CASCADE that has dropped a view whose newest definition is none of {@code targets}
   * and reads no dropped view. That view cannot stay either, since its old definition still
   * answers.
   */
  private void requireNewestDependants(List<DeclaredView> before, List<DeclaredView> targets) {
    if (!script.isNew()) {
      return;
    }
    Map<Integer, DeclaredView> droppedByLineageId = new TreeMap<>();
    Sets.difference(ImmutableSet.copyOf(before), Set.copyOf(views))
        .forEach(view -> droppedByLineageId.put(view.lineageId(), view));
    for (DeclaredView newest : droppedByLineageId.values()) {
      if (!targets.contains(newest)
          && droppedByLineageId.values().stream().noneMatch(newest::readsView)) {
        throw new SchemaException(
            "view %s is being replaced, and CASCADE would drop it for its former definition; apply the DROP in a later change, when the replacement is ready"
                .formatted(newest));
      }
    }
  }

  private void cascadeDrop(String subject, List<DeclaredView> dependants, boolean cascades) {
    if (!cascades && !dependants.isEmpty()) {
      throw new SchemaException(
          "%s cannot be dropped, because the views %s read it; drop or replace them first, or add CASCADE"
              .formatted(subject, dependants.stream().map(DeclaredView::name).distinct().toList()));
    }
    dropViews(dependants, true);
  }

  /** Compiles each view's text again, for the present types of its tables. */
  void replaceViews(List<DeclaredView> outdatedViews) {
    for (DeclaredView view : outdatedViews) {
      if (view.equals(findNewest(view.lineageId()))) {
        replaceDependant(view);
      }
    }
  }

  /**
   * Adds a view whose backfill applies {@code check} to the current rows, and returns its id. It is
   * a replacement of itself, so its switch drops it.
   */
  int addValidation(Table table, String constraintName, Check check) {
    String sql =
        "CREATE MATERIALIZED VIEW v AS SELECT true AS k, COUNT(*) AS n FROM \"%s\" WHERE false GROUP BY 1"
            .formatted(table.name());
    ViewInputs inputs = ViewInputs.find(table.name(), tables, List.of());
    int viewId = nextViewId++;
    views.add(
        declareView(
            DeclaredView.Ids.ofNewLineage(viewId),
            CheckConstraint.formatViewName(table.name(), constraintName),
            new ViewSource(sql, script.ddlVersion(), script.zones(), inputs, null, check)));
    replacementIds.add(viewId);
    return viewId;
  }

  /** Does nothing for {@link CheckConstraint#NO_VIEW_ID}. */
  void dropValidation(int viewId) {
    findViews(viewId).forEach(this::removeView);
  }

  private void removeView(DeclaredView view) {
    views.remove(view);
    replacementIds.remove(view.id());
    grants.removeView(view);
  }

  /** Returns each name once for each lineage that has it. */
  Stream<String> streamNames() {
    Set<Integer> lineageIds = new HashSet<>();
    return views.stream()
        .filter(view -> view.findCurrentRows() == null && lineageIds.add(view.lineageId()))
        .map(DeclaredView::name);
  }

  private @Nullable DeclaredView findNewest(int lineageId) {
    List<DeclaredView> found = findViews(lineageId);
    return found.isEmpty() ? null : found.getLast();
  }

  private List<DeclaredView> findViews(int lineageId) {
    return views.stream().filter(view -> view.lineageId() == lineageId).toList();
  }

  /** Returns the view of a name, and then its replacement. */
  List<DeclaredView> findViews(String name) {
    return views.stream().filter(view -> view.name().equalsIgnoreCase(name)).toList();
  }

  private List<DeclaredView> getViews(String name) {
    List<DeclaredView> found = findViews(name);
    if (found.isEmpty()) {
      throw new SchemaException(
          "view " + name + " does not exist; the views are " + streamNames().toList());
    }
    return found;
  }
}
