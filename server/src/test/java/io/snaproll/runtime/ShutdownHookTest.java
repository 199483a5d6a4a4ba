package io.snaproll.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.util.ThreadPools;
import org.junit.jupiter.api.Test;

class ShutdownHookTest {
  private static final String WAITING = "waiting for the signal";

  /** Loads a library that registers a shutdown hook only after the signal. */
  static final class Program {
    private Program() {}

    public static void main(String[] arguments) throws Exception {
      Thread mainThread = Thread.currentThread();
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (mainThread.getState() != Thread.State.WAITING) {
                  Thread.onSpinWait();
                }
                System.out.println(WAITING);
              });
      CompletableFuture<Boolean> stop = new CompletableFuture<>();
      ShutdownHook.awaitSignal(stop, Duration.ofSeconds(20));
      ThreadPools.getWorkerPool().submit(() -> stop.complete(true)).get();
      System.exit(0);
    }
  }

  @Test
  void libraryCanBeLoadedDuringTheStop() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName())
            .redirectErrorStream(true)
            .start();
    try (BufferedReader output = process.inputReader()) {
      assertThat(output.lines().anyMatch(WAITING::equals)).isTrue();

      process.toHandle().destroy();

      assertThat(output.readAllAsString()).doesNotContain("Error");
      assertThat(process.waitFor()).isZero();
    }
  }
}
