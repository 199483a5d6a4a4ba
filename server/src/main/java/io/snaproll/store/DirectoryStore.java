package io.snaproll.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import com.google.common.io.MoreFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An object store in a shared directory. A write syncs a temporary file, gives it its name in one
 * step and syncs the parent directory. Put-if-absent is a hard link, because a rename replaces its
 * target. A missing root is an error, never an empty store, so an unmounted lake is not mistaken
 * for one without new commits.
 *
 * <p>An NFS client remembers that a name was missing for up to a minute, or until its directory is
 * opened. So a key counts as missing only after the directories on its path were opened.
 */
public final class DirectoryStore implements ObjectStore {
  private static final Duration TEMPORARY_FILE_MAX_AGE = Duration.ofHours(1);

  private final Path root;
  private final Path temporaryDirectory;
  private final Set<Path> syncedDirectories = ConcurrentHashMap.newKeySet();

  /** A UUID for each file would make commits wait for background threads in SecureRandom. */
  private final String temporaryPrefix = UUID.randomUUID() + "-";

  private final AtomicLong temporaryFileCount = new AtomicLong();

  private DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
    temporaryDirectory = this.root.resolve("tmp");
  }

  /** Opens the store in {@code root}, creating the directory if needed. */
  public static DirectoryStore create(Path root) throws IOException {
    DirectoryStore store = new DirectoryStore(root);
    Files.createDirectories(store.temporaryDirectory);
    for (Path directory = store.root; directory != null; directory = directory.getParent()) {
      if (Files.isReadable(directory)) {
        sync(directory);
      }
    }
    return store;
  }

  /** Opens the store in the existing directory {@code root}, without writing to it. */
  public static DirectoryStore open(Path root) {
    return new DirectoryStore(root);
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    publish(key, true, file -> Files.write(file, content));
  }

  @Override
  public void putFile(String key, Path source) throws IOException {
    publish(key, true, file -> Files.copy(source, file));
  }

  /** Syncs each part, because the log's syncs would wait behind one sync of gigabytes. */
  @Override
  public void putParts(String key, PartSource source) throws IOException {
    publish(
        key,
        true,
        file -> {
          try (FileOutputStream output = new FileOutputStream(file.toFile())) {
            for (byte[] part = source.readNextPart(); part != null; part = source.readNextPart()) {
              output.write(part);
              output.getFD().sync();
            }
          }
        });
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    return publish(key, false, file -> Files.write(file, content));
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    return readIfExists(key, Files::readAllBytes);
  }

  @Override
  public byte @Nullable [] getRange(String key, long offset, int length) throws IOException {
    try (InputStream input = readIfExists(key, Files::newInputStream)) {
      if (input == null) {
        return null;
      }
      byte[] content = new byte[length];
      int count = input.skip(offset) == offset ? input.readNBytes(content, 0, length) : 0;
      return count == length ? content : Arrays.copyOf(content, count);
    }
  }

  @Override
  public byte @Nullable [] getDurable(String key) throws IOException {
    byte[] content = get(key);
    if (content != null) {
      sync(getParent(root.resolve(key)));
    }
    return content;
  }

  @Override
  public boolean getFile(String key, Path target) throws IOException {
    return readIfExists(key, source -> Files.copy(source, target)) != null;
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return list(prefix, _ -> true);
  }

  @Override
  public List<String> list(String prefix, Predicate<String> filter) throws IOException {
    List<String> keys = new ArrayList<>();
    collectKeys(prefix, filter, keys);
    keys.sort(null);
    return keys;
  }

  /** Skips a file system's {@code lost+found}, which only the superuser can list. */
  @Override
  public @Nullable String findKey(String name, Predicate<String> filter) throws IOException {
    Path path = root.resolve(name);
    if (!name.isEmpty() && !Files.isDirectory(path, NOFOLLOW_LINKS)) {
      return Files.exists(path, NOFOLLOW_LINKS) && filter.test(name) ? name : null;
    }
    for (Path child : MoreFiles.listFiles(path)) {
      String childName = root.relativize(child).toString();
      String key = childName.equals("lost+found") ? null : findKey(childName, filter);
      if (key != null) {
        return key;
      }
    }
    return null;
  }

  @Override
  public void delete(String key) throws IOException {
    Files.deleteIfExists(root.resolve(key));
  }

  @Override
  public void discardIncompleteWrites() throws IOException {
    discardStalledPuts(TEMPORARY_FILE_MAX_AGE);
  }

  @Override
  public void discardStalledPuts(Duration minAge) throws IOException {
    long cutoffMillis = System.currentTimeMillis() - minAge.toMillis();
    if (Files.isDirectory(temporaryDirectory)) {
      for (Path file : MoreFiles.listFiles(temporaryDirectory)) {
        if (StoreKeys.isOwned(root.relativize(file).toString())
            && Files.isRegularFile(file, NOFOLLOW_LINKS)
            && file.toFile().lastModified() < cutoffMillis) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  /** Returns the device and the inode of the root, which even a copy of hard links changes. */
  @Override
  public String readFingerprint(String key) throws IOException {
    try {
      return String.valueOf(Files.readAttributes(root, BasicFileAttributes.class).fileKey());
    } catch (NoSuchFileException e) {
      checkRootExists();
      throw e;
    }
  }

  /** An NFS server stamps a new file with its own clock. */
  @Override
  public Times readTimes(String key) throws IOException {
    long modifiedMillis = Files.getLastModifiedTime(root.resolve(key)).toMillis();
    Path probe = Files.createFile(createTemporaryPath());
    try {
      return new Times(modifiedMillis, Files.getLastModifiedTime(probe).toMillis());
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  @Override
  public String locate(String key) {
    return root.resolve(key).toString();
  }

  private interface ContentWriter {
    void writeTo(Path file) throws IOException;
  }

  private interface PathReader<T> {
    T readFrom(Path path) throws IOException;
  }

  private <T> @Nullable T readIfExists(String key, PathReader<T> reader) throws IOException {
    Path path = root.resolve(key);
    try {
      return reader.readFrom(path);
    } catch (NoSuchFileException _) {
      checkRootExists();
    }
    try {
      revalidateDirectory(getParent(path));
      return reader.readFrom(path);
    } catch (NoSuchFileException e) {
      checkRootExists();
      if (!path.startsWith(e.getFile())) {
        throw e; // The reader's target is missing, not the object.
      }
      return null;
    }
  }

  /** Opens each directory from below the root down to {@code directory}. */
  private void revalidateDirectory(Path directory) throws IOException {
    if (directory.getNameCount() > root.getNameCount()) {
      revalidateDirectory(getParent(directory));
      try (var _ = Files.newDirectoryStream(directory)) {}
    }
  }

  private Path createTemporaryPath() {
    return temporaryDirectory.resolve(temporaryPrefix + temporaryFileCount.incrementAndGet());
  }

  private boolean publish(String key, boolean replace, ContentWriter writer) throws IOException {
    Path target = root.resolve(key);
    Path temporaryFile = createTemporaryPath();
    ensureDirectory(temporaryDirectory);
    try {
      writer.writeTo(temporaryFile);
      sync(temporaryFile);
      ensureDirectory(getParent(target));
      if (replace) {
        Files.move(temporaryFile, target, ATOMIC_MOVE);
      } else {
        try {
          Files.createLink(target, temporaryFile);
        } catch (FileAlreadyExistsException e) {
          return false;
        }
      }
      sync(getParent(target));
      return true;
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Another process may have created the directory without having synced its parent yet. */
  private void ensureDirectory(Path directory) throws IOException {
    if (directory.equals(root)) {
      checkRootExists();
    } else if (!syncedDirectories.contains(directory) || !Files.isDirectory(directory)) {
      ensureDirectory(getParent(directory));
      Files.createDirectories(directory);
      sync(getParent(directory));
      syncedDirectories.add(directory);
    }
  }

  @SuppressWarnings("StreamResourceLeak") // readIfExists returns the stream to the try statement.
  private void collectKeys(String prefix, Predicate<String> filter, List<String> keys)
      throws IOException {
    try (DirectoryStream<Path> children = readIfExists(prefix, Files::newDirectoryStream)) {
      if (children == null) {
        return;
      }
      for (Path child : children) {
        String key = prefix + child.getFileName();
        if (isDirectory(root.resolve(key))) {
          collectKeys(key + "/", filter, keys);
        } else if (filter.test(key)) {
          keys.add(key);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /** {@link Files#isDirectory} returns false after an I/O error, which would shorten a listing. */
  private static boolean isDirectory(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** An empty root is a mount point whose file system is gone: a store always has {@code tmp}. */
  private void checkRootExists() throws IOException {
    try (DirectoryStream<Path> children = Files.newDirectoryStream(root)) {
      if (children.iterator().hasNext()) {
        return;
      }
    } catch (NoSuchFileException e) {
      throw new IOException("the lake directory " + root + " does not exist", e);
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    throw new IOException("the lake directory " + root + " is empty");
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
