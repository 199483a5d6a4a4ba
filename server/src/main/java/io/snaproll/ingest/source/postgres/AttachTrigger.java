package io.snaproll.ingest.source.postgres;

import com.google.common.base.CharMatcher;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.postgres.Session.Row;
import java.sql.SQLException;
import java.util.List;

/**
 * The event trigger that logs each ATTACH PARTITION, and each partition that becomes unlogged or
 * foreign. The log lacks their rows, and the catalog has no trace of them after a DETACH. All
 * sources of a database share it, so none drops it.
 *
 * <p>It writes one transactional message for each attached leaf and each of its new ancestors: the
 * ancestor's OID, a space, and the leaf's OID. It may repeat a leaf that is still attached. The
 * message is empty if the function failed.
 */
final class AttachTrigger {
  static final String MESSAGE_PREFIX = "snaproll_attach";

  /** The versions, the two writers, whether it fires at each DDL, and the body. */
  static final String STATE_SQL =
      """
      SELECT concat_ws(' ', e.oid, e.xmin, p.oid, p.xmin), e.xmax, p.xmax,
        evtenabled = 'A' AND evtevent = 'ddl_command_end' AND evttags IS NULL
          AND prosecdef AND proconfig = '{"search_path=pg_catalog, pg_temp"}', prosrc
      FROM pg_event_trigger e JOIN pg_proc p ON p.oid = evtfoid WHERE evtname = 'snaproll_attach';
      """;

  /** Has a row for each scope in which the sessions of this database start without the trigger. */
  static final String DISABLING_SETTINGS_SQL =
      """
      SELECT CASE WHEN setrole <> 0 THEN 'role ' || setrole::regrole ELSE 'the database' END
      FROM pg_db_role_setting, unnest(setconfig) AS setting
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND setting ~* '^event_triggers=(of|f|n|0)'
      UNION ALL SELECT 'the server' WHERE current_setting('event_triggers', true) = 'off';
      """;

  /**
   * The age selects the links of the current transaction, whose subtrees ATTACH has already locked.
   * The two partition functions read the newest catalog at every isolation level.
   */
  private static final String FUNCTION_BODY =
      """
      BEGIN
        PERFORM pg_logical_emit_message(true, 'snaproll_attach', a.relid::oid || ' ' || t.relid::oid)
        FROM pg_event_trigger_ddl_commands() c JOIN pg_class r ON r.oid = c.objid AND r.tableoid = c.classid,
          LATERAL (
            SELECT * FROM pg_inherits WHERE inhparent = r.oid AND age(xmin) <= 0
            UNION ALL
            SELECT * FROM pg_inherits WHERE inhrelid = r.oid AND (r.relpersistence = 'u' OR r.relkind = 'f')) i,
          pg_partition_ancestors(i.inhparent) a, pg_partition_tree(i.inhrelid) t
        WHERE NOT i.inhdetachpending AND t.isleaf;
      EXCEPTION WHEN OTHERS THEN
        PERFORM pg_logical_emit_message(true, 'snaproll_attach', '');
      END
      """;

  /** CREATE OR REPLACE would keep the owner of an existing function. */
  private static final String INSTALL_SQL =
      """
      CREATE SCHEMA IF NOT EXISTS snaproll_source;
      DROP FUNCTION IF EXISTS snaproll_source.log_attach CASCADE;
      CREATE FUNCTION snaproll_source.log_attach() RETURNS event_trigger LANGUAGE plpgsql
        SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ %s $$;
      CREATE EVENT TRIGGER snaproll_attach ON ddl_command_end
        EXECUTE FUNCTION snaproll_source.log_attach();
      ALTER EVENT TRIGGER snaproll_attach ENABLE ALWAYS;
      """
          .formatted(FUNCTION_BODY);

  private AttachTrigger() {}

  /** {@code stateRows} is the result of {@link #STATE_SQL}. */
  static boolean isInstalled(List<Row> stateRows) {
    return stateRows.stream()
        .anyMatch(
            row ->
                row.getBoolean(3)
                    && collapseWhitespace(row.getText(4))
                        .equals(collapseWhitespace(FUNCTION_BODY)));
  }

  /** After an exception, the caller must close {@code session}. */
  static void install(Session session) throws SQLException {
    try {
      // A second installation would change the versions, and stop the source that made the first.
      session.execute("BEGIN; SELECT pg_advisory_xact_lock(hashtext('snaproll_attach'))");
      if (!isInstalled(session.queryRows(STATE_SQL))) {
        session.execute(INSTALL_SQL);
      }
      session.execute("COMMIT");
    } catch (SQLException e) {
      if (Publications.INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        throw new SourceStoppedException(
            "a partitioned table needs the event trigger snaproll_attach; as a superuser, run "
                + collapseWhitespace(INSTALL_SQL));
      }
      throw e;
    }
  }

  private static String collapseWhitespace(String sql) {
    return CharMatcher.whitespace().trimAndCollapseFrom(sql, ' ');
  }
}
