package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.snaproll.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of a source's declaration, so that no outcome depends on the schema compiler.
 *
 * @param columnsHash of the columns of all its tables. When it changes, the source copies again.
 * @param hasViewChecks whether, at the last schema change, a view still needed a former type or NOT
 *     NULL of one of those columns
 */
public record SourceTables(
    String sourceId, String name, List<Integer> tableIds, int columnsHash, boolean hasViewChecks) {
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
                        .hashCode(),
                    source.listTableIds().stream()
                        .anyMatch(tableId -> schema.tables().get(tableId).hasViewChecks(schema))))
        .toList();
  }

  static @Nullable Change findChange(Schema base, Schema changed) {
    if (changed.sources().isEmpty()) {
      return null;
    }
    List<SourceTables> previous = listSources(base);
    List<SourceTables> sources = listSources(changed);
    List<String> completeIds =
        sources.stream()
            .filter(
                source ->
                    previous.stream()
                        .anyMatch(
                            old ->
                                old.sourceId.equals(source.sourceId)
                                    && old.columnsHash != source.columnsHash))
            .filter(source -> source.countColumns(base) == source.countColumns(changed))
            .map(SourceTables::sourceId)
            .toList();
    return new Change(sources, base.nextViewId(), completeIds.isEmpty() ? null : completeIds);
  }

  /** Includes the dropped ones. */
  private int countColumns(Schema schema) {
    return tableIds.stream().mapToInt(id -> schema.tables().get(id).columns().size()).sum();
  }

  /**
   * The sources after a schema change, and the id of the first view that it or a later one adds.
   *
   * @param completeSourceIds those whose columns have changed, but which lack no value. Their new
   *     views must not wait for the copy, which may have a value that the old views exclude.
   */
  public record Change(
      List<SourceTables> sources,
      int firstViewId,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> completeSourceIds) {
    boolean isComplete(String sourceId) {
      return completeSourceIds != null && completeSourceIds.contains(sourceId);
    }
  }
}
