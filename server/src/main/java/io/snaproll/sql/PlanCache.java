package io.snaproll.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.schema.Schema;
import java.util.List;

/**
 * The statements that were prepared for one schema, which go when it changes. Only this cache and
 * bound portals keep a plan alive. Thread-safe.
 */
record PlanCache(
    Catalog catalog,
    Catalog sellerCatalog,
    Catalog writerCatalog,
    Cache<Key, List<Prepared>> statements) {
  record Key(Catalog catalog, String text, List<ParameterType> declaredTypes) {}

  PlanCache(Schema schema, long capacityBytes) {
    this(
        new Catalog(schema, schema.namedViews()),
        new Catalog(schema, schema.sellerViews()),
        new Catalog(schema, List.of()),
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher(PlanCache::estimateEntryBytes)
            .build());
  }

  Catalog getCatalog(Caller caller) {
    if (!caller.hasPermission(Permission.QUERY)) {
      return writerCatalog;
    }
    return caller.role() == AccessRole.SELLER ? sellerCatalog : catalog;
  }

  private static int estimateEntryBytes(Key key, List<Prepared> statements) {
    return Ints.saturatedCast(
        SqlMemory.estimateDescriptionBytes(key.text().length(), 0, key.declaredTypes().size())
            + statements.stream().mapToLong(Prepared::getSizeBytes).sum());
  }
}
