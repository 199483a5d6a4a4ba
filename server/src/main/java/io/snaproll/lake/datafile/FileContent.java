package io.snaproll.lake.datafile;

import dev.hardwood.internal.thrift.FileMetaDataReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.FileMetaData;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.PackIndex.Slice;
import io.snaproll.runtime.Interrupts;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The bytes of a Parquet file that passed its checksum. Immutable. */
sealed interface FileContent {
  /** A node with a larger heap may have written a file, so a larger one stays in the store. */
  long MAX_BUFFERED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** The length of the footer, and the magic number. */
  int TRAILER_BYTES = 8;

  long sizeBytes();

  /** Returns a heap buffer whose position is 0. May block on the store. */
  ByteBuffer read(long offset, int length) throws IOException;

  default FileMetaData readFooter() throws IOException {
    long footerEnd = sizeBytes() - TRAILER_BYTES;
    int length = read(footerEnd, Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).getInt();
    return FileMetaDataReader.read(new ThriftCompactReader(read(footerEnd - length, length)));
  }

  /** Verifies {@code slice}, and keeps it in memory unless it exceeds {@code maxBufferedBytes}. */
  static FileContent fetch(ObjectStore store, Slice slice, long maxBufferedBytes)
      throws IOException {
    long sizeBytes = slice.file().sizeBytes();
    return sizeBytes > maxBufferedBytes
        ? Stored.verify(store, slice)
        : verify(store, slice, readRange(store, slice, 0, Math.toIntExact(sizeBytes)));
  }

  /** Like {@link #fetch}, for a small file, which the cache may have. */
  static FileContent fetchSmallFile(Lake lake, EventFile file) throws IOException {
    Slice slice = new Slice(0, file);
    byte[] cached = lake.smallFileCache().findObject(file.key());
    if (cached != null && EventFileWriter.computeChecksum(cached) == file.checksum()) {
      return new Buffered(cached);
    }
    return file.sizeBytes() > MAX_BUFFERED_BYTES
        ? Stored.verify(lake.store(), slice)
        : verify(
            lake.store(), slice, requireObject(lake.store(), slice, lake.store().get(file.key())));
  }

  private static Buffered verify(ObjectStore store, Slice slice, byte[] content)
      throws CorruptDataException {
    checkChecksum(store, slice, EventFileWriter.computeChecksum(content), slice.file().checksum());
    return new Buffered(content);
  }

  private static byte[] readRange(ObjectStore store, Slice slice, long offset, int length)
      throws IOException {
    return requireObject(
        store, slice, store.getRange(slice.file().key(), slice.offset() + offset, length));
  }

  private static byte[] requireObject(ObjectStore store, Slice slice, byte @Nullable [] content)
      throws IOException {
    if (content == null) {
      throw new IOException(store.locate(slice.file().key()) + " does not exist");
    }
    return content;
  }

  private static void checkChecksum(ObjectStore store, Slice slice, int actual, int expected)
      throws CorruptDataException {
    if (actual != expected) {
      throw new CorruptDataException(store.locate(slice.file().key()) + " failed its checksum");
    }
  }

  record Buffered(byte[] bytes) implements FileContent {
    @Override
    public long sizeBytes() {
      return bytes.length;
    }

    @Override
    public ByteBuffer read(long offset, int length) {
      return ByteBuffer.wrap(bytes).slice(Math.toIntExact(offset), length);
    }
  }

  /** Reads blocks again, each under the checksum that it had when the whole file was verified. */
  record Stored(ObjectStore store, Slice slice, int[] blockChecksums) implements FileContent {
    private static final int BLOCK_BYTES = 2 << 20;

    private static Stored verify(ObjectStore store, Slice slice) throws IOException {
      int blockCount = Math.toIntExact(Math.ceilDiv(slice.file().sizeBytes(), BLOCK_BYTES));
      Stored content = new Stored(store, slice, new int[blockCount]);
      CRC32C checksum = new CRC32C();
      for (int i = 0; i < blockCount; i++) {
        Interrupts.checkNotInterrupted();
        byte[] block = content.readBlock(i);
        checksum.update(block);
        content.blockChecksums[i] = EventFileWriter.computeChecksum(block);
      }
      checkChecksum(store, slice, (int) checksum.getValue(), slice.file().checksum());
      return content;
    }

    @Override
    public long sizeBytes() {
      return slice.file().sizeBytes();
    }

    @Override
    public ByteBuffer read(long offset, int length) throws IOException {
      ByteBuffer result = ByteBuffer.allocate(length);
      while (result.hasRemaining()) {
        long position = offset + result.position();
        int blockIndex = (int) (position / BLOCK_BYTES);
        byte[] block = readBlock(blockIndex);
        checkChecksum(
            store, slice, EventFileWriter.computeChecksum(block), blockChecksums[blockIndex]);
        int start = (int) (position % BLOCK_BYTES);
        result.put(block, start, Math.min(result.remaining(), block.length - start));
      }
      return result.flip();
    }

    private byte[] readBlock(int blockIndex) throws IOException {
      long offset = (long) blockIndex * BLOCK_BYTES;
      return readRange(store, slice, offset, (int) Math.min(BLOCK_BYTES, sizeBytes() - offset));
    }
  }
}
