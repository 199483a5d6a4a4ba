package io.snaproll.acceptance.harness;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.spi.ToolProvider;

/** Damage to, and inspection of, a node's data directory or a part of the lake. */
public final class Directories {
  private Directories() {}

  /** Lists regular files recursively, in order; tolerates concurrent deletion. */
  public static List<Path> listFiles(Path directory) {
    List<Path> files = new ArrayList<>();
    for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
      if (file.isFile()) {
        files.add(file.toPath());
      }
    }
    files.sort(null);
    return files;
  }

  public static void deleteDirectory(Path directory) {
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void copyDirectory(Path source, Path target) {
    try {
      Files.createDirectories(target);
      for (Path file : listFiles(source)) {
        Path copy = target.resolve(source.relativize(file));
        MoreFiles.createParentDirectories(copy);
        Files.copy(file, copy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void extractArchive(Path zipFile, Path target) {
    String[] arguments = {"--extract", "--file=" + zipFile, "--dir=" + target};
    if (ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments) != 0) {
      throw new IllegalStateException("cannot extract zipFile=" + zipFile);
    }
  }

  public static void moveDirectory(Path source, Path target) {
    try {
      Files.move(source, target);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void swapDirectories(Path first, Path second) {
    Path temporary = first.resolveSibling(first.getFileName() + ".swap");
    moveDirectory(first, temporary);
    moveDirectory(second, first);
    moveDirectory(temporary, second);
  }

  /** Truncates, or inverts one byte of, each non-empty file with the given probability. */
  public static void corruptFiles(Path directory, double probability, RandomGenerator random) {
    for (Path path : listFiles(directory)) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        if (file.length() == 0 || random.nextDouble() >= probability) {
          continue;
        }
        long offset = random.nextLong(file.length());
        if (random.nextInt(4) == 0) {
          file.setLength(offset);
        } else {
          file.seek(offset);
          int original = file.read();
          file.seek(offset);
          file.write(~original);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
