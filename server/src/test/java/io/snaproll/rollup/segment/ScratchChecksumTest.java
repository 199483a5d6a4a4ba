package io.snaproll.rollup.segment;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.snaproll.testing.UnlinkedFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchChecksumTest {
  @TempDir private Path directory;

  @Test
  void acceptsAnArrayThatMovedFromTheHeapToAFile() {
    Scratch scratch = new Scratch(directory);
    Scratch.LongArray array = createMappedArray(scratch);
    array.swap(0, 1);
    array.clear();
    array.add(1);

    assertThatCode(scratch::close).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsACorruptValue(boolean isOverwritten) throws IOException {
    Scratch scratch = new Scratch(directory);
    Scratch.LongArray array = createMappedArray(scratch);
    UnlinkedFiles.flipBit(directory, 0);
    if (isOverwritten) {
      array.swap(0, 1);
    }

    assertThatIOException().isThrownBy(scratch::close).withMessageContaining("checksum");
  }

  private static Scratch.LongArray createMappedArray(Scratch scratch) {
    Scratch.LongArray array = scratch.createArray(0);
    new Random(1).longs(5_000_000).forEach(array::add);
    return array;
  }
}
