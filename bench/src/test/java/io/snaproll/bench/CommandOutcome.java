package io.snaproll.bench;

import java.io.PrintWriter;
import java.io.StringWriter;

/** The result of a command that ran in this process. */
record CommandOutcome(int exitCode, String output) {
  static CommandOutcome runMain(String... args) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(args);
    return new CommandOutcome(exitCode, output.toString());
  }
}
