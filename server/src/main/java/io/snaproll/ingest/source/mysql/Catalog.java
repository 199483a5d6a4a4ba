package io.snaproll.ingest.source.mysql;

import static io.snaproll.ingest.source.mysql.MySqlConnection.quoteName;
import static io.snaproll.ingest.source.mysql.MySqlConnection.quoteText;

import com.github.shyiko.mysql.binlog.network.ErrorCode;
import com.github.shyiko.mysql.binlog.network.ServerException;
import com.google.common.base.Ascii;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the server's settings and tables, and refuses what its binlog would not show. */
final class Catalog {
  static final String CASCADE_REMEDY =
      "the server does not log the rows that it changes; use MySQL 9.6 or later with"
          + " innodb_native_foreign_keys=OFF, or make the key ON DELETE RESTRICT ON UPDATE"
          + " RESTRICT";

  /** No event shows a violation of these, so each connect checks them. */
  private static final List<String> STREAM_SETTINGS =
      List.of("log_bin=ON", "gtid_mode=ON", "log_replica_updates=ON");

  private static final List<String> COPY_SETTINGS =
      List.of(
          "binlog_format=ROW",
          "binlog_row_image=FULL",
          "binlog_row_metadata=FULL",
          "binlog_row_value_options=",
          "binlog_order_commits=ON");

  private static final Set<Integer> MISSING_TABLE_ERRORS =
      Set.of(ErrorCode.ER_NO_SUCH_TABLE, ErrorCode.ER_BAD_DB_ERROR);
  private static final Set<Integer> TABLE_ACCESS_ERRORS =
      Set.of(
          ErrorCode.ER_DBACCESS_DENIED_ERROR,
          ErrorCode.ER_TABLEACCESS_DENIED_ERROR,
          ErrorCode.ER_COLUMNACCESS_DENIED_ERROR);

  private final MySqlConnection connection;
  private final Map<String, String> variables = new HashMap<>();

  Catalog(MySqlConnection connection) throws IOException {
    this.connection = connection;
    for (List<String> row :
        connection.queryRows(
            """
            SHOW GLOBAL VARIABLES WHERE variable_name LIKE 'binlog%' OR variable_name IN (
              'gtid_mode', 'innodb_native_foreign_keys', 'log_bin', 'log_replica_updates',
              'lower_case_table_names', 'read_only', 'server_uuid', 'version')\
            """)) {
      variables.put(row.get(0), row.get(1));
    }
  }

  String getVariable(String name) {
    return variables.getOrDefault(name, "");
  }

  void checkStreamSettings() throws IOException {
    requireSettings(STREAM_SETTINGS);
    String sql =
        getVariable("version").matches("8\\.[01]\\..*")
            ? "SHOW MASTER STATUS"
            : "SHOW BINARY LOG STATUS";
    List<String> status = queryWithPrivilege(sql, "REPLICATION CLIENT").getFirst();
    if (!status.get(2).isEmpty() || !status.get(3).isEmpty()) {
      // A filter tests DDL by the session's default database, so no list of names is safe.
      throw new SourceStoppedException(
          ("the server filters its binlog with binlog-do-db='%s' and binlog-ignore-db='%s', which"
                  + " can hide a TRUNCATE of any table; start it without these options")
              .formatted(status.get(2), status.get(3)));
    }
  }

  void checkCopySettings() throws IOException {
    List<String> settings = new ArrayList<>(STREAM_SETTINGS);
    settings.addAll(COPY_SETTINGS);
    requireSettings(settings);
    checkStreamSettings();
    queryWithPrivilege("SHOW BINLOG EVENTS LIMIT 1", "REPLICATION SLAVE");
  }

