package io.snaproll.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Runs a main class of the tests in a JVM of its own, which exits once its heap is full. */
public final class SmallHeapJvm {
  private SmallHeapJvm() {}

  public static void assertSucceeds(int heapMebibytes, Class<?> mainClass, Object... arguments)
      throws IOException, InterruptedException {
    assertSucceeds(List.of("-Xmx" + heapMebibytes + "m", "-XX:+UseG1GC"), mainClass, arguments);
  }

  public static void assertSucceeds(
      List<String> heapOptions, Class<?> mainClass, Object... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:ActiveProcessorCount=2",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName());
    builder.command().addAll(1, heapOptions);
    Arrays.stream(arguments).map(String::valueOf).forEach(builder.command()::add);
    Process process = builder.redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }
}
