package io.snaproll.ingest.source.mysql;

import com.github.shyiko.mysql.binlog.GtidSet;
import com.google.common.base.Ascii;
import io.snaproll.ingest.source.ChangeSink;
import io.snaproll.ingest.source.ChangeStream;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceSnapshot;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.mysql.BinlogReader.LogFile;
import io.snaproll.ingest.source.mysql.TransactionReader.Header;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Follows the binlog from a position, after proving that the server has the history behind it.
 *
 * <p>The server must have executed every GTID of the position, and purged no other. That does not
 * suffice, because a restored server assigns the lost GTIDs again. So the dump also requests the
 * position's last transaction, which must arrive with its original commit time before any change of
 * a mapped table. If that transaction is purged, the server must instead still have the very file
 * that the position was read from.
 */
final class MySqlStream implements ChangeStream {
  private static final int COMMIT_TIMEOUT_SECONDS = 3;
  private static final int MAX_QUOTED_SET_LENGTH = 200;
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private enum State {
    AWAITING_LAST_TRANSACTION,
    /** The last read returned a transaction, so more may be waiting. */
    READING,
    IDLE
  }

  private final Session session;
  private final MySqlConnection statusConnection;
  private final MySqlPosition start;
  private final BinlogReader binlog;
  private final TransactionReader reader;
  private final boolean mayHaveCrashed;
  private State state;

  /** The server's clock minus {@link System#nanoTime}, so that no wall clocks are compared. */
  private final long clockOffsetMicros;

  private long lastCommitMicros;
  private long unreadLogBytes;
  private long nextStatusNanos = System.nanoTime();

  /** Takes over the connection of {@code session}. */
  MySqlStream(Session session, DroppedPartitionPolicy partitionPolicy, MySqlPosition start)
      throws IOException {
    this.session = session;
    this.start = start;
    MySqlConnection connection = session.connection();
    GtidSet gtids = new GtidSet(start.gtids());
    requireExecuted(gtids);
    GtidSet purged = GtidSets.readVariable(connection, "gtid_purged");
    if (!purged.isContainedWithin(gtids)) {
      throw new SourceStoppedException(
          ("the server has purged transactions %s from its binlog before they were read; raise"
                  + " binlog_expire_logs_seconds")
              .formatted(formatDifference(purged, gtids)));
    }
    long startSeconds = CrashCheck.readStartSeconds(connection);
    mayHaveCrashed = CrashCheck.mayHaveCrashed(session, start, startSeconds);
    statusConnection = session.openConnectionToSameServer();
    if (start.lastGtid().isEmpty() || GtidSets.containsGtid(purged, start.lastGtid())) {
      requireFile(start.file());
      requireNoCrash();
      state = State.IDLE;
    } else {
      gtids = GtidSets.subtractSet(connection, gtids, new GtidSet(start.lastGtid()));
      state = State.AWAITING_LAST_TRANSACTION;
    }
    String nowMicros = connection.queryValue("SELECT FLOOR(UNIX_TIMESTAMP(NOW(6)) * 1000000)");
    clockOffsetMicros = Long.parseLong(nowMicros) - System.nanoTime() / 1_000;
    lastCommitMicros = start.lastCommitMicros();
    binlog = BinlogReader.followLog(connection, gtids);
    reader = session.createReader(binlog, partitionPolicy, start.withServerStart(startSeconds));
  }

  @Override
  public boolean readTransaction(ChangeSink sink, long timeoutMillis) throws IOException {
    Header header = reader.pollHeader(timeoutMillis);

    if (header == null) {
      state = state == State.READING ? State.IDLE : state;
      return false;
    }
    if (state == State.AWAITING_LAST_TRANSACTION) {
      proveContinuity(header);
      return false;
    }
    reader.readTransaction(header, sink);
    lastCommitMicros = header.localCommitMicros();
    state = State.READING;
    return true;
  }

  @Override
  public boolean readTransactionOf(SourceSnapshot snapshot, ChangeSink sink) throws IOException {
    MySqlPosition end = ((MySqlSnapshot) snapshot).getPosition();
    GtidSet endGtids = new GtidSet(end.gtids());
    if (!end.file().serverUuid().equals(binlog.getFile().serverUuid())
        || !reader.getGtids().isContainedWithin(endGtids)) {
      throw new IOException("the stream and the snapshot do not share one server's binlog");
    }
    while (state == State.AWAITING_LAST_TRANSACTION
        || !endGtids.isContainedWithin(reader.getGtids())) {
      if (readTransaction(sink, BinlogReader.HEARTBEAT_MILLIS)) {
        return true;
      }
      if (!GtidSets.readVariable(statusConnection, "gtid_purged")
          .isContainedWithin(reader.getGtids())) {
        throw new IOException("the snapshot has transactions that the binlog lacks");
      }
    }
    return false;
  }

  @Override
  public String checkPosition() {
    return (state == State.AWAITING_LAST_TRANSACTION ? start : reader.getPosition())
        .formatPosition();
  }

  @Override
  public void acknowledge(String position) {
    // MySQL expires its binlog by age, whoever still needs it.
  }

