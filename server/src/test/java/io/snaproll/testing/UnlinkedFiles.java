package io.snaproll.testing;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Corrupts temporary files that only a descriptor of this process refers to. */
public final class UnlinkedFiles {
  private UnlinkedFiles() {}

  /** Inverts the lowest bit at {@code offset} of the only open file in {@code directory}. */
  public static void flipBit(Path directory, long offset) throws IOException {
    Path realDirectory = directory.toRealPath();
    List<Path> descriptors = new ArrayList<>();
    for (Path descriptor : MoreFiles.listFiles(Path.of("/proc/self/fd"))) {
      try {
        if (Files.readSymbolicLink(descriptor).startsWith(realDirectory)) {
          descriptors.add(descriptor);
        }
      } catch (NoSuchFileException _) {
        // The descriptor was closed after the listing.
      }
    }
    try (var file = new RandomAccessFile(Iterables.getOnlyElement(descriptors).toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }
}
