package io.snaproll.ingest.load;

import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.RowBatch;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * One request of a load that compares its rows with the table.
 *
 * @param lineNumbers of each row in the request's body
 * @param cursorUpdate of the load's position
 */
public record LoadChunk(
    RowBatch rows, LongList lineNumbers, ConflictPolicy policy, CursorUpdate cursorUpdate) {}
