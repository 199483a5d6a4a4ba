package io.snaproll.merge.index;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.sun.management.OperatingSystemMXBean;
import io.snaproll.lake.Lake;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A {@link FileKeyIndex} for each bucket, in {@code <dataDirectory>/index/<bucket>/}. */
public final class FileKeyIndexFactory implements KeyIndexFactory {
  /** A node under load takes about 550 MiB beyond its heap. */
  private static final long JVM_OVERHEAD_BYTES = 768L << 20;

  private static final long MIN_DIRECTORY_CACHE_BYTES = 64L << 20;

  private final DirectoryCache directoryCache;
  private final DownloadSettings downloadSettings;
  private final Path rootDirectory;
  private final Lake lake;
  private final List<KeyIndexFactory> scratchFactories = new CopyOnWriteArrayList<>();
  private final Map<Integer, FileKeyIndex> openIndexes = new ConcurrentHashMap<>();

  public FileKeyIndexFactory(Path dataDirectory, Lake lake) {
    this(dataDirectory, lake, DownloadSettings.SEQUENTIAL);
  }

  /** Directories may take 3/4 of the machine's or container's memory that the JVM leaves. */
  public FileKeyIndexFactory(Path dataDirectory, Lake lake, DownloadSettings downloadSettings) {
    this(
        dataDirectory,
        lake,
        Math.max(MIN_DIRECTORY_CACHE_BYTES, computeSpareMemoryBytes() / 4 * 3),
        downloadSettings);
  }

  public FileKeyIndexFactory(Path dataDirectory, Lake lake, long directoryCacheBytes) {
    this(dataDirectory, lake, directoryCacheBytes, DownloadSettings.SEQUENTIAL);
  }

  public FileKeyIndexFactory(
      Path dataDirectory, Lake lake, long directoryCacheBytes, DownloadSettings downloadSettings) {
    this.downloadSettings = downloadSettings;
    directoryCache = new DirectoryCache(directoryCacheBytes);
    this.lake = lake;
    rootDirectory = dataDirectory.resolve("index");
  }

  private FileKeyIndexFactory(FileKeyIndexFactory parent) {
    downloadSettings = parent.downloadSettings;
    directoryCache = parent.directoryCache;
    lake = parent.lake;
    rootDirectory = parent.rootDirectory.resolveSibling("scratch-index");
  }

  @Override
  public KeyIndexFactory createScratchFactory() {
    scratchFactories.add(new FileKeyIndexFactory(this));
    return scratchFactories.getLast();
  }

  @Override
  public KeyIndex open(int bucketId) throws IOException {
    closeIndex(bucketId);
    FileKeyIndex index =
        new FileKeyIndex(lake, bucketId, getDirectory(bucketId), directoryCache, downloadSettings);
    openIndexes.put(bucketId, index);
    index.openRuns();
    return index;
  }

  @Override
  public void destroy(int bucketId) throws IOException {
    closeIndex(bucketId);
    Path directory = getDirectory(bucketId);
    if (Files.isDirectory(directory)) {
      for (Path file : MoreFiles.listFiles(directory)) {
        if (RunName.isOwned(file.getFileName().toString())) {
          Files.deleteIfExists(file);
        }
      }
      // Fails if the directory has foreign files.
      var _ = directory.toFile().delete();
    }
  }

  /** Deletes the indexes of replays that a crash ended, and without the merge role all others. */
  public void deleteUnusedIndexes(boolean hasMergeRole) throws IOException {
    new FileKeyIndexFactory(this).destroyAll();
    if (!hasMergeRole) {
      destroyAll();
    }
  }

  private void destroyAll() throws IOException {
    if (Files.isDirectory(rootDirectory)) {
      for (Path directory : MoreFiles.listFiles(rootDirectory)) {
        Integer bucketId = Ints.tryParse(directory.getFileName().toString());
        if (bucketId != null) {
          destroy(bucketId);
        }
      }
    }
  }

  @Override
  public void close() {
    scratchFactories.forEach(KeyIndexFactory::close);
    openIndexes.keySet().forEach(this::closeIndex);
  }

  private static long computeSpareMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        - Runtime.getRuntime().maxMemory()
        - JVM_OVERHEAD_BYTES;
  }

  private void closeIndex(int bucketId) {
    FileKeyIndex index = openIndexes.remove(bucketId);
    if (index != null) {
      index.close();
    }
  }

  private Path getDirectory(int bucketId) {
    return rootDirectory.resolve(Integer.toString(bucketId));
  }
}
