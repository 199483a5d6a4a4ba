package io.snaproll.rollup;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.rollup.segment.Block;

/** Encodes a block as its slot mask and its cells, in variable-length integers. */
final class PackedBlocks {
  private PackedBlocks() {}

  static void writeBlock(int slotMask, long[] cells, int width, ByteWriter writer) {
    writer.writeUnsigned(Integer.toUnsignedLong(slotMask));
    for (int i = 0; i < Integer.bitCount(slotMask) * width; i++) {
      writer.writeSigned(cells[i]);
    }
  }

  static void skipBlock(ByteReader reader, int width) {
    for (int remaining = Long.bitCount(reader.readUnsigned()) * width; remaining > 0; remaining--) {
      var _ = reader.readUnsigned();
    }
  }

  static void addBlock(byte[] bytes, int offset, int width, Block target) {
    ByteReader reader = new ByteReader(bytes);
    reader.seek(offset);
    for (int slots = (int) reader.readUnsigned(); slots != 0; slots &= slots - 1) {
      for (int i = 0; i < width; i++) {
        target.addValue(Integer.numberOfTrailingZeros(slots), i, reader.readSigned());
      }
    }
  }
}
