package io.snaproll.ingest.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.network.ServerException;
import io.snaproll.ingest.source.mysql.BinlogReader.LogFile;
import java.io.IOException;
import java.util.List;

/**
 * Finds a crash of the server since a position. In a crash, its tables and its binlog can lose
 * different transactions, unless {@code innodb_flush_log_at_trx_commit} and {@code sync_binlog} are
 * 1. Their values at that moment cannot be read afterwards, so every crash counts.
 *
 * <p>Each start begins a new binlog file, and only a crash leaves one without a final Rotate or
 * Stop event.
 */
final class CrashCheck {
  private static final int ENCRYPTION_HEADER_BYTES = 512;

  private CrashCheck() {}

  /** The server computes its uptime from the statement's time, so the difference is constant. */
  static long readStartSeconds(MySqlConnection connection) throws IOException {
    return Long.parseLong(
        connection.queryValue(
            "SELECT UNIX_TIMESTAMP() - CAST(variable_value AS SIGNED)"
                + " FROM performance_schema.global_status WHERE variable_name = 'Uptime'"));
  }

  /** Of another server than that of {@code position}, any crash that its binlog shows counts. */
  static boolean mayHaveCrashed(Session session, MySqlPosition position, long startSeconds)
      throws IOException {
    LogFile lastFile = position.file();
    boolean isSameServer =
        lastFile.serverUuid().equals(session.catalog().getVariable("server_uuid"));
    if (isSameServer && startSeconds == position.serverStartSeconds()) {
      return false;
    }
    List<List<String>> files =
        session.connection().queryRows("SHOW BINARY LOGS").stream()
            .dropWhile(file -> isSameServer && !file.getFirst().equals(lastFile.name()))
            .toList();
    for (int i = 1; i < files.size(); i++) {
      int nextNameBytes = files.get(i).getFirst().getBytes(UTF_8).length;
      if (!endsWithEvent(
              session.connection(), files.get(i - 1), "Rotate", Long.BYTES + nextNameBytes)
          && !endsWithEvent(session.connection(), files.get(i - 1), "Stop", 0)) {
        return true;
      }
    }
    // The end of a purged file is unknown.
    return files.isEmpty();
  }

  /** {@code file} is a row of SHOW BINARY LOGS. It may have checksums or not. */
  private static boolean endsWithEvent(
      MySqlConnection connection, List<String> file, String type, int bodyBytes)
      throws IOException {
    long endOffset =
        Long.parseLong(file.get(1)) - (file.get(2).equals("Yes") ? ENCRYPTION_HEADER_BYTES : 0);
    for (int checksumBytes : List.of(BinlogReader.CHECKSUM_BYTES, 0)) {
      long offset = endOffset - BinlogReader.HEADER_BYTES - bodyBytes - checksumBytes;
      try {
        List<List<String>> events =
            connection.queryRows(
                "SHOW BINLOG EVENTS IN '%s' FROM %d"
                    .formatted(file.getFirst().replace("'", "''"), offset));
        if (!events.isEmpty() && events.getLast().get(2).equals(type)) {
          return true;
        }
      } catch (ServerException _) {
        // No event begins at that offset.
      }
    }
    return false;
  }
}
