package io.snaproll.ingest.source.mysql;

import static io.snaproll.ingest.source.mysql.MySqlConnection.quoteText;

import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Operations on sets of GTIDs that the library lacks. */
final class GtidSets {
  private GtidSets() {}

  /** Reads {@code gtid_executed} or {@code gtid_purged}. */
  static GtidSet readVariable(MySqlConnection connection, String name) throws IOException {
    return new GtidSet(connection.queryValue("SELECT @@GLOBAL." + name));
  }

  static boolean containsGtid(GtidSet set, String gtid) {
    return new GtidSet(gtid).isContainedWithin(set);
  }

  static GtidSet subtractSet(MySqlConnection connection, GtidSet minuend, GtidSet subtrahend)
      throws IOException {
    return new GtidSet(
        connection.queryValue(
            "SELECT GTID_SUBTRACT(%s, %s)"
                .formatted(quoteText(minuend.toString()), quoteText(subtrahend.toString()))));
  }

  /**
   * Returns the last GTID of each interval in the newest file that has a member of {@code
   * executed}. The last transaction of the log is normally one of them; otherwise the caller gets
   * one shortly before it. The result is empty if the log does not end with a transaction that has
   * a GTID.
   */
  static GtidSet findLastGtids(MySqlConnection connection, GtidSet executed) throws IOException {
    for (List<String> file : connection.queryRows("SHOW BINARY LOGS").reversed()) {
      if (beginsWithoutGtid(connection, file.get(0))) {
        // The server refuses a dump that crosses such a file.
        break;
      }
      // The second event of a file lists the GTIDs of all files before it.
      GtidSet previous = new GtidSet(queryEvent(connection, file.get(0), 1).getFirst().getLast());
      GtidSet logged =
          subtractSet(
              connection,
              subtractSet(connection, executed, previous),
              readVariable(connection, "gtid_purged"));
      if (!logged.getUUIDSets().isEmpty()) {
        return new GtidSet(
            logged.getUUIDSets().stream()
                .flatMap(GtidSets::formatIntervalEnds)
                .collect(Collectors.joining(",")));
      }
    }
    return new GtidSet("");
  }

  /** Each change of {@code gtid_mode} begins a new file. */
  static boolean beginsWithoutGtid(MySqlConnection connection, String fileName) throws IOException {
    return queryEvent(connection, fileName, 2).stream()
        .anyMatch(event -> event.get(2).equals("Anonymous_Gtid"));
  }

  /** Returns one row, or none if the file has no event of that index. */
  private static List<List<String>> queryEvent(
      MySqlConnection connection, String fileName, int eventIndex) throws IOException {
    return connection.queryRows(
        "SHOW BINLOG EVENTS IN '%s' LIMIT %d, 1"
            .formatted(fileName.replace("'", "''"), eventIndex));
  }

  /** After an explicit {@code gtid_next}, the server fills the gap below the highest GTID. */
  private static Stream<String> formatIntervalEnds(GtidSet.UUIDSet origin) {
    return origin.getIntervals().stream()
        .map(
            interval ->
                new MySqlGtid(origin.getTag(), origin.getServerId(), interval.getEnd()).toString());
  }
}
