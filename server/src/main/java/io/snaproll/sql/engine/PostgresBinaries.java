package io.snaproll.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.tukaani.xz.XZInputStream;

/**
 * Finds PostgreSQL 18: an installed one, which gets the system's security updates, or else the
 * bundled one, extracted once for each user. Thread-safe.
 */
final class PostgresBinaries {
  private static final String MAJOR_VERSION = "18";
  private static final String DEBIAN_DIRECTORY = "/usr/lib/postgresql/" + MAJOR_VERSION + "/bin";
  private static final String COUNT_FILE_NAME = "entry-count";

  private PostgresBinaries() {}

  /** Returns the directory of {@code initdb} and {@code postgres}. */
  static Path findDirectory() throws IOException, InterruptedException {
    String searchPath = System.getenv().getOrDefault("PATH", "") + ":" + DEBIAN_DIRECTORY;
    for (String entry : Splitter.on(':').omitEmptyStrings().split(searchPath)) {
      Path program = Path.of(entry, "postgres");
      if (program.isAbsolute() && Files.isExecutable(program)) {
        Process process = PostgresEngine.createProcess(program.toString(), "--version").start();
        String version = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() == 0 && version.contains("(PostgreSQL) " + MAJOR_VERSION + ".")) {
          return Path.of(entry);
        }
      }
    }
    return extractBundle(Path.of(System.getProperty("java.io.tmpdir")));
  }

  static synchronized Path extractBundle(Path parent) throws IOException {
    String platform = System.getProperty("os.name") + " " + System.getProperty("os.arch");
    if (!platform.equals("Linux amd64")) {
      throw new IOException(
          "on %s, install PostgreSQL %s and put it on the PATH".formatted(platform, MAJOR_VERSION));
    }
    var archive = Resources.asByteSource(Resources.getResource("postgres-linux-x86_64.txz"));
    Path directory =
        parent.resolve(
            "snaproll-postgres-%s-%s"
                .formatted(
                    archive.hash(com.google.common.hash.Hashing.crc32c()),
                    System.getProperty("user.name")));
    Path staging = Files.createTempDirectory(parent, "snaproll-postgres-");
    try {
      if (Files.exists(directory, LinkOption.NOFOLLOW_LINKS) && !isComplete(directory, staging)) {
        // A cleaner of old temporary files has deleted a part.
        Files.move(directory, staging.resolve("incomplete"));
      }
      if (!Files.exists(directory)) {
        Path copy = staging.resolve("copy");
        try (InputStream input = archive.openBufferedStream()) {
          extractArchive(new TarArchiveInputStream(new XZInputStream(input)), copy);
          Files.move(copy, directory, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
          if (!Files.exists(directory) || !isComplete(directory, staging)) {
            throw e;
          }
        }
      }
      return directory.resolve("bin");
    } finally {
      MoreFiles.deleteRecursively(staging, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static boolean isComplete(Path directory, Path ownDirectory) throws IOException {
    if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS)
        .equals(Files.getOwner(ownDirectory))) {
      throw new IOException(directory + " belongs to another user; delete it");
    }
    Path countFile = directory.resolve(COUNT_FILE_NAME);
    return Files.exists(countFile)
        && Files.readString(countFile).equals(Integer.toString(listEntries(directory).size()));
  }

  private static void extractArchive(TarArchiveInputStream archive, Path directory)
      throws IOException {
    for (TarArchiveEntry entry = archive.getNextEntry();
        entry != null;
        entry = archive.getNextEntry()) {
      Path path = directory.resolve(entry.getName());
      MoreFiles.createParentDirectories(path);
      if (entry.isSymbolicLink()) {
        Files.createSymbolicLink(path, Path.of(entry.getLinkName()));
      } else if (entry.isLink()) {
        Files.copy(directory.resolve(entry.getLinkName()), path);
      } else if (!entry.isDirectory()) {
        Files.copy(archive, path);
      }
    }
    List<Path> entries = listEntries(directory);
    for (Path path : entries) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    Files.writeString(directory.resolve(COUNT_FILE_NAME), Integer.toString(entries.size() + 1));
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.walk(directory)) {
      return entries.toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
