package io.snaproll.ingest.source.postgres;

import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.postgres.Session.Row;
import java.sql.SQLException;
import java.util.stream.Stream;

/**
 * What a copy needs beyond a valid {@link Catalog}. It is checked before a publication exists,
 * since PostgreSQL refuses the application's updates of a published table without a usable replica
 * identity.
 */
final class Requirements {
  private static final int MIN_SERVER_VERSION = 15;

  private static final String SERVER_SQL =
      """
      SELECT current_setting('wal_level'), pg_is_in_recovery(), quote_ident(current_user),
        quote_ident(current_database()), has_database_privilege(current_database(), 'CREATE'),
        rolsuper OR rolreplication OR EXISTS (
          SELECT FROM pg_roles managed
          WHERE managed.rolname = 'rds_replication' AND pg_has_role(managed.oid, 'MEMBER'))
      FROM pg_roles WHERE rolname = current_user
      """;

  private static final String RELATION_SQL =
      """
      SELECT c.oid::regclass, pg_has_role(relowner, 'USAGE'), relowner::regrole,
        quote_ident(current_user), row_security_active(c.oid), relkind = 'p', relreplident = 'f',
        EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate
          AND (relreplident = 'd' OR indisreplident)),
        EXISTS (SELECT FROM pg_attribute
          WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
      FROM pg_class c WHERE c.oid = ANY (?::oid[])
      """;

  private Requirements() {}

  static void checkServer(Session session) throws SQLException {
    require(
        session.getServerVersion() >= MIN_SERVER_VERSION,
        "a source needs PostgreSQL %d or later, but the server has version %d"
            .formatted(MIN_SERVER_VERSION, session.getServerVersion()));
    Row server = session.queryRow(SERVER_SQL);
    require(!server.getBoolean(1), "the server is a standby; connect to the primary");
    require(
        server.getText(0).equals("logical"),
        "wal_level is %s; run ALTER SYSTEM SET wal_level = logical, and restart the server"
            .formatted(server.getText(0)));
    require(
        server.getBoolean(5),
        "the user cannot read the log; run ALTER ROLE %s REPLICATION".formatted(server.getText(2)));
    require(
        server.getBoolean(4),
        "the user cannot create a publication; run GRANT CREATE ON DATABASE %s TO %s"
            .formatted(server.getText(3), server.getText(2)));
  }

  static void checkTables(Session session, Catalog catalog) throws SQLException {
    String oids =
        CatalogReader.formatOidArray(
            Stream.concat(
                catalog.tables().stream().map(Catalog.Table::oid),
                catalog.listLeaves().stream().map(Catalog.Leaf::oid)));
    for (Row relation : session.queryRows(RELATION_SQL, oids)) {
      String name = relation.getText(0);
      require(
          relation.getBoolean(1),
          "only the owner can publish %s; run GRANT %s TO %s"
              .formatted(name, relation.getText(2), relation.getText(3)));
      require(
          !relation.getBoolean(4),
          "row security would hide rows of %s from the copy; run ALTER ROLE %s BYPASSRLS"
              .formatted(name, relation.getText(3)));
      if (!relation.getBoolean(5)) {
        checkReplicaIdentity(name, relation);
      }
    }
  }

  private static void checkReplicaIdentity(String name, Row relation) {
    boolean isFull = relation.getBoolean(6);
    require(
        isFull || relation.getBoolean(7),
        ("the log would not identify the changed rows of %1$s, whose replica identity is not its"
                + " primary key, or whose key is DEFERRABLE; run ALTER TABLE %1$s REPLICA IDENTITY"
                + " FULL")
            .formatted(name));
    require(
        !isFull || !relation.getBoolean(8),
        ("%1$s has a virtual generated column, so once published it would refuse updates; run"
                + " ALTER TABLE %1$s REPLICA IDENTITY DEFAULT")
            .formatted(name));
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new SourceStoppedException(message);
    }
  }
}
