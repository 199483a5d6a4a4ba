package io.snaproll.ingest.source.postgres;

import static java.util.stream.Collectors.joining;

import io.snaproll.ingest.source.SourceStoppedException;
import java.sql.SQLException;
import java.util.List;

/**
 * The two publications of a generation. The stream reads the first, which lists the mapped tables.
 * It reports changes by partition, since the truncation of one is otherwise left out.
 *
 * <p>The <em>guard</em> publishes nothing. It lists the partitions, because PostgreSQL refuses SET
 * UNLOGGED only for a relation that a publication names. A partition that had been unlogged for a
 * while could not be told from one after VACUUM FULL.
 */
final class Publications {
  static final String GUARD_SUFFIX = "_guard";

  static final String INSUFFICIENT_PRIVILEGE = "42501";

  private final String name;

  Publications(String name) {
    this.name = name;
  }

  String getName() {
    return name;
  }

  String getGuardName() {
    return name + GUARD_SUFFIX;
  }

  void create(Session session, Catalog catalog) throws SQLException {
    session.execute(
        "CREATE PUBLICATION %s FOR TABLE %s %s; CREATE PUBLICATION %s WITH (publish = '')"
            .formatted(
                name,
                catalog.tables().stream().map(Catalog.Table::quotedName).collect(joining(", ")),
                // Without it, a table with REPLICA IDENTITY FULL would refuse updates.
                session.getServerVersion() >= CatalogReader.GENERATED_COLUMNS_VERSION
                    ? "WITH (publish_generated_columns = stored)"
                    : "",
                getGuardName()));
    guardLeaves(session, catalog.listLeaves());
  }

  void guardLeaves(Session session, List<Catalog.Leaf> leaves) throws SQLException {
    String names =
        leaves.stream()
            .filter(leaf -> !leaf.isGuarded())
            .map(Catalog.Leaf::quotedName)
            .collect(joining(", "));
    if (names.isEmpty()) {
      return;
    }
    try {
      session.execute("ALTER PUBLICATION %s ADD TABLE %s".formatted(getGuardName(), names));
    } catch (SQLException e) {
      if (INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        throw new SourceStoppedException(
            "the connection's user must be a member of the role that owns " + names, e);
      }
      throw e;
    }
  }
}
