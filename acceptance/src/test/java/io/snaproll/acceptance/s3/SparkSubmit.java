package io.snaproll.acceptance.s3;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command that runs the jar of the module {@code spark} in a local Spark. */
public final class SparkSubmit {
  private static final Path TARGET_DIRECTORY = Launcher.ROOT_DIRECTORY.resolve("spark/target");

  private SparkSubmit() {}

  /** Spark writes its temporary files to {@code sparkDirectory}. */
  public static ProcessBuilder buildCommand(Path sparkDirectory, String lakeUri, ApiClient client) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin/java").toString());
    command.addAll(Launcher.SMALL_JVM_OPTIONS);
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + sparkDirectory));
    for (String name : List.of("java.lang.invoke", "java.nio", "sun.nio.ch", "sun.util.calendar")) {
      command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED");
    }
    command.addAll(List.of("-cp", TARGET_DIRECTORY + "/spark-home/jars/*"));
    command.addAll(List.of("org.apache.spark.deploy.SparkSubmit", "--master", "local[2]"));
    for (String setting :
        List.of(
            "ui.enabled=false",
            "driver.host=127.0.0.1",
            "sql.shuffle.partitions=3",
            "snaproll.maxTaskEventCount=4000")) {
      command.addAll(List.of("--conf", "spark." + setting));
    }
    command.add(TARGET_DIRECTORY + "/snaproll-spark.jar");
    command.addAll(List.of("--lake", lakeUri, "--url", client.getUrl()));
    ProcessBuilder builder = new ProcessBuilder(command).directory(sparkDirectory.toFile());
    builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
    return builder;
  }
}
