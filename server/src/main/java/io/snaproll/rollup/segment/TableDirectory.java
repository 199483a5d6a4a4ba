package io.snaproll.rollup.segment;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.rollup.segment.SegmentFooter.TableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link SegmentFooter} in about 25 bytes each, because a node may have millions.
 * Immutable.
 */
final class TableDirectory {
  private final int[] tableIds;
  private final int[] offsets;
  private final byte[] encoded;

  TableDirectory(List<TableEntry> unsorted) {
    List<TableEntry> entries =
        unsorted.stream().sorted(Comparator.comparingInt(TableEntry::tableId)).toList();
    tableIds = entries.stream().mapToInt(TableEntry::tableId).toArray();
    offsets = new int[tableIds.length];
    ByteWriter writer = new ByteWriter();
    for (int i = 0; i < offsets.length; i++) {
      TableEntry entry = entries.get(i);
      offsets[i] = writer.size();
      writer.writeUnsigned(entry.width());
      writer.writeByte(entry.hasHistory() ? 1 : 0);
      writer.writeUnsigned(entry.seriesCount());
      writer.writeUnsigned(entry.pageCount());
      writer.writeUnsigned(entry.excessPageCount());
      writer.writeUnsigned(entry.blockCount());
      writer.writeUnsigned(entry.cellCount());
      writer.writeUnsigned(entry.pagesOffset());
      writer.writeUnsigned(entry.keysOffset());
      writer.writeUnsigned(entry.keysBytes());
      writer.writeUnsigned(entry.partitionTags().size());
      entry.partitionTags().forEach(writer::writeSigned);
    }
    encoded = writer.toByteArray();
  }

  @Nullable TableEntry findEntry(int tableId) {
    int index = Arrays.binarySearch(tableIds, tableId);
    if (index < 0) {
      return null;
    }
    ByteReader reader = new ByteReader(encoded);
    reader.seek(offsets[index]);
    return new TableEntry(
        tableId,
        reader.readUnsignedInt(),
        reader.readByte() != 0,
        reader.readUnsignedInt(),
        reader.readUnsignedInt(),
        reader.readUnsignedInt(),
        reader.readUnsigned(),
        reader.readUnsigned(),
        reader.readUnsigned(),
        reader.readUnsigned(),
        reader.readUnsigned(),
        readTags(reader));
  }

  /** Includes the id and the digest that a {@link SegmentReference} has for each table. */
  long estimateSizeBytes() {
    return encoded.length + (long) tableIds.length * (3 * Integer.BYTES + Long.BYTES);
  }

  private static List<Integer> readTags(ByteReader reader) {
    List<Integer> tags = new ArrayList<>();
    for (int count = reader.readUnsignedInt(); count > 0; count--) {
      tags.add((int) reader.readSigned());
    }
    return tags;
  }
}
