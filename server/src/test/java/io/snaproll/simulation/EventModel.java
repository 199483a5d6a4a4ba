package io.snaproll.simulation;

import io.snaproll.lake.Erasure;
import io.snaproll.lake.LakeConfig;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The simulated schema, and the recompute of its views from a list of events. */
final class EventModel {

  static final int SELLER_COUNT = 6;
  static final int DAY_COUNT = 4;
  static final List<String> VIEW_NAMES = List.of("orders_daily", "refunds_daily");

  static final int BONUS_COLUMN_INDEX = 5;
  static final int EMAIL_COLUMN_INDEX = 6;

  private static final String TABLE_DDL =
      """
      CREATE TABLE NAME (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        seller_id BIGINT NOT NULL, day DATE NOT NULL, cents BIGINT NOT NULL
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW NAME_daily WITH (shard_column = 'seller_id') AS
      SELECT seller_id, day, COUNT(*) AS row_count, SUM(cents) AS total_cents
      FROM NAME WHERE cents >= 0 GROUP BY 1, 2;
      """;

  static final SchemaDefinition DEFINITION =
      SchemaDefinition.capture(formatTableDdl("orders") + formatTableDdl("refunds"));
  static final Schema SCHEMA = DEFINITION.compile();

  /** Like {@link #DEFINITION}, but both views join a further table to theirs. */
  static final SchemaDefinition JOINED_DEFINITION =
      SchemaDefinition.capture(
          (formatTableDdl("orders") + formatTableDdl("refunds"))
                  .replaceAll("CREATE MATERIALIZED[^;]*;", "")
              + new ViewModel("orders_daily", 0, 0, 1).formatDdl("orders")
              + new ViewModel("refunds_daily", 1, 0, 1).formatDdl("refunds"));

  private static final Schema JOINED_SCHEMA = JOINED_DEFINITION.compile();

  /**
   * One row of a request. A delete has 0 in every column but {@code id} and {@code version}. {@code
   * bonus} is the column that a schema change adds; 0 stands for NULL.
   */
  record Event(
      int tableId,
      long id,
      long version,
      boolean deleted,
      long sellerId,
      long day,
      long cents,
      long bonus) {
    Event applyErasure(Erasure erasure) {
      return tableId == erasure.tableId()
              && erasure.columnIndexes().contains(BONUS_COLUMN_INDEX)
              && erasure.keys().contains(List.of(Long.toString(id)))
          ? new Event(tableId, id, version, deleted, sellerId, day, cents, 0)
          : this;
    }
  }

  /**
   * A view that sums {@code cents + bonusFactor * bonus} over the rows whose cents are not
   * negative. Each of {@code joinCount} further tables, orders and refunds in turn, has the parent
   * of the previous row: the one whose id is that row's {@code seller_id}, unless it is of the
   * first row's day. The last parent's {@code seller_id} is the group's.
   */
  record ViewModel(String name, int tableId, long bonusFactor, int joinCount) {
    ViewModel(String name, int tableId, long bonusFactor) {
      this(name, tableId, bonusFactor, 0);
    }

    /** Returns the model of a view that {@link #formatDdl} or the first schema defined. */
    static ViewModel of(View view) {
      Matcher factor = Pattern.compile("(\\d+) \\* COALESCE").matcher(view.selectSql());
      List<Table> inputs = view.relation().streamTables().toList();
      return new ViewModel(
          view.name(),
          inputs.getFirst().id(),
          factor.find() ? Long.parseLong(factor.group(1)) : 0,
          inputs.size() - 1);
    }

    String formatDdl(String tableName) {
      StringBuilder joins = new StringBuilder();
      for (int i = 1; i <= joinCount; i++) {
        joins.append(
            " JOIN %s t%2$d ON t%2$d.id = t%3$d.seller_id AND t%2$d.day <> t0.day"
                .formatted(getParentTableId(i) == 0 ? "orders" : "refunds", i, i - 1));
      }
      return
"""
CREATE MATERIALIZED VIEW %s WITH (shard_column = 'seller_id') AS
SELECT t%d.seller_id, t0.day, COUNT(*) AS row_count, SUM(t0.cents%s) AS total_cents
FROM %s t0%s WHERE t0.cents >= 0 GROUP BY 1, 2;
"""
          .formatted(
              name,
              joinCount,
              bonusFactor == 0 ? "" : " + %d * COALESCE(t0.bonus, 0)".formatted(bonusFactor),
              tableName,
              joins);
    }

    /** Returns the last parent of {@code row}, itself without a join, or null if one is missing. */
    Event findLastParent(Event row, Map<List<Long>, Event> winnersByKey) {
      Event current = row;
      for (int i = 1; i <= joinCount; i++) {
        current = winnersByKey.get(List.of((long) getParentTableId(i), current.sellerId()));
        if (current == null || current.deleted() || current.day() == row.day()) {
          return null;
        }
      }
      return current;
    }

