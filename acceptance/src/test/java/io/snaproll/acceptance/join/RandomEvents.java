package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;

import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.join.Table.ForeignKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Draws one writer's requests. Writers never share a version, so the order of their requests within
 * a snapshot does not matter. The first key of each table is hot. One thread uses it.
 */
final class RandomEvents {
  static final int MAX_WRITER_COUNT = 4;

  private final Random random;
  private final List<Table> tables;
  private final int writerIndex;
  private List<Event> previousRequest = List.of();
  private long requestCount;

  RandomEvents(Random random, List<Table> tables, int writerIndex) {
    this.random = random;
    this.tables = tables;
    this.writerIndex = writerIndex;
  }

  /** Returns an event for each key of {@code table}; most refer to hot keys if it is large. */
  List<Event> drawAllRows(Table table) {
    double hotShare = table.key().values().size() > 10_000 ? 0.9 : 0.2;
    return table.key().values().stream().map(key -> drawEvent(table, key, hotShare, 0)).toList();
  }

  /** Returns a delete for each key of {@code table}, which no earlier event supersedes. */
  List<Event> drawAllDeletes(Table table) {
    requestCount += 5;
    return table.key().values().stream().map(key -> drawEvent(table, key, 0, 1)).toList();
  }

  /** Mixes tables, inserts, updates, deletes, duplicates and stale versions. */
  List<Event> drawRequest(int eventCount) {
    requestCount++;
    List<Table> changedTables = random.nextInt(4) == 0 ? List.of(drawItem(random, tables)) : tables;
    double deleteShare = random.nextInt(20) == 0 ? 0.7 : 0.08;
    List<Event> events = new ArrayList<>();
    while (events.size() < eventCount) {
      Table table = drawItem(random, changedTables);
      events.add(
          !previousRequest.isEmpty() && random.nextInt(12) == 0
              ? drawItem(random, previousRequest)
              : drawEvent(table, drawKey(table.key(), 0.02), 0.2, deleteShare));
    }
    Collections.shuffle(events, random);
    previousRequest = events;
    return events;
  }

  private Event drawEvent(Table table, List<Object> key, double hotShare, double deleteShare) {
    Map<String, Object> values = new LinkedHashMap<>();
    boolean isDelete = random.nextDouble() < deleteShare;
    if (!isDelete) {
      table
          .columns()
          .forEach(column -> values.put(column.name(), drawItem(random, column.values())));
      table.foreignKeys().forEach(foreignKey -> putParentKey(values, foreignKey, hotShare));
      for (Column column : table.columns()) {
        if (column.isNullable() && random.nextInt(12) == 0) {
          values.remove(column.name());
        } else if (column.type() == ColumnType.CHAR && random.nextBoolean()) {
          values.put(column.name(), values.get(column.name()) + " ");
        }
      }
    }
    for (int i = 0; i < key.size(); i++) {
      values.put(table.key().columns().get(i).name(), key.get(i));
    }
    long version = (requestCount + random.nextInt(-3, 2)) * MAX_WRITER_COUNT + writerIndex;
    return new Event(table, values, version, isDelete);
  }

  /** Leaves some columns with a value that no parent has. */
  private void putParentKey(Map<String, Object> values, ForeignKey foreignKey, double hotShare) {
    List<Object> key = drawKey(foreignKey.parentKey(), hotShare);
    for (int i = 0; i < key.size(); i++) {
      Column column = foreignKey.columns().get(i);
      boolean isTimeOfDay =
          column.type() == ColumnType.TIMESTAMPTZ
              && foreignKey.parentKey().columns().get(i).type() == ColumnType.DATE;
      if (random.nextInt(25) > 0) {
        values.put(column.name(), isTimeOfDay ? key.get(i) + "T23:30:00Z" : key.get(i));
      }
    }
  }

  private List<Object> drawKey(Table.Key key, double hotShare) {
    return random.nextDouble() < hotShare
        ? key.values().getFirst()
        : drawItem(random, key.values());
  }
}
