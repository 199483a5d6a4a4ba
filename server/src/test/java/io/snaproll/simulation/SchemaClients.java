package io.snaproll.simulation;

import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Command;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.SchemaException;
import io.snaproll.schema.Table;
import java.util.List;
import java.util.stream.Collectors;

/**
 * An administrator who creates and drops a table, adds and alters columns and CHECKs, and creates,
 * drops, renames and replaces views whose backfills take several steps. Some views overflow on
 * committed rows, and so must fail.
 */
final class SchemaClients {
  private static final List<String> CHANGED_VIEW_NAMES = List.of("extra_a", "extra_b");
  private static final String ADDED_TABLE_NAME = "payouts";

  /** Overflows for a bonus of {@link #LARGE_BONUS}, and leaves room for the sum of all others. */
  private static final long LARGE_FACTOR = 1L << 40;

  static final long LARGE_BONUS = 1L << 30;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private boolean drawsJoins;
  private boolean drawsQueries;
  private int restatementBudget;

  SchemaClients(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
  }

  /** Lets each later view be of any kind. A {@code budget} of 0 stands for the default. */
  void enableJoins(int budget) {
    drawsJoins = true;
    restatementBudget = budget;
  }

  /** Gives later views a {@link DrawnQuery}. */
  void enableDrawnQueries() {
    drawsQueries = true;
  }

  boolean hasSmallBudget() {
    return restatementBudget > 0;
  }

  /** Returns a view's name, which may belong to no view at the moment. */
  String drawViewName() {
    if (simulation.history.getSchemas().getLatest().version() > 0 && scheduler.drawChance(0.4)) {
      return scheduler.drawChance(0.1)
          ? ADDED_TABLE_NAME + "_daily"
          : scheduler.drawElement(CHANGED_VIEW_NAMES);
    }
    return EventModel.VIEW_NAMES.get(scheduler.drawChance(0.75) ? 0 : 1);
  }

  void sendChange() {
    sendDdl(drawDdl(simulation.history.getSchemas().getLatest()));
  }

  /** Adds the erasable columns, and a view that may read them. */
  void addEmailColumn(Table table) {
    String prefix = "ALTER TABLE " + table + " ADD COLUMN ";
    String viewName = CHANGED_VIEW_NAMES.getFirst();
    sendDdl(
        (EventModel.hasBonus(table) ? "" : prefix + "bonus BIGINT;")
            + prefix
            + "email VARCHAR;"
            + formatDrop(simulation.history.getSchemas().getLatest(), viewName)
            + drawViewDdl(viewName, table, scheduler.drawChance(0.3) ? 1 : 0, true));
  }

  void dropChangedViews() {
    Schema base = simulation.history.getSchemas().getLatest();
    String ddl =
        CHANGED_VIEW_NAMES.stream()
            .map(name -> formatDrop(base, name))
            .collect(Collectors.joining());
    if (!ddl.isEmpty()) {
      sendDdl(ddl);
    }
  }

  private void sendDdl(String ddl) {
    Schema base = simulation.history.getSchemas().getLatest();
    SchemaDefinition definition;
    try {
      definition = SchemaDefinition.capture(base, ddl);
    } catch (SchemaException e) {
      boolean hasReplacement =
          base.views().stream().anyMatch(view -> base.isReplacement(view.id()));
      scheduler.check(
          hasReplacement && e.getMessage().contains("is being replaced"), "%s got %s", ddl, e);
      return;
    }
    Command change =
        Command.ChangeSchema.create(base, definition, scheduler.random().nextInt(1, 9));
    send(change);
    if (scheduler.drawChance(0.2)) {
      scheduler.schedule(scheduler.drawDuration(100, 3 * Scheduler.SECOND), () -> send(change));
    }
  }

  /** Takes the next step of a split, whether or not the new bucket's replicas are ready. */
  void sendSplitStep() {
    BucketLayout layout = simulation.history.getBucketLayout();
    int bucketCount = layout.countBuckets();
    send(
        layout.canStartSplit()
            ? new Command.StartSplit(bucketCount)
            : new Command.FinishSplit(bucketCount - 1));
  }

  private void send(Command change) {
    scheduler
        .drawElement(simulation.machines)
        .propose(
            change, outcome -> scheduler.trace("the schema change has the outcome %s", outcome));
  }

