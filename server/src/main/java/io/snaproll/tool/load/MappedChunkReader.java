package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.snaproll.common.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the rows of a file with the table's column names: JSON as JSON Lines, and the others as
 * CSV. A row gets only the columns that it has or that an option supplies, so the node's parser
 * alone applies the rules for defaults, NULLs, deletes and types. One thread uses it.
 */
final class MappedChunkReader implements ChunkReader {
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);

  private final SourceFile file;
  private final SourceRows rows;
  private final List<TargetColumn> targets;
  private final @Nullable TargetColumn requiredTarget;

  /** The last field of a CSV row, and never empty there, since the node skips a blank row. */
  private final TargetColumn deletedTarget;

  /** By target index. */
  private final byte[][] quotedNames;

  private final ByteWriter body = new ByteWriter();
  private final ByteWriter row = new ByteWriter();

  MappedChunkReader(SourceFile file, SourceRows rows, ColumnMapping mapping) {
    this.file = file;
    this.rows = rows;
    requiredTarget = mapping.findRequiredTarget().orElse(null);
    targets = mapping.getTargets().stream().sorted(TargetColumn.WRITE_ORDER).toList();
    deletedTarget = mapping.getTargets().getLast();
    quotedNames = new byte[targets.size()][];
    for (TargetColumn target : targets) {
      row.clear();
      rows.writeText(target.getField().name(), row);
      quotedNames[target.getIndex()] = row.toByteArray();
    }
  }

  @Override
  public @Nullable Chunk readChunk() throws IOException {
    body.clear();
    IntArrayList lineNumbers = new IntArrayList();
    LongArrayList locations = new LongArrayList();
    int firstLineNumber = rows.isJson() ? 1 : 2;
    int lineNumber = firstLineNumber;
    while (lineNumbers.size() < Chunk.MAX_ROW_COUNT
        && body.size() < Chunk.MAX_BYTES
        && rows.advanceRow()) {
      if (formatRow()) {
        if (lineNumbers.isEmpty() && !rows.isJson()) {
          writeHeader();
        }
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
        rows.isJson() ? Chunk.JSON_LINES : Chunk.CSV,
        starts.length,
        line ->
            line < firstLineNumber
                ? file.toString()
                : prefix + locations.getLong(findRowIndex(starts, (int) line)),
        starts[starts.length - 1],
        rows.getFileOffset());
  }

  /** Only JSON's rows differ in their columns. */
  private void writeHeader() {
    for (TargetColumn target : targets) {
      if (isSent(target)) {
        writeBytes(quotedNames[target.getIndex()], body);
        body.writeByte(',');
      }
    }
    body.array()[body.size() - 1] = '\n';
  }

  private boolean isSent(TargetColumn target) {
    return rows.hasColumn(target) || target.hasConstant() || target.equals(deletedTarget);
  }

  /** Returns false for a row that the options skip. */
  private boolean formatRow() {
    boolean isJson = rows.isJson();
    row.clear();
    if (isJson) {
      row.writeByte('{');
    }
    for (TargetColumn target : targets) {
      boolean isSent = isSent(target);
      if (isSent && isJson) {
        writeBytes(quotedNames[target.getIndex()], row);
        row.writeByte(':');
      }
      if (!tryWriteValue(target)) {
        if (target.equals(requiredTarget)) {
          return false;
        }
        if (target.equals(deletedTarget)) {
          writeBytes(FALSE, row);
        } else if (isSent && isJson) {
          writeBytes(NULL, row);
        }
      }
      if (isSent) {
        row.writeByte(',');
      }
    }
    row.array()[row.size() - 1] = (byte) (isJson ? '}' : '\n');
    if (isJson) {
      row.writeByte('\n');
    }
    return true;
  }

  /** Returns false if the value is NULL or absent. */
  private boolean tryWriteValue(TargetColumn target) {
    int startOffset = row.size();
    try {
      rows.writeValue(target, row);
    } catch (IllegalArgumentException e) {
      throw rows.createRowError(e);
    }
    return row.size() > startOffset;
  }

  private static void writeBytes(byte[] bytes, ByteWriter output) {
    output.writeRaw(bytes, 0, bytes.length);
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
