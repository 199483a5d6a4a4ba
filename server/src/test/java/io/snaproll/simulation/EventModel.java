package io.snaproll.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.LakeConfig;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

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

  /** A query of the view that has a name; {@code sellerId} is null for all sellers. */
  record Question(
      String viewName, Long sellerId, boolean groupsBySeller, boolean groupsByDay, int firstDay) {
    Question(String viewName, Long sellerId, boolean groupsBySeller, boolean groupsByDay) {
      this(viewName, sellerId, groupsBySeller, groupsByDay, 0);
    }

    String formatQuery() {
      StringJoiner groupBy = new StringJoiner(",");
      if (groupsBySeller) {
        groupBy.add("seller_id");
      }
      if (groupsByDay) {
        groupBy.add("day");
      }
      return viewName
          + "?day.gte="
          + LocalDate.ofEpochDay(firstDay)
          + "&day.lte=1970-01-31&group_by="
          + groupBy
          + (sellerId == null ? "" : "&seller_id=" + sellerId);
    }
  }

  /** The live rows of a snapshot, whose schema is {@code schema}. */
  private static final class LiveRows implements ViewInput.Tables {
    private final ListMultimap<Integer, Event> rowsByTableId = ArrayListMultimap.create();
    private final Schema schema;
    private List<ViewInput.Row> parentGroups;

    LiveRows(List<Event> events, Schema schema) {
      this.schema = schema;
      Map<List<Long>, Event> winnersByKey = new HashMap<>();
      for (Event event : events) {
        winnersByKey.merge(
            List.of((long) event.tableId(), event.id()), event, EventModel::chooseWinner);
      }
      winnersByKey.values().stream()
          .filter(row -> !row.deleted())
          .forEach(row -> rowsByTableId.put(row.tableId(), row));
    }

    @Override
    public List<Event> listRows(int tableId) {
      return rowsByTableId.get(tableId);
    }

    @Override
    public List<ViewInput.Row> listParentGroups() {
      if (parentGroups == null) {
        parentGroups = findModel(schema, VIEW_NAMES.getFirst()).listGroups(this);
      }
      return parentGroups;
    }
  }

  private EventModel() {}

  static Schema getSchema(LakeConfig config) {
    return config.schema().equals(DEFINITION) ? SCHEMA : config.schema().compile();
  }

  /** Like {@link #DEFINITION}, with views of any kind. */
  static SchemaDefinition drawDefinition(Scheduler scheduler, int restatementBudget) {
    String tables = formatTableDdl("orders") + formatTableDdl("refunds");
    return SchemaDefinition.capture(
        ViewModel.setJoinOptions(
            tables.replaceAll("CREATE MATERIALIZED[^;]*;", "")
                + ViewModel.draw(scheduler, "orders_daily", 0, 0, false).formatDdl()
                + ViewModel.draw(scheduler, "refunds_daily", 1, 0, true).formatDdl(),
            restatementBudget));
  }

  /** Draws the types and nullability of the tables' columns, and each view's {@link DrawnQuery}. */
  static SchemaDefinition drawSchema(Scheduler scheduler, int restatementBudget) {
    StringBuilder tables = new StringBuilder();
    StringBuilder views = new StringBuilder();
    for (int tableId = 0; tableId < VIEW_NAMES.size(); tableId++) {
      String name = VIEW_NAMES.get(tableId);
      tables.append(
          "CREATE TABLE %s (id %s PRIMARY KEY, version %s NOT NULL, seller_id %s %s, day DATE %s, cents BIGINT %s) WITH (version_column = 'version');"
              .formatted(
                  name.replace("_daily", ""),
                  scheduler.drawElement(List.of("INTEGER", "BIGINT")),
                  scheduler.drawElement(List.of("INTEGER", "BIGINT")),
                  scheduler.drawElement(List.of("SMALLINT", "INTEGER", "BIGINT")),
                  drawNullability(scheduler),
                  drawNullability(scheduler),
                  drawNullability(scheduler)));
      views.append(
          ViewModel.draw(scheduler, name, tableId, 0, false).withDrawnQuery(scheduler).formatDdl());
    }
    return SchemaDefinition.capture(
        tables + ViewModel.setJoinOptions(views.toString(), restatementBudget));
  }

  private static String drawNullability(Scheduler scheduler) {
    return scheduler.drawChance(0.5) ? "NOT NULL" : "";
  }

  /** Returns {@link ViewModel#recompute} after {@code events}, which are in event order. */
  static String recompute(List<Event> events, Schema schema, Question question) {
    return findModel(schema, question.viewName()).recompute(new LiveRows(events, schema), question);
  }

  static ViewModel findModel(Schema schema, String viewName) {
    return ViewModel.of(schema.findView(viewName).orElseThrow());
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
