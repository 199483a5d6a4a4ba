package io.snaproll.schema;

import com.google.common.base.Suppliers;
import java.lang.ref.WeakReference;
import java.util.function.Function;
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

  private final String name;
  private final int ddlVersion;
  private final @Nullable ViewPlan plan;
  private final ViewInputs inputs;
  private final WeakValue<ViewDeclaration> declaration;
  private final WeakValue<View> view;

  /** {@code compiler} receives the view's declaration, which it need not compute. */
  DeclaredView(
      String name,
      int ddlVersion,
      @Nullable ViewPlan plan,
      ViewInputs inputs,
      Supplier<ViewDeclaration> binder,
      Function<Supplier<ViewDeclaration>, View> compiler) {
    this.name = name;
    this.ddlVersion = ddlVersion;
    this.plan = plan;
    this.inputs = inputs;
    WeakValue<ViewDeclaration> weakDeclaration = new WeakValue<>(binder);
    declaration = weakDeclaration;
    view =
        new WeakValue<>(
            () ->
                compiler.apply(
                    Suppliers.memoize(() -> CompilerThread.runCompiler(weakDeclaration::get))));
  }

  String name() {
    return name;
  }

  int ddlVersion() {
    return ddlVersion;
  }

  /** Returns null for a view that only sums one table. */
  @Nullable ViewPlan findPlan() {
    return plan;
  }

  ViewInputs inputs() {
    return inputs;
  }

  /** Needs the stack of a {@link CompilerThread}. */
  ViewDeclaration bindDeclaration() {
    return declaration.get();
  }

  /** Returns whether this view's query names {@code other}. */
  boolean readsView(DeclaredView other) {
    return inputs.views().contains(other)
        && bindDeclaration().parents().stream()
            .anyMatch(parent -> parent.name().equals(other.name));
  }

  View compileView() {
    return view.get();
  }

  @Override
  public String toString() {
    return name;
  }
}
