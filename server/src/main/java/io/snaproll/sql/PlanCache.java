package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Schema;
import io.snaproll.sql.execute.Execution;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that were prepared for one schema, which go when it changes. Only this cache and
 * bound portals keep a plan alive. Thread-safe.
 */
record PlanCache(
    Catalog catalog,
    Catalog sellerCatalog,
    Catalog writerCatalog,
    Catalog adminCatalog,
    Cache<Key, List<Prepared>> statements,
    Cache<Prepared, List<NodePlan>> nodePlans) {
  /** For one statement, such as one for each currency that a parameter names. */
  private static final int MAX_NODE_PLAN_COUNT = 32;

  record Key(Catalog catalog, String text, List<ParameterType> declaredTypes) {}

  PlanCache(Schema schema, long capacityBytes) {
    this(
        new Catalog(schema, schema.namedViews()),
        new Catalog(schema, schema.sellerViews()),
        new Catalog(schema, List.of(), true),
        new Catalog(schema, schema.namedViews(), true),
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes / 2)
            .weigher(PlanCache::estimateEntryBytes)
            .build(),
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumWeight(capacityBytes / 2)
            .weigher(PlanCache::estimatePlanBytes)
            .build());
  }

  Catalog getCatalog(Caller caller) {
    if (caller.hasPermission(Permission.WRITE_EVENTS)) {
      return caller.hasPermission(Permission.QUERY) ? adminCatalog : writerCatalog;
    }
    return caller.role() == AccessRole.SELLER ? sellerCatalog : catalog;
  }

  /** Returns {@code prepared}. */
  List<Prepared> addStatements(Key key, List<Prepared> prepared) {
    statements.put(key, prepared);
    return prepared;
  }

  @SuppressWarnings("ReferenceEquality")
  @Nullable NodePlan findNodePlan(Prepared prepared, Frame frame, WorkLimits limits) {
    Execution constants = frame.createExecution(limits);
    for (NodePlan plan :
        requireNonNullElse(nodePlans.getIfPresent(prepared), List.<NodePlan>of())) {
      if (plan.catalog == getCatalog(frame.caller) && plan.appliesTo(frame, constants)) {
        return plan;
      }
    }
    return null;
  }

  void addNodePlan(Prepared prepared, NodePlan plan) {
    nodePlans
        .asMap()
        .merge(
            prepared,
            List.of(plan),
            (older, newer) ->
                Stream.concat(newer.stream(), older.stream()).limit(MAX_NODE_PLAN_COUNT).toList());
  }

  private static int estimatePlanBytes(Prepared prepared, List<NodePlan> plans) {
    return Ints.saturatedCast(plans.stream().mapToLong(NodePlan::getSizeBytes).sum());
  }

  private static int estimateEntryBytes(Key key, List<Prepared> statements) {
    return Ints.saturatedCast(
        SqlMemory.estimateDescriptionBytes(key.text().length(), 0, key.declaredTypes().size())
            + statements.stream().mapToLong(Prepared::getSizeBytes).sum());
  }
}
