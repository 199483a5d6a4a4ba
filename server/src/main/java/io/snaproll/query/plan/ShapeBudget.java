package io.snaproll.query.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Bounds the cached result shapes of all views of one schema together. Thread-safe. */
final class ShapeBudget {
  private static final long MAX_SIZE_BYTES = 4 << 20;
  private static final int SHAPE_OVERHEAD_BYTES = 1_024;
  private static final int COLUMN_BYTES = 64;

  private final List<Map<ShapeSpec, ResultShape>> nonEmptyCaches = new ArrayList<>();
  private long sizeBytes;

  /** Adds a shape to a view's {@code cache}, after clearing all caches if they are full. */
  synchronized void addShape(Map<ShapeSpec, ResultShape> cache, ShapeSpec spec, ResultShape shape) {
    if (sizeBytes > MAX_SIZE_BYTES) {
      nonEmptyCaches.forEach(Map::clear);
      nonEmptyCaches.clear();
      sizeBytes = 0;
    }
    if (cache.isEmpty()) {
      nonEmptyCaches.add(cache);
    }
    cache.put(spec, shape);
    sizeBytes +=
        SHAPE_OVERHEAD_BYTES
            + (long) COLUMN_BYTES * shape.layout().columns().length
            + shape.jsonHeader().length
            + 2L * shape.parameterText().length();
  }
}
