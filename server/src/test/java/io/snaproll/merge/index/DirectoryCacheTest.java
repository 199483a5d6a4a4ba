package io.snaproll.merge.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.snaproll.common.ByteWriter;
import io.snaproll.merge.index.RunLayout.Identity;
import io.snaproll.merge.index.RunLayout.Range;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoryCacheTest {
  private static final KeyBatch FIRST_KEY = KeyBatch.of(Ints.toByteArray(0));

  @Test
  void prefersSmallDirectoriesWithinItsLimit(@TempDir Path directory) throws IOException {
    try (Run large = createRun(directory, 10_000);
        Run similar = createRun(directory, 9_000);
        Run small = createRun(directory, 1_000)) {
      DirectoryCache cache = new DirectoryCache(large.getDirectoryBytes());
      cache.load(large);
      cache.load(similar);
      assertThat(isCached(large)).isTrue();
      assertThat(isCached(similar)).isFalse();

      cache.load(small);
      cache.load(large);
      assertThat(isCached(small)).isTrue();
      assertThat(isCached(large)).isFalse();

      cache.evict(small);
      cache.load(large);
      assertThat(isCached(large)).isTrue();
      cache.evict(large);
    }
  }

  private static boolean isCached(Run run) {
    return requireNonNull(run.locate(FIRST_KEY.getHash(0))).isBlock();
  }

  private static Run createRun(Path directory, int keyCount) throws IOException {
    Overlay overlay = new Overlay();
    for (int i = 0; i < keyCount; i++) {
      overlay.put(KeyBatch.of(Ints.toByteArray(i)), 0, new ByteWriter());
    }
    Identity identity = new Identity("lake", 0, new Range(0, keyCount));
    Path file = directory.resolve(identity.range().formatFileName());
    try (RunWriter writer = new RunWriter(file, identity, keyCount, overlay.getEntryBytes())) {
      for (EntryCursor cursor = overlay.openCursor(RankRange.ALL); cursor.advance(); ) {
        writer.append(cursor);
      }
      writer.finish();
    }
    return Run.open(file, identity);
  }
}
