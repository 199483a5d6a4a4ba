package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawDistinct;
import static io.snaproll.acceptance.join.Draws.drawItem;

import com.google.common.collect.ImmutableList;
import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.join.Table.ForeignKey;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/** Draws tables, each of which but the first refers to an earlier one, and perhaps to itself. */
final class RandomTables {
  private static final int LARGE_TABLE_ROW_COUNT = 30_000;

  private final Random random;
  private final List<ColumnType> types =
      new ArrayList<>(EnumSet.range(ColumnType.BOOLEAN, ColumnType.CHAR));
  private final List<Table> tables = new ArrayList<>();

  private RandomTables(Random random) {
    this.random = random;
  }

  /** With {@code hasLargeTable}, the last table has 30,000 keys and no table has long texts. */
  static List<Table> drawTables(Random random, boolean hasLargeTable) {
    RandomTables generator = new RandomTables(random);
    if (hasLargeTable || random.nextBoolean()) {
      generator.types.remove(ColumnType.LONG_TEXT);
    }
    for (int remainingCount = random.nextInt(2, 7); remainingCount > 0; remainingCount--) {
      generator.addTable(hasLargeTable && remainingCount == 1);
    }
    return List.copyOf(generator.tables);
  }

  private void addTable(boolean isLarge) {
    String name = "t" + tables.size();
    List<ForeignKey> foreignKeys = new ArrayList<>();
    Table.Key key;
    if (isLarge) {
      key =
          new Table.Key(
              List.of(createColumn(name + "_k0", ColumnType.BIGINT, false)),
              LongStream.range(0, LARGE_TABLE_ROW_COUNT).mapToObj(List::<Object>of).toList());
    } else if (!tables.isEmpty() && random.nextInt(4) == 0) {
      Table parent = drawItem(random, tables);
      foreignKeys.add(new ForeignKey(parent.key().columns(), parent.name(), parent.key()));
      key = extendKey(name, parent.key(), random.nextInt(2));
    } else {
      key =
          extendKey(name, new Table.Key(List.of(), List.of(List.of())), 1 + random.nextInt(5) / 2);
    }
    List<Column> columns = new ArrayList<>(key.columns());
    for (int count = tables.isEmpty() ? 0 : random.nextInt(1, 4); foreignKeys.size() < count; ) {
      Table parent = random.nextBoolean() ? tables.getLast() : drawItem(random, tables);
      foreignKeys.add(addForeignKey(columns, parent.name(), parent.key()));
    }
    if (!isLarge && random.nextInt(3) == 0) {
      foreignKeys.add(addForeignKey(columns, name, key));
    }
    columns.add(createColumn("amount", ColumnType.BIGINT, random.nextBoolean()));
    for (int count = random.nextInt(1, 7); count > 0; count--) {
      columns.add(
          createColumn(
              name + "_c" + columns.size(), drawItem(random, types), random.nextBoolean()));
    }
    tables.add(new Table(name, key, columns, foreignKeys));
  }

  private Table.Key extendKey(String tableName, Table.Key prefix, int addedCount) {
    List<Column> added = new ArrayList<>();
    while (added.size() < addedCount) {
      added.add(createColumn(tableName + "_k" + added.size(), drawItem(random, types), false));
    }
    List<List<Object>> values =
        drawDistinct(
            drawItem(random, List.of(5, 20, 60, 300)),
            () -> {
              List<Object> value = new ArrayList<>(drawItem(random, prefix.values()));
              added.forEach(column -> value.add(column.type().drawValue(random)));
              return value;
            });
    return new Table.Key(
        ImmutableList.<Column>builder().addAll(prefix.columns()).addAll(added).build(), values);
  }

  /** A column has its parent's name where that is free, which allows USING. */
  private ForeignKey addForeignKey(List<Column> columns, String parentName, Table.Key parentKey) {
    List<Column> added = new ArrayList<>();
    for (Column parent : parentKey.columns()) {
      ColumnType type = parent.type();
      if (type.isInteger() && random.nextInt(3) == 0) {
        type = ColumnType.BIGINT;
      } else if (type == ColumnType.DATE && random.nextBoolean()) {
        type = ColumnType.TIMESTAMPTZ;
      }
      boolean isNameFree = columns.stream().noneMatch(other -> other.name().equals(parent.name()));
      String name = (isNameFree ? "" : "f" + columns.size() + "_") + parent.name();
      added.add(createColumn(name, type, random.nextBoolean()));
      columns.add(added.getLast());
    }
    return new ForeignKey(added, parentName, parentKey);
  }

  /** A column with few values makes many rows identical. */
  private Column createColumn(String name, ColumnType type, boolean isNullable) {
    int drawCount = drawItem(random, List.of(2, 5, 12, 100));
    return new Column(
        name, type, isNullable, drawDistinct(drawCount, () -> type.drawValue(random)));
  }
}
