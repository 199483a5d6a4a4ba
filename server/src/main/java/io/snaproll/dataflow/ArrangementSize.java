package io.snaproll.dataflow;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one or more buckets store of an arrangement.
 *
 * @param rowCount equal rows count once
 * @param sizeBytes of the keys and the rows, without the overhead of pages and runs
 */
public record ArrangementSize(long keyCount, long rowCount, long sizeBytes) {
  public static final ArrangementSize ZERO = new ArrangementSize(0, 0, 0);

  public ArrangementSize add(ArrangementSize other) {
    return new ArrangementSize(
        keyCount + other.keyCount, rowCount + other.rowCount, sizeBytes + other.sizeBytes);
  }

  /** Returns the sizes by arrangement id that calls of {@link #writeTo} have encoded. */
  public static Map<Integer, ArrangementSize> decodeAll(byte[] encoded) {
    Map<Integer, ArrangementSize> sizesById = new TreeMap<>();
    for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      sizesById.put(
          reader.readUnsignedInt(),
          new ArrangementSize(reader.readUnsigned(), reader.readUnsigned(), reader.readUnsigned()));
    }
    return sizesById;
  }

  /** Writes nothing for an empty arrangement. */
  void writeTo(ByteWriter writer, int arrangementId) {
    if (rowCount != 0) {
      writer.writeUnsigned(arrangementId);
      writer.writeUnsigned(keyCount);
      writer.writeUnsigned(rowCount);
      writer.writeUnsigned(sizeBytes);
    }
  }
}
