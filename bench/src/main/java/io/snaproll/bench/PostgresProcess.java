package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server from the {@code PATH}, with a new database in the run's directory. */
record PostgresProcess(ProcessHandle process, URI url) {
  /** The database's superuser, and the database's name. */
  static final String USER = "postgres";

  /** PostgreSQL refuses to run as root. */
  private static final String UNPRIVILEGED_ACCOUNT = "nobody";

  /** Returns whether the first {@code initdb} on the {@code PATH} is of version 18. */
  static boolean isInstalled() {
    try {
      Process initdb = new ProcessBuilder("initdb", "--version").start();
      return new String(initdb.getInputStream().readAllBytes(), UTF_8).contains("(PostgreSQL) 18");
    } catch (IOException e) {
      return false;
    }
  }

  /** Starts the server on its cores, then confines this process to the remaining ones. */
  static PostgresProcess start(
      BenchCluster.Options options, ProcessGroup processes, PrintWriter out)
      throws IOException, InterruptedException {
    if (!isInstalled()) {
      throw new RunFailedException(
          "--server=postgres needs the initdb of PostgreSQL 18 first on the PATH; see"
              + " docs/benchmark.md");
    }
    URI url = ProcessGroup.listFreeNodeUrls(options.firstPort, 1).getFirst();
    Path dataDirectory = Files.createDirectory(processes.getDirectory().resolve("postgres"));
    CpuPinning pinning = new CpuPinning(1, options.coresPerNode);
    List<String> prefix = new ArrayList<>(pinning.getCommandPrefix(0));
    if (System.getProperty("user.name").equals("root")) {
      Files.setPosixFilePermissions(
          processes.getDirectory(), PosixFilePermissions.fromString("rwx--x--x"));
      processes.runCommand("chown", UNPRIVILEGED_ACCOUNT, dataDirectory.toString());
      String groupId = processes.runCommand("id", "--group", UNPRIVILEGED_ACCOUNT);
      prefix.addAll(
          List.of(
              "setpriv", "--reuid", UNPRIVILEGED_ACCOUNT, "--regid", groupId, "--clear-groups"));
    }
    String directory = dataDirectory.toString();
    out.println(processes.runCommand("postgres", "--version"));
    processes.runCommand(
        appendWords(
            prefix,
            "initdb",
            "-D",
            directory,
            "-U",
            USER,
            "--auth=trust",
            "--locale=C",
            "--no-sync",
            "--no-data-checksums"));
    Files.writeString(
        dataDirectory.resolve("postgresql.conf"),
        ProcessGroup.readResource("/postgres/postgresql.conf"),
        StandardOpenOption.APPEND);
    ProcessHandle process =
        processes.startServer(
            "postgres",
            new ProcessBuilder(
                appendWords(prefix, "postgres", "-D", directory, "-p", "" + url.getPort())));
    pinning.pinGenerator(processes, out);
    return new PostgresProcess(process, url);
  }

  private static String[] appendWords(List<String> prefix, String... words) {
    return Stream.concat(prefix.stream(), Stream.of(words)).toArray(String[]::new);
  }

  /** The CPU time of all of the server's processes, the ended ones too. Needs Linux. */
  long readCpuNanos() {
    return Stream.concat(Stream.of(process), process.children())
            .mapToLong(PostgresProcess::readClockTicks)
            .sum()
        * ProcessTimes.NANOS_PER_TICK;
  }

  /** Adds utime, stime, cutime and cstime, the 14th to 17th fields of {@code /proc/PID/stat}. */
  private static long readClockTicks(ProcessHandle process) {
    try {
      String[] fields =
          Files.readString(Path.of("/proc/" + process.pid() + "/stat")).split(" ", -1);
      return Arrays.stream(fields, 13, 17).mapToLong(Long::parseLong).sum();
    } catch (IOException _) {
      // The process has ended, and its parent's cutime and cstime include it.
      return 0;
    }
  }
}
