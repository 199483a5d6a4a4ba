package io.snaproll.bench;

import io.netty.util.ResourceLeakDetector;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of {@code snaproll bench} and {@code snaproll demo}. */
@Command(
    name = "snaproll",
    subcommands = {BenchCommand.class, DemoCommand.class})
public final class Main {
  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5})(ms|s|m|h)");
  private static final Map<String, ChronoUnit> DURATION_UNITS =
      Map.of(
          "ms",
          ChronoUnit.MILLIS,
          "s",
          ChronoUnit.SECONDS,
          "m",
          ChronoUnit.MINUTES,
          "h",
          ChronoUnit.HOURS);
  private static final Duration SIGNAL_GRACE_PERIOD = Duration.ofMillis(200);

  private static volatile boolean isShuttingDown;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Prints this help.")
  @SuppressWarnings("UnusedVariable")
  private boolean isHelpRequested;

  private Main() {}

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    // Its stack traces take 2% of the event loops' time.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> isShuttingDown = true));
    System.exit(createCommandLine().execute(args));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .registerConverter(Duration.class, Main::parseDuration)
        .registerConverter(URI.class, Main::parseNodeUrl)
        .registerConverter(Drill.class, Drill::parseLabel)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** The spelling of an enum constant on the command line. */
  static String formatLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static void requireOption(CommandSpec spec, boolean isValid, String message) {
    if (!isValid) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  private static URI parseNodeUrl(String text) {
    URI url = URI.create(text);
    if (!text.matches("https?://.*") || url.getPort() <= 0) {
      throw new TypeConversionException("'" + text + "' must have the form http[s]://HOST:PORT");
    }
    return url;
  }

  private static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException("'" + text + "' is not a duration such as 30s, 10m or 1h");
    }
    return Duration.of(Long.parseLong(matcher.group(1)), DURATION_UNITS.get(matcher.group(2)));
  }

  private static int reportFailure(Exception failure, CommandLine commandLine, ParseResult result)
      throws Exception {
    // Ctrl-C reaches the children too. Their exit is then expected, and not worth a report.
    Thread.sleep(SIGNAL_GRACE_PERIOD);
    if (isShuttingDown) {
      return 1;
    }
    if (!(failure instanceof RunFailedException)) {
      throw failure;
    }
    commandLine.getErr().println("error: " + failure.getMessage());
    return 1;
  }

  /** Parses a count or a rate. */
  static final class PositiveInt implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[1-9][0-9]{0,8}")) {
        throw new TypeConversionException("'" + text + "' is not an integer from 1 to 999999999");
      }
      return Integer.valueOf(text);
    }
  }
}
