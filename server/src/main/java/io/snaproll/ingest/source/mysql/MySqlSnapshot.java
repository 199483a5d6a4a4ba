package io.snaproll.ingest.source.mysql;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceSnapshot;
import io.snaproll.ingest.source.TableMapping;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;

/**
 * The mapped tables at one exact GTID set, read in parallel and without blocking a writer.
 *
 * <p>MySQL can neither share a snapshot between sessions nor name its position. But each session's
 * snapshot includes every transaction that was executed before it began, and none that enters the
 * binlog afterwards. So the binlog between those two points is read into a {@link ChangeOverlay}. A
 * key outside the overlay has the same row in every snapshot, and the overlay has the last state of
 * the others. Together they are the state at the end of that part of the binlog.
 */
final class MySqlSnapshot implements SourceSnapshot {
  private static final int CONNECTION_COUNT =
      Math.min(4, Runtime.getRuntime().availableProcessors());

  private final List<MySqlConnection> connections;
  private final BlockingDeque<MySqlConnection> idleConnections;
  private final List<SourceTable> tables;
  private final ChangeOverlay overlay;
  private final MySqlPosition position;

  private MySqlSnapshot(
      List<MySqlConnection> connections,
      List<SourceTable> tables,
      ChangeOverlay overlay,
      MySqlPosition position) {
    this.connections = connections;
    this.tables = tables;
    this.overlay = overlay;
    this.position = position;
    idleConnections = new LinkedBlockingDeque<>(connections);
  }

  /** Takes over the connection of {@code session}. */
  static MySqlSnapshot openSnapshot(Session session, DroppedPartitionPolicy partitionPolicy)
      throws IOException {
    MySqlConnection first = session.connection();
    List<MySqlConnection> connections = new ArrayList<>(List.of(first));
    try (MySqlConnection dumpConnection = session.openConnectionToSameServer()) {
      // The dump starts before the snapshots, to get the identity of the last transaction, and to
      // see the XA transactions that are prepared meanwhile.
      GtidSet earlier = GtidSets.readVariable(first, "gtid_executed");
      GtidSet excluded =
          GtidSets.subtractSet(first, earlier, GtidSets.findLastGtids(first, earlier));
      while (connections.size() < CONNECTION_COUNT) {
        connections.add(session.openConnectionToSameServer());
      }
      GtidSet included = GtidSets.readVariable(first, "gtid_executed");
      boolean callsProcedures = StoredPrograms.checkPrograms(session);
      List<SourceTable> tables = beginTransactions(session, connections);
      GtidSet later = GtidSets.readVariable(first, "gtid_executed");
      try (BinlogReader binlog = BinlogReader.scanLog(dumpConnection, excluded)) {
        MySqlPosition start =
            new MySqlPosition(
                included.toString(),
                "",
                0,
                binlog.getFile(),
                CrashCheck.readStartSeconds(first),
                callsProcedures,
                tables.stream().anyMatch(SourceTable::hasCascades),
                tables.stream()
                    .filter(SourceTable::isRebuildSensitive)
                    .map(table -> table.getMapping().table().id())
                    .toList(),
                List.of());
        TransactionReader reader = session.createReader(binlog, partitionPolicy, start);
        ChangeOverlay overlay = new ChangeOverlay();
        for (TransactionReader.Header header; (header = reader.readHeader()) != null; ) {
          if (GtidSets.containsGtid(included, header.gtid().toString())) {
            reader.skipTransaction(header);
          } else {
            reader.readTransaction(header, overlay);
          }
        }
        if (!later.isContainedWithin(reader.getGtids())) {
          // A killed dump ends like a complete one.
          throw new IOException("the binlog dump ended before the transactions of the snapshots");
        }
        return new MySqlSnapshot(connections, tables, overlay, reader.getPosition());
      }
    } catch (IOException | RuntimeException e) {
      connections.forEach(MySqlConnection::close);
      if (e instanceof CopyRequiredException) {
        // Only this attempt is affected, not a stream that is being verified.
        throw new IOException("cannot open a snapshot now: " + e.getMessage(), e);
      }
      throw e;
    }
  }

  /** Each session gets the tables' metadata locks, so that no DDL invalidates its snapshot. */
  private static List<SourceTable> beginTransactions(
      Session session, List<MySqlConnection> connections) throws IOException {
    for (MySqlConnection connection : connections) {
      connection.executeSql("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY");
    }
    List<SourceTable> tables = session.readTables();
    for (MySqlConnection connection : connections) {
      for (SourceTable table : tables) {
        connection.executeSql("SELECT 1 FROM " + table.getQuotedName() + " LIMIT 0");
      }
    }
    return tables;
  }

  MySqlPosition getPosition() {
    return position;
  }

  @Override
  public List<Integer> listMappedColumnIndexes(TableMapping mapping) {
    return tables.stream()
        .filter(table -> table.getMapping().equals(mapping))
        .flatMap(table -> table.listLakeIndexes().stream())
        .toList();
  }

  @Override
  public List<CopyTask> listTasks() throws IOException {
    List<CopyTask> tasks = new ArrayList<>();
    for (SourceTable table : tables) {
      List<String> ranges = table.listRanges(connections.getFirst());
      for (int i = 0; i < ranges.size(); i++) {
        tasks.add(new RangeTask(table, ranges.get(i), i == 0));
      }
    }
    return tasks;
  }

  @Override
  public String checkPosition() {
    return position.formatPosition();
  }

  @Override
  public void close() {
    connections.forEach(MySqlConnection::close);
  }

  private final class RangeTask implements CopyTask {
    private final SourceTable table;
    private final String range;
    private final boolean includesOverlay;

    RangeTask(SourceTable table, String range, boolean includesOverlay) {
      this.table = table;
      this.range = range;
      this.includesOverlay = includesOverlay;
    }

    @Override
    public TableMapping getTable() {
      return table.getMapping();
    }

    @Override
    public void copyRows(Consumer<SourceRow> consumer) throws IOException {
      MySqlConnection connection = takeConnection();
      try {
        table.copyRows(connection, range, overlay.filterRows(getTable(), consumer));
      } catch (IOException | RuntimeException e) {
        // The next task would read the rest of this result as its own.
        connection.close();
        throw e;
      } finally {
        // The most recent connection is reused first, because the server closes idle ones.
        idleConnections.addFirst(connection);
      }
      if (includesOverlay) {
        overlay.copyRows(getTable(), consumer);
      }
    }

    private MySqlConnection takeConnection() throws InterruptedIOException {
      try {
        return idleConnections.takeFirst();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a connection");
      }
    }
  }
}
