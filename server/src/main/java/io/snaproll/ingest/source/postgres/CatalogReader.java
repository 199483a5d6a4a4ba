package io.snaproll.ingest.source.postgres;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSortedMap;
import io.snaproll.ingest.source.SourceColumn;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import io.snaproll.ingest.source.postgres.Session.Row;
import io.snaproll.schema.Column;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reads a {@link Catalog} in one round trip, and refuses tables whose changes the log cannot show.
 * Its queries lock no table of the user, so they neither wait for DDL nor delay it.
 */
final class CatalogReader {
  private static final String RESOLVE_SQL =
      "SELECT to_regclass(name)::oid FROM unnest(?::text[]) WITH ORDINALITY AS names (name, n)"
          + " ORDER BY n";

  /** The first version that can publish a stored generated column. */
  static final int GENERATED_COLUMNS_VERSION = 18;

  private final List<TableMapping> mappings;
  private final String[] quotedNames;
  private final List<Integer> tableOids;
  private final int serverVersion;
  private final String catalogSql;

  /** Resolves the tables' names, which must denote the same tables from then on. */
  CatalogReader(Session session, List<TableMapping> mappings, Publications publications)
      throws SQLException {
    this.mappings = mappings;
    quotedNames = mappings.stream().map(CatalogReader::quoteName).toArray(String[]::new);
    tableOids =
        session.queryRows(RESOLVE_SQL, (Object) quotedNames).stream()
            .map(row -> row.getId(0))
            .toList();
    serverVersion = session.getServerVersion();
    catalogSql =
        formatCatalogSql(mappings, tableOids, publications)
            + AttachTrigger.STATE_SQL
            + AttachTrigger.DISABLING_SETTINGS_SQL
            + RESOLVE_SQL;
  }

  /** Its results are tables, columns, enum labels, partitions, the publication and the snapshot. */
  private static String formatCatalogSql(
      List<TableMapping> mappings, List<Integer> tableOids, Publications publications) {
    List<String> columnNames = new ArrayList<>();
    for (int i = 0; i < mappings.size(); i++) {
      for (Column column : mappings.get(i).table().columns()) {
        columnNames.add(
            Integer.toUnsignedString(tableOids.get(i)) + "." + Ascii.toLowerCase(column.name()));
      }
    }
    return """
    SELECT c.oid, format('%%I.%%I', n.nspname, c.relname), c.relkind, k.oid
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
    WHERE c.oid = ANY ('%1$s');

    WITH RECURSIVE typed (root, number, type) AS (
      SELECT attrelid, attnum, atttypid FROM pg_attribute
      WHERE attrelid = ANY ('%1$s') AND attnum > 0 AND NOT attisdropped
      UNION ALL
      SELECT root, number, typbasetype FROM typed JOIN pg_type t ON t.oid = type
      WHERE typtype = 'd')
    SELECT root, a.attname, number, format_type(a.atttypid, a.atttypmod), t.typname,
      CASE t.oid WHEN 'varchar'::regtype THEN 'text'::regtype::oid ELSE t.oid END, t.typtype,
      number = ANY (k.conkey), a.xmin, a.attgenerated
    FROM typed JOIN pg_type t ON t.oid = type AND t.typtype <> 'd'
      JOIN pg_attribute a ON a.attrelid = root AND a.attnum = number
      LEFT JOIN pg_constraint k ON k.conrelid = root AND k.contype = 'p'
    ORDER BY number;

    WITH RECURSIVE used (type) AS (
      SELECT atttypid FROM pg_attribute WHERE attrelid = ANY ('%1$s') AND attnum > 0
      UNION
      SELECT typbasetype FROM used JOIN pg_type t ON t.oid = type WHERE typtype = 'd')
    SELECT e.oid, e.enumtypid, e.enumlabel, e.xmin, e.xmax
    FROM used JOIN pg_enum e ON e.enumtypid = type ORDER BY e.oid;

    WITH RECURSIVE tree (root, member, links, writer) AS (
      SELECT root, root, '', '0'::xid FROM unnest('%1$s'::oid[]) AS root
      UNION ALL
      SELECT root, inhrelid, links || ' ' || i.xmin, i.xmax
      FROM tree JOIN pg_inherits i ON inhparent = member AND NOT inhdetachpending)
    SELECT root, member, format('%%I.%%I', n.nspname, c.relname), c.relkind, c.relpersistence,
      c.relfilenode, links, r.oid, writer, c.relam = (SELECT oid FROM pg_am WHERE amname = 'heap'),
      (SELECT array_agg(d.oid ORDER BY adnum)
        FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        WHERE adrelid = member AND member <> root AND attgenerated <> ''
          AND root || '.' || lower(attname) = ANY ('{%4$s}'))
    FROM tree JOIN pg_class c ON c.oid = member JOIN pg_namespace n ON n.oid = c.relnamespace
      LEFT JOIN pg_publication_rel r ON r.prrelid = member
        AND r.prpubid = (SELECT oid FROM pg_publication WHERE pubname = '%3$s');

    SELECT concat_ws(' ', p.oid, p.xmin, r.oid, r.xmin), p.xmax, r.xmax
    FROM pg_publication p LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid
    WHERE p.pubname = '%2$s' ORDER BY r.oid;

    SELECT pg_current_snapshot(), pg_current_wal_insert_lsn() - '0/0';
    """
        .formatted(
            formatOidArray(tableOids.stream()),
            publications.getName(),
            publications.getGuardName(),
            String.join(",", columnNames));
  }

