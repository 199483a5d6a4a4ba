package io.snaproll.schema;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the compiled tables and views of a lake. An id is never reused, and a view is the
 * same instance in every version that has it under one name. The views are compiled on first use,
 * so a dropped one is compiled only for a replay of its time. Immutable.
 */
public final class Schema {
  private record CompiledViews(
      List<View> all,
      ImmutableMap<String, View> byName,
      List<View> listed,
      List<View> granted,
      ListMultimap<Integer, View> byTableId) {}

  /** The arrangements of the views that are not dropped, and bounds that include dropped ones. */
  public record Dataflow(Set<Integer> arrangementIds, int nextArrangementId, int stageCount) {
    static final Dataflow EMPTY = new Dataflow(Set.of(), 1, 0);

    /** Returns whether the arrangement belonged to a view that is dropped. */
    public boolean isDropped(int arrangementId) {
      return arrangementId < nextArrangementId && !arrangementIds.contains(arrangementId);
    }
  }

  private final int version;
  private final Dataflow dataflow;

  /** The versions share these instances, whose {@link Table#schemaVersion} is 0. */
  private final List<Table> declaredTables;

  private final ViewSet viewSet;
  private final Supplier<Map<Integer, ViewDefect>> defectsByViewId;
  private final boolean hasFormerViewNames;
  private final List<SourceDeclaration> sources;

  private final Map<String, ZoneDefinition> zones;
  private final Optional<ZoneDatabase> zoneDatabase;
  private volatile Supplier<@Nullable CompiledViews> compiledViews = () -> null;
  private boolean isSuperseded;

  Schema(
      int version,
      List<Table> tables,
      ViewSet viewSet,
      List<SourceDeclaration> sources,
      Dataflow dataflow,
      ZoneResolver zones) {
    this.dataflow = dataflow;
    this.version = version;
    this.sources = sources;

    this.zones = Map.copyOf(zones.getZones());
    zoneDatabase = zones.findDatabase();
    declaredTables = List.copyOf(tables);
    this.viewSet = viewSet;
    defectsByViewId = Suppliers.memoize(() -> ViewDefects.findDefects(viewSet, declaredTables));
    hasFormerViewNames =
        viewSet.views().size() < viewSet.nextViewId()
            || viewSet.views().stream().anyMatch(DeclaredView::isRenamed);
  }

  private Schema(Schema other, ViewSet viewSet) {
    version = other.version;
    sources = other.sources;
    dataflow = other.dataflow;
    declaredTables = other.declaredTables;
    this.viewSet = viewSet;
    defectsByViewId = other.defectsByViewId;
    hasFormerViewNames = other.hasFormerViewNames;
    zones = other.zones;
    zoneDatabase = other.zoneDatabase;
    isSuperseded = true;
  }

  /** Returns the number of changes since the lake was created. */
  public int version() {
    return version;
  }

  /** Returns a bound above the ids of all views, the dropped ones included. */
  public int nextViewId() {
    return viewSet.nextViewId();
  }

  public Dataflow dataflow() {
    return dataflow;
  }

  /** Returns the rules of every time zone that this version or an earlier one names. */
  public Map<String, ZoneDefinition> zones() {
    return zones;
  }

  /** Returns the rules of all zones, if a view of this or an earlier version has a zone column. */
  public Optional<ZoneDatabase> findZoneDatabase() {
    return zoneDatabase;
  }

  /** Returns the tables by id, the dropped ones included. */
  public List<Table> tables() {
    return Lists.transform(declaredTables, table -> table.withSchemaVersion(version));
  }

  /** Returns the tables that are not dropped. */
  public List<Table> namedTables() {
    return Lists.transform(
        declaredTables.stream().filter(table -> !table.isDropped()).toList(),
        table -> table.withSchemaVersion(version));
  }

  public List<SourceDeclaration> sources() {
    return sources;
  }

  /** Returns the views that are maintained, by ascending id: named, replacing and retired ones. */
  public List<View> views() {
    return getViews().all();
  }

  /** Returns the views that answer the queries of their names, by ascending id. */
  public List<View> namedViews() {
    return getViews().listed();
  }

  /** Returns whether the view is being built to take the name of another. */
  public boolean isReplacement(int viewId) {
    return viewSet.replacementIds().contains(viewId);
  }

