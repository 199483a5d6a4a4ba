package io.snaproll.tool.load;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * A file, or an entry of the zip archive at {@code path}.
 *
 * @param directories the names of all that contain it, from the root
 */
public record SourceFile(
    Path path,
    @Nullable String entryName,
    List<String> directories,
    long sizeBytes,
    long modifiedMillis) {
  private static final Set<String> TABLE_LOG_NAMES =
      Set.of("_delta_log", "_spark_metadata", ".hoodie", "metadata");

  /** Adds the file, or those of a directory or an archive in the order of their names. */
  public static void addFiles(Path path, List<SourceFile> files) throws IOException {
    if (Files.isDirectory(path)) {
      if (TABLE_LOG_NAMES.stream().map(path::resolve).anyMatch(Files::isDirectory)) {
        throw createTableError(path);
      }
      for (Path child : MoreFiles.listFiles(path).stream().sorted().toList()) {
        if (!isHidden(path.relativize(child).toString())) {
          addFiles(child, files);
        }
      }
      return;
    }
    long sizeBytes = Files.size(path);
    if (!Files.isRegularFile(path)) {
      throw new IllegalArgumentException(
          path + " is not a regular file, but load reads each file more than once");
    }
    List<String> directories = new ArrayList<>();
    path.toAbsolutePath()
        .resolveSibling("")
        .normalize()
        .forEach(name -> directories.add(name.toString()));
    try (InputStream input = Files.newInputStream(path)) {
      if (Arrays.equals(input.readNBytes(4), new byte[] {'P', 'K', 3, 4})) {
        addEntries(path, directories, files);
      } else {
        files.add(new SourceFile(path, null, directories, sizeBytes, readModifiedMillis(path)));
      }
    }
  }

  private static void addEntries(Path path, List<String> parents, List<SourceFile> files)
      throws IOException {
    try (ZipFile archive = new ZipFile(path.toFile())) {
      if (archive.getEntry("[Content_Types].xml") != null || archive.getEntry("mimetype") != null) {
        throw new IllegalArgumentException(path + " is a workbook; save it as CSV in UTF-8");
      }
      ZipArchives.checkComplete(path);
      for (ZipEntry entry :
          archive.stream().sorted(Comparator.comparing(ZipEntry::getName)).toList()) {
        List<String> names = Splitter.on('/').splitToList(entry.getName());
        List<String> directories = new ArrayList<>(names.subList(0, names.size() - 1));
        if (directories.stream().anyMatch(TABLE_LOG_NAMES::contains)) {
          throw createTableError(path);
        }
        directories.addAll(0, parents);
        if (!entry.isDirectory()
            && (archive.size() == 1 || names.stream().noneMatch(SourceFile::isHidden))) {
          files.add(
              new SourceFile(
                  path, entry.getName(), directories, entry.getSize(), readModifiedMillis(path)));
        }
      }
    } catch (IOException e) {
      throw new IOException(path + " is not a readable zip archive: " + e.getMessage(), e);
    }
  }

  private static long readModifiedMillis(Path path) throws IOException {
    return Files.getLastModifiedTime(path).toMillis();
  }

  /** A data set keeps markers and checksums under names that start with _ or a period. */
  private static boolean isHidden(String name) {
    return name.startsWith("_") || (name.startsWith(".") && !name.matches("\\.\\.?"));
  }

  private static IllegalArgumentException createTableError(Path path) {
    return new IllegalArgumentException(
        path + " is a table whose log decides which of its files count; export its rows first");
  }

  InputStream openStream() throws IOException {
    if (entryName == null) {
      return Files.newInputStream(path);
    }
    ZipFile archive = new ZipFile(path.toFile());
    ZipEntry entry = archive.getEntry(entryName);
    // ZipFile does not compare the checksum.
    return new CheckedInputStream(archive.getInputStream(entry), new CRC32()) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int count = super.read(target, offset, length);
        if (count < 0 && getChecksum().getValue() != entry.getCrc()) {
          throw new ZipException("the zip entry does not match its checksum");
        }
        return count;
      }

      @Override
      public void close() throws IOException {
        archive.close();
      }
    };
  }

  boolean hasChanged() throws IOException {
    return Files.notExists(path)
        || readModifiedMillis(path) != modifiedMillis
        || (entryName == null && Files.size(path) != sizeBytes);
  }

  @Override
  public String toString() {
    return entryName == null ? path.toString() : path + "/" + entryName;
  }
}
