package io.snaproll.tool.verify;

import io.snaproll.store.ConcurrentRequests;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes event files readable for a DuckDB without extensions. A directory's files are read where
 * they are. Objects in S3 are downloaded once, since a recompute scans each file several times. One
 * thread uses it.
 */
final class LocalFiles {
  private static final int MAX_CONCURRENT_DOWNLOAD_COUNT = 32;

  private final ObjectStore store;
  private final Path directory;
  private final Map<String, Path> pathsByKey = new LinkedHashMap<>();
  private final List<Path> downloads = new ArrayList<>();

  LocalFiles(ObjectStore store, Path directory) {
    this.store = store;
    this.directory = directory;
  }

  /** Returns the path at which the object {@code key} is after {@link #downloadFiles}. */
  String requestFile(String key) {
    String location = store.locate(key);
    return ObjectStores.isS3Uri(location)
        ? pathsByKey.computeIfAbsent(key, _ -> directory.resolve(key.replace('/', '-'))).toString()
        : location;
  }

  /** Downloads the files that were requested since the last call. */
  void downloadFiles() throws IOException {
    try (var requests = new ConcurrentRequests<Boolean>(MAX_CONCURRENT_DOWNLOAD_COUNT)) {
      for (Map.Entry<String, Path> file : pathsByKey.entrySet()) {
        requests.submit(
            () -> {
              if (!store.getFile(file.getKey(), file.getValue())) {
                throw new IOException(store.locate(file.getKey()) + " does not exist");
              }
              return true;
            });
      }
      requests.awaitResults();
    }
    downloads.addAll(pathsByKey.values());
    pathsByKey.clear();
  }

  void deleteDownloads() throws IOException {
    while (!downloads.isEmpty()) {
      Files.delete(downloads.removeLast());
    }
  }
}