  static String formatOidArray(Stream<Integer> oids) {
    return oids.map(Integer::toUnsignedString).distinct().collect(joining(",", "{", "}"));
  }

  private static String quoteName(TableMapping mapping) {
    String tableName = Session.quoteIdentifier(mapping.tableName());
    return mapping.schemaName().isEmpty()
        ? tableName
        : Session.quoteIdentifier(mapping.schemaName()) + "." + tableName;
  }

  /** Reads the newest catalog, in a transaction of its own. */
  Catalog readCurrent(Session session) throws SQLException {
    return read(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + catalogSql + "; COMMIT");
  }

  /** Reads the catalog in the session's transaction, which must be REPEATABLE READ. */
  Catalog readInTransaction(Session session) throws SQLException {
    return read(session, catalogSql);
  }

  private Catalog read(Session session, String sql) throws SQLException {
    List<List<Row>> results = session.queryResults(sql, (Object) quotedNames);
    Map<Integer, List<Row>> tableRows = groupByTable(results.get(0));
    Map<Integer, List<Row>> columnRows = groupByTable(results.get(1));
    Map<Integer, List<Row>> memberRows = groupByTable(results.get(3));
    Set<Integer> writerIds = new HashSet<>();
    Set<Integer> leafOids = new HashSet<>();
    List<Catalog.Table> tables = new ArrayList<>();
    for (int i = 0; i < mappings.size(); i++) {
      TableMapping mapping = mappings.get(i);
      int oid = tableOids.get(i);
      List<Row> rows = tableRows.get(oid);
      if (rows == null || results.get(8).get(i).getId(0) != oid) {
        throw new SourceStoppedException(
            "table %s does not exist, or was dropped, renamed or replaced".formatted(mapping));
      }
      Row table = rows.getFirst();
      ImmutableSortedMap<Integer, Catalog.Leaf> leaves =
          readLeaves(mapping, table, memberRows.getOrDefault(oid, List.of()), writerIds);
      if (!leaves.keySet().stream().allMatch(leafOids::add)) {
        throw new SourceStoppedException(
            "the rows of %s are mapped twice; use a second source".formatted(mapping));
      }
      List<Catalog.Column> columns = readColumns(mapping, columnRows.getOrDefault(oid, List.of()));
      List<Catalog.Label> labels = readLabels(columns, results.get(2), writerIds);
      tables.add(
          new Catalog.Table(
              mapping,
              oid,
              table.getText(1),
              table.getText(2).equals("p"),
              table.getId(3),
              columns,
              labels,
              leaves));
    }
    List<Row> versionRows = new ArrayList<>(results.get(4));
    boolean needsTrigger = tables.stream().anyMatch(Catalog.Table::isPartitioned);
    if (needsTrigger) {
      if (!results.get(7).isEmpty()) {
        throw new SourceStoppedException(
            "event_triggers is off for %s, so the log may not show an attached partition; reset it"
                .formatted(results.get(7).getFirst().getText(0)));
      }
      versionRows.addAll(results.get(6));
    }
    for (Row row : versionRows) {
      writerIds.addAll(List.of(row.getId(1), row.getId(2)));
    }
    writerIds.remove(0);
    long publicationHash = TableDigest.hashValues(versionRows.stream().map(r -> r.getText(0)));
    Row state = results.get(5).getFirst();
    return new Catalog(
        tables,
        publicationHash,
        needsTrigger && !AttachTrigger.isInstalled(results.get(6)),
        writerIds,
        Visibility.parse(state.getText(0)),
        state.getLong(1));
  }

