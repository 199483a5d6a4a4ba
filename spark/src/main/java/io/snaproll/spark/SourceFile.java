package io.snaproll.spark;

import io.snaproll.store.ObjectStore;
import io.snaproll.tool.verify.EventSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/**
 * The Parquet file of one source, which is downloaded whole because only that has a checksum. It
 * uses the lake's own store, so Spark needs no S3 connector.
 */
final class SourceFile implements InputFile {
  private final ObjectStore store;
  private final EventSource source;
  private final byte[] content;

  SourceFile(ObjectStore store, EventSource source) throws IOException {
    this.store = store;
    this.source = source;
    byte[] bytes =
        store.getRange(source.path(), source.offset(), Math.toIntExact(source.sizeBytes()));
    if (bytes == null) {
      throw new IOException(this + " does not exist");
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    if ((int) checksum.getValue() != source.checksum()) {
      throw new IOException(this + " failed its checksum; copy it from a backup");
    }
    content = bytes;
  }

  @Override
  public long getLength() {
    return content.length;
  }

  @Override
  public SeekableInputStream newStream() {
    ByteArrayInputStream input = new ByteArrayInputStream(content);
    return new DelegatingSeekableInputStream(input) {
      @Override
      public long getPos() {
        return getLength() - input.available();
      }

      @Override
      public void seek(long position) throws IOException {
        input.reset();
        input.skipNBytes(position);
      }
    };
  }

  @Override
  public String toString() {
    return store.locate(source.path());
  }
}
