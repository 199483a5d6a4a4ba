package io.snaproll.lake;

import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link LakeState} needs to know of a change that does more to a table than append a
 * column. The field names are part of the lake format, from feature level 4.
 *
 * @param alteredIds all such tables
 * @param fencedIds those whose events commit only if this or a later version has parsed them
 * @param droppedNames the tables that lose their Kafka positions
 */
public record TableChanges(
    List<Integer> alteredIds, List<Integer> fencedIds, List<String> droppedNames) {
  /** Returns null if there is no such table. */
  static @Nullable TableChanges compare(Schema base, Schema changed) {
    TableChanges changes =
        new TableChanges(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Table previous : base.namedTables()) {
      Table table = changed.tables().get(previous.id());
      boolean isFenced = table.getFenceVersion() == changed.version();
      if (isFenced || !table.keepsColumnTypesOf(previous)) {
        changes.alteredIds.add(table.id());
      }
      if (isFenced) {
        changes.fencedIds.add(table.id());
      }
      if (table.isDropped()) {
        changes.droppedNames.add(table.name());
      }
    }
    return changes.alteredIds.isEmpty() ? null : changes;
  }
}
