package io.snaproll.bench;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A Maven project under {@code bench} that holds the processes of a reference. It is no module, so
 * only a run of that reference fetches its libraries.
 */
record ReferenceProject(String name, Path directory, ProcessGroup processes) {
  private static final List<String> OPENED_PACKAGES =
      List.of(
          "java.lang",
          "java.lang.reflect",
          "java.nio",
          "java.util",
          "jdk.internal.misc",
          "sun.nio.ch");

  /** Compiles the project in the checkout of {@code launcher}. */
  static ReferenceProject buildProject(String name, Path launcher, ProcessGroup processes)
      throws IOException, InterruptedException {
    Path root = launcher.toRealPath().resolve("../..").normalize();
    Path directory = root.resolve("bench").resolve(name);
    if (!Files.isDirectory(directory)) {
      throw new RunFailedException(
          "--server=%s needs a checkout of the source, and %s does not exist"
              .formatted(name, directory));
    }
    processes.runCommand(
        root.resolve("mvnw").toString(),
        "--batch-mode",
        "--quiet",
        "--file",
        directory.toString(),
        "compile");
    return new ReferenceProject(name, directory, processes);
  }

  /** Runs a main class, whose arguments are the run's directory and {@code port}. */
  ProcessHandle startProcess(List<String> prefix, String javaOptions, String className, int port)
      throws IOException {
    String runDirectory = processes.getDirectory().toString();
    String classPath =
        directory + "/target/classes" + File.pathSeparator + directory + "/target/dependency/*";
    List<String> command = new ArrayList<>(prefix);
    command.add(ProcessGroup.JAVA_COMMAND);
    Stream.of(javaOptions.split(" ")).filter(option -> !option.isEmpty()).forEach(command::add);
    for (String packageName : OPENED_PACKAGES) {
      command.add("--add-opens=java.base/" + packageName + "=ALL-UNNAMED");
    }
    command.addAll(List.of("-Djava.io.tmpdir=" + runDirectory, "-cp", classPath));
    command.addAll(List.of("io.snaproll." + name + "." + className, runDirectory, "" + port));
    return processes.startServer(
        className, new ProcessBuilder(command).directory(new File(runDirectory)));
  }
}
