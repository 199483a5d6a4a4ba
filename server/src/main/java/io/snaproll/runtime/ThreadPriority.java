package io.snaproll.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * Lowers a thread's scheduling priority on Linux, where the JVM ignores {@link Thread#setPriority}.
 * Threads that it starts afterwards inherit the priority.
 */
final class ThreadPriority {
  /** Such a thread gets a tenth of a normal thread's share of a busy processor. */
  private static final int BACKGROUND_NICE_INCREMENT = 10;

  private ThreadPriority() {}

  static void lowerCurrentThread() {
    // Elsewhere the nice value belongs to the whole process.
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    try {
      var _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("nice"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                  .invokeExact(BACKGROUND_NICE_INCREMENT);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call nice", e);
    }
  }
}
