package io.snaproll.ingest.source;

import com.google.common.collect.Lists;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.SourceState;
import io.snaproll.lake.Sources;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets an erasure of a source's table change only history: the current rows, which equal the
 * database's, must already lack the values. Otherwise the table would differ from the database, and
 * the next update or copy would bring a value back.
 *
 * <p>The source goes on meanwhile. Its versions only grow, so the erasure is limited to those that
 * were checked, and a value that the database writes later stays.
 */
public record ErasureCheck(SourceLake lake) {
  private static final int MAX_OPEN_LOOKUP_COUNT = 64;

  /** Returns the command to propose, or fails with the refusal of {@code command}. */
  public CompletableFuture<Command.StartErasure> checkErasure(Command.StartErasure command) {
    Erasure erasure = command.erasure();
    if (lake.getState().getSources().findWriter(erasure.tableId()) == null) {
      return CompletableFuture.completedFuture(command);
    }
    Table table = lake.getSchemas().getLatest().tables().get(erasure.tableId());
    if (!command.partIds().isEmpty()) {
      throw RequestException.invalid(
          "table %s follows a source, so one erasure takes at most %,d keys; select fewer rows"
              .formatted(table, Erasure.MAX_KEY_COUNT));
    }
    // A lookup may read a later version than it asked for. So the first pass shows that the old
    // values end before the limit, and the second that no row up to the limit has a new one.
    return checkRows(erasure, table)
        .thenCompose(_ -> checkRows(erasure, table))
        .thenApply(
            version ->
                new Command.StartErasure(erasure.limitVersion(version), command.schemaVersion()));
  }

  /** Returns the version of the source before the first lookup. */
  private CompletableFuture<Long> checkRows(Erasure erasure, Table table) {
    Sources sources = lake.getState().getSources();
    SourceState source = sources.findWriter(table.id());
    if (source == null
        || source.phase() != SourceState.Phase.STREAMING
        || sources.findTableGap(table.id(), Long.MAX_VALUE) != null) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "table %s may lack rows of its source; erase once it streams".formatted(table));
    }
    long snapshotId = source.progress().snapshotId();
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    for (List<List<String>> keys : Lists.partition(erasure.keys(), MAX_OPEN_LOOKUP_COUNT)) {
      result =
          result.thenCompose(
              _ ->
                  CompletableFuture.allOf(
                      keys.stream()
                          .map(key -> checkRow(erasure, table, key, snapshotId))
                          .toArray(CompletableFuture<?>[]::new)));
    }
    return result.thenApply(_ -> source.progress().version());
  }

  private CompletableFuture<Void> checkRow(
      Erasure erasure, Table table, List<String> key, long snapshotId) {
    RowBatch erased = RowText.parseKey(table, key);
    new Erasure(table.id(), erasure.columnIndexes(), List.of())
        .createMask(table)
        .eraseRow(erased, 0);
    return lake.lookUpRow(erased, snapshotId)
        .thenAccept(
            texts -> {
              for (int index : erasure.columnIndexes()) {
                // The source no longer writes or compares a dropped column.
                if (!table.isColumnDropped(index) && hasOtherValue(texts, erased, index)) {
                  throw new RequestException(
                      ErrorCode.CONFLICT,
                      "the source's row %s of table %s still has a value of %s; delete the row in the database or set the value to %s, and erase when that has arrived"
                          .formatted(
                              key,
                              table,
                              table.columns().get(index).name(),
                              describeValue(erased, index)));
                }
              }
            });
  }

  private static boolean hasOtherValue(List<@Nullable String> texts, RowBatch erased, int index) {
    return index < texts.size()
        && !Objects.equals(texts.get(index), RowText.formatValue(erased, index, 0));
  }

  private static String describeValue(RowBatch rows, int columnIndex) {
    String text = RowText.formatValue(rows, columnIndex, 0);
    return text == null ? "NULL" : "'" + text + "'";
  }
}
