package io.snaproll.tool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of a command that ran in this process. */
record CommandResult(int exitCode, String out, String err) {
  static CommandResult runCommand(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String[] texts = Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
    int exitCode = Main.executeCommand(new PrintWriter(out), new PrintWriter(err), texts);
    return new CommandResult(exitCode, out.toString(), err.toString());
  }

  String requireSuccess() {
    assertThat(exitCode).as(out + err).isZero();
    return out;
  }

  /** Asserts that the output ends with a one-line error. */
  void requireError(String... expectedParts) {
    assertThat(exitCode).as(out + err).isEqualTo(2);
    assertThat(out).isEmpty();
    assertThat(err.lines().toList().getLast()).startsWith("error: ").contains(expectedParts);
  }
}
