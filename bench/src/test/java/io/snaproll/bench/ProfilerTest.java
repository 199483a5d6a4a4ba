package io.snaproll.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ProfilerTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void attributesTheTimeOfAnIntervalToItsThreadGroup() throws Exception {
    Profiler profiler = new Profiler(() -> Map.of("test", ProcessHandle.current()));
    try (ExecutorService executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("spinner-", 12).factory())) {
      executor.submit(() -> spinUntilCpuMillis(100)).get();
      profiler.startInterval();
      executor.submit(() -> spinUntilCpuMillis(350)).get();
      profiler.endInterval();
    }
    StringWriter report = new StringWriter();
    profiler.printReport(1000, 0, new PrintWriter(report));
    assertThat(report.toString()).containsPattern("spinner +[0-9.]+ +2[0-9]{2}\\.");
  }

  @Test
  void countsOneReplicaOfEachBucket(@TempDir Path directory) throws IOException {
    Map<String, Integer> sizesByFile =
        Map.of("a/index/0/x", 10, "a/index/0/y", 5, "b/index/0/x", 12, "b/index/256/x", 7);
    for (var entry : sizesByFile.entrySet()) {
      Path file = directory.resolve(entry.getKey());
      Files.createDirectories(file.getParent());
      Files.write(file, new byte[entry.getValue()]);
    }
    assertThat(IndexSizes.measureSizes(List.of(directory.resolve("a"), directory.resolve("b"))))
        .isEqualTo(new IndexSizes(15, 7));
  }

  private static void spinUntilCpuMillis(long cpuMillis) {
    while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < cpuMillis * 1_000_000) {
      Thread.onSpinWait();
    }
  }
}
