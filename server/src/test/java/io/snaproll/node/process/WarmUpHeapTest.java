package io.snaproll.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.api.http.ApiRouter;
import io.snaproll.node.TestNode;
import io.snaproll.runtime.SmallHeapJvm;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpHeapTest {
  @ParameterizedTest
  @CsvSource({"224, false", "512, true"})
  void startsOnlyWithTheRecommendedHeap(int heapMebibytes, boolean starts, @TempDir Path directory)
      throws Exception {
    SmallHeapJvm.assertSucceeds(heapMebibytes, Start.class, directory, starts);
  }

  static final class Start {
    public static void main(String[] arguments) throws Exception {
      try (TestNode node = new TestNode(Path.of(arguments[0]), 60_000)) {
        CompletableFuture<ApiRouter> router =
            CompletableFuture.failedFuture(new IllegalStateException("the test has no router"));
        WarmUp.start(node.getNode(), new WarmUp.Listener(router::join, null, null), 0);
        boolean hasThread =
            Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> thread.getName().startsWith("warm-up"));
        assertThat(hasThread).isEqualTo(Boolean.parseBoolean(arguments[1]));
      }
    }
  }
}
