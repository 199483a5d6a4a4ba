package io.snaproll.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Map;

/**
 * Sets a thread's scheduling parameters on Linux, where the JVM ignores {@link Thread#setPriority}.
 * Threads that it starts afterwards inherit them. Elsewhere the methods do nothing.
 */
public final class ThreadPriority {
  static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  /** Such a thread gets a tenth of a normal thread's share of a busy processor. */
  private static final int BACKGROUND_NICE_INCREMENT = 10;

  /**
   * With fewer processors, background threads keep normal priority. A preempted one would wait for
   * seconds, and with it the JVM's handshakes and all users of its locks
   * (journal/small-machines.md).
   */
  private static final int MIN_PROCESSOR_COUNT_FOR_NICE = 4;

  private static final long SHORT_TIME_SLICE_NANOS = 300_000;

  // sched_setattr(2) and its struct sched_attr. Older C libraries have no function for it.
  private static final Map<String, Long> SYSCALL_BY_ARCHITECTURE =
      Map.of("amd64", 314L, "aarch64", 274L);
  private static final int ATTRIBUTES_BYTES = 48;
  private static final long NICE_OFFSET = 16;
  private static final long RUNTIME_OFFSET = 24;

  private static final ThreadLocal<Boolean> IS_BACKGROUND = new InheritableThreadLocal<>();

  private ThreadPriority() {}

  /** Returns whether this thread, or one that started it, belongs to a background executor. */
  public static boolean isBackgroundThread() {
    return IS_BACKGROUND.get() != null;
  }

  static void lowerCurrentThread() {
    IS_BACKGROUND.set(true);
    if (IS_LINUX && Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT_FOR_NICE) {
      addNice(BACKGROUND_NICE_INCREMENT);
    }
  }

  /**
   * Lets the thread preempt others when it wakes, without a larger share of the processor. Kernels
   * before 6.12 ignore the request.
   */
  public static void shortenCurrentTimeSlice() {
    Long syscallNumber = SYSCALL_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
    if (!IS_LINUX || syscallNumber == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_OFFSET, addNice(0));
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_TIME_SLICE_NANOS);
      callFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          syscallNumber,
          0L,
          attributes,
          0L);
    }
  }

  /** Returns the thread's new nice value. */
  private static int addNice(int increment) {
    return callFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT), increment);
  }

  private static int callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return (int)
          linker
              .downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
              .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name, e);
    }
  }
}
