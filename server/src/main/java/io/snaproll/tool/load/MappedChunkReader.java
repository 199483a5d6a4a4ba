package io.snaproll.tool.load;

import io.snaproll.common.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the rows of a file as CSV chunks with the table's columns, so that the node checks the
 * values as it does any others. One thread uses it.
 */
final class MappedChunkReader implements ChunkReader {
  private final SourceFile file;
  private final SourceRows rows;
  private final List<TargetColumn> targets;
  private final @Nullable TargetColumn requiredTarget;
  private final ByteWriter body = new ByteWriter();
  private final ByteWriter row = new ByteWriter();

  MappedChunkReader(SourceFile file, SourceRows rows, ColumnMapping mapping) {
    this.file = file;
    this.rows = rows;
    requiredTarget = mapping.findRequiredTarget().orElse(null);
    targets = mapping.getTargets().stream().sorted(TargetColumn.WRITE_ORDER).toList();
  }

  @Override
  public @Nullable Chunk readChunk() throws IOException {
    body.clear();
    for (int i = 0; i < targets.size(); i++) {
      CsvFields.writeQuoted(targets.get(i).getField().name(), body);
      writeSeparator(i, body);
    }
    IntArrayList lineNumbers = new IntArrayList();
    LongArrayList locations = new LongArrayList();
    int lineNumber = 2;
    while (lineNumbers.size() < Chunk.MAX_ROW_COUNT
        && body.size() < Chunk.MAX_BYTES
        && rows.advanceRow()) {
      if (formatRow()) {
        body.writeRaw(row.array(), 0, row.size());
        lineNumbers.add(lineNumber);
        locations.add(rows.getLocation());
        lineNumber += Chunk.countLines(row.array(), row.size());
      }
    }
    if (lineNumbers.isEmpty()) {
      return null;
    }
    int[] starts = lineNumbers.toIntArray();
    String prefix = file + ": " + rows.getLocationUnit() + " ";
    return new Chunk(
        body.toByteArray(),
        Chunk.CSV,
        starts.length,
        line ->
            line == 1
                ? file.toString()
                : prefix + locations.getLong(findRowIndex(starts, (int) line)),
        starts[starts.length - 1],
        rows.getFileOffset());
  }

  /** Returns false for a row that the options skip. */
  private boolean formatRow() {
    row.clear();
    try {
      TargetColumn missingKey = null;
      for (int i = 0; i < targets.size(); i++) {
        TargetColumn target = targets.get(i);
        int startOffset = row.size();
        rows.writeValue(target, row);
        if (row.size() == startOffset) {
          if (target.equals(requiredTarget)) {
            return false;
          }
          missingKey = target.getField().primaryKey() ? target : missingKey;
        }
        writeSeparator(i, row);
      }
      // The node would skip a row of only NULLs as blank.
      if (missingKey != null) {
        throw new IllegalArgumentException(
            "column " + missingKey.getField().name() + " is NOT NULL, but is missing or null");
      }
      return true;
    } catch (IllegalArgumentException e) {
      throw rows.createRowError(e);
    }
  }

  private void writeSeparator(int columnIndex, ByteWriter csv) {
    csv.writeByte(columnIndex == targets.size() - 1 ? '\n' : ',');
  }

  private static int findRowIndex(int[] firstLineNumbers, int lineNumber) {
    int index = Arrays.binarySearch(firstLineNumbers, lineNumber);
    return index >= 0 ? index : -index - 2;
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }
}
