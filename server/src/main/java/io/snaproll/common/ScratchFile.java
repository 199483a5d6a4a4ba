package io.snaproll.common;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An append-only file that is unlinked when it is opened, so it does not outlive the process. One
 * thread at a time appends, and any thread reads.
 */
public final class ScratchFile implements AutoCloseable {
  private final FileChannel channel;
  private long sizeBytes;

  public ScratchFile(Path directory) throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "scratch-", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Appends the content of {@code source}, and returns its offset. */
  public long append(ByteWriter source) throws IOException {
    long offset = sizeBytes;
    ByteBuffer buffer = ByteBuffer.wrap(source.array(), 0, source.size());
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
    sizeBytes += source.size();
    return offset;
  }

  public byte[] read(long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("a scratch file ends before offset=" + (offset + length));
      }
    }
    return buffer.array();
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
