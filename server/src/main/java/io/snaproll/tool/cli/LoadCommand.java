package io.snaproll.tool.cli;

import io.snaproll.ingest.load.ConflictPolicy;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.load.FileLoader;
import io.snaproll.tool.load.LoadOptions;
import io.snaproll.tool.load.SourceFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description =
        "Loads CSV, JSON Lines or Parquet files. Writes only the rows that change the table.")
@SuppressWarnings("NullAway.Init")
final class LoadCommand extends BaseCommand {
  @Mixin private final UrlOption urlOption = new UrlOption();

  @Option(names = "--table", paramLabel = "T", required = true, description = "Table of the rows.")
  private String table;

  @Mixin private final FileOptions fileOptions = new FileOptions();

  @Option(
      names = "--on-conflict",
      paramLabel = "POLICY",
      description =
          "For a row whose key has the same version with other values: fail, keep the"
              + " table's row, or replace it.")
  private ConflictPolicy conflictPolicy = ConflictPolicy.FAIL;

  @Option(names = "--reload", hidden = true)
  private boolean reload;

  @Option(names = "--resume", hidden = true)
  private boolean resume;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "Files, optionally compressed with gzip, zstd or zip, or data set directories, in the"
              + " order of their events.")
  private List<Path> paths;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (reload || resume) {
      throw new IllegalArgumentException(
          reload
              ? "--reload was removed; pass --on-conflict replace"
              : "--resume was removed; pass --on-conflict keep");
    }
    LoadOptions options = fileOptions.createOptions();
    List<SourceFile> files = new ArrayList<>();
    for (Path path : paths) {
      SourceFile.addFiles(path, files);
    }
    long totalBytes = files.stream().mapToLong(SourceFile::sizeBytes).sum();
    NodeClient client = urlOption.createClient();
    String result;
    try (ProgressBar bar = createProgressBar(totalBytes)) {
      FileLoader loader = new FileLoader(client, table, conflictPolicy, bar::draw);
      try {
        loader.loadFiles(files, options);
      } catch (IOException e) {
        throw new IOException(
            e.getMessage() + ". Before this error, " + loader.describeResult(), e);
      }
      bar.draw(totalBytes);
      result = loader.describeResult();
    }
    getOut().println(result);
    return 0;
  }

  /** Draws only on a terminal, so that a log gets just the result. */
  @SuppressWarnings("SystemConsoleNull")
  private ProgressBar createProgressBar(long totalBytes) {
    boolean visible = System.console() != null && System.console().isTerminal();
    return new ProgressBar(visible ? getErr() : new PrintWriter(Writer.nullWriter()), totalBytes);
  }
}