  /** Within a transaction, this also blocks DDL on the table until the transaction ends. */
  SourceTable readTable(MappedTables tables, TableMapping mapping, CharacterSets characterSets)
      throws IOException {
    String database = tables.getDatabase(mapping);
    String name = tables.getTableName(mapping);
    String quotedName = quoteName(database) + "." + quoteName(name);
    requireReadable(mapping, quotedName);
    String filter =
        " WHERE table_schema = %s AND table_name = %s"
            .formatted(quoteText(database), quoteText(name));
    List<String> table =
        connection
            .queryRows("SELECT engine, table_rows FROM information_schema.tables" + filter)
            .getFirst();
    if (!Ascii.equalsIgnoreCase(table.get(0), "InnoDB")) {
      throw new SourceStoppedException(
          table.get(0).isEmpty()
              ? "%s is a view, and a source needs a table".formatted(mapping)
              : "%s uses the engine %s, which has no transactions; run ALTER TABLE %s ENGINE=InnoDB"
                  .formatted(mapping, table.get(0), quotedName));
    }
    List<List<String>> key =
        connection.queryRows(
            "SELECT column_name, sub_part FROM information_schema.statistics"
                + filter
                + " AND index_name = 'PRIMARY' ORDER BY seq_in_index");
    mapping.requireKey(key.stream().map(List::getFirst).toList());
    String cascade =
        connection.queryValue(
            "SELECT constraint_name FROM information_schema.referential_constraints"
                + filter.replace("table_schema", "constraint_schema")
                + " AND CONCAT(update_rule, delete_rule) REGEXP 'CASCADE|SET'");
    if (!cascade.isEmpty() && !getVariable("innodb_native_foreign_keys").equals("OFF")) {
      throw new SourceStoppedException(
          "foreign key %s cascades into %s, and %s".formatted(cascade, mapping, CASCADE_REMEDY));
    }
    boolean hasKeyPrefix = !key.getFirst().get(1).isEmpty();
    return new SourceTable(
        mapping,
        quotedName,
        readColumns(filter, characterSets),
        hasKeyPrefix ? "" : key.getFirst().getFirst(),
        Long.parseLong("0" + table.get(1)),
        !cascade.isEmpty());
  }

  private List<CatalogColumn> readColumns(String filter, CharacterSets characterSets)
      throws IOException {
    List<CatalogColumn> columns = new ArrayList<>();
    for (List<String> row :
        connection.queryRows(
            "SELECT column_name, data_type, column_type, extra, COALESCE(id, 63),"
                + " COALESCE(character_octet_length, 0), pad_attribute"
                + " FROM information_schema.columns"
                + " LEFT JOIN information_schema.collations USING (collation_name)"
                + filter
                + " ORDER BY ordinal_position")) {
      boolean isFixed = row.get(1).equals("char") || row.get(1).equals("binary");
      TextFormat format =
          new TextFormat(
              characterSets.getByCollation(Integer.parseInt(row.get(4))),
              isFixed ? Integer.parseInt(row.get(5)) : 0);
      columns.add(
          new CatalogColumn(
              row.get(0), row.get(1), row.get(2), row.get(3), format, row.get(6).equals("NO PAD")));
    }
    return columns;
  }

  private void requireReadable(TableMapping mapping, String quotedName) throws IOException {
    try {
      connection.executeSql("SELECT * FROM " + quotedName + " LIMIT 0");
    } catch (ServerException e) {
      if (MISSING_TABLE_ERRORS.contains(e.getErrorCode())) {
        throw new SourceStoppedException("the database has no table " + mapping, e);
      }
      if (TABLE_ACCESS_ERRORS.contains(e.getErrorCode())) {
        throw createPrivilegeError("SELECT ON " + quotedName, e);
      }
      throw e;
    }
  }

  private List<List<String>> queryWithPrivilege(String sql, String privilege) throws IOException {
    try {
      return connection.queryRows(sql);
    } catch (ServerException e) {
      if (e.getErrorCode() == ErrorCode.ER_SPECIFIC_ACCESS_DENIED_ERROR) {
        throw createPrivilegeError(privilege + " ON *.*", e);
      }
      throw e;
    }
  }

  /** {@code cause} is null if no statement was denied. */
  SourceStoppedException createPrivilegeError(String grant, @Nullable ServerException cause)
      throws IOException {
    String account = connection.queryValue("SELECT CURRENT_USER()");
    int separatorIndex = account.lastIndexOf('@');
    return new SourceStoppedException(
        "the connection's user lacks a privilege; run GRANT %s TO '%s'@'%s'"
            .formatted(
                grant, account.substring(0, separatorIndex), account.substring(separatorIndex + 1)),
        cause);
  }

  private void requireSettings(List<String> settings) {
    List<String> violations = new ArrayList<>();
    for (String setting : settings) {
      String[] parts = setting.split("=", 2);
      if (!getVariable(parts[0]).equals(parts[1])) {
        violations.add(
            "set %s=%s (it is %s)"
                .formatted(parts[0], parts[1].isEmpty() ? "''" : parts[1], getVariable(parts[0])));
      }
    }
    if (!violations.isEmpty()) {
      throw new SourceStoppedException(
          "the server's binlog cannot show every change; " + String.join(", ", violations));
    }
  }
}
