package io.snaproll.merge.index;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.snaproll.common.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of blocks, which are read once and in order. Each has its length and checksum in
 * the file, so that a terabyte takes no heap. Any thread appends; after that, one reads.
 */
final class BlockFile implements AutoCloseable {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path directory;
  private @Nullable FileChannel channel;
  private long sizeBytes;
  private long contentBytes;
  private long readOffset;

  BlockFile(Path directory) {
    this.directory = directory;
  }

  synchronized void appendBlock(ByteWriter block) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(block.size()).putInt(computeChecksum(block.array(), block.size())).flip();
    ByteBuffer[] parts = {header, ByteBuffer.wrap(block.array(), 0, block.size())};
    while (parts[1].hasRemaining()) {
      sizeBytes += openChannel().write(parts);
    }
    contentBytes += block.size();
  }

  synchronized long getContentBytes() {
    return contentBytes;
  }

  /** Returns null after the last block. */
  synchronized byte @Nullable [] readNextBlock() throws IOException {
    if (readOffset == sizeBytes) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(readNextBytes(HEADER_BYTES));
    int length = header.getInt();
    byte[] block = length > 0 && length <= sizeBytes - readOffset ? readNextBytes(length) : null;
    if (block == null || computeChecksum(block, length) != header.getInt()) {
      throw new IOException("a temporary file failed its checksum before offset=" + readOffset);
    }
    return block;
  }

  @Override
  public synchronized void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException _) {
      // A failed write-back loses only content that is being discarded.
    }
  }

  private FileChannel openChannel() throws IOException {
    if (channel == null) {
      Path file = Files.createTempFile(directory, "blocks-", ".tmp");
      channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
    }
    return channel;
  }

  private byte[] readNextBytes(int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (openChannel().read(buffer, readOffset + buffer.position()) < 0) {
        throw new EOFException("a temporary file ends before offset=" + (readOffset + length));
      }
    }
    readOffset += length;
    return buffer.array();
  }

  private static int computeChecksum(byte[] array, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, 0, length);
    return (int) checksum.getValue();
  }
}
