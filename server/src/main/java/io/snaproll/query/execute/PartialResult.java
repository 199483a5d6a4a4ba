package io.snaproll.query.execute;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.WorkLimits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The unordered rows that some shards contribute to a result. Immutable.
 *
 * <p>The encoding is the row count, then for each row: its key number, followed by the key's values
 * if no earlier row has that number; the difference from the previous time; whether there are
 * carries; and the sums.
 */
public final class PartialResult {
  private final @Nullable Rows completeRows;
  private final @Nullable RowStream stream;

  PartialResult(Rows rows) {
    completeRows = rows;
    stream = null;
  }

  PartialResult(RowStream stream) {
    this.stream = stream;
    completeRows = null;
  }

  /** Returns the number of rows, or of the parts of a stream, that are in memory. */
  public int rowCount() {
    return stream != null ? stream.partCount() : Objects.requireNonNull(completeRows).size();
  }

  /** Returns the number of rows in the result of {@link #encode}, without decoding them. */
  public static int readRowCount(byte[] encoded) {
    return new ByteReader(encoded).readUnsignedInt();
  }

  /** Decodes the result of {@link #encode} for a query with the same text. */
  public static PartialResult decode(Query query, byte[] encoded, WorkLimits limits) {
    ByteReader reader = new ByteReader(encoded);
    Rows rows = new Rows(query, limits);
    DimensionValue[] key = new DimensionValue[rows.keyWidth()];
    long time = 0;
    int rowCount = reader.readUnsignedInt();
    rows.reserve(rowCount);
    while (rows.size() < rowCount) {
      limits.checkActivePeriodically();
      int keyIndex = reader.readUnsignedInt();
      if (keyIndex == rows.keyCount()) {
        for (int i = 0; i < key.length; i++) {
          key[i] = DimensionValue.read(reader);
        }
        rows.addKey(key);
      }
      time += reader.readSigned();
      int sumIndex = rows.getSumIndex(rows.addRow(keyIndex, time), 0);
      boolean hasCarries = reader.readByte() != 0;
      for (int i = sumIndex; i < sumIndex + rows.accumulatorCount(); i++) {
        rows.sums().add(i, reader.readSigned());
        rows.sums().addCarry(i, hasCarries ? reader.readSigned() : 0);
      }
    }
    return new PartialResult(rows);
  }

  public byte[] encode(WorkLimits limits) {
    Rows rows = readRows(limits);
    // For the buffer and its copy. The encoding is smaller than the rows.
    limits.reserve(2 * rows.sizeBytes());
    ByteWriter writer = new ByteWriter(64 + 16 * Math.min(rows.size(), 1 << 20));
    writer.writeUnsigned(rows.size());
    int[] keyNumbersPlusOne = new int[rows.keyCount()];
    int writtenKeyCount = 0;
    long previousTime = 0;
    for (int row = 0; row < rows.size(); row++) {
      int keyIndex = rows.getKeyIndex(row);
      if (keyNumbersPlusOne[keyIndex] > 0) {
        writer.writeUnsigned(keyNumbersPlusOne[keyIndex] - 1);
      } else {
        writer.writeUnsigned(writtenKeyCount++);
        keyNumbersPlusOne[keyIndex] = writtenKeyCount;
        for (int i = 0; i < rows.keyWidth(); i++) {
          rows.getKeyValue(keyIndex, i).write(writer);
        }
      }
      writer.writeSigned(rows.getTime(row) - previousTime);
      previousTime = rows.getTime(row);
      writeSums(rows.sums(), rows.getSumIndex(row, 0), rows.getSumIndex(row + 1, 0), writer);
    }
    return writer.toByteArray();
  }

  public @Nullable RowSource stream() {
    return stream;
  }

  /** Returns all rows, which a stream has to compute. */
  Rows readRows(WorkLimits limits) {
    return stream != null ? stream.readAllParts(limits) : Objects.requireNonNull(completeRows);
  }

  private static void writeSums(Sums sums, int fromIndex, int toIndex, ByteWriter writer) {
    boolean hasCarries = false;
    for (int i = fromIndex; i < toIndex; i++) {
      hasCarries |= sums.getCarry(i) != 0;
    }
    writer.writeByte(hasCarries ? 1 : 0);
    for (int i = fromIndex; i < toIndex; i++) {
      writer.writeSigned(sums.getValue(i));
      if (hasCarries) {
        writer.writeSigned(sums.getCarry(i));
      }
    }
  }
}
