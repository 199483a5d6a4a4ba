package io.snaproll.merge.index;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.sun.management.OperatingSystemMXBean;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SnapshotKeys;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A {@link FileKeyIndex} for each bucket, in {@code <dataDirectory>/index/<bucket>/}, or {@code
 * index-<generation>/<bucket>/}.
 */
public final class FileKeyIndexFactory implements KeyIndexFactory {
  /** A node under load takes about 550 MiB beyond its heap. */
  private static final long JVM_OVERHEAD_BYTES = 768L << 20;

  private static final long MIN_DIRECTORY_CACHE_BYTES = 64L << 20;
  private static final Pattern GENERATION_NAME = Pattern.compile("index-(\\d{16})");

  private final DirectoryCache directoryCache;
  private final DownloadSettings downloadSettings;
  private final Path rootDirectory;
  private final Lake lake;

  /** Returns the generation whose checkpoints an index that is opened now uses. */
  private final LongSupplier generationIds;

  private final List<KeyIndexFactory> childFactories = new CopyOnWriteArrayList<>();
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
    generationIds = () -> 0;
  }

  private FileKeyIndexFactory(
      FileKeyIndexFactory parent, String directoryName, LongSupplier generationIds) {
    this.generationIds = generationIds;
    downloadSettings = parent.downloadSettings;
    directoryCache = parent.directoryCache;
    lake = parent.lake;
    rootDirectory = parent.rootDirectory.resolveSibling(directoryName);
  }

  @Override
  public FileKeyIndexFactory createScratchFactory() {
    return addChild("scratch-index", () -> lake.catalog().getRebuild().findCurrentGenerationId());
  }

  @Override
  public FileKeyIndexFactory createGenerationFactory(long generationId) {
    return addChild("index-" + SnapshotKeys.format(generationId), () -> generationId);
  }

  private FileKeyIndexFactory addChild(String directoryName, LongSupplier childGenerationIds) {
    FileKeyIndexFactory child = new FileKeyIndexFactory(this, directoryName, childGenerationIds);
    childFactories.add(child);
    return child;
  }

  @Override
  public long measureFreeDiskBytes() {
    return (Files.exists(rootDirectory) ? rootDirectory : getDataDirectory())
        .toFile()
        .getUsableSpace();
  }

  private Path getDataDirectory() {
    return Objects.requireNonNull(rootDirectory.toAbsolutePath().getParent());
  }

  private List<Long> listGenerationIds() throws IOException {
    Path dataDirectory = getDataDirectory();
    return !Files.isDirectory(dataDirectory)
        ? List.of()
        : MoreFiles.listFiles(dataDirectory).stream()
            .map(file -> GENERATION_NAME.matcher(file.getFileName().toString()))
            .filter(Matcher::matches)
            .map(name -> Long.parseLong(name.group(1)))
            .sorted()
            .toList();
  }

  @Override
  public void createInBulk(int bucketId, long snapshotId, SortedEntries entries)
      throws IOException {
    destroy(bucketId);
    try {
      openIndex(bucketId).writeInBulk(snapshotId, entries);
    } finally {
      closeIndex(bucketId);
    }
  }

  @Override
  public KeyIndex open(int bucketId) throws IOException {
    return openIndex(bucketId);
  }

  private FileKeyIndex openIndex(int bucketId) throws IOException {
    closeIndex(bucketId);
    IndexCheckpoints checkpoints = new IndexCheckpoints(lake, bucketId, generationIds.getAsLong());
    FileKeyIndex index =
        new FileKeyIndex(
            lake, bucketId, getDirectory(bucketId), checkpoints, directoryCache, downloadSettings);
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

  /**
   * Deletes the indexes of replays that a crash ended, those of retired generations, and without
   * the merge role all others. The log must have been read.
   */
  public void deleteUnusedIndexes(boolean hasMergeRole) throws IOException {
    List<Long> usedIds = hasMergeRole ? lake.catalog().getRebuild().listGenerationIds() : List.of();
    createScratchFactory().destroyAll(_ -> true);
    destroyAll(id -> BucketLayout.isOperator(id) ? !hasMergeRole : !usedIds.contains(0L));
    for (long generationId : listGenerationIds()) {
      if (!usedIds.contains(generationId)) {
        FileKeyIndexFactory generation = createGenerationFactory(generationId);
        generation.destroyAll(_ -> true);
        var _ = generation.rootDirectory.toFile().delete();
      }
    }
  }

  private void destroyAll(IntPredicate bucketFilter) throws IOException {
    if (Files.isDirectory(rootDirectory)) {
      for (Path directory : MoreFiles.listFiles(rootDirectory)) {
        Integer bucketId = Ints.tryParse(directory.getFileName().toString());
        if (bucketId != null && bucketFilter.test(bucketId)) {
          destroy(bucketId);
        }
      }
    }
  }

  @Override
  public void close() {
    childFactories.forEach(KeyIndexFactory::close);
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