  /** The retained log is the part that is not yet read, which the server must not purge. */
  @Override
  public Lag measureLag() throws IOException {
    if (System.nanoTime() - nextStatusNanos >= 0) {
      requireSameServer();
      unreadLogBytes = measureUnreadLogBytes();
      nextStatusNanos = System.nanoTime() + STATUS_INTERVAL_NANOS;
    }
    long lagMillis =
        state == State.IDLE
            ? binlog.getIdleMillis() - BinlogReader.HEARTBEAT_MILLIS
            : (System.nanoTime() / 1_000 + clockOffsetMicros - lastCommitMicros) / 1_000;
    return new Lag(Math.max(0, lagMillis), unreadLogBytes);
  }

  @Override
  public void close() {
    binlog.close();
    statusConnection.close();
  }

  /** A demoted primary may stay up, and would send heartbeats forever. */
  private void requireSameServer() throws IOException {
    MySqlConnection probe;
    try {
      probe = session.client().openConnection();
    } catch (IOException _) {
      // The open dump still works, for example at max_connections.
      return;
    }
    try (probe) {
      session.requireSameServer(probe);
      probe.endSession();
    }
  }

  private long measureUnreadLogBytes() throws IOException {
    long byteCount = 0;
    for (List<String> file : statusConnection.queryRows("SHOW BINARY LOGS").reversed()) {
      byteCount += Long.parseLong(file.get(1));
      if (file.get(0).equals(binlog.getFile().name())) {
        return Math.max(0, byteCount - binlog.getFileOffset());
      }
    }
    return 0;
  }

  /** A dump can precede the commit of its last transaction, hence the wait. */
  private void requireExecuted(GtidSet gtids) throws IOException {
    String sql =
        "SELECT WAIT_FOR_EXECUTED_GTID_SET(%s, %d)"
            .formatted(MySqlConnection.quoteText(gtids.toString()), COMMIT_TIMEOUT_SECONDS);
    if (session.connection().queryValue(sql).equals("0")) {
      return;
    }
    GtidSet executed = GtidSets.readVariable(session.connection(), "gtid_executed");
    String missing = formatDifference(gtids, executed);
    if (missing.isEmpty()) {
      return;
    }
    if (session.catalog().getVariable("read_only").equals("ON")) {
      throw new IOException("waiting for the read-only server to apply transactions " + missing);
    }
    throw new SourceStoppedException(
        ("the server lacks transactions %s, which the lake has; it was restored from a backup, or"
                + " is a replica that was promoted without them")
            .formatted(missing));
  }

  private void requireFile(LogFile file) throws IOException {
    List<String> unreadFileNames =
        statusConnection.queryRows("SHOW BINARY LOGS").stream()
            .map(List::getFirst)
            .dropWhile(name -> !name.equals(file.name()))
            .toList();
    if (unreadFileNames.isEmpty()
        || !BinlogReader.identifyFile(session.openConnectionToSameServer(), file.name())
            .equals(file)) {
      throw new SourceStoppedException(
          ("the server has purged the last transaction that was read, and lacks %s of server %s,"
                  + " so it may have been restored; raise binlog_expire_logs_seconds")
              .formatted(file.name(), file.serverUuid()));
    }
    // A dump omits the leading files that have no new GTID, whatever else they have.
    for (String name : unreadFileNames) {
      if (GtidSets.beginsWithoutGtid(statusConnection, name)) {
        throw BinlogReader.createMissingGtidError();
      }
    }
  }

  private void proveContinuity(Header header) throws IOException {
    if (!header.gtid().toString().equals(start.lastGtid())) {
      // A replica may have transactions of its own, such as an ANALYZE TABLE.
      reader.readTransaction(header, new RefusingSink());
      return;
    }
    if (header.originalCommitMicros() != start.lastCommitMicros()) {
      throw new SourceStoppedException(
          ("transaction %s committed at %s, but the lake has one of that GTID from %s; the server"
                  + " was restored from a backup or reset, and has lost transactions")
              .formatted(
                  header.gtid(),
                  Instant.EPOCH.plus(header.originalCommitMicros(), ChronoUnit.MICROS),
                  Instant.EPOCH.plus(start.lastCommitMicros(), ChronoUnit.MICROS)));
    }
    requireNoCrash();
    reader.skipTransaction(header);
    state = State.IDLE;
  }

  /** It follows the proof of continuity, because lost history needs an operator. */
  private void requireNoCrash() {
    if (mayHaveCrashed) {
      throw new CopyRequiredException(
          "the server may have crashed, after which its tables and its binlog can differ");
    }
  }

  private String formatDifference(GtidSet minuend, GtidSet subtrahend) throws IOException {
    GtidSet difference = GtidSets.subtractSet(session.connection(), minuend, subtrahend);
    return Ascii.truncate(difference.toString(), MAX_QUOTED_SET_LENGTH, "...");
  }

  /** Receives the transactions that the position lacks, but that precede its last one. */
  private static final class RefusingSink implements ChangeSink {
    @Override
    public void insertRow(SourceRow row) {
      throw new SourceStoppedException(
          ("it changed %s before the last transaction that was read, so this server's history"
                  + " differs, as after a write to a replica")
              .formatted(row.getMapping()));
    }

    @Override
    public void updateRow(SourceRow oldRow, SourceRow newRow) {
      insertRow(newRow);
    }

    @Override
    public void updateRow(SourceRow newRow) {
      insertRow(newRow);
    }

    @Override
    public void deleteRow(SourceRow oldRow) {
      insertRow(oldRow);
    }
  }
}
