package io.snaproll.sql;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.bind.ConstantBinder;
import io.snaproll.sql.bind.QueryBinder;
import io.snaproll.sql.engine.ColumnCondition;
import io.snaproll.sql.engine.EngineCatalog;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.engine.StatementConditions;
import io.snaproll.sql.engine.ViewUsage;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.execute.Execution;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A statement that runs in the node, as an engine has analyzed it once. What the shards may skip,
 * and whether units mix, can depend on the values of its constants. So the plan has a
 * <em>guard</em> for each constant on which its analysis relied, and serves only executions with
 * the same value. A constant that merely bounds a dimension, such as a seller's id, is evaluated
 * anew. Immutable.
 */
final class NodePlan {
  /** A scalar and its lambdas, or a node of the tree that a condition keeps. */
  private static final int BYTES_PER_EXPRESSION = 512;

  private record Guard(Function<Execution, @Nullable Object> value, @Nullable Object expected) {}

  final Catalog catalog;
  final QueryBinder.BoundPlan operators;

  /** Those of the views of {@link #operators}. */
  final List<ViewUsage> usages;

  private final String zoneName;
  private final String literalZoneName;
  private final List<Guard> guards = new ArrayList<>();
  private final IdentityHashMap<ColumnCondition, Function<Execution, @Nullable String>>
      valuesByCondition = new IdentityHashMap<>();
  private long sizeBytes;

  private NodePlan(
      Catalog catalog, QueryBinder.BoundPlan operators, List<ViewUsage> usages, Frame frame) {
    this.catalog = catalog;
    this.operators = operators;
    this.usages = usages;
    zoneName = frame.zone.name();
    literalZoneName = frame.literalZone.name();
  }

  /** What the engine has found out for the values of {@code frame}. */
  record Analysis(
      QueryTree tree,
      EngineCatalog objects,
      StatementConditions conditions,
      List<ViewUsage> usages) {}

  /**
   * Returns null if only the engine runs the statement.
   *
   * @param separatesUnits whether units do not mix, whatever the values of some conditions are
   */
  static @Nullable NodePlan tryCreate(
      Catalog catalog,
      Analysis analysis,
      Frame frame,
      Predicate<Set<ColumnCondition>> separatesUnits,
      WorkLimits limits) {
    try {
      QueryBinder.BoundPlan operators =
          QueryBinder.bindStatement(
              analysis.tree,
              analysis.objects,
              analysis.usages.stream().map(ViewUsage::view).toList());
      NodePlan plan = new NodePlan(catalog, operators, analysis.usages, frame);
      plan.sizeBytes = analysis.tree.countNodes() * BYTES_PER_EXPRESSION;
      plan.addGuards(analysis, frame.createExecution(limits), separatesUnits);
      return plan;
    } catch (SqlException _) {
      return null;
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean appliesTo(Frame frame, Execution constants) {
    if (!frame.zone.name().equals(zoneName) || !frame.literalZone.name().equals(literalZoneName)) {
      return false;
    }
    try {
      for (Guard guard : guards) {
        if (!Objects.equals(guard.value.apply(constants), guard.expected)) {
          return false;
        }
      }
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Returns {@code condition} with the value that its constant has in this execution. */
  ColumnCondition assignValue(ColumnCondition condition, Execution constants) {
    Function<Execution, @Nullable String> value = valuesByCondition.get(condition);
    return value == null ? condition : condition.withValue(value.apply(constants));
  }

  private void addGuards(
      Analysis analysis, Execution constants, Predicate<Set<ColumnCondition>> separatesUnits) {
    ConstantBinder binder = new ConstantBinder(analysis.objects);
    StatementConditions conditions = analysis.conditions;
    List<@Nullable Function<Execution, @Nullable String>> guarded = new ArrayList<>();
    for (QueryTree node : conditions.listEvaluatedNodes()) {
      if (!binder.isFixed(node)) {
        guarded.add(binder.tryBindText(node, false));
      }
    }
    for (ColumnCondition condition : conditions.listConditions()) {
      if (condition.typeOid() != 0 && !binder.isFixed(condition.constant())) {
        var value = binder.tryBindText(condition.constant(), condition.hasArray());
        if (value != null && !conditions.mayNameUnit(condition, analysis.objects)) {
          valuesByCondition.put(condition, value);
        } else {
          guarded.add(value);
        }
      }
    }
    if (!valuesByCondition.isEmpty()
        && !separatesUnits.test(new HashSet<>(valuesByCondition.keySet()))) {
      guarded.addAll(valuesByCondition.values());
      valuesByCondition.clear();
    }
    if (guarded.contains(null) || conditions.hasUnknownConstant()) {
      addGuard(execution -> execution.arguments().parameters(), constants);
      if (binder.readsClock(analysis.tree)) {
        addGuard(execution -> execution.arguments().timeMicros(), constants);
      }
    } else {
      guarded.forEach(value -> addGuard(Objects.requireNonNull(value)::apply, constants));
    }
  }

  private void addGuard(Function<Execution, @Nullable Object> value, Execution constants) {
    Object expected = value.apply(constants);
    guards.add(new Guard(value, expected));
    sizeBytes += SqlMemory.estimateDecodedBytes(String.valueOf(expected).length());
  }
}
