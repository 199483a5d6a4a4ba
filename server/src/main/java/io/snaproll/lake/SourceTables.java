package io.snaproll.lake;

import io.snaproll.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of a source's declaration, so that no outcome depends on the schema compiler.
 *
 * @param columnCount of all its tables. When it grows, the source copies the new column.
 */
public record SourceTables(String sourceId, String name, List<Integer> tableIds, int columnCount) {
  static List<SourceTables> listSources(Schema schema) {
    return schema.sources().stream()
        .map(
            source ->
                new SourceTables(
                    source.formatId(),
                    source.name(),
                    source.listTableIds(),
                    source.listTableIds().stream()
                        .mapToInt(tableId -> schema.tables().get(tableId).columns().size())
                        .sum()))
        .toList();
  }

  static @Nullable Change findChange(Schema base, Schema changed) {
    return changed.sources().isEmpty() ? null : new Change(listSources(changed), base.nextViewId());
  }

  /**
   * The sources after a schema change, and the id of the first view that it or a later one adds.
   */
  public record Change(List<SourceTables> sources, int firstViewId) {}
}
