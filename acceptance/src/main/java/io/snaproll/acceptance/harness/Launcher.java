package io.snaproll.acceptance.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs {@code bin/snaproll}, the only way in which this module reaches the product. Every process
 * started here is killed when this JVM exits.
 */
public final class Launcher {
  public static final Path ROOT_DIRECTORY = findRootDirectory();
  public static final Path SCRIPT = ROOT_DIRECTORY.resolve("bin/snaproll");
  public static final Path MARKETPLACE_SCHEMA = ROOT_DIRECTORY.resolve("examples/marketplace.sql");
  public static final String TOKEN_VARIABLE = "SNAPROLL_TOKEN";

  /** Keeps dozens of concurrent JVMs within one machine's memory and thread limits. */
  public static final List<String> SMALL_JVM_OPTIONS =
      List.of(
          "-Xmx1g",
          "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors()));

  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(30);

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> killDescendants(ProcessHandle.current())));
  }

  /** The outcome of a command that ran to completion. */
  public record Result(int exitCode, String standardOutput, String standardError) {
    public String getOutput() {
      return standardOutput + standardError;
    }

    Result requireSuccess(String commandName) {
      if (exitCode != 0) {
        throw new IllegalStateException(commandName + " failed: " + this);
      }
      return this;
    }
  }

  private Launcher() {}

  /** Starts a command in the background and appends its output to {@code logFile}. */
  public static Process startCommand(List<String> javaOptions, Path logFile, List<?> arguments) {
    return startCommand(SCRIPT, javaOptions, logFile, arguments);
  }

  static Process startCommand(
      Path script, List<String> javaOptions, Path logFile, List<?> arguments) {
    ProcessBuilder command = buildCommand(script, javaOptions, arguments);
    command.environment().putAll(new FakeClock(logFile).getEnvironment());
    return startProcess(
        command
            .directory(logFile.resolveSibling(".").toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile())));
  }

  public static Result runCommand(Object... arguments) {
    return runScript(SCRIPT, arguments);
  }

  /** Like {@link #runCommand}, with the {@code bin/snaproll} of another release. */
  public static Result runScript(Path script, Object... arguments) {
    return runScriptWithJavaOptions(script, SMALL_JVM_OPTIONS, List.of(arguments));
  }

  static Result runScriptWithJavaOptions(Path script, List<String> javaOptions, List<?> arguments) {
    return runToCompletion(buildCommand(script, javaOptions, arguments));
  }

  public static Result runCommandWithEnvironment(Map<String, String> variables, List<?> arguments) {
    ProcessBuilder command = buildCommand(SMALL_JVM_OPTIONS, arguments);
    command.environment().putAll(variables);
    return runToCompletion(command);
  }

  /** Runs {@code snaproll verify} with the URL and the token of {@code client}. */
  static Result runVerify(Path script, String lakeUri, ApiClient client, List<?> extraArguments) {
    List<Object> arguments =
        new ArrayList<>(List.of("verify", "--lake", lakeUri, "--url", client.getUrl()));
    arguments.addAll(extraArguments);
    ProcessBuilder command = buildCommand(script, SMALL_JVM_OPTIONS, arguments);
    command.environment().compute(TOKEN_VARIABLE, (_, _) -> client.getToken());
    return runToCompletion(command);
  }

  public static Result runToCompletion(ProcessBuilder command) {
    Process process = startProcess(command);
    CompletableFuture<String> standardOutput = readAsynchronously(process.getInputStream());
    CompletableFuture<String> standardError = readAsynchronously(process.getErrorStream());
    try {
      Waiting.waitUntil(command.command() + " exits", () -> !process.isAlive(), COMMAND_TIMEOUT);
      return new Result(process.exitValue(), standardOutput.join(), standardError.join());
    } finally {
      killProcessTree(process);
    }
  }

  /** Sends SIGKILL to {@code process} and its descendants, and waits for it to exit. */
  public static void killProcessTree(Process process) {
    killDescendants(process.toHandle());
    process.destroyForcibly().onExit().join();
  }

  /** Creates a new directory under {@code acceptance/target/runs}; it is kept for its logs. */
  public static Path createRunDirectory(String name) {
    try {
      Path parent = Files.createDirectories(ROOT_DIRECTORY.resolve("acceptance/target/runs"));
      return Files.createTempDirectory(parent, name + "-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void sendSignal(Process process, String signalName) {
    Process sender =
        startProcess(
            new ProcessBuilder("bash", "-c", "kill -%s %d".formatted(signalName, process.pid())));
    if (sender.onExit().join().exitValue() != 0) {
      throw new IllegalStateException(
          "cannot send signal=%s to pid=%d".formatted(signalName, process.pid()));
    }
  }

  private static void killDescendants(ProcessHandle process) {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
  }

  private static ProcessBuilder buildCommand(List<String> javaOptions, List<?> arguments) {
    return buildCommand(SCRIPT, javaOptions, arguments);
  }

  private static ProcessBuilder buildCommand(
      Path script, List<String> javaOptions, List<?> arguments) {
    List<String> command = new ArrayList<>();
    command.add(script.toString());
    arguments.forEach(argument -> command.add(argument.toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_OPTS", String.join(" ", javaOptions));
    return builder;
  }

  private static Process startProcess(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<String> readAsynchronously(InputStream stream) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (stream) {
            return new String(stream.readAllBytes(), UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }

  private static Path findRootDirectory() {
    Path workingDirectory = Path.of("").toAbsolutePath();
    for (Path directory = workingDirectory; directory != null; directory = directory.getParent()) {
      if (Files.exists(directory.resolve("bin/snaproll"))) {
        return directory;
      }
    }
    throw new IllegalStateException("no bin/snaproll in or above directory=" + workingDirectory);
  }
}
