package io.snaproll.tool.cli;

import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.client.SourceClient;
import io.snaproll.tool.client.SourceClient.Source;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "source",
    description = "Copies a source's tables again, and waits until it streams.")
@SuppressWarnings("NullAway.Init")
final class SourceCommand extends BaseCommand {
  @Parameters(index = "0", paramLabel = "resync", description = "The action.")
  private String action;

  @Parameters(index = "1", paramLabel = "NAME", description = "The name in CREATE SOURCE.")
  private String sourceName;

  @Mixin private final UrlOption urlOption = new UrlOption();

  @Option(
      names = "--absent-rows",
      paramLabel = "delete|keep",
      description =
          "What becomes of rows that the database lacks. Default: delete, but a source that keeps"
              + " dropped partitions needs the choice.")
  private @Nullable String absentRows;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!action.equals("resync")) {
      throw new IllegalArgumentException("unknown action '" + action + "'; use source resync NAME");
    }
    new SourceClient(urlOption.createClient())
        .resyncSource(sourceName, absentRows, source -> printSource(getErr(), source));
    getOut().println("source " + sourceName + " is streaming");
    return 0;
  }

  /** Runs {@code verify --source}, and returns whether all rows are equal. */
  static boolean verifySource(NodeClient client, String name, PrintWriter out, PrintWriter log)
      throws IOException, InterruptedException {
    SourceClient.Result result =
        new SourceClient(client).verifySource(name, source -> printSource(log, source));
    result.differences().forEach(out::println);
    if (result.keptRowCount() > 0) {
      out.printf(
          "%,d rows are only in the lake, which keeps dropped partitions%n", result.keptRowCount());
    }
    if (result.differenceCount() > 0) {
      out.printf(
          "MISMATCH: source %s, snapshot %d, %,d differing rows (%d shown); `snaproll source"
              + " resync` repairs them%n",
          name, result.snapshotId(), result.differenceCount(), result.differences().size());
    } else {
      out.printf(
          "OK: source %s, snapshot %d, %,d rows equal%n",
          name, result.snapshotId(), result.rowCount());
    }
    return result.differenceCount() == 0;
  }

  /** Prints the sources that {@code ddl} has created, and fails if one stops at once. */
  static void awaitCreatedSources(NodeClient client, String ddl, PrintWriter out)
      throws IOException, InterruptedException {
    for (StatementText statement : Lexer.split(ddl)) {
      TokenReader tokens = new TokenReader(statement);
      if (tokens.acceptAll("create", "source")) {
        printSource(out, new SourceClient(client).awaitFirstResult(tokens.readName()));
      }
    }
  }

  static void printSources(NodeClient client, PrintWriter out) throws InterruptedException {
    try {
      new SourceClient(client).fetchSources().forEach(source -> printSource(out, source));
    } catch (IOException e) {
      out.println("sources: unknown; " + e.getMessage());
    }
  }

  private static void printSource(PrintWriter out, Source source) {
    out.printf(
        "source %s: %s%s, lag %,d ms, %,d bytes of log retained%s%s%n",
        source.name(),
        source.state(),
        source.nodeId() == null ? "" : " on " + source.nodeId(),
        source.lagMs(),
        source.retainedLogBytes(),
        source.readRowCount() == 0 ? "" : ", %,d rows read".formatted(source.readRowCount()),
        source.error() == null ? "" : "; " + source.error());
  }
}
