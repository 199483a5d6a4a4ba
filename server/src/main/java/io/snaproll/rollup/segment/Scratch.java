package io.snaproll.rollup.segment;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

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
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The temporary arrays of one job, whose lengths grow with a table. They take at most {@link
 * #MAX_HEAP_BYTES} together; the others are mapped from unlinked files. One thread owns it.
 */
public final class Scratch implements Closeable {
  private static final String FILE_PREFIX = "array-";

  /** A store to a mapping can wait for the disk, and the JVM's safepoints wait with it. */
  private static final long MAX_HEAP_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 1 << 20, 32 << 20);

  private static final int ZERO_BUFFER_BYTES = 1 << 16;
  private static final int WRITES_PER_CANCELLATION_CHECK = 1 << 16;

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
        if (computeChecksum(array.memory) != array.checksum) {
          throw new IOException("a temporary array in " + directory + " failed its checksum");
        }
      }
    }
  }

  private static long computeChecksum(MemorySegment values) {
    long sum = 0;
    for (long index = 0; index < values.byteSize() / Long.BYTES; index++) {
      sum += values.getAtIndex(ValueLayout.JAVA_LONG, index) * computeWeight(index);
    }
    return sum;
  }

  /** An odd weight detects any change of one value. */
  private static long computeWeight(long index) {
    return HashCommon.mix(index) | 1;
  }

  /** A growable array. Its growth throws UncheckedIOException if the disk fails or is full. */
  public final class LongArray {
    /** Null once the values are in {@link #memory}. */
    private long @Nullable [] heapValues = {};

    private MemorySegment memory = MemorySegment.NULL;
    private @Nullable FileChannel file;
    private long length;

    /** A weighted sum that each write updates, so it keeps the error of an overwritten value. */
    private long checksum;

    private LongArray() {}

    public long length() {
      return length;
    }

    public long get(long index) {
      long[] values = heapValues;
      return values != null ? values[(int) index] : memory.getAtIndex(ValueLayout.JAVA_LONG, index);
    }

    public void set(long index, long value) {
      if (++writeCount % WRITES_PER_CANCELLATION_CHECK == 0 && isCancelled.getAsBoolean()) {
        throw new UncheckedIOException(new WriteCancelledException());
      }
      if (heapValues != null) {
        heapValues[(int) index] = value;
        return;
      }
      checksum += (value - get(index)) * computeWeight(index);
      memory.setAtIndex(ValueLayout.JAVA_LONG, index, value);
    }

    public void add(long value) {
      if (length == (heapValues != null ? heapValues.length : memory.byteSize() / Long.BYTES)) {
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

    private void ensureCapacity(long capacity) {
      long sizeBytes = capacity * Long.BYTES;
      try {
        long[] previous = heapValues;
        if (previous == null) {
          memory = mapFile(requireNonNull(file), sizeBytes);
          return;
        }
        heapBytes -= (long) previous.length * Long.BYTES;
        if (directory == null || heapBytes + sizeBytes <= MAX_HEAP_BYTES) {
          heapBytes += sizeBytes;
          heapValues = Arrays.copyOf(previous, Math.toIntExact(capacity));
          return;
        }
        Path path = Files.createTempFile(directory, FILE_PREFIX, "");
        file = closer.register(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
        memory = mapFile(file, sizeBytes).copyFrom(MemorySegment.ofArray(previous));
        checksum = computeChecksum(MemorySegment.ofArray(previous));
        heapValues = null;
        mappedArrays.add(this);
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
