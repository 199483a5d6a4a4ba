package io.snaproll.rollup.segment;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.Closer;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The temporary arrays of one job, whose lengths grow with a table. They take at most {@link
 * #MAX_HEAP_BYTES} together; the others are mapped from unlinked files. One thread owns it.
 */
public final class Scratch implements Closeable {
  private static final String FILE_PREFIX = "array-";
  private static final long MAX_HEAP_BYTES = 1 << 20;
  private static final int ZERO_BUFFER_BYTES = 1 << 16;
  private static final int WRITES_PER_CANCELLATION_CHECK = 1 << 16;
  private static final MemorySegment EMPTY = MemorySegment.ofArray(new long[0]);

  private final @Nullable Path directory;
  private final Closer closer = Closer.create();
  private final BooleanSupplier isCancelled;
  private final List<LongArray> mappedArrays = new ArrayList<>();
  private long heapBytes;
  private int writeCount;

  /** {@code directory} is null if the caller bounds the arrays, which then stay on the heap. */
  public Scratch(@Nullable Path directory) {
    this(directory, () -> false);
  }

  /**
   * Soon after {@code isCancelled} is true, a write to an array throws a {@link
   * WriteCancelledException} in an UncheckedIOException, which ends a long sort.
   */
  Scratch(@Nullable Path directory, BooleanSupplier isCancelled) {
    this.directory = directory;
    this.isCancelled = isCancelled;
  }

  /** Returns an array of {@code length} zeros, which is valid until {@link #close}. */
  public LongArray createArray(long length) {
    LongArray array = new LongArray();
    array.ensureCapacity(length);
    array.length = length;
    return array;
  }

  /** Throws if the disk changed a mapped array; the job must then discard its result. */
  @Override
  public void close() throws IOException {
    try (closer) {
      for (LongArray array : mappedArrays) {
        if (array.computeChecksum() != array.checksum) {
          throw new IOException("a temporary array in " + directory + " failed its checksum");
        }
      }
    }
  }

  /** A growable array. Its growth throws UncheckedIOException if the disk fails or is full. */
  public final class LongArray {
    private MemorySegment memory = EMPTY;
    private @Nullable FileChannel file;
    private long length;

    /** A weighted sum that each write updates, so it keeps the error of an overwritten value. */
    private long checksum;

    private LongArray() {}

    public long length() {
      return length;
    }

    public long get(long index) {
      return memory.getAtIndex(ValueLayout.JAVA_LONG, index);
    }

    public void set(long index, long value) {
      if (++writeCount % WRITES_PER_CANCELLATION_CHECK == 0 && isCancelled.getAsBoolean()) {
        throw new UncheckedIOException(new WriteCancelledException());
      }
      checksum += (value - get(index)) * computeWeight(index);
      memory.setAtIndex(ValueLayout.JAVA_LONG, index, value);
    }

    public void add(long value) {
      if (length * Long.BYTES == memory.byteSize()) {
        ensureCapacity(length + length / 2 + 16);
      }
      set(length++, value);
    }

    public void swap(long leftIndex, long rightIndex) {
      long left = get(leftIndex);
      set(leftIndex, get(rightIndex));
      set(rightIndex, left);
    }

    public void clear() {
      length = 0;
    }

    private long computeChecksum() {
      long sum = 0;
      for (long index = 0; index < memory.byteSize() / Long.BYTES; index++) {
        sum += get(index) * computeWeight(index);
      }
      return sum;
    }

    /** An odd weight detects any change of one value. */
    private static long computeWeight(long index) {
      return HashCommon.mix(index) | 1;
    }

    private void ensureCapacity(long capacity) {
      long sizeBytes = capacity * Long.BYTES;
      try {
        if (file != null) {
          memory = mapFile(file, sizeBytes);
          return;
        }
        MemorySegment previous = memory;
        heapBytes -= previous.byteSize();
        if (directory == null || heapBytes + sizeBytes <= MAX_HEAP_BYTES) {
          heapBytes += sizeBytes;
          memory = MemorySegment.ofArray(new long[Math.toIntExact(capacity)]);
        } else {
          Path path = Files.createTempFile(directory, FILE_PREFIX, "");
          file = closer.register(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
          memory = mapFile(file, sizeBytes);
          mappedArrays.add(this);
        }
        memory.copyFrom(previous);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Writes the new blocks first: on a full disk, a store to a sparse mapping would fault. */
    @SuppressWarnings("MustBeClosedChecker") // The closer has the arena.
    private MemorySegment mapFile(FileChannel channel, long sizeBytes) throws IOException {
      ByteBuffer zeros = ByteBuffer.allocate(ZERO_BUFFER_BYTES);
      for (long offset = channel.size(); offset < sizeBytes; ) {
        offset += channel.write(zeros.clear(), offset);
      }
      Arena arena = Arena.ofConfined();
      closer.register(arena::close);
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, arena);
    }
  }
}
