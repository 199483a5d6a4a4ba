package io.snaproll.simulation;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A node's data directory, with the files of the production key index, and the faults of those. */
final class Disk implements AutoCloseable {
  /** Linux's file system in memory, where fsync takes no time. */
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  private static final String PREFIX = "snaproll-simulation-";

  private interface FileFault {
    void inject(Path file) throws IOException;
  }

  private final Scheduler scheduler;
  private final Path directory;
  private long freeBytes = Long.MAX_VALUE;
  private double downloadFailureRate = 0.6;
  private boolean full;

  Disk(Scheduler scheduler) {
    this.scheduler = scheduler;
    try {
      directory =
          Files.isWritable(MEMORY_DIRECTORY)
              ? Files.createTempDirectory(MEMORY_DIRECTORY, PREFIX)
              : Files.createTempDirectory(PREFIX);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path getDirectory() {
    return directory;
  }

  long getFreeBytes() {
    return freeBytes;
  }

  /** Sets the free space that the node measures; writes still succeed. */
  void setFreeBytes(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  double getDownloadFailureRate() {
    return downloadFailureRate;
  }

  /** Sets the fraction of the steps of an index download that fail. */
  void setDownloadFailureRate(double failureRate) {
    downloadFailureRate = failureRate;
  }

  boolean isFull() {
    return full;
  }

  /** Makes writes of key indexes and of segments fail. */
  void fillUp() throws IOException {
    full = true;
    freeBytes = 0;
    Path segmentDirectory = Files.createDirectories(directory.resolve("rollups"));
    MoreFiles.deleteRecursively(segmentDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    Files.createFile(segmentDirectory);
  }

  /** Loses any files, which includes the effect of a power loss on names that were not synced. */
  void deleteFiles(double rate) {
    injectFault(rate, Coverage.INDEX_FILE_LOST, Files::delete);
  }

  /** Flips one bit of each chosen file in place, so that a running node reads the damage. */
  void corruptFiles(double rate) {
    injectFault(
        rate,
        Coverage.INDEX_FILE_CORRUPTED,
        file -> {
          byte[] content = Files.readAllBytes(file);
          if (content.length > 0) {
            content[scheduler.random().nextInt(content.length)] ^= 0x10;
            Files.write(file, content, WRITE);
          }
        });
  }

  @Override
  public void close() {
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void injectFault(double rate, Coverage path, FileFault fault) {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        if (scheduler.drawChance(rate)) {
          scheduler.trace("fault %s: %s", path, directory.relativize(file));
          scheduler.count(path);
          fault.inject(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
