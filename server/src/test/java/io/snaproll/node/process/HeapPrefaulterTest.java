package io.snaproll.node.process;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.runtime.SmallHeapJvm;
import io.snaproll.runtime.SystemEnvironment;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapPrefaulterTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final long PAGE_BYTES = 4096;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void touchesTheMemoryThatTheHeapTakesNext() throws IOException, InterruptedException {
    SmallHeapJvm.assertSucceeds(
        List.of("-XX:+UseZGC", "-XX:-UseNUMA", "-Xms32m", "-Xmx1g"), GrowingHeap.class);
  }

  static final class GrowingHeap {
    private GrowingHeap() {}

    public static void main(String[] arguments) throws Exception {
      Runtime runtime = Runtime.getRuntime();
      try (SystemEnvironment environment = new SystemEnvironment(_ -> runtime.halt(1));
          FileChannel channel = FileChannel.open(requireNonNull(HeapPrefaulter.findHeapFile()))) {
        MemorySegment file =
            channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global());
        HeapPrefaulter.start(environment, 0);
        List<byte[]> arrays = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
          for (int i = 0; i < 1_000; i++) {
            arrays.add(new byte[48 << 10]);
            Arrays.fill(arrays.getLast(), (byte) 7);
          }
          waitUntil(
              () -> file.asSlice(runtime.totalMemory(), runtime.totalMemory() / 2).isLoaded(),
              TIMEOUT);
        }
        assertThat(file.asSlice(2 * runtime.totalMemory(), MEBIBYTE).isLoaded()).isFalse();
        // Only a file that ZGC uses from its start is touched at the right offsets.
        MemorySegment committed = file.asSlice(0, runtime.totalMemory());
        assertThat(
                LongStream.range(0, committed.byteSize() / PAGE_BYTES)
                    .filter(page -> committed.get(ValueLayout.JAVA_BYTE, page * PAGE_BYTES) == 7)
                    .count())
            .isGreaterThan(90 * MEBIBYTE / PAGE_BYTES);
        assertThat(arrays).allMatch(array -> array[0] == 7 && array[array.length - 1] == 7);
      }
    }
  }
}
