package io.snaproll.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.store.ObjectStore;
import io.snaproll.store.StoreKeys;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * The numbered versions in the metadata directory of an Iceberg table. A version shares no file
 * with another. Two writers may run at once: each number has one winner.
 */
record TableVersions(ObjectStore store, String tableKey) {
  private static final Pattern VERSIONED_KEY = Pattern.compile(".*/v(\\d{1,9})[-.][^/]*");
  private static final String METADATA_SUFFIX = ".metadata.json";
  private static final String HINT_NAME = "version-hint.text";
  private static final int DELETE_BATCH_SIZE = 50_000;

  /** Returns the start of the keys of a version's files. */
  String formatKeyPrefix(int version) {
    return getDirectory() + "v" + version;
  }

  String formatMetadataKey(int version) {
    return formatKeyPrefix(version) + METADATA_SUFFIX;
  }

  /** The other files of the version must exist. Returns the newest version. */
  int publishVersion(int version, TableMetadata metadata) throws IOException {
    String key = formatMetadataKey(version);
    if (!store.putIfAbsent(key, TableMetadataParser.toJson(metadata).getBytes(UTF_8))) {
      throw new IOException("another node has written " + key);
    }
    int lastVersion = findLastVersion();
    store.put(getDirectory() + HINT_NAME, Integer.toString(lastVersion).getBytes(UTF_8));
    return lastVersion;
  }

  /** Lists the files of a version, and the hint. */
  Set<String> listKeys(int version) throws IOException {
    return Set.copyOf(
        store.list(getDirectory(), key -> parseVersion(key) == version || key.endsWith(HINT_NAME)));
  }

  void deleteTable() throws IOException {
    store.delete(getDirectory() + HINT_NAME);
    deleteVersions(Integer.MAX_VALUE);
  }

  void deleteVersions(int lastExpiredVersion) throws IOException {
    List<String> keys;
    do {
      AtomicInteger keyCount = new AtomicInteger();
      keys =
          store.list(
              getDirectory(),
              key -> {
                int version = parseVersion(key);
                return version > 0
                    && version <= lastExpiredVersion
                    && StoreKeys.isOwned(key)
                    && keyCount.incrementAndGet() <= DELETE_BATCH_SIZE;
              });
      for (String key : keys) {
        store.delete(key);
      }
    } while (keys.size() == DELETE_BATCH_SIZE);
  }

  /** Returns 0 if there is none. */
  int findLastVersion() throws IOException {
    return store.list(getDirectory(), key -> key.endsWith(METADATA_SUFFIX)).stream()
        .mapToInt(TableVersions::parseVersion)
        .max()
        .orElse(0);
  }

  private String getDirectory() {
    return tableKey + "/metadata/";
  }

  /** Returns 0 for a key that belongs to no version. */
  private static int parseVersion(String key) {
    Matcher matcher = VERSIONED_KEY.matcher(key);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
  }
}
