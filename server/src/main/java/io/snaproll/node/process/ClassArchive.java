package io.snaproll.node.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the class data sharing archive that the node's next process maps, instead of parsing and
 * verifying some 12,000 classes. While it is missing, {@code bin/snaproll} names it in a property
 * and has the JVM list the classes that it loads. A background thread owns it.
 */
final class ClassArchive {
  private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);
  private static final String PATH_PROPERTY = "snaproll.class.archive";

  private final Environment environment;
  private final Executor executor;
  private final Path archive;
  private final long intervalMillis;
  private final BooleanSupplier isDue;

  private ClassArchive(
      Environment environment, Path archive, long intervalMillis, BooleanSupplier isDue) {
    this.environment = environment;
    this.archive = archive;
    this.intervalMillis = intervalMillis;
    this.isDue = isDue;
    executor = environment.createBackgroundExecutor("class-archive", 1);
  }

  /** Writes a missing archive after the first interval at whose end {@code isDue} holds. */
  static void start(Environment environment, long intervalMillis, BooleanSupplier isDue) {
    String path = System.getProperty(PATH_PROPERTY);
    if (path != null) {
      new ClassArchive(environment, Path.of(path).toAbsolutePath(), intervalMillis, isDue)
          .scheduleWrite();
    }
  }

  private void scheduleWrite() {
    environment.schedule(intervalMillis, executor, this::writeIfDue);
  }

  private void writeIfDue() {
    if (!isDue.getAsBoolean()) {
      scheduleWrite();
      return;
    }
    try {
      writeArchive();
      LOG.atInfo().addKeyValue("path", archive).log("Archived the classes for the next start");
    } catch (IOException e) {
      LOG.atWarn().addKeyValue("error", e.toString()).log("Cannot archive the classes");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeArchive() throws IOException, InterruptedException {
    for (Path file : MoreFiles.listFiles(archive.resolveSibling(""))) {
      if (file.getFileName().toString().matches("[0-9].*\\.jsa")) {
        Files.delete(file);
      }
    }
    // The JVM still appends to the list, so its last line may be incomplete.
    String classes = Files.readString(archive.resolveSibling("loaded.list"), ISO_8859_1);
    Path list = archive.resolveSibling("archived.list");
    Files.writeString(list, classes.substring(0, classes.lastIndexOf('\n') + 1), ISO_8859_1);
    Path unfinished = archive.resolveSibling("unfinished.jsa");
    Process process =
        new ProcessBuilder(createCommand(list, unfinished))
            .redirectErrorStream(true)
            .redirectOutput(archive.resolveSibling("dump.log").toFile())
            .start();
    try {
      if (process.waitFor() != 0) {
        throw new IOException("the JVM failed; see " + archive.resolveSibling("dump.log"));
      }
      Files.move(unfinished, archive, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      process.destroyForcibly();
      Files.deleteIfExists(unfinished);
    }
  }

  /** An archive fits only the object layout, and so the collector and heap size, of its writer. */
  private static List<String> createCommand(Path list, Path output) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(argument -> argument.matches("(-Xmx|-XX:.Use|-XX:InitialRAM|--enable-native).*"))
        .forEach(command::add);
    command.addAll(
        List.of(
            "-Xshare:dump",
            "-XX:SharedClassListFile=" + list,
            "-XX:SharedArchiveFile=" + output,
            "-cp",
            System.getProperty("java.class.path")));
    return command;
  }
}
