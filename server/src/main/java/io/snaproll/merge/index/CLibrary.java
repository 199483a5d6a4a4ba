package io.snaproll.merge.index;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Links functions of the C library, and allocates memory from it. Thread-safe. */
final class CLibrary {
  private static final MethodHandle ALIGNED_ALLOC =
      link("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ADDRESS));

  private CLibrary() {}

  /** Returns uninitialized memory. {@code sizeBytes} is a positive multiple of the alignment. */
  static MemorySegment allocate(long sizeBytes, long alignmentBytes) {
    MemorySegment memory;
    try {
      memory = (MemorySegment) ALIGNED_ALLOC.invokeExact(alignmentBytes, sizeBytes);
    } catch (Throwable e) {
      throw createCallFailure(e);
    }
    if (memory.address() == 0) {
      throw new OutOfMemoryError("cannot allocate sizeBytes=" + sizeBytes + " outside the heap");
    }
    return memory.reinterpret(sizeBytes);
  }

  /** The caller ensures that no thread accesses {@code memory} any more; the JVM does not. */
  static void free(MemorySegment memory) {
    try {
      FREE.invokeExact(memory);
    } catch (Throwable e) {
      throw createCallFailure(e);
    }
  }

  static MethodHandle link(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  static @Nullable MethodHandle linkIfPresent(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker().defaultLookup().find(name).isPresent()
        ? link(name, descriptor)
        : null;
  }

  static IllegalStateException createCallFailure(Throwable cause) {
    return new IllegalStateException("cannot call the C library", cause);
  }
}
