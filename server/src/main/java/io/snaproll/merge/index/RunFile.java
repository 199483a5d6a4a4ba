package io.snaproll.merge.index;

import static io.snaproll.merge.index.CLibrary.createCallFailure;
import static io.snaproll.merge.index.CLibrary.link;
import static io.snaproll.merge.index.CLibrary.linkIfPresent;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.snaproll.common.CorruptDataException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file through the C library, because the JDK can neither start a read without waiting for
 * it nor turn off readahead. So one thread keeps many reads in flight, and a read of the page cache
 * costs one system call. Without Linux's calls, each read waits. Thread-safe until closed.
 */
final class RunFile implements AutoCloseable {
  static final int BUFFER_BYTES = 128 << 10;

  private static final int O_RDONLY = 0;
  private static final int RWF_NOWAIT = 8;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_WILLNEED = 3;

  private static final MethodHandle OPEN =
      link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE = link("close", FunctionDescriptor.ofVoid(JAVA_INT));
  private static final MethodHandle PREAD =
      link("pread", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final @Nullable MethodHandle PREADV2 =
      linkIfPresent(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
  private static final @Nullable MethodHandle FADVISE =
      linkIfPresent(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** {@code vector} is a struct iovec. */
  private record Buffer(MemorySegment content, MemorySegment vector) {
    static Buffer allocate(int sizeBytes) {
      Arena arena = Arena.ofAuto();
      MemorySegment content = arena.allocate(sizeBytes, Slots.SLOT_BYTES);
      return new Buffer(content, arena.allocateFrom(JAVA_LONG, content.address(), 0));
    }
  }

  private static final ThreadLocal<Buffer> BUFFER =
      ThreadLocal.withInitial(() -> Buffer.allocate(BUFFER_BYTES));

  final Path path;
  final long sizeBytes;
  final RunMapping mapping;
  private final int descriptor;

  RunFile(Path path) throws IOException {
    this(path, System::nanoTime);
  }

  RunFile(Path path, LongSupplier clockNanos) throws IOException {
    this.path = path;
    sizeBytes = Files.size(path);
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
    } catch (Throwable e) {
      throw createCallFailure(e);
    }
    if (descriptor < 0) {
      throw new IOException("cannot open " + path + "; check its mode and the open-file limit");
    }
    advise(0, 0, POSIX_FADV_RANDOM);
    mapping = new RunMapping(descriptor, sizeBytes, clockNanos);
  }

  /**
   * Returns a buffer that starts with the bytes, until this thread's next read. A failed read
   * counts as damage.
   */
  MemorySegment read(long fileOffset, int length) throws CorruptDataException {
    MemorySegment content = getBuffer(length).content();
    for (long position = 0; position < length; ) {
      long count;
      try {
        count =
            (long)
                PREAD.invokeExact(
                    descriptor,
                    content.asSlice(position),
                    length - position,
                    fileOffset + position);
      } catch (Throwable e) {
        throw createCallFailure(e);
      }
      if (count <= 0) {
        throw new CorruptDataException(
            "cannot read %s at %d: %s"
                .formatted(path, fileOffset, count == 0 ? "it is truncated" : "I/O error"));
      }
      position += count;
    }
    return content;
  }

  /** Like {@link #read} if the page cache has the bytes. Otherwise prefetches and returns null. */
  @Nullable MemorySegment tryRead(long fileOffset, int length) {
    if (PREADV2 != null) {
      Buffer buffer = getBuffer(length);
      buffer.vector().set(JAVA_LONG, Long.BYTES, length);
      try {
        if ((long) PREADV2.invokeExact(descriptor, buffer.vector(), 1, fileOffset, RWF_NOWAIT)
            == length) {
          return buffer.content();
        }
      } catch (Throwable e) {
        throw createCallFailure(e);
      }
    }
    prefetch(fileOffset, length);
    return null;
  }

  /** Starts to read bytes into the page cache. */
  void prefetch(long fileOffset, int length) {
    advise(fileOffset, length, POSIX_FADV_WILLNEED);
  }

  @Override
  public void close() {
    mapping.close();
    try {
      CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw createCallFailure(e);
    }
  }

  private void advise(long fileOffset, long length, int advice) {
    if (FADVISE != null) {
      try {
        FADVISE.invokeExact(descriptor, fileOffset, length, advice);
      } catch (Throwable e) {
        throw createCallFailure(e);
      }
    }
  }

  private static Buffer getBuffer(int length) {
    Buffer buffer = BUFFER.get();
    long sizeBytes = buffer.content().byteSize();
    if (length > sizeBytes || (length <= BUFFER_BYTES && sizeBytes > BUFFER_BYTES)) {
      buffer = Buffer.allocate(Math.max(length, BUFFER_BYTES));
      BUFFER.set(buffer);
    }
    return buffer;
  }
}
