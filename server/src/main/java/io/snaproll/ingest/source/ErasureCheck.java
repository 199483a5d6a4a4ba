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
 */
public record ErasureCheck(SourceLake lake) {
  private static final int MAX_OPEN_LOOKUP_COUNT = 64;

  /** Returns a future that fails with the refusal of {@code command}, if there is one. */
  public CompletableFuture<Void> checkErasure(Command.StartErasure command) {
    Erasure erasure = command.erasure();
    long snapshotId = lake.getState().getLatest().id();
    Sources sources = lake.getState().getSources();
    SourceState source = sources.findWriter(erasure.tableId());
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    if (source == null) {
      return result;
    }
    Table table = lake.getSchemas().getLatest().tables().get(erasure.tableId());
    String sourceName = source.tables().name();
    if (source.phase() != SourceState.Phase.STREAMING
        || sources.findTableGap(table.id(), snapshotId) != null) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "table %s may lack rows of source %s; erase once it streams"
              .formatted(table, sourceName));
    }
    if (!command.partIds().isEmpty()) {
      throw RequestException.invalid(
          "table %s follows source %s, so one erasure takes at most %,d keys; select fewer rows"
              .formatted(table, sourceName, Erasure.MAX_KEY_COUNT));
    }
    for (List<List<String>> keys : Lists.partition(erasure.keys(), MAX_OPEN_LOOKUP_COUNT)) {
      result =
          result.thenCompose(
              _ ->
                  CompletableFuture.allOf(
                      keys.stream()
                          .map(key -> checkRow(erasure, table, key, snapshotId))
                          .toArray(CompletableFuture<?>[]::new)));
    }
    return result;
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
                if (hasOtherValue(texts, erased, index)) {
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
