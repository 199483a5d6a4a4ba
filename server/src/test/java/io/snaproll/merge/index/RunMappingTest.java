package io.snaproll.merge.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.merge.index.Run.Extent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RunMappingTest {
  private static final Extent[] BLOCKS = {new Extent(0, true, 1, 2)};

  private long nowNanos;
  private long loadNanos;

  @Test
  void needsSystemCallsOnlyAfterASlowLoad(@TempDir Path directory) throws IOException {
    Path path = Files.write(directory.resolve("run"), new byte[] {5, 6, 7});
    try (RunFile file = new RunFile(path, () -> nowNanos += loadNanos)) {
      RunMapping mapping = file.mapping;
      assertThat(countSystemCalls(mapping, 10_000)).isEqualTo(16);
      byte[] block = new byte[2];
      mapping.copyBlock(BLOCKS[0], block);
      assertThat(block).containsExactly(6, 7);

      loadNanos = 100_000;
      assertThat(mapping.tryLoadBlocks(BLOCKS, 0, 1)).isTrue();
      loadNanos = 0;
      assertThat(countSystemCalls(mapping, 10_000)).isEqualTo(16);

      mapping.recordRead(false);
      assertThat(countSystemCalls(mapping, 10_000)).isEqualTo(1_024);
    }
  }

  private static int countSystemCalls(RunMapping mapping, int readCount) {
    int callCount = 0;
    for (int i = 0; i < readCount; i++) {
      if (!mapping.tryLoadBlocks(BLOCKS, 0, 1)) {
        mapping.recordRead(true);
        callCount++;
      }
    }
    return callCount;
  }
}
