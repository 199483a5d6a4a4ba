package io.snaproll.schema;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;

/**
 * A view that is compiled on first use, for all versions that have it. It is compiled again only if
 * nothing refers to the previous instance, so no two instances coexist. Thread-safe.
 */
final class DeclaredView {
  private final String name;
  private final Supplier<View> compiler;
  private WeakReference<View> reference = new WeakReference<>(null);

  DeclaredView(String name, Supplier<View> compiler) {
    this.name = name;
    this.compiler = compiler;
  }

  String name() {
    return name;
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
