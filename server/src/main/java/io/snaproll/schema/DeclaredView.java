package io.snaproll.schema;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A view that is compiled on first use, for all versions that have it. It is compiled again only if
 * nothing refers to the previous instance, so no two instances coexist. Thread-safe.
 */
final class DeclaredView {
  private final String name;
  private final @Nullable ViewPlan plan;
  private final Supplier<View> compiler;
  private WeakReference<View> reference = new WeakReference<>(null);

  DeclaredView(String name, @Nullable ViewPlan plan, Supplier<View> compiler) {
    this.plan = plan;
    this.name = name;
    this.compiler = compiler;
  }

  String name() {
    return name;
  }

  /** Returns null for a view of one table, which leaves a planner no choice. */
  @Nullable ViewPlan findPlan() {
    return plan;
  }

  synchronized View compileView() {
    View view = reference.get();
    if (view == null) {
      view = compiler.get();
      reference = new WeakReference<>(view);
    }
    return view;
  }

  @Override
  public String toString() {
    return name;
  }
}
