package io.snaproll.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.api.http.ErasureRequests;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.ErasurePart;
import io.snaproll.lake.Outcome;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An administrator who adds the column {@code email} to tables, and erases it or {@code bonus} for
 * some keys, removing the views, pins and tags that prevent it.
 */
final class ErasureClients {
  private static final List<List<String>> COLUMN_LISTS =
      List.of(List.of("email"), List.of("email"), List.of("bonus", "email"), List.of("bonus"));

  private final Simulation simulation;
  private final Scheduler scheduler;
  private int emailCount;

  ErasureClients(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
  }

  /** Gives each row of one attempt a unique value, so that no retry stores an erased one again. */
  List<RowBatch> addEmails(List<RowBatch> batches) {
    for (RowBatch batch : batches) {
      for (int i = 0; EventModel.hasEmail(batch.table()) && i < batch.rowCount(); i++) {
        if (!batch.isDeleted(i)) {
          byte[] email = ErasureCheck.formatEmail(emailCount++).getBytes(UTF_8);
          batch.setBytes(EventModel.EMAIL_COLUMN_INDEX, i, email);
        }
      }
    }
    return batches;
  }

  void sendRequest() {
    List<Table> tables = simulation.history.getSchemas().getLatest().namedTables();
    Table table = scheduler.drawChance(0.8) ? tables.getFirst() : scheduler.drawElement(tables);
    if (!EventModel.hasEmail(table)) {
      simulation.schemas.addEmailColumn(table);
    } else if (scheduler.drawChance(0.3)) {
      ErasurePart part = ErasurePart.create(table.id(), drawKeys());
      scheduler
          .drawElement(simulation.machines)
          .propose(
              new Command.StageErasurePart(part),
              outcome -> {
                if (outcome instanceof Outcome.Applied) {
                  startErasure(table, List.of(part.id()));
                }
              });
    } else {
      startErasure(table, List.of());
    }
  }

  private void startErasure(Table table, List<String> partIds) {
    Map<String, Object> fields =
        Map.of(
            "table", table.name(),
            "columns", scheduler.drawElement(COLUMN_LISTS),
            "keys", drawKeys(),
            "part_ids", partIds);
    scheduler
        .drawElement(simulation.machines)
        .<Void>call(
            (node, _) -> ErasureRequests.startErasure(node.getCluster(), fields),
            (_, refusal) -> handleRefusal(refusal));
  }

  private void handleRefusal(RequestException refusal) {
    if (refusal == null) {
      return;
    }
    if (refusal.detail().contains("cannot be erased: view")) {
      simulation.schemas.dropChangedViews();
      simulation.holds.deleteGrants();
    } else {
      scheduler.check(
          refusal.code() == ErrorCode.UNAVAILABLE
              || refusal.code() == ErrorCode.CONFLICT
              || isTableDropped(refusal),
          "an erasure got %s: %s",
          refusal.code(),
          refusal.detail());
    }
  }

  private boolean isTableDropped(RequestException refusal) {
    return refusal.code() == ErrorCode.NOT_FOUND
        && simulation.history.getSchemas().getLatest().tables().stream()
            .anyMatch(table -> table.isDropped() && refusal.detail().contains("'" + table + "'"));
  }

  private List<List<String>> drawKeys() {
    return Stream.generate(simulation.writes::drawKey)
        .limit(scheduler.random().nextInt(1, 12))
        .map(key -> List.of(key.toString()))
        .toList();
  }
}
