package io.snaproll.lake;

import com.google.common.base.Throwables;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.PartInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Decodes a manifest part by part. The last part fails unless all match the checksum. */
final class ManifestReader implements ObjectStore.PartSource {
  private static final int PART_BYTES = 4 << 20;

  /** Each read includes what would be the checksum, so the last one has all of it. */
  private static final int READ_BYTES = PART_BYTES + Integer.BYTES;

  private final ObjectStore store;
  private final String key;
  private final CRC32C checksum = new CRC32C();
  private long offset;
  private boolean finished;

  private ManifestReader(ObjectStore store, String key) {
    this.store = store;
    this.key = key;
  }

  /** Returns null if {@code key} does not exist, or is deleted meanwhile. */
  static @Nullable Manifest read(ObjectStore store, String key, String formatName)
      throws IOException {
    byte[] prefix = store.getRange(key, 0, READ_BYTES);
    if (prefix == null || prefix.length < READ_BYTES) {
      return prefix == null ? null : FeatureLevel.decode(formatName, key, prefix, Manifest.class);
    }
    try {
      return new ManifestReader(store, key)
          .decode(StoredFormat.parseHeader(formatName, key, prefix));
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  private Manifest decode(StoredFormat format) throws IOException {
    if (format.version() > FeatureLevelRange.SUPPORTED.max()) {
      verifyRemainingParts();
      throw new UnsupportedFeatureLevelException(format.version());
    }
    try (PartInputStream input = new PartInputStream(this)) {
      input.skipNBytes(format.encodeHeader().length);
      Manifest manifest = Json.MAPPER.readValue(input, Manifest.class);
      verifyRemainingParts();
      return manifest;
    } catch (JacksonException e) {
      for (Throwable cause : Throwables.getCausalChain(e)) {
        Throwables.throwIfInstanceOf(cause, IOException.class);
      }
      throw new CorruptDataException(key + " is not a valid " + format.name(), e);
    }
  }

  private void verifyRemainingParts() throws IOException {
    while (!finished) {
      var _ = readNextPart();
    }
  }

  @Override
  public byte @Nullable [] readNextPart() throws IOException {
    if (finished) {
      return null;
    }
    byte[] bytes = store.getRange(key, offset, READ_BYTES);
    if (bytes == null) {
      throw new NoSuchFileException(store.locate(key));
    }
    int length = bytes.length - Integer.BYTES;
    finished = length < PART_BYTES;
    checksum.update(bytes, 0, Math.max(0, length));
    if (finished
        && (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != (int) checksum.getValue())) {
      throw new CorruptDataException(key + " failed its checksum");
    }
    offset += length;
    return Arrays.copyOf(bytes, length);
  }
}
