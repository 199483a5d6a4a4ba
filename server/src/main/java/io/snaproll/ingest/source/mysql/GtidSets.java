package io.snaproll.ingest.source.mysql;

import static io.snaproll.ingest.source.mysql.MySqlConnection.quoteText;

import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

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
   * Returns the highest GTID of each origin in the newest file that has a member of {@code
   * executed}. The last transaction of the log is normally one of them; otherwise the caller gets
   * one shortly before it. The result is empty if the log has no transaction.
   */
  static GtidSet findLastGtids(MySqlConnection connection, GtidSet executed) throws IOException {
    for (List<String> file : connection.queryRows("SHOW BINARY LOGS").reversed()) {
      // The second event of a file lists the GTIDs of all files before it.
      String sql =
          "SHOW BINLOG EVENTS IN '%s' LIMIT 1, 1".formatted(file.get(0).replace("'", "''"));
      GtidSet previous = new GtidSet(connection.queryRows(sql).getFirst().getLast());
      GtidSet logged =
          subtractSet(
              connection,
              subtractSet(connection, executed, previous),
              readVariable(connection, "gtid_purged"));
      if (!logged.getUUIDSets().isEmpty()) {
        return new GtidSet(
            logged.getUUIDSets().stream()
                .map(GtidSets::formatHighestGtid)
                .collect(Collectors.joining(",")));
      }
    }
    return new GtidSet("");
  }

  private static String formatHighestGtid(GtidSet.UUIDSet origin) {
    long number = origin.getIntervals().getLast().getEnd();
    return new MySqlGtid(origin.getTag(), origin.getServerId(), number).toString();
  }
}
