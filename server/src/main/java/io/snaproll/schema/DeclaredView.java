package io.snaproll.schema;

import com.google.common.base.Suppliers;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A view that is compiled on first use, for all versions that have it. It is compiled again only if
 * nothing refers to the previous instance, so no two instances coexist. Thread-safe.
 */
final class DeclaredView {
  /** A value that is computed again once nothing else refers to it. */
  private static final class WeakValue<T> {
    private final Supplier<T> supplier;
    private WeakReference<T> reference = new WeakReference<>(null);

    WeakValue(Supplier<T> supplier) {
      this.supplier = supplier;
    }

    synchronized T get() {
      T value = reference.get();
      if (value == null) {
        value = supplier.get();
        reference = new WeakReference<>(value);
      }
      return value;
    }
  }

  /**
   * @param lineageId the id of the first view that this one succeeds, through any replacements
   * @param definitionId the id of the first view that had this definition and these parents
   * @param queryId like {@code definitionId}, but it also stays when a column of a table is widened
   *     or becomes nullable, which changes no answer
   */
  record Ids(int viewId, int lineageId, int definitionId, int queryId) {
    static Ids ofNewLineage(int viewId) {
      return new Ids(viewId, viewId, viewId, viewId);
    }
  }

  private final Ids ids;
  private final String name;
  private final ViewSource source;
  private final @Nullable ViewPlan plan;
  private final WeakValue<ViewDeclaration> declaration;
  private final WeakValue<View> view;
  private final Supplier<List<DeclaredView>> parents;
  private final boolean isRenamed;
  private volatile boolean allowsNegativeRowCounts;

  DeclaredView(Ids ids, String name, ViewSource source, @Nullable ViewPlan plan) {
    this.ids = ids;
    this.name = name;
    this.source = source;
    this.plan = plan;
    isRenamed = false;
    WeakValue<ViewDeclaration> weakDeclaration =
        new WeakValue<>(() -> source.bindDeclaration(name));
    declaration = weakDeclaration;
    parents = Suppliers.memoize(() -> source.inputs().listParents(weakDeclaration.get()));
    view =
        new WeakValue<>(
            () ->
                CompilerThread.runCompiler(
                    () ->
                        source.compileView(
                            ids.viewId,
                            name,
                            plan,
                            () -> CompilerThread.runCompiler(weakDeclaration::get))));
  }

  private DeclaredView(DeclaredView original, String name, int schemaVersion) {
    this.name = name;
    ids = original.ids;
    source = original.source;
    plan = original.plan;
    parents = original.parents;
    isRenamed = true;
    declaration = new WeakValue<>(() -> original.bindDeclaration().withName(name));
    view = new WeakValue<>(() -> original.compileView().withName(name, schemaVersion));
  }

  /** Returns the same view, as version {@code schemaVersion} names it. */
  DeclaredView withName(String newName, int schemaVersion) {
    return newName.equals(name) ? this : new DeclaredView(this, newName, schemaVersion);
  }

  /** For new DDL, whose plans change until no later view can share their arrangements. */
  DeclaredView withPlan(ViewPlan newPlan) {
    return new DeclaredView(ids, name, source, newPlan);
  }

  Ids ids() {
    return ids;
  }

  int id() {
    return ids.viewId;
  }

  int lineageId() {
    return ids.lineageId;
  }

  int definitionId() {
    return ids.definitionId;
  }

  int queryId() {
    return ids.queryId;
  }

  String name() {
    return name;
  }

  boolean isRenamed() {
    return isRenamed;
  }

  ViewSource source() {
    return source;
  }

  /** Returns null for a view that a statement declared. */
  @Nullable CurrentRows findCurrentRows() {
    return source.currentRows();
  }

  boolean hasRowsOf(int tableId) {
    CurrentRows rows = source.currentRows();
    return rows != null && rows.table().id() == tableId;
  }

  /** Returns null for a view that only sums one table, and for current rows. */
  @Nullable ViewPlan findPlan() {
    return plan;
  }

  /** Needs the stack of a {@link CompilerThread}. */
  ViewDeclaration bindDeclaration() {
    return declaration.get();
  }

  /** Returns the views that the query names, as they were then. Needs a {@link CompilerThread}. */
  List<DeclaredView> listParents() {
    return source.inputs().views().isEmpty() ? List.of() : parents.get();
  }

  /** Returns whether this view's query names {@code other}, or one of its lineage. */
  boolean readsView(DeclaredView other) {
    Predicate<DeclaredView> isOther = parent -> parent.lineageId() == other.lineageId();
    return source.inputs().views().stream().anyMatch(isOther)
        && listParents().stream().anyMatch(isOther);
  }

  /** Returns whether the view reads a table, itself or through a parent. */
  boolean readsTable(int tableId) {
    return source.inputs().tables().stream().anyMatch(table -> table.id() == tableId)
        && bindDeclaration().relation().streamTables().anyMatch(table -> table.id() == tableId);
  }

  /**
   * Like {@link #refersToColumn}, but also true if only its plan reads the column, for a view with
   * which it shares an arrangement.
   */
  boolean usesColumn(int tableId, int columnIndex) {
    return refersToColumn(tableId, columnIndex)
        || (readsTable(tableId) && compileView().readsColumn(tableId, columnIndex));
  }

  /** Returns whether the query, or that of a parent, relies on a column. */
  boolean refersToColumn(int tableId, int columnIndex) {
    if (!readsTable(tableId)) {
      return false;
    }
    try {
      var _ =
          source.withInputs(source.inputs().hideColumn(tableId, columnIndex)).bindDeclaration(name);
    } catch (SchemaException _) {
      return true;
    }
    // Without the column, its name or its alias may mean another one.
    return new ColumnReferences(tableId, columnIndex).existIn(bindDeclaration().relation());
  }

  View compileView() {
    View compiled = view.get();
    if (allowsNegativeRowCounts) {
      compiled.allowNegativeRowCounts();
    }
    return compiled;
  }

  void allowNegativeRowCounts() {
    allowsNegativeRowCounts = true;
  }

  @Override
  public String toString() {
    return name;
  }
}
