package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL server from the PATH on a loopback port, which orders text by its UTF-8 bytes. */
public final class ReferencePostgres {
  private final Path directory;
  final int port;

  public ReferencePostgres(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    runCommand(
        "initdb",
        "-Ddata",
        "-Upostgres",
        "-Atrust",
        "-EUTF8",
        "--no-sync",
        "--locale=C",
        "--locale-provider=builtin",
        "--builtin-locale=C.UTF-8");
    runCommand(
        "pg_ctl",
        "start",
        "-Ddata",
        "-lserver.log",
        "-o",
        "-F -h 127.0.0.1 -k '' -c jit=off -p " + port);
  }

  public static boolean isInstalled() {
    try {
      Process initdb = new ProcessBuilder("initdb", "--version").start();
      return new String(initdb.getInputStream().readAllBytes(), UTF_8).contains("(PostgreSQL) 18");
    } catch (IOException _) {
      return false;
    }
  }

  /** {@code parameters} are those of a pgJDBC URL. */
  public Connection connect(String parameters) throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres&%s".formatted(port, parameters));
    query(connection, "SET TimeZone = 'UTC'");
    return connection;
  }

  /** Creates a table for each view of {@code node}, from its sales. */
  static void copyViews(SqlNode node, Connection reference) throws SQLException {
    query(
        reference,
        "CREATE FUNCTION convert_unit(numeric, numeric, text) RETURNS numeric RETURN $1 * $2");
    query(reference, "CREATE TABLE sales (%s)".formatted(SqlNode.TABLE_COLUMNS));
    query(
        reference,
        "INSERT INTO sales SELECT * FROM json_populate_recordset(NULL::sales, ?::json)",
        Json.MAPPER.writeValueAsString(node.getSales()));
    for (var view : SqlNode.SELECTS_BY_VIEW.entrySet()) {
      // The catalog declares every measure as numeric.
      query(
          reference,
          "CREATE TABLE %s AS %s"
              .formatted(view.getKey(), view.getValue().replace("COUNT(*)", "COUNT(*)::numeric")));
    }
  }

  public void stopServer() throws IOException, InterruptedException {
    runCommand("pg_ctl", "stop", "-Ddata", "-mimmediate");
  }

  private void runCommand(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments));
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL refuses to run as root.
      command.addAll(0, List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s", output).isZero();
  }
}
