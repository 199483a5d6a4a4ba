package io.snaproll.common;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The envelope of every stored object but Parquet files: a header line that names the format and
 * its version, the payload, and a CRC-32C of both.
 */
public record StoredFormat(String name, int version) {
  private static final int MAX_HEADER_BYTES = 64;
  private static final Pattern HEADER = Pattern.compile("snaproll (\\S+) (\\d{1,9})\n");

  /** Returns the format {@code name} in the version that {@code object} has. */
  public static StoredFormat detect(String name, String key, byte[] object)
      throws CorruptDataException {
    return parseHeader(
        name, key, Arrays.copyOf(object, Math.min(verifyChecksum(key, object), MAX_HEADER_BYTES)));
  }

  /** Like {@link #detect}, for the first bytes of an object whose checksum the caller verifies. */
  public static StoredFormat parseHeader(String name, String key, byte[] prefix)
      throws CorruptDataException {
    int length = Math.min(prefix.length, MAX_HEADER_BYTES);
    Matcher header = HEADER.matcher(new String(prefix, 0, length, US_ASCII));
    if (!header.lookingAt() || !header.group(1).equals(name)) {
      throw new CorruptDataException(key + " is not in format " + name);
    }
    return new StoredFormat(name, Integer.parseInt(header.group(2)));
  }

  public byte[] wrap(byte[] payload) {
    byte[] header = encodeHeader();
    ByteBuffer buffer = ByteBuffer.allocate(header.length + payload.length + Integer.BYTES);
    buffer.put(header).put(payload);
    return buffer.putInt(computeChecksum(buffer.array(), buffer.position())).array();
  }

  /** Returns the payload of {@code object}; {@code key} names the object in an error. */
  public byte[] unwrap(String key, byte[] object) throws CorruptDataException {
    return openPayload(key, object).readAllBytes();
  }

  /** Like {@link #unwrap}, without a copy. */
  public ByteArrayInputStream openPayload(String key, byte[] object) throws CorruptDataException {
    int end = verifyChecksum(key, object);
    byte[] header = encodeHeader();
    if (end < header.length || !Arrays.equals(header, 0, header.length, object, 0, header.length)) {
      throw new CorruptDataException(
          "%s is not in format %s version %d; a later release may have written it"
              .formatted(key, name, version));
    }
    return new ByteArrayInputStream(object, header.length, end - header.length);
  }

  /** Returns the offset of the checksum. */
  private static int verifyChecksum(String key, byte[] object) throws CorruptDataException {
    int end = object.length - Integer.BYTES;
    if (end < 0 || ByteBuffer.wrap(object).getInt(end) != computeChecksum(object, end)) {
      throw new CorruptDataException(key + " failed its checksum");
    }
    return end;
  }

  public byte[] encodeHeader() {
    return ("snaproll " + name + " " + version + "\n").getBytes(US_ASCII);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
