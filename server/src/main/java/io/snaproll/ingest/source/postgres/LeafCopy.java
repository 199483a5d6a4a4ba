package io.snaproll.ingest.source.postgres;

import static java.util.stream.Collectors.joining;

import io.snaproll.ingest.source.SourceRow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.postgresql.copy.CopyOut;

/** Reads rows of one relation with COPY, whose values have the same text as those of the log. */
final class LeafCopy {
  /** Compares the snapshot's catalog with the current one, by which a statement resolves names. */
  private static final String NAMES_SQL =
      """
      SELECT count(*)
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        JOIN pg_attribute ON attrelid = c.oid AND attname = ANY (?::text[]),
        pg_get_object_address('table column', ARRAY[nspname, relname, attname]::text[], '{}')
      WHERE c.oid = ?::oid AND objid = c.oid AND objsubid = attnum
      """;

  private LeafCopy() {}

  /** Passes the rows that meet the SQL {@code condition}, in the session's snapshot. */
  static void copyRows(
      Session session,
      Catalog.Table table,
      Catalog.Leaf leaf,
      String condition,
      Consumer<SourceRow> consumer)
      throws IOException, SQLException {
    String columnNames =
        table.columns().stream().map(c -> Session.quoteIdentifier(c.name())).collect(joining(", "));
    int[] indexes = table.columns().stream().mapToInt(Catalog.Column::index).toArray();
    SourceRow row = new SourceRow(table.mapping());
    session.execute("LOCK TABLE ONLY %s IN ACCESS SHARE MODE".formatted(leaf.quotedName()));
    requireSameNames(session, table, leaf);
    CopyOut copy =
        session
            .getCopyManager()
            .copyOut(
                "COPY (SELECT %s FROM ONLY %s WHERE %s) TO STDOUT"
                    .formatted(columnNames, leaf.quotedName(), condition));
    CopyReader reader = session.createReader(copy);
    for (byte[] line = reader.readMessage(); line != null; line = reader.readMessage()) {
      parseLine(line, indexes, row);
      consumer.accept(row);
    }
    // The lock does not prevent the renaming of a schema.
    requireSameNames(session, table, leaf);
  }

  private static void requireSameNames(Session session, Catalog.Table table, Catalog.Leaf leaf)
      throws IOException, SQLException {
    String[] names = table.columns().stream().map(Catalog.Column::name).toArray(String[]::new);
    String oid = Integer.toUnsignedString(leaf.oid());
    if (session.queryRow(NAMES_SQL, names, oid).getInt(0) != names.length) {
      throw new IOException(
          "%s or one of its columns was renamed during the copy".formatted(leaf.quotedName()));
    }
  }

  /** Removes the escapes of {@code line} in place. */
  private static void parseLine(byte[] line, int[] indexes, SourceRow row) {
    int offset = 0;
    for (int index : indexes) {
      int start = offset;
      if (line[start] == '\\' && line[start + 1] == 'N') {
        row.setNull(index);
        offset += 3;
        continue;
      }
      int end = start;
      for (byte value = line[offset++]; value != '\t' && value != '\n'; value = line[offset++]) {
        line[end++] = value == '\\' ? decodeEscape(line[offset++]) : value;
      }
      row.setText(index, line, start, end - start);
    }
  }

  private static byte decodeEscape(byte letter) {
    return switch (letter) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0B;
      default -> letter;
    };
  }
}
