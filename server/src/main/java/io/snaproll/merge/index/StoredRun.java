package io.snaproll.merge.index;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.snaproll.common.CorruptDataException;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/**
 * Reads ranges of a run in the lake, without checking their content. CorruptDataException means
 * that the object is missing or truncated. Thread-safe.
 */
record StoredRun(ObjectStore store, String key, DownloadSettings settings) {
  private static final int PART_BYTES = 1 << 20;
  private static final int MAX_PENDING_PART_COUNT = 4;

  Future<byte[]> startRead(long offset, int length) {
    return startRead(offset, length, settings.blockExecutor());
  }

  /** Copies a range to the same offsets of the existing file {@code target}, and syncs it. */
  void copyRange(long startOffset, long endOffset, Path target, BooleanSupplier isCancelled)
      throws IOException {
    Queue<Future<byte[]>> parts = new ArrayDeque<>();
    try (FileChannel channel = FileChannel.open(target, WRITE)) {
      channel.position(startOffset);
      for (long offset = startOffset; offset < endOffset || !parts.isEmpty(); ) {
        if (isCancelled.getAsBoolean()) {
          throw new InterruptedIOException("the download of " + key + " was cancelled");
        }
        for (; offset < endOffset && parts.size() < MAX_PENDING_PART_COUNT; offset += PART_BYTES) {
          int length = (int) Math.min(PART_BYTES, endOffset - offset);
          parts.add(startRead(offset, length, settings.partExecutor()));
        }
        for (ByteBuffer part = ByteBuffer.wrap(awaitRead(parts.remove())); part.hasRemaining(); ) {
          channel.write(part);
        }
      }
      channel.force(true);
    }
  }

  static byte[] awaitRead(Future<byte[]> read) throws IOException {
    try {
      return read.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading a run from the lake");
    }
  }

  private Future<byte[]> startRead(long offset, int length, Executor executor) {
    FutureTask<byte[]> read = new FutureTask<>(() -> readRange(offset, length));
    executor.execute(read);
    return read;
  }

  private byte[] readRange(long offset, int length) throws IOException {
    byte[] content = store.getRange(key, offset, length);
    if (content == null || content.length != length) {
      throw new CorruptDataException(key + " is missing or truncated");
    }
    return content;
  }
}