  /** Returns whether the view was replaced, and answers only at the retained snapshots before. */
  public boolean isRetired(int viewId) {
    return viewSet.retiredViews().stream().anyMatch(view -> view.id() == viewId);
  }

  /** Returns whether {@code view} answers the queries of its name in this version. */
  public boolean hasNamedView(View view) {
    return view.equals(getViews().byName().get(view.name()));
  }

  /** Returns those of {@link #namedViews} that are granted to the role seller. */
  public List<View> sellerViews() {
    return getViews().granted();
  }

  public Grant getGrant(View view) {
    return viewSet.getGrant(view.id()).grant();
  }

  /**
   * Returns whether a seller may read those rows of the view that have one value of {@code
   * dimensionName}, or all rows if that is null. Every read of a seller depends on this.
   */
  public boolean permitsSellerRead(View view, @Nullable String dimensionName) {
    ViewGrant grant = viewSet.getGrant(view.id());
    return switch (grant.grant()) {
      case NONE -> false;
      case OWN_ROWS ->
          dimensionName != null
              && view.isIsolatedBy(dimensionName)
              && !grant.closedDimensions().contains(dimensionName);
      case ALL_ROWS -> true;
    };
  }

  public Optional<Table> findTable(String name) {
    return declaredTables.stream()
        .filter(table -> !table.isDropped() && table.name().equals(name))
        .findFirst()
        .map(table -> table.withSchemaVersion(version));
  }

  public Optional<View> findView(String name) {
    return Optional.ofNullable(getViews().byName().get(name));
  }

  public Optional<View> findView(int viewId) {
    return views().stream().filter(view -> view.id() == viewId).findFirst();
  }

  /**
   * Returns the lines of the plan of one of {@link #views}. They name columns and conditions that
   * the view's rows lack, so no seller may get them. It blocks for a thread of its own.
   */
  public List<String> explainView(View view, PlanNotes notes) {
    ViewPlan plan = viewSet.listMaintainedViews().get(views().indexOf(view)).findPlan();
    return plan == null
        ? PlanFormatter.formatSummedTable(view.tables().getFirst(), notes)
        : CompilerThread.runCompiler(() -> PlanFormatter.formatPlan(plan, declaredTables, notes));
  }

  /** Like {@link #viewsOf}, but it compiles only the views that may name the table. */
  public boolean hasViewOfTable(int tableId) {
    return CompilerThread.runCompiler(
        () -> viewSet.views().stream().anyMatch(view -> view.readsTable(tableId)));
  }

  public List<View> viewsOf(Table table) {
    return getViews().byTableId().get(table.id());
  }

  /** Returns whether this version has every view of {@code other}. It compiles none. */
  public boolean hasViewsOf(Schema other) {
    return version == other.version || listViewIds().containsAll(other.listViewIds());
  }

  private Set<Integer> listViewIds() {
    return viewSet.listMaintainedViews().stream().map(DeclaredView::id).collect(Collectors.toSet());
  }

  /** Returns this version without the views that {@code later} has dropped. It compiles none. */
  public Schema retainViewsOf(Schema later) {
    Set<Integer> viewIds = later.listViewIds();
    return new Schema(this, viewSet.removeViews(view -> !viewIds.contains(view.id())));
  }

  /** Returns whether each name of {@code other} has the same view here. It compiles none. */
  public boolean hasNamedViewsOf(Schema other) {
    return Set.copyOf(viewSet.listNamedViews()).containsAll(other.viewSet.listNamedViews());
  }

  /** Returns whether a view was dropped, replaced or renamed up to this version. */
  public boolean hasFormerViewNames() {
    return hasFormerViewNames;
  }

  /** Returns this version with its {@link PastGrants} at the last of all {@code versions}. */
  public Schema withLastGrants(List<Schema> versions) {
    List<ViewSet> viewSets =
        Lists.transform(versions.subList(version, versions.size()), Schema::viewSet);
    return new Schema(this, viewSet.withGrants(PastGrants.computeGrants(viewSets)));
  }

  /** Returns the defects of the named views, by view id. It needs no data. */
  public List<ViewDefect> listDefects() {
    return viewSet.listNamedViews().stream()
        .flatMap(view -> Stream.ofNullable(findAnyDefect(view.id())))
        .toList();
  }

