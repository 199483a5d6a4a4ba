package io.snaproll.tool.cli;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * A subcommand. It reports bad input with an IllegalArgumentException and a failed environment with
 * an IOException; {@link Main} prints either as one line.
 */
abstract class BaseCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  CommandSpec spec;

  final PrintWriter getOut() {
    return spec.commandLine().getOut();
  }

  final PrintWriter getErr() {
    return spec.commandLine().getErr();
  }

  static int checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s %d must be from %d to %d".formatted(option, value, min, max));
    }
    return value;
  }
}
