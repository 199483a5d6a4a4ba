package io.snaproll.ingest.source.mysql;

import com.google.common.base.CharMatcher;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceStoppedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;

/**
 * Converts the bytes of a string column, for the copy and for the stream.
 *
 * @param fixedLength the bytes of a CHAR or BINARY, whose padding the binlog omits; otherwise 0
 */
record TextFormat(CharacterSet characterSet, int fixedLength) {
  private static final int UUID_BYTES = 16;
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  /** Consumes {@code length} bytes of {@code buffer}. */
  void readValue(ByteBuffer buffer, int length, SourceRow row, int columnIndex) {
    int offset = buffer.arrayOffset() + Buffers.skipBytes(buffer, length);
    byte[] bytes = buffer.array();
    if (characterSet.isBinary()) {
      row.setText(columnIndex, formatBinary(Arrays.copyOfRange(bytes, offset, offset + length)));
    } else if (characterSet.isUtf8()) {
      int end = offset + length;
      while (fixedLength > 0 && end > offset && bytes[end - 1] == ' ') {
        end--;
      }
      row.setText(columnIndex, bytes, offset, end - offset);
    } else {
      String text = characterSet.decodeText(bytes, offset, length);
      if (text == null) {
        throw new SourceStoppedException(
            "%s has a value of %s that is not valid in character set %s; correct the row"
                .formatted(
                    row.getMapping(),
                    row.getMapping().table().columns().get(columnIndex).name(),
                    characterSet));
      }
      row.setText(columnIndex, fixedLength > 0 ? CharMatcher.is(' ').trimTrailingFrom(text) : text);
    }
  }

  private String formatBinary(byte[] value) {
    byte[] padded = Arrays.copyOf(value, Math.max(value.length, fixedLength));
    if (fixedLength == UUID_BYTES) {
      ByteBuffer buffer = ByteBuffer.wrap(padded);
      return new UUID(buffer.getLong(), buffer.getLong()).toString();
    }
    return HEX.formatHex(padded);
  }
}