    private static int getParentTableId(int joinNumber) {
      return (joinNumber + 1) % 2;
    }

    /** Throws ArithmeticException where the view overflows. */
    long computeAddend(Event row) {
      return Math.addExact(row.cents(), Math.multiplyExact(bonusFactor, row.bonus()));
    }
  }

  /** A query of the view that has a name; {@code sellerId} is null for all sellers. */
  record Question(String viewName, Long sellerId, boolean groupsBySeller, boolean groupsByDay) {
    String formatQuery() {
      StringJoiner groupBy = new StringJoiner(",");
      if (groupsBySeller) {
        groupBy.add("seller_id");
      }
      if (groupsByDay) {
        groupBy.add("day");
      }
      return viewName
          + "?day.gte=1970-01-01&day.lte=1970-01-31&group_by="
          + groupBy
          + (sellerId == null ? "" : "&seller_id=" + sellerId);
    }
  }

  private record Group(long sellerId, long day) {}

  private EventModel() {}

  static Schema getSchema(LakeConfig config) {
    return config.schema().equals(DEFINITION) ? SCHEMA : JOINED_SCHEMA;
  }

  /** Returns the JSON rows that answer {@code question} after {@code events}, in event order. */
  static String recompute(List<Event> events, ViewModel view, Question question) {
    Map<List<Long>, Event> winnersByKey = new HashMap<>();
    for (Event event : events) {
      winnersByKey.merge(
          List.of((long) event.tableId(), event.id()), event, EventModel::chooseWinner);
    }
    Map<Group, long[]> sumsByGroup =
        new TreeMap<>(Comparator.comparingLong(Group::sellerId).thenComparingLong(Group::day));
    for (Event row : winnersByKey.values()) {
      Event parent = view.findLastParent(row, winnersByKey);
      if (row.tableId() == view.tableId()
          && !row.deleted()
          && row.cents() >= 0
          && parent != null
          && (question.sellerId() == null || question.sellerId() == parent.sellerId())) {
        Group group =
            new Group(
                question.groupsBySeller() ? parent.sellerId() : 0,
                question.groupsByDay() ? row.day() : 0);
        long[] sums = sumsByGroup.computeIfAbsent(group, _ -> new long[2]);
        sums[0]++;
        sums[1] += view.computeAddend(row);
      }
    }
    StringJoiner rows = new StringJoiner(",", "[", "]");
    sumsByGroup.forEach(
        (group, sums) -> {
          String seller = question.groupsBySeller() ? group.sellerId() + "," : "";
          String day =
              question.groupsByDay() ? "\"" + LocalDate.ofEpochDay(group.day()) + "\"," : "";
          rows.add("[" + seller + day + sums[0] + "," + sums[1] + "]");
        });
    return rows.toString();
  }

  /** Returns one batch for each table that has events. */
  static List<RowBatch> toBatches(Schema schema, List<Event> events) {
    Map<Integer, RowBatch> batchesByTableId = new TreeMap<>();
    for (Event event : events) {
      RowBatch batch =
          batchesByTableId.computeIfAbsent(
              event.tableId(), tableId -> new RowBatch(schema.tables().get(tableId)));
      int rowIndex = batch.addRow();
      long[] values = {event.id(), event.version(), event.sellerId(), event.day(), event.cents()};
      for (int i = 0; i < (event.deleted() ? 2 : values.length); i++) {
        batch.setLong(i, rowIndex, values[i]);
      }
      if (event.bonus() != 0) {
        batch.setLong(BONUS_COLUMN_INDEX, rowIndex, event.bonus());
      }
      batch.setDeleted(rowIndex, event.deleted());
    }
    return List.copyOf(batchesByTableId.values());
  }

  /** Returns the rows of {@code batches} by table, and in event order within each table. */
  static List<Event> toEvents(List<RowBatch> batches) {
    List<Event> events = new ArrayList<>();
    for (RowBatch batch : batches) {
      for (int i = 0; i < batch.rowCount(); i++) {
        events.add(
            new Event(
                batch.table().id(),
                batch.getLong(0, i),
                batch.getLong(1, i),
                batch.isDeleted(i),
                batch.getLong(2, i),
                batch.getLong(3, i),
                batch.getLong(4, i),
                hasBonus(batch.table()) ? batch.getLong(BONUS_COLUMN_INDEX, i) : 0));
      }
    }
    events.sort(Comparator.comparingInt(Event::tableId));
    return events;
  }

  static boolean hasBonus(Table table) {
    return table.columns().size() > BONUS_COLUMN_INDEX;
  }

  static boolean hasEmail(Table table) {
    return table.columns().size() > EMAIL_COLUMN_INDEX;
  }

  static String formatTableDdl(String tableName) {
    return TABLE_DDL.replace("NAME", tableName);
  }

  private static Event chooseWinner(Event earlier, Event later) {
    if (earlier.version() != later.version()) {
      return earlier.version() > later.version() ? earlier : later;
    }
    return earlier.deleted() ? earlier : later;
  }
}