  /** Returns the defect for which no caller may read the view at this version's snapshots. */
  public @Nullable ViewDefect findDefect(View view) {
    ViewDefect defect = findAnyDefect(view.id());
    return defect == null || defect.kind() == ViewDefect.Kind.LOST_ISOLATION ? null : defect;
  }

  /** Returns the defect of a named view, whichever reads it affects. */
  public @Nullable ViewDefect findAnyDefect(int viewId) {
    Map<Integer, ViewDefect> defects = defectsByViewId.get();
    return defects.isEmpty() ? null : defects.get(viewId);
  }

  /** Returns the {@link #namedViews} and the day digests of current rows, which no listing has. */
  public List<View> queryableViews() {
    return getViews().byName().values().asList();
  }

  /** It compiles no view. */
  public boolean hasCurrentRows() {
    return viewSet.views().stream().anyMatch(view -> view.findCurrentRows() != null);
  }

  /** Returns the views of this version that {@code latest} has discarded. */
  public List<Integer> listDiscardedViewIds(Schema latest) {
    return viewSet.views().stream()
        .filter(latest.viewSet::hasDiscarded)
        .map(DeclaredView::id)
        .toList();
  }

  /** Returns the views that keep the current rows of a table: named, replacing or retired. */
  public List<Integer> listRowViewIds(int tableId) {
    return viewSet.listMaintainedViews().stream()
        .filter(view -> view.hasRowsOf(tableId))
        .map(DeclaredView::id)
        .toList();
  }

  /** Returns the lowest id of a view of a table's current rows that no erasure has discarded. */
  public int getFirstRowViewId(int tableId) {
    return viewSet.firstRowViewIdsByTableId().getOrDefault(tableId, 0);
  }

  /**
   * Returns this instance, or a copy without the current rows that {@code latest} has discarded.
   */
  public Schema withoutDiscardedViews(Schema latest) {
    if (latest.version == version || latest.viewSet.firstRowViewIdsByTableId().isEmpty()) {
      return this;
    }
    return viewSet.listMaintainedViews().stream().anyMatch(latest.viewSet::hasDiscarded)
        ? new Schema(this, viewSet.removeViews(latest.viewSet::hasDiscarded))
        : this;
  }

  List<Table> declaredTables() {
    return declaredTables;
  }

  ViewSet viewSet() {
    return viewSet;
  }

  /**
   * Records that the changes of the views below {@code endViewId} may come from two generations of
   * the key indexes. If the first was wrong, the second can retract a row that such a view lacks,
   * which must not stop the nodes that build its replacement. It compiles no view.
   */
  public void allowNegativeRowCounts(int endViewId) {
    viewSet.listMaintainedViews().stream()
        .filter(view -> view.id() < endViewId)
        .forEach(DeclaredView::allowNegativeRowCounts);
    CompiledViews compiled = compiledViews.get();
    if (compiled != null) {
      compiled.all().stream()
          .filter(view -> view.id() < endViewId)
          .forEach(View::allowNegativeRowCounts);
    }
  }

  /** Lets the collector free the compiled views, except those that a later version has. */
  public synchronized void markSuperseded() {
    isSuperseded = true;
    storeViews(compiledViews.get());
  }

  private CompiledViews getViews() {
    CompiledViews views = compiledViews.get();
    if (views == null) {
      views = compileViews();
      storeViews(views);
    }
    return views;
  }

  private synchronized void storeViews(@Nullable CompiledViews views) {
    compiledViews = isSuperseded ? new SoftReference<>(views)::get : () -> views;
  }

  private CompiledViews compileViews() {
    List<View> all = viewSet.listMaintainedViews().stream().map(DeclaredView::compileView).toList();
    // No query of these views then waits for the compiler.
    var _ = defectsByViewId.get();
    ImmutableListMultimap.Builder<Integer, View> byTableId = ImmutableListMultimap.builder();
    all.forEach(view -> view.tables().forEach(table -> byTableId.put(table.id(), view)));
    List<View> named =
        all.stream().filter(view -> !isReplacement(view.id()) && !isRetired(view.id())).toList();
    return new CompiledViews(
        all,
        Maps.uniqueIndex(named, View::name),
        named.stream().filter(View::isListed).toList(),
        named.stream().filter(view -> getGrant(view) != Grant.NONE).toList(),
        byTableId.build());
  }
}
