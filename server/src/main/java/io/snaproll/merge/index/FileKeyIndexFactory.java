package io.snaproll.merge.index;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.snaproll.lake.Lake;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A {@link FileKeyIndex} for each bucket, in {@code <dataDirectory>/index/<bucket>/}. */
public final class FileKeyIndexFactory implements KeyIndexFactory {
  private final Path rootDirectory;
  private final Lake lake;
  private final Map<Integer, FileKeyIndex> openIndexes = new ConcurrentHashMap<>();

  public FileKeyIndexFactory(Path dataDirectory, Lake lake) {
    this.lake = lake;
    rootDirectory = dataDirectory.resolve("index");
  }

  @Override
  public KeyIndex open(int bucketId) throws IOException {
    closeIndex(bucketId);
    FileKeyIndex index = new FileKeyIndex(lake, bucketId, getDirectory(bucketId));
    openIndexes.put(bucketId, index);
    index.openRuns();
    return index;
  }

  @Override
  public void destroy(int bucketId) throws IOException {
    closeIndex(bucketId);
    deleteRecursively(getDirectory(bucketId));
  }

  @Override
  public void close() {
    try {
      for (int bucketId : openIndexes.keySet()) {
        closeIndex(bucketId);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void deleteRecursively(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void closeIndex(int bucketId) throws IOException {
    FileKeyIndex index = openIndexes.remove(bucketId);
    if (index != null) {
      index.close();
    }
  }

  private Path getDirectory(int bucketId) {
    return rootDirectory.resolve(Integer.toString(bucketId));
  }
}
