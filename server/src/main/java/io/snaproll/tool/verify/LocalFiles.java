package io.snaproll.tool.verify;

import static io.snaproll.store.StoredChecksums.computeChecksum;

import io.snaproll.common.CorruptDataException;
import io.snaproll.store.ConcurrentRequests;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes event files readable for a DuckDB without extensions. A directory's files are read where
 * they are. Objects in S3 are downloaded once, since a recompute scans each file several times. One
 * thread uses it.
 */
final class LocalFiles {
  private static final int MAX_CONCURRENT_DOWNLOAD_COUNT = 32;
  private static final int MAX_CONCURRENT_CHECK_COUNT = 8;

  private final ObjectStore store;
  private final Path directory;
  private final Set<String> checkedKeys = new HashSet<>();
  private final List<Path> downloads = new ArrayList<>();

  LocalFiles(ObjectStore store, Path directory) {
    this.store = store;
    this.directory = directory;
  }

  /** Returns {@code sources} with local paths, once each file has passed its checksum. */
  List<EventSource> prepareFiles(List<EventSource> sources) throws IOException {
    if (!ObjectStores.isS3Uri(store.locate(""))) {
      checkObjects(store, sources.stream().filter(s -> checkedKeys.add(s.path())).toList());
      return sources.stream().map(s -> s.withPath(store.locate(s.path()))).toList();
    }
    ObjectStore copies = DirectoryStore.open(directory);
    try (var requests = new ConcurrentRequests<Boolean>(MAX_CONCURRENT_DOWNLOAD_COUNT)) {
      for (EventSource source : selectDistinctObjects(sources)) {
        Path copy = getCopyPath(source);
        // Another recompute in this directory, at another snapshot, may have the object.
        boolean isDownloaded = Files.exists(copy);
        if (!isDownloaded) {
          downloads.add(copy);
        }
        requests.submit(
            () -> {
              Integer checksum =
                  isDownloaded || store.getFile(source.path(), copy)
                      ? computeChecksum(copies, directory.relativize(copy).toString())
                      : null;
              return requireChecksum(store, source, checksum);
            });
      }
      requests.awaitResults();
    }
    return sources.stream().map(s -> s.withPath(getCopyPath(s).toString())).toList();
  }

  static void checkObjects(ObjectStore store, List<EventSource> sources) throws IOException {
    try (var requests = new ConcurrentRequests<Boolean>(MAX_CONCURRENT_CHECK_COUNT)) {
      for (EventSource source : selectDistinctObjects(sources)) {
        requests.submit(
            () -> requireChecksum(store, source, computeChecksum(store, source.path())));
      }
      requests.awaitResults();
    }
  }

  private static boolean requireChecksum(
      ObjectStore store, EventSource source, @Nullable Integer checksum) throws IOException {
    if (checksum == null) {
      throw new IOException(store.locate(source.path()) + " does not exist");
    }
    if (checksum != source.objectChecksum()) {
      throw new CorruptDataException(
          store.locate(source.path()) + " failed its checksum; copy it from a backup");
    }
    return true;
  }

  private static List<EventSource> selectDistinctObjects(List<EventSource> sources) {
    Set<String> keys = new HashSet<>();
    return sources.stream().filter(source -> keys.add(source.path())).toList();
  }

  private Path getCopyPath(EventSource source) {
    return directory.resolve(source.path().replace('/', '-'));
  }

  void deleteDownloads() throws IOException {
    while (!downloads.isEmpty()) {
      Files.delete(downloads.removeLast());
    }
  }
}
