package io.snaproll.tool.cli;

import com.google.common.io.MoreFiles;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.load.FileLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description =
        "Loads CSV, JSON Lines or Parquet files. Run it again to continue after a failure.")
@SuppressWarnings("NullAway.Init")
final class LoadCommand extends BaseCommand {
  @Mixin private final UrlOption urlOption = new UrlOption();

  @Option(names = "--table", paramLabel = "T", required = true, description = "Table of the rows.")
  private String table;

  @Option(
      names = "--parquet-time-zone",
      paramLabel = "ZONE",
      description = "IANA zone of Parquet timestamps that have none, such as UTC.")
  private @Nullable String timeZone;

  @Option(names = "--reload", description = "Also sends the rows that an earlier run has loaded.")
  private boolean reload;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "Files, optionally compressed with gzip, or data set directories, in the order of their"
              + " events.")
  private List<Path> paths;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeZone != null && !ZoneId.getAvailableZoneIds().contains(timeZone)) {
      throw new IllegalArgumentException(
          "--parquet-time-zone '" + timeZone + "' is not an IANA zone name such as UTC");
    }
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      addFiles(path, files);
    }
    long totalBytes = 0;
    for (Path file : files) {
      totalBytes += Files.size(file);
      if (!Files.isRegularFile(file)) {
        throw new IllegalArgumentException(
            file + " is not a regular file, which a rerun needs in order to read it again");
      }
    }
    NodeClient client = urlOption.createClient();
    String result;
    try (ProgressBar bar = createProgressBar(totalBytes)) {
      FileLoader loader =
          new FileLoader(
              client, table, files, timeZone == null ? null : ZoneId.of(timeZone), bar::draw);
      try {
        loader.load(!reload);
      } catch (IOException e) {
        throw new IOException(
            "%s. Before this error, %s; the same command continues from there"
                .formatted(e.getMessage(), loader.describeResult()),
            e);
      }
      bar.draw(totalBytes);
      result = loader.describeResult();
    }
    getOut().println(result);
    return 0;
  }

  /** A data set keeps markers and checksums under names that start with _ or a period. */
  private static void addFiles(Path path, List<Path> files) throws IOException {
    if (!Files.isDirectory(path)) {
      files.add(path);
      return;
    }
    if (Stream.of("_delta_log", "_spark_metadata", ".hoodie", "metadata")
        .map(path::resolve)
        .anyMatch(Files::isDirectory)) {
      throw new IllegalArgumentException(
          path + " is a table whose log decides which of its files count; export its rows first");
    }
    for (Path child : MoreFiles.listFiles(path).stream().sorted().toList()) {
      if (!path.relativize(child).toString().matches("(?s)[_.].*")) {
        addFiles(child, files);
      }
    }
  }

  /** Draws only on a terminal, so that a log gets just the result. */
  @SuppressWarnings("SystemConsoleNull")
  private ProgressBar createProgressBar(long totalBytes) {
    boolean visible = System.console() != null && System.console().isTerminal();
    return new ProgressBar(visible ? getErr() : new PrintWriter(Writer.nullWriter()), totalBytes);
  }
}
