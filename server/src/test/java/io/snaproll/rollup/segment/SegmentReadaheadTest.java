package io.snaproll.rollup.segment;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.snaproll.common.CorruptDataException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Counts the pages that a read of a segment brings into the page cache. */
@EnabledOnOs(OS.LINUX)
final class SegmentReadaheadTest {
  private static final String KEY = "segment";
  private static final int FILE_BYTES = 4 << 20;
  private static final int EXTENT_BYTES = 64 << 10;
  private static final int PAGE_BYTES = 4 << 10;

  private static final class NoOrigin implements SegmentOrigin {
    @Override
    public byte[] readRange(long offset, int length) throws CorruptDataException {
      throw discardCopy();
    }

    @Override
    public CorruptDataException discardCopy() {
      return new CorruptDataException("the local copy is intact");
    }
  }

  @Test
  void readOutsideThePageCacheLoadsOnlyItsExtent(@TempDir Path directory) throws Exception {
    Path path = Files.write(directory.resolve(KEY), encodeLinesOfZeros());
    String[] command = {"dd", "of=" + path, "oflag=nocache", "conv=notrunc,fdatasync", "count=0"};
    assumeThat(new ProcessBuilder(command).start().waitFor()).isZero();

    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(path)) {
      MemorySegment memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, FILE_BYTES, arena);
      assumeThat(countCachedBytes(memory)).isZero();
      SegmentFile file = new SegmentFile(KEY, path, memory, new NoOrigin());

      assertThat(file.getLong(file.contentBytes() / 2)).isZero();

      assertThat(countCachedBytes(memory)).isBetween(PAGE_BYTES, EXTENT_BYTES);
      file.loadRange(0, file.contentBytes());
      assertThat(file.isComplete()).isTrue();
    }
  }

  private static byte[] encodeLinesOfZeros() {
    ByteBuffer lines = ByteBuffer.allocate(FILE_BYTES).order(LITTLE_ENDIAN);
    long keyHash = Lines.hashKey(KEY);
    for (int line = 0; line < FILE_BYTES / Lines.STORED_BYTES; line++) {
      lines.putLong(
          line * Lines.STORED_BYTES + Lines.CONTENT_BYTES, Lines.computeSeed(keyHash, line));
    }
    return lines.array();
  }

  private static int countCachedBytes(MemorySegment memory) {
    return IntStream.range(0, FILE_BYTES / PAGE_BYTES)
        .filter(page -> memory.asSlice((long) page * PAGE_BYTES, PAGE_BYTES).isLoaded())
        .map(_ -> PAGE_BYTES)
        .sum();
  }
}
