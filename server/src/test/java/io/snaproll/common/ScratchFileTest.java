package io.snaproll.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.snaproll.testing.UnlinkedFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchFileTest {
  @TempDir private Path directory;

  @Test
  void readsAnyRangeBetweenAppends() throws IOException {
    Random random = new Random(1);
    byte[] content = new byte[1 << 20];
    random.nextBytes(content);
    try (ScratchFile file = new ScratchFile(directory)) {
      for (int size = 0; size < content.length; ) {
        int length = Math.min(random.nextInt(1 << random.nextInt(14)), content.length - size);
        assertThat(file.append(Arrays.copyOfRange(content, size, size + length), length))
            .isEqualTo(size);
        size += length;
        int end = random.nextBoolean() ? size : random.nextInt(size + 1);
        int start = Math.max(0, end - random.nextInt(10_000));
        assertThat(file.read(start, end - start))
            .isEqualTo(Arrays.copyOfRange(content, start, end));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2047, 2048, 4999})
  void rejectsACorruptByte(int offset) throws IOException {
    try (ScratchFile file = new ScratchFile(directory)) {
      assertThat(file.append(new byte[5000], 5000)).isZero();
      UnlinkedFiles.flipBit(directory, offset);

      assertThatIOException()
          .isThrownBy(() -> file.read(offset, 1))
          .withMessageContaining("failed its checksum");
    }
  }
}
