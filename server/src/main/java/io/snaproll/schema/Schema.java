package io.snaproll.schema;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One version of the compiled tables and views of a lake. An id is never reused, and a view is the
 * same instance in every version that has it. The views are compiled on first use, so a dropped one
 * is compiled only for a replay of its time. Immutable.
 */
public final class Schema {
  private record CompiledViews(
      List<View> all, ImmutableMap<View, Grant> grants, ListMultimap<Integer, View> byTableId) {}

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

  private final List<DeclaredView> declaredViews;
  private final Map<DeclaredView, Grant> declaredGrants;
  private final List<SourceDeclaration> sources;
  private final int nextViewId;
  private final Map<String, ZoneDefinition> zones;
  private final Optional<ZoneDatabase> zoneDatabase;
  private volatile Supplier<@Nullable CompiledViews> compiledViews = () -> null;
  private boolean isSuperseded;

  Schema(
      int version,
      List<Table> tables,
      List<DeclaredView> views,
      Map<DeclaredView, Grant> grants,
      List<SourceDeclaration> sources,
      int nextViewId,
      Dataflow dataflow,
      ZoneResolver zones) {
    this.dataflow = dataflow;
    this.version = version;
    this.sources = sources;
    this.nextViewId = nextViewId;
    this.zones = Map.copyOf(zones.getZones());
    zoneDatabase = zones.findDatabase();
    declaredTables = List.copyOf(tables);
    declaredViews = List.copyOf(views);
    declaredGrants = Map.copyOf(grants);
  }

  private Schema(Schema other, Map<DeclaredView, Grant> grants) {
    version = other.version;
    sources = other.sources;
    dataflow = other.dataflow;
    declaredTables = other.declaredTables;
    declaredViews = other.declaredViews;
    declaredGrants = Map.copyOf(grants);
    nextViewId = other.nextViewId;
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
    return nextViewId;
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

  public List<Table> tables() {
    return Lists.transform(declaredTables, table -> table.withSchemaVersion(version));
  }

  public List<SourceDeclaration> sources() {
    return sources;
  }

  /** Returns the views that are not dropped, by ascending id. */
  public List<View> views() {
    return getViews().all();
  }

  /** Returns those of {@link #views} that are granted to the role seller. */
  public List<View> sellerViews() {
    return getViews().grants().keySet().asList();
  }

  public Grant getGrant(View view) {
    return Objects.requireNonNullElse(getViews().grants().get(view), Grant.NONE);
  }

  public Optional<Table> findTable(String name) {
    return declaredTables.stream()
        .filter(table -> table.name().equals(name))
        .findFirst()
        .map(table -> table.withSchemaVersion(version));
  }

  public Optional<View> findView(String name) {
    for (View view : views()) {
      if (view.name().equals(name)) {
        return Optional.of(view);
      }
    }
    return Optional.empty();
  }

  public Optional<View> findView(int viewId) {
    return views().stream().filter(view -> view.id() == viewId).findFirst();
  }

  /**
   * Returns the lines of the plan of one of {@link #views}. They name columns and conditions that
   * the view's rows lack, so no seller may get them. It blocks for a thread of its own.
   */
  public List<String> explainView(View view) {
    ViewPlan plan = declaredViews.get(views().indexOf(view)).findPlan();
    return plan == null
        ? PlanFormatter.formatSummedTable(view.tables().getFirst())
        : CompilerThread.runCompiler(() -> PlanFormatter.formatPlan(plan, declaredTables));
  }

  public List<View> viewsOf(Table table) {
    return getViews().byTableId().get(table.id());
  }

  /** Returns whether this version has every view of {@code other}. It compiles none. */
  public boolean hasViewsOf(Schema other) {
    return version == other.version || Set.copyOf(declaredViews).containsAll(other.declaredViews);
  }

  public boolean hasDroppedViews() {
    return declaredViews.size() < nextViewId;
  }

  /**
   * Returns this version with the grant that each view has in the last of {@code versions} that has
   * the view. A dropped view keeps it only as far as a view of its name has it.
   */
  public Schema withLastGrants(List<Schema> versions) {
    Map<DeclaredView, Grant> granted = new HashMap<>();
    for (Schema schema : versions) {
      schema.declaredViews.forEach(granted::remove);
      granted.putAll(schema.declaredGrants);
    }
    Map<String, Grant> lastGrantsByName = new HashMap<>();
    versions
        .getLast()
        .declaredGrants
        .forEach((view, grant) -> lastGrantsByName.put(view.name(), grant));
    granted.replaceAll(
        (view, grant) ->
            Comparators.min(grant, lastGrantsByName.getOrDefault(view.name(), Grant.NONE)));
    granted.values().removeIf(Grant.NONE::equals);
    return new Schema(this, granted);
  }

  List<Table> declaredTables() {
    return declaredTables;
  }

  List<DeclaredView> declaredViews() {
    return declaredViews;
  }

  Map<DeclaredView, Grant> declaredGrants() {
    return declaredGrants;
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
    List<View> all = declaredViews.stream().map(DeclaredView::compileView).toList();
    ImmutableListMultimap.Builder<Integer, View> byTableId = ImmutableListMultimap.builder();
    all.forEach(view -> view.tables().forEach(table -> byTableId.put(table.id(), view)));
    return new CompiledViews(
        all,
        declaredViews.stream()
            .filter(declaredGrants::containsKey)
            .collect(ImmutableMap.toImmutableMap(DeclaredView::compileView, declaredGrants::get)),
        byTableId.build());
  }
}
