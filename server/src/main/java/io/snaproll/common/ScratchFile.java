package io.snaproll.common;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * An append-only file that is unlinked when it is opened, so it does not outlive the process. The
 * heap keeps a checksum of each page. One thread at a time appends, and any thread reads between
 * appends.
 */
public final class ScratchFile implements AutoCloseable {
  private static final int PAGE_BYTES = 2048;

  private final FileChannel channel;
  private final IntArrayList pageChecksums = new IntArrayList();
  private final CRC32C lastPageChecksum = new CRC32C();
  private long sizeBytes;

  public ScratchFile(Path directory) throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "scratch-", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Appends the content of {@code source}, and returns its offset. */
  public long append(ByteWriter source) throws IOException {
    return append(source.array(), source.size());
  }

  /** Appends the first {@code length} bytes of {@code source}, and returns their offset. */
  public long append(byte[] source, int length) throws IOException {
    long offset = sizeBytes;
    ByteBuffer buffer = ByteBuffer.wrap(source, 0, length);
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
    for (int index = 0; index < length; ) {
      int pageOffset = (int) (sizeBytes % PAGE_BYTES);
      if (pageOffset == 0) {
        lastPageChecksum.reset();
        pageChecksums.add(0);
      }
      int byteCount = Math.min(PAGE_BYTES - pageOffset, length - index);
      lastPageChecksum.update(source, index, byteCount);
      pageChecksums.set(pageChecksums.size() - 1, (int) lastPageChecksum.getValue());
      index += byteCount;
      sizeBytes += byteCount;
    }
    return offset;
  }

  /**
   * A checksum failure is no {@link CorruptDataException}, because a retry of the job writes a new
   * file.
   */
  public byte[] read(long offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, sizeBytes);
    int pageOffset = (int) (offset % PAGE_BYTES);
    long startOffset = offset - pageOffset;
    long endOffset = Math.min(Math.ceilDiv(offset + length, PAGE_BYTES) * PAGE_BYTES, sizeBytes);
    ByteBuffer pages = ByteBuffer.allocate(Math.toIntExact(endOffset - startOffset));
    while (pages.hasRemaining()) {
      if (channel.read(pages, startOffset + pages.position()) < 0) {
        throw new EOFException("a scratch file ends before offset=" + endOffset);
      }
    }
    CRC32C checksum = new CRC32C();
    for (int index = 0; index < pages.capacity(); index += PAGE_BYTES) {
      checksum.reset();
      checksum.update(pages.array(), index, Math.min(PAGE_BYTES, pages.capacity() - index));
      int pageIndex = (int) ((startOffset + index) / PAGE_BYTES);
      if ((int) checksum.getValue() != pageChecksums.getInt(pageIndex)) {
        throw new IOException(
            "a scratch file failed its checksum at offset=" + (startOffset + index));
      }
    }
    return Arrays.copyOfRange(pages.array(), pageOffset, pageOffset + length);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException _) {
      // A failed write-back loses only content that is being discarded.
    }
  }
}
