package io.snaproll.schema;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;

/**
 * A view that is compiled at most once, on first use, for all versions that have it. Thread-safe.
 */
final class DeclaredView {
  private final String name;
  private final Supplier<View> view;

  DeclaredView(String name, Supplier<View> compiler) {
    this.name = name;
    view = Suppliers.memoize(compiler::get);
  }

  String name() {
    return name;
  }

  View compileView() {
    return view.get();
  }

  @Override
  public String toString() {
    return name;
  }
}