  private static Map<Integer, List<Row>> groupByTable(List<Row> rows) {
    return rows.stream().collect(groupingBy(row -> row.getId(0)));
  }

  private static ImmutableSortedMap<Integer, Catalog.Leaf> readLeaves(
      TableMapping mapping, Row table, List<Row> members, Set<Integer> writerIds) {
    if (!table.getText(2).equals("p") && members.size() > 1) {
      throw new SourceStoppedException(
          "%s has children by INHERITS, which its primary key does not cover; use partitions"
              .formatted(mapping));
    }
    ImmutableSortedMap.Builder<Integer, Catalog.Leaf> leaves = ImmutableSortedMap.naturalOrder();
    for (Row member : members) {
      writerIds.add(member.getId(8));
      String name = member.getText(2);
      if (member.getText(3).equals("p")) {
        continue;
      }
      if (!member.getText(3).equals("r") || !member.getBoolean(9)) {
        throw new SourceStoppedException(
            "%s is not an ordinary table, so the log does not show its changes".formatted(name));
      }
      if (!member.getText(4).equals("p")) {
        throw new SourceStoppedException(
            "the log does not show the changes of %1$s; run ALTER TABLE %1$s SET LOGGED"
                .formatted(name));
      }
      int oid = member.getId(1);
      long attachmentHash =
          TableDigest.hashValues(
              Stream.of(member.getText(6), member.getText(7), member.getText(10)));
      boolean isGuarded = oid == table.getId(0) || member.getId(7) != 0;
      leaves.put(
          oid, new Catalog.Leaf(oid, name, member.getId(5), (int) attachmentHash, isGuarded));
    }
    return leaves.buildOrThrow();
  }

  private List<Catalog.Column> readColumns(TableMapping mapping, List<Row> rows) {
    int[] indexes =
        mapping.mapCatalogColumns(rows.stream().map(CatalogReader::toSourceColumn).toList());
    mapping.requireKey(
        rows.stream().filter(row -> row.getBoolean(7)).map(row -> row.getText(1)).toList());
    List<Catalog.Column> columns = new ArrayList<>();
    for (int i = 0; i < indexes.length; i++) {
      Row row = rows.get(i);
      if (indexes[i] == TableMapping.IGNORED) {
        continue;
      }
      if (row.getText(9).equals("v")
          || (row.getText(9).equals("s") && serverVersion < GENERATED_COLUMNS_VERSION)) {
        throw new SourceStoppedException(
            ("the log does not show the generated column %s of %s; compute it in a view, or make"
                    + " it STORED on PostgreSQL 18 or later")
                .formatted(row.getText(1), mapping));
      }
      columns.add(
          new Catalog.Column(
              row.getText(1),
              indexes[i],
              row.getInt(2),
              row.getId(5),
              row.getText(6).equals("e"),
              row.getBoolean(7),
              row.getId(8)));
    }
    return columns;
  }

  private static SourceColumn toSourceColumn(Row row) {
    SourceColumn.Kind kind =
        switch (row.getText(6)) {
          case "e" -> SourceColumn.Kind.TEXT;
          case "b" -> ColumnKinds.findKind(row.getText(4));
          default -> SourceColumn.Kind.UNSUPPORTED;
        };
    return new SourceColumn(row.getText(1), row.getText(3), kind);
  }

  private static List<Catalog.Label> readLabels(
      List<Catalog.Column> columns, List<Row> rows, Set<Integer> writerIds) {
    List<Catalog.Label> labels = new ArrayList<>();
    for (Row row : rows) {
      int typeOid = row.getId(1);
      if (columns.stream().anyMatch(column -> column.typeOid() == typeOid)) {
        labels.add(new Catalog.Label(row.getId(0), typeOid, row.getText(2), row.getId(3)));
        writerIds.add(row.getId(4));
      }
    }
    return labels;
  }
}
