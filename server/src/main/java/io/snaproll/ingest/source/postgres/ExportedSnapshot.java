package io.snaproll.ingest.source.postgres;

import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceSnapshot;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The snapshot that a new slot exports, which has exactly the transactions before the slot's first.
 * Each task imports it, and reads a range of pages.
 *
 * <p>It holds no lock between tasks: one would queue DDL, and the next task behind that. A rewrite
 * can make a table look empty to an older snapshot, so {@link #checkPosition} refuses the copy if
 * there was one.
 */
final class ExportedSnapshot implements SourceSnapshot {
  private static final long PAGES_PER_TASK = 4096;

  private static final String LOCK_TIMEOUT_STATE = "55P03";

  private final Sessions sessions;
  private final String applicationName;
  private final CatalogReader catalogReader;
  private final Session exporter;
  private final String snapshotName;
  private final Catalog catalog;
  private final Position position;

  /**
   * Runs {@code slotCommand}, a CREATE_REPLICATION_SLOT that exports a snapshot. That waits for the
   * end of each running transaction that has written, for at most {@code timeoutSeconds}.
   */
  ExportedSnapshot(
      Sessions sessions,
      String applicationName,
      CatalogReader catalogReader,
      String slotCommand,
      int timeoutSeconds)
      throws SQLException {
    this.sessions = sessions;
    this.applicationName = applicationName;
    this.catalogReader = catalogReader;
    exporter = sessions.openReplicationSession(applicationName);
    try {
      Session.Row slot = createSlot(slotCommand, timeoutSeconds);
      snapshotName = slot.getText(2);
      try (Session session = importSnapshot()) {
        catalog = catalogReader.readInTransaction(session);
      }
      position = Position.createForCopy(Position.parseLsn(slot.getText(1)), catalog);
    } catch (SQLException | RuntimeException e) {
      exporter.close();
      throw e;
    }
  }

  private Session.Row createSlot(String command, int timeoutSeconds) throws SQLException {
    exporter.execute("SET lock_timeout = '%ds'".formatted(timeoutSeconds));
    exporter.setTimeout((timeoutSeconds + Sessions.TIMEOUT_SECONDS) * 1000);
    try {
      return exporter.queryRow(command);
    } catch (SQLException e) {
      if (LOCK_TIMEOUT_STATE.equals(e.getSQLState())) {
        throw new SQLException(
            "a snapshot has waited %d s for the end of a running transaction; see pg_stat_activity"
                .formatted(timeoutSeconds),
            e);
      }
      throw e;
    }
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Returns the LSN before which every commit of the snapshot starts, and no other. */
  long getLsn() {
    return position.commit().lsn();
  }

  private Session importSnapshot() throws SQLException {
    Session session = sessions.openSession(applicationName);
    try {
      session.execute(
          "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '%s'"
              .formatted(snapshotName));
      return session;
    } catch (SQLException e) {
      session.close();
      throw e;
    }
  }

  @Override
  public List<Integer> listMappedColumnIndexes(TableMapping mapping) {
    return catalog.tables().stream()
        .filter(table -> table.mapping().equals(mapping))
        .flatMap(table -> table.columns().stream().map(Catalog.Column::index))
        .toList();
  }

  @Override
  public List<CopyTask> listTasks() throws SQLException {
    List<CopyTask> tasks = new ArrayList<>();
    try (Session session = sessions.openSession(applicationName)) {
      for (Catalog.Table table : catalog.tables()) {
        for (Catalog.Leaf leaf : table.leaves().values()) {
          long pageCount =
              session
                  .queryRow(
                      "SELECT coalesce(pg_relation_size(?::oid), 0) /"
                          + " current_setting('block_size')::int",
                      Integer.toUnsignedString(leaf.oid()))
                  .getLong(0);
          for (long page = 0; page < pageCount; page += PAGES_PER_TASK) {
            tasks.add(new PageRange(table, leaf, page));
          }
        }
      }
    }
    return tasks;
  }

  @Override
  public String checkPosition() throws IOException, SQLException {
    try (Session session = sessions.openSession(applicationName)) {
      Catalog current = catalogReader.readCurrent(session);
      position.advance(position.commit(), current, DroppedPartitionPolicy.KEEP);
      for (int i = 0; i < current.tables().size(); i++) {
        Catalog.Table table = current.tables().get(i);
        TableDigest digest = position.tables().get(i);
        if (digest.countUnchangedFiles(table) < digest.leaves().size()) {
          throw TableDigest.createError(
              table, "it or a partition was truncated, rewritten or dropped");
        }
      }
    } catch (SourceStoppedException e) {
      throw new IOException("the catalog changed during the copy", e);
    }
    return position.format();
  }

  @Override
  public void close() {
    exporter.close();
  }

  private final class PageRange implements CopyTask {
    private final Catalog.Table table;
    private final Catalog.Leaf leaf;
    private final long firstPage;

    PageRange(Catalog.Table table, Catalog.Leaf leaf, long firstPage) {
      this.table = table;
      this.leaf = leaf;
      this.firstPage = firstPage;
    }

    @Override
    public TableMapping getTable() {
      return table.mapping();
    }

    @Override
    public void copyRows(Consumer<SourceRow> consumer) throws IOException, SQLException {
      try (Session session = importSnapshot()) {
        session.execute("SET enable_seqscan = off");
        String condition =
            "ctid >= '(%d,0)' AND ctid < '(%d,0)'".formatted(firstPage, firstPage + PAGES_PER_TASK);
        LeafCopy.copyRows(session, table, leaf, condition, consumer);
      }
    }
  }
}
