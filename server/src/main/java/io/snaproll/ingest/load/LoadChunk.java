package io.snaproll.ingest.load;

import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.RowBatch;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request of a load that compares its rows with the table.
 *
 * @param lineNumbers of each row in the request's body
 * @param cursorUpdate of the load's position
 * @param expectedFence the position of the table's fence that the sender has read, if it makes that
 *     a condition
 */
public record LoadChunk(
    RowBatch rows,
    LongList lineNumbers,
    ConflictPolicy policy,
    CursorUpdate cursorUpdate,
    @Nullable String expectedFence) {
  public static final String FENCE_HEADER = "Load-Fence";

  /** Returns the sender's conditions, as updates that are only compared. */
  public List<CursorUpdate> listConditions() {
    return expectedFence == null
        ? List.of(cursorUpdate)
        : List.of(
            new CursorUpdate(
                LoadService.formatFenceName(rows.table()), expectedFence, expectedFence),
            cursorUpdate);
  }
}
