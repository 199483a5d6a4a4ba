package io.snaproll.ingest.source.postgres;

import io.snaproll.ingest.source.ChangeStream;
import io.snaproll.ingest.source.SourceConnector;
import io.snaproll.ingest.source.SourceSettings;
import io.snaproll.ingest.source.SourceSnapshot;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.postgres.Session.Row;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Follows PostgreSQL through logical replication. Each generation has a slot, {@link Publications}
 * and sessions under its own name, so a reader that was replaced cannot touch a later one's.
 */
public final class PostgresConnector implements SourceConnector {
  /** The first version that synchronizes slots to a standby. */
  private static final int FAILOVER_VERSION = 17;

  private static final int COPY_WAIT_SECONDS = 120;

  /** The stream stands still meanwhile. */
  private static final int VERIFY_WAIT_SECONDS = 5;

  private static final String CONFIGURATION_LIMIT_EXCEEDED = "53400";

  /** The parameters are a pattern whose group is the generation, and the first one to keep. */
  private static final String OBSOLETE_CONDITION = "substring(%s FROM ?)::numeric < ?";

  private static final String TERMINATE_SQL =
      "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity"
          + " WHERE usename = session_user AND pid <> pg_backend_pid() AND ";

  private final SourceSettings settings;
  private final Sessions sessions;

  public PostgresConnector(SourceSettings settings) {
    this.settings = settings;
    sessions = new Sessions(settings.connection());
  }

  @Override
  public void validate() throws IOException, SQLException {
    try (Session session = sessions.openSession(settings.resourcePrefix())) {
      Requirements.checkServer(session);
      Catalog catalog =
          createCatalogReader(session, settings.resourcePrefix()).readCurrent(session);
      Requirements.checkTables(session, catalog);
      // Refuses a position that would be too long.
      Position.createForCopy(0, catalog).format();
      if (catalog.lacksTrigger()) {
        AttachTrigger.install(session);
      }
    }
  }

  private CatalogReader createCatalogReader(Session session, String name) throws SQLException {
    return new CatalogReader(session, settings.tables(), new Publications(name));
  }

  @Override
  public SourceSnapshot openSnapshot(long generation) throws IOException, SQLException {
    String name = settings.formatResourceName(generation);
    try (Session session = sessions.openSession(name)) {
      CatalogReader reader = createCatalogReader(session, name);
      new Publications(name).create(session, reader.readCurrent(session));
      String slotCommand =
          "CREATE_REPLICATION_SLOT %s LOGICAL pgoutput (SNAPSHOT 'export'%s)"
              .formatted(name, session.getServerVersion() >= FAILOVER_VERSION ? ", FAILOVER" : "");
      ExportedSnapshot snapshot =
          new ExportedSnapshot(sessions, name, reader, slotCommand, COPY_WAIT_SECONDS);
      for (Catalog.Leaf leaf : snapshot.getCatalog().listLeaves()) {
        if (!leaf.isGuarded()) {
          snapshot.close();
          throw PartitionCopy.createRestart(leaf);
        }
      }
      return snapshot;
    } catch (SQLException e) {
      if (CONFIGURATION_LIMIT_EXCEEDED.equals(e.getSQLState())) {
        throw new SourceStoppedException(
            "the server has no free replication slot; drop one, or raise max_replication_slots", e);
      }
      throw e;
    }
  }

  @Override
  public SourceSnapshot openTemporarySnapshot() throws SQLException {
    String name =
        "%s_verify_%x".formatted(settings.resourcePrefix(), ThreadLocalRandom.current().nextLong());
    try (Session session = sessions.openSession(name)) {
      return new ExportedSnapshot(
          sessions,
          name,
          createCatalogReader(session, name),
          "CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"
              .formatted(name),
          VERIFY_WAIT_SECONDS);
    }
  }

  /** After an exception, {@link #close} closes the sessions that this has opened. */
  @Override
  public ChangeStream openStream(long generation, String positionText)
      throws IOException, SQLException {
    String name = settings.formatResourceName(generation);
    Position position = Position.parse(positionText);
    Session session = sessions.openSession(name);
    Slot.fetchSlot(session, name, position.commit());
    session.queryRows(TERMINATE_SQL + "application_name = ?", name);

    CatalogReader reader = createCatalogReader(session, name);
    Catalog catalog = reader.readCurrent(session);
    position.advance(position.commit(), catalog, settings.droppedPartitionPolicy());
    List<Catalog.Leaf> newLeaves = position.listNewLeaves(catalog);
    PartitionCopy partitionCopy = null;
    if (!newLeaves.isEmpty()) {
      new Publications(name).guardLeaves(session, newLeaves);
      partitionCopy = new PartitionCopy(sessions.openSession(name), reader, position, newLeaves);
      catalog = partitionCopy.getCatalog();
    }
    CatalogMonitor monitor =
        new CatalogMonitor(session, reader, settings.droppedPartitionPolicy(), position, catalog);

    boolean isPaced = session.measureRoundTripMicros() <= ReadPacer.MAX_ROUND_TRIP_MICROS;
    Session replication =
        isPaced
            ? sessions.openReplicationSession(name, ReadPacer.RECEIVE_BUFFER_BYTES)
            : sessions.openReplicationSession(name);
    int processId = replication.getProcessId();
    WalReceiver receiver =
        new WalReceiver(
            replication,
            ("START_REPLICATION SLOT %1$s LOGICAL %2$s"
                    + " (proto_version '1', publication_names '%1$s', messages 'true')")
                .formatted(name, Position.formatLsn(position.commit().lsn())),
            "source-" + settings.sourceName() + "-receiver",
            isPaced ? new ReadPacer() : null);
    try {
      // Nobody else can move the slot from now on, and both sessions are on the same server.
      Slot slot = Slot.fetchSlot(session, name, position.commit());
      if (slot.readerProcessId() != processId) {
        throw new IOException("another reader has taken replication slot " + name);
      }
      return new LogicalStream(session, name, slot, receiver, monitor, position, partitionCopy);
    } catch (IOException | SQLException | RuntimeException e) {
      receiver.close();
      throw e;
    }
  }

  @Override
  public void dropResources(long generation) throws SQLException {
    String pattern =
        "^%s_([0-9]+)(?:%s)?$".formatted(settings.resourcePrefix(), Publications.GUARD_SUFFIX);
    try (Session session = sessions.openSession(settings.resourcePrefix())) {
      session.queryRows(
          TERMINATE_SQL + OBSOLETE_CONDITION.formatted("application_name"), pattern, generation);
      session.queryRows(
          "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE "
              + OBSOLETE_CONDITION.formatted("slot_name"),
          pattern,
          generation);
      String publicationsSql =
          "SELECT pubname FROM pg_publication WHERE " + OBSOLETE_CONDITION.formatted("pubname");
      for (Row row : session.queryRows(publicationsSql, pattern, generation)) {
        session.execute("DROP PUBLICATION IF EXISTS " + row.getText(0));
      }
    }
  }

  @Override
  public void close() {
    sessions.close();
  }
}
