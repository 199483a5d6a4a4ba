package io.snaproll.common;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The envelope of every stored object but Parquet files: a header line that names the format and
 * its version, the payload, and a CRC-32C of both.
 */
public record StoredFormat(String name, int version) {
  public byte[] wrap(byte[] payload) {
    byte[] header = encodeHeader();
    ByteBuffer buffer = ByteBuffer.allocate(header.length + payload.length + Integer.BYTES);
    buffer.put(header).put(payload);
    return buffer.putInt(computeChecksum(buffer.array(), buffer.position())).array();
  }

  /** Returns the payload of {@code object}; {@code key} names the object in an error. */
  public byte[] unwrap(String key, byte[] object) throws CorruptDataException {
    int end = object.length - Integer.BYTES;
    if (end < 0 || ByteBuffer.wrap(object).getInt(end) != computeChecksum(object, end)) {
      throw new CorruptDataException(key + " failed its checksum");
    }
    byte[] header = encodeHeader();
    if (end < header.length || !Arrays.equals(header, 0, header.length, object, 0, header.length)) {
      throw new CorruptDataException(
          "%s is not in format %s version %d; a later release may have written it"
              .formatted(key, name, version));
    }
    return Arrays.copyOfRange(object, header.length, end);
  }

  private byte[] encodeHeader() {
    return ("snaproll " + name + " " + version + "\n").getBytes(US_ASCII);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