  private String drawDdl(Schema base) {
    Table table = scheduler.drawElement(base.namedTables());
    if (!EventModel.hasBonus(table) && scheduler.drawChance(0.5)) {
      return "ALTER TABLE " + table + " ADD COLUMN bonus BIGINT";
    }
    if (base.tables().size() == EventModel.VIEW_NAMES.size() && scheduler.drawChance(0.15)) {
      return EventModel.formatTableDdl(ADDED_TABLE_NAME);
    }
    if (scheduler.drawChance(0.2)) {
      return "ALTER TABLE " + table + " " + drawAlteration(table);
    }
    if (base.findTable(ADDED_TABLE_NAME).isPresent() && scheduler.drawChance(0.4)) {
      return "DROP TABLE " + ADDED_TABLE_NAME + " CASCADE";
    }
    if (scheduler.drawChance(0.2)) {
      return drawInitialViewDdl();
    }
    String name = scheduler.drawElement(CHANGED_VIEW_NAMES);
    String drop = formatDrop(base, name);
    if (!drop.isEmpty() && scheduler.drawChance(0.3)) {
      return drop;
    }
    if (!drop.isEmpty() && scheduler.drawChance(0.25)) {
      return formatNameSwap();
    }
    long factor =
        EventModel.hasBonus(table) ? scheduler.drawElement(List.of(1L, 2L, 3L, LARGE_FACTOR)) : 0;
    String ddl = drawViewDdl(name, table, factor, EventModel.hasEmail(table));
    return scheduler.drawChance(0.6) ? formatReplacement(ddl) : drop + ddl;
  }

  /** No action changes a value of the model. The second CHECK fails on most histories. */
  private String drawAlteration(Table table) {
    return scheduler.drawElement(
        List.of(
            "ALTER cents DROP NOT NULL",
            "ALTER day DROP NOT NULL, ALTER seller_id DROP NOT NULL",
            "ADD CHECK (cents < 1000000)",
            "ADD CHECK (cents >= 0)",
            "DROP CONSTRAINT IF EXISTS " + table + "_cents_check",
            "RENAME version TO revision; ALTER TABLE " + table + " RENAME revision TO version"));
  }

  /** Other views may read the first one, and are then replaced with it. */
  private String drawInitialViewDdl() {
    int tableId = scheduler.random().nextInt(EventModel.VIEW_NAMES.size());
    String name = EventModel.VIEW_NAMES.get(tableId);
    return drawsJoins && scheduler.drawChance(0.7)
        ? formatReplacement(
            ViewModel.setJoinOptions(
                drawView(name, tableId, 0, tableId > 0).formatDdl(), restatementBudget))
        : "REFRESH MATERIALIZED VIEW " + name;
  }

  private static String formatReplacement(String ddl) {
    return ddl.replace("CREATE MATERIALIZED", "CREATE OR REPLACE MATERIALIZED");
  }

  private static String formatNameSwap() {
    return """
    ALTER MATERIALIZED VIEW IF EXISTS %1$s RENAME TO swapped;
    ALTER MATERIALIZED VIEW IF EXISTS %2$s RENAME TO %1$s;
    ALTER MATERIALIZED VIEW IF EXISTS swapped RENAME TO %2$s;
    """
        .formatted(CHANGED_VIEW_NAMES.getFirst(), CHANGED_VIEW_NAMES.getLast());
  }

  private ViewModel drawView(String name, int tableId, long bonusFactor, boolean mayOverflow) {
    ViewModel view = ViewModel.draw(scheduler, name, tableId, bonusFactor, mayOverflow);
    return drawsQueries && view.input() != ViewInput.PARENT_VIEW
        ? view.withDrawnQuery(scheduler)
        : view;
  }

  private String drawViewDdl(String name, Table table, long bonusFactor, boolean hasEmail) {
    ViewModel view =
        drawsJoins
            ? drawView(name, table.id(), bonusFactor, true)
            : new ViewModel(name, table.id(), bonusFactor);
    String ddl = ViewModel.setJoinOptions(view.formatDdl(), restatementBudget);
    // No question groups by email, so the answers stay the same.
    return hasEmail && scheduler.drawChance(0.5) && view.allowsDimension()
        ? ddl.replace("day, COUNT", "day, t0.email, COUNT").replace("BY 1, 2", "BY 1, 2, 3")
        : ddl;
  }

  /** A replacement keeps its name although the backfill of the view that it replaces has failed. */
  private static String formatDrop(Schema base, String viewName) {
    boolean isTaken =
        base.findView(viewName).isPresent()
            || base.views().stream()
                .anyMatch(view -> base.isReplacement(view.id()) && view.name().equals(viewName));
    return isTaken ? "DROP MATERIALIZED VIEW " + viewName + ";" : "";
  }
}
