package io.snaproll.lake;

import io.snaproll.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of a source's declaration, so that no outcome depends on the schema compiler.
 *
 * @param columnsHash of the columns of all its tables. When it changes, the source copies again.
 */
public record SourceTables(String sourceId, String name, List<Integer> tableIds, int columnsHash) {
  static List<SourceTables> listSources(Schema schema) {
    return schema.sources().stream()
        .map(
            source ->
                new SourceTables(
                    source.formatId(),
                    source.name(),
                    source.listTableIds(),
                    source.listTableIds().stream()
                        .flatMap(tableId -> schema.tables().get(tableId).columns().stream())
                        .map(
                            column -> column.name() + " " + column.type() + " " + column.nullable())
                        .toList()
                        .hashCode()))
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
