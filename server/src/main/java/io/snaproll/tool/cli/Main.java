package io.snaproll.tool.cli;

import io.snaproll.lake.UnsupportedFeatureLevelException;
import io.snaproll.schema.SchemaException;
import io.snaproll.tool.verify.RecomputeEngine;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The entry point of every command but {@code bench} and {@code demo}, which have another jar. */
@Command(
    name = "snaproll",
    description = "A streaming lakehouse whose rollups equal a full recompute at a named snapshot.",
    subcommands = {
      InitCommand.class,
      NodeCommand.class,
      ClusterCommand.class,
      TokenCommand.class,
      LoadCommand.class,
      StatusCommand.class,
      SchemaCommand.class,
      ExplainCommand.class,
      SourceCommand.class,
      DrainCommand.class,
      ReplicasCommand.class,
      RebuildCommand.class,
      UpgradeCommand.class,
      VerifyCommand.class,
      DiffCommand.class,
      EraseCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      DuckDbViewCommand.class
    },
    footer = {
      "  bench        Measures a cluster under a marketplace workload.",
      "  demo         Starts a local cluster, streams events into it and verifies it.",
      "",
      "`snaproll COMMAND --help` lists a command's options."
    })
public final class Main {
  /** The exit code of every error, so that 1 can only mean that {@code verify} found a mismatch. */
  static final int ERROR_EXIT_CODE = 2;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      order = Integer.MAX_VALUE,
      description = "Prints this help.")
  boolean helpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Prints the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    System.exit(runProgram(createCommandLine(), args));
  }

  /**
   * Runs {@code verify} with another engine, as the program {@code name}; returns the exit code.
   */
  public static int runVerify(String name, RecomputeEngine.Factory engineFactory, String[] args) {
    Locale.setDefault(Locale.ROOT);
    CommandLine commandLine =
        new CommandLine(new VerifyCommand(engineFactory, null)).setCommandName(name);
    commandLine.getCommandSpec().mixinStandardHelpOptions(true);
    configureUsage(commandLine);
    return runProgram(configureProgram(commandLine), args);
  }

  private static int runProgram(CommandLine commandLine, String[] args) {
    // Paths in generated SQL and values in a report must not depend on the terminal's locale.
    // System.out would hide write errors from the writer.
    var out =
        new PrintWriter(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);
    var err = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    return executeCommand(commandLine.setOut(out).setErr(err), args);
  }

  /** Runs one command and returns its exit code. */
  static int executeCommand(PrintWriter out, PrintWriter err, String... args) {
    return executeCommand(createCommandLine().setOut(out).setErr(err), args);
  }

  private static int executeCommand(CommandLine commandLine, String[] args) {
    try {
      for (String argument : args) {
        if (argument.contains("\uFFFD")) {
          throw new IOException(
              "argument '%s' has bytes that the locale cannot decode; pass UTF-8 in a UTF-8 locale"
                  .formatted(argument));
        }
      }
      int exitCode = commandLine.execute(args.length == 0 ? new String[] {"--help"} : args);
      if (commandLine.getOut().checkError()) {
        throw new IOException("cannot write to the standard output, which is incomplete");
      }
      return exitCode;
    } catch (IOException | Error e) {
      return reportFailure(e, commandLine.getErr());
    }
  }

  static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new Main());
    commandLine.getSubcommands().values().forEach(Main::configureUsage);
    return configureProgram(commandLine);
  }

  private static CommandLine configureProgram(CommandLine commandLine) {
    commandLine
        .getCommandSpec()
        .version("snaproll " + Main.class.getPackage().getImplementationVersion());
    return commandLine
        .registerConverter(Duration.class, Durations::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, command, _) -> reportFailure(failure, command.getErr()));
  }

  private static void configureUsage(CommandLine command) {
    command.getCommandSpec().usageMessage().sortOptions(false).sortSynopsis(false);
    command.getCommandSpec().usageMessage().showDefaultValues(true).longOptionsMaxWidth(32);
  }

  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    command
        .getErr()
        .printf(
            "error: %s; see `%s --help`%n",
            String.valueOf(failure.getMessage()).replaceFirst("^Error: ", ""),
            command.getCommandSpec().qualifiedName());
    return ERROR_EXIT_CODE;
  }

  /** Prints one line for bad input or a failed environment, and a stack trace for a bug. */
  private static int reportFailure(Throwable failure, PrintWriter err) {
    switch (failure) {
      // The message of such an exception may be just a path.
      case FileSystemException _ ->
          err.printf("error: %s (%s)%n", failure.getMessage(), failure.getClass().getSimpleName());
      case IOException _,
          IllegalArgumentException _,
          SchemaException _,
          UnsupportedFeatureLevelException _ ->
          err.println("error: " + failure.getMessage());
      default -> failure.printStackTrace(err);
    }
    return ERROR_EXIT_CODE;
  }
}
