package io.snaproll.schema;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One version of the compiled tables and views of a lake. An id is never reused, and a view is the
 * same instance in every version that has it. Immutable.
 */
public final class Schema {
  private final int version;
  private final List<Table> tables;
  private final List<View> views;
  private final List<View> sellerViews;
  private final List<List<View>> viewsByTableId;
  private final int nextViewId;
  private final Map<String, ZoneDefinition> zones;

  Schema(
      int version,
      List<Table> tables,
      List<View> views,
      Set<View> sellerViews,
      int nextViewId,
      Map<String, ZoneDefinition> zones) {
    this.version = version;
    this.nextViewId = nextViewId;
    this.zones = Map.copyOf(zones);
    this.tables = List.copyOf(tables);
    this.views = List.copyOf(views);
    this.sellerViews = views.stream().filter(sellerViews::contains).toList();
    this.viewsByTableId =
        tables.stream()
            .map(table -> views.stream().filter(view -> view.table().id() == table.id()).toList())
            .toList();
  }

  /** Returns the number of changes since the lake was created. */
  public int version() {
    return version;
  }

  /** Returns a bound above the ids of all views, the dropped ones included. */
  public int nextViewId() {
    return nextViewId;
  }

  /** Returns the rules of every time zone that this version or an earlier one names. */
  public Map<String, ZoneDefinition> zones() {
    return zones;
  }

  public List<Table> tables() {
    return tables;
  }

  /** Returns the views that are not dropped, by ascending id. */
  public List<View> views() {
    return views;
  }

  /** Returns those of {@link #views} that are granted to the role seller. */
  public List<View> sellerViews() {
    return sellerViews;
  }

  public boolean isGrantedToSellers(View view) {
    return sellerViews.contains(view);
  }

  public Optional<Table> findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  public Optional<View> findView(String name) {
    for (View view : views) {
      if (view.name().equals(name)) {
        return Optional.of(view);
      }
    }
    return Optional.empty();
  }

  public Optional<View> findView(int viewId) {
    return views.stream().filter(view -> view.id() == viewId).findFirst();
  }

  public List<View> viewsOf(Table table) {
    return viewsByTableId.get(table.id());
  }
}
