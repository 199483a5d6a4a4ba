package io.snaproll.ingest.source.postgres;

import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.postgres.Session.Row;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/**
 * A generation's replication slot, as the server reports it.
 *
 * @param readerProcessId of the session that streams from it, or 0
 * @param flushLsn the end of the server's log
 * @param clockMicros the server's time, since 2000
 */
record Slot(int readerProcessId, long retainedBytes, long flushLsn, long clockMicros) {
  private static final String SLOT_SQL =
      """
      SELECT active_pid, confirmed_flush_lsn - '0/0', restart_lsn - '0/0',
        pg_current_wal_flush_lsn() - '0/0',
        (extract(epoch FROM clock_timestamp() - '2000-01-01Z') * 1000000)::bigint,
        coalesce(to_jsonb(slot) ->> 'invalidation_reason', nullif(wal_status = 'lost', false)::text)
      FROM pg_replication_slots slot WHERE slot_name = ? AND database = current_database()
      """;

  /** Throws unless the slot can still deliver {@code commit}, and all that follows it. */
  static Slot fetchSlot(Session session, String name, Position.Commit commit)
      throws IOException, SQLException {
    List<List<Row>> results =
        session.queryResults(
            "SELECT pg_is_in_recovery(); " + SLOT_SQL + " AND NOT pg_is_in_recovery()", name);
    if (results.get(0).getFirst().getBoolean(0)) {
      throw new IOException("the server is a standby; waiting for its promotion");
    }
    if (results.get(1).isEmpty()) {
      throw new SourceStoppedException(
          ("replication slot %s does not exist: it was dropped, the database was restored, or a"
                  + " standby was promoted without sync_replication_slots")
              .formatted(name));
    }
    Row row = results.get(1).getFirst();
    if (!row.getText(5).isEmpty()) {
      throw new SourceStoppedException(
          ("the server invalidated replication slot %s; see its log, max_slot_wal_keep_size and"
                  + " idle_replication_slot_timeout")
              .formatted(name));
    }
    long flushLsn = row.getLong(3);
    if (row.getLong(1) > commit.lsn()) {
      throw new SourceStoppedException(
          "another consumer advanced replication slot %s to LSN %s, beyond the lake's LSN %s"
              .formatted(
                  name, Position.formatLsn(row.getLong(1)), Position.formatLsn(commit.lsn())));
    }
    if (flushLsn < commit.lsn()) {
      throw createHistoryError(commit, "its log ends at LSN " + Position.formatLsn(flushLsn));
    }
    return new Slot(row.getId(0), flushLsn - row.getLong(2), flushLsn, row.getLong(4));
  }

  static SourceStoppedException createHistoryError(Position.Commit commit, String evidence) {
    return new SourceStoppedException(
        ("the database lacks the lake's last commit, %s: %s. It was restored, or a standby was"
                + " promoted without that commit")
            .formatted(commit, evidence));
  }
}
