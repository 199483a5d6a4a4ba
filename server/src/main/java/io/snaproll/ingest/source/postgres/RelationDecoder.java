package io.snaproll.ingest.source.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.snaproll.ingest.source.ChangeSink;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.postgres.Session.Row;
import io.snaproll.schema.RowText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes pgoutput's row changes of one relation. Its Relation message describes the columns and
 * the replica identity as they were at those changes, whatever the catalog says by now.
 */
final class RelationDecoder {
  /**
   * For each column, the highest and the lowest index that it can have in a Relation message of the
   * slot, and then the most columns that such a message can have. The indexes differ by the columns
   * that were dropped since the slot's oldest transaction, or that may have been generated and so
   * unpublished. The first parameter is whether the server publishes stored generated columns.
   */
  private static final String COLUMN_INDEX_SQL =
      """
      SELECT attname, count(*) FILTER (WHERE may_be_listed) OVER earlier,
        count(*) FILTER (WHERE is_published AND (publishes_stored OR NOT is_recent)) OVER earlier,
        count(*) FILTER (WHERE may_be_listed) OVER ()
      FROM pg_attribute a, pg_replication_slots, (SELECT ?::boolean) AS s (publishes_stored),
        LATERAL (SELECT age(a.xmin) BETWEEN 0 AND age(catalog_xmin),
          NOT attisdropped AND (attgenerated = '' OR attgenerated = 's' AND publishes_stored))
          AS p (is_recent, is_published),
        LATERAL (SELECT is_published OR attisdropped AND is_recent) AS l (may_be_listed)
      WHERE attrelid = ?::oid AND attnum > 0 AND slot_name = ?
      WINDOW earlier AS (ORDER BY attnum ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
      """;

  /** The type itself, or the base type of a domain. VARCHAR counts as TEXT. */
  private static final String BASE_TYPE_SQL =
      """
      WITH RECURSIVE base (type) AS (
        SELECT ?::oid UNION ALL SELECT typbasetype FROM base JOIN pg_type t ON t.oid = type)
      SELECT CASE type WHEN 'varchar'::regtype THEN 'text'::regtype::oid ELSE type END
      FROM base JOIN pg_type t ON t.oid = type WHERE typtype <> 'd'
      """;

  /** A text that the log had for a value of an enum. */
  record UsedLabel(int typeOid, String text) {}

  private final Catalog.Table table;
  private final String name;
  private final Consumer<UsedLabel> labelConsumer;
  private final Map<Catalog.Column, Integer> typeOids = new HashMap<>();

  /** By the index in a tuple; null if the lake lacks the column. */
  private final List<Catalog.@Nullable Column> columns = new ArrayList<>();

  private final boolean identifiesRows;
  private final SourceRow oldRow;
  private final SourceRow newRow;

  /**
   * Creates a decoder that passes the labels that it meets to {@code labelConsumer}.
   *
   * @param message a Relation message, after its OID
   */
  RelationDecoder(Catalog.Table table, ByteBuffer message, Consumer<UsedLabel> labelConsumer) {
    this.table = table;
    this.labelConsumer = labelConsumer;
    oldRow = new SourceRow(table.mapping());
    newRow = new SourceRow(table.mapping());
    name = readString(message) + "." + readString(message);
    boolean isFull = message.get() == 'f';
    Map<String, Catalog.Column> missingColumns = new HashMap<>();
    table.columns().forEach(column -> missingColumns.put(column.name(), column));
    boolean isIdentityKey = true;
    for (int count = message.getShort(); count > 0; count--) {
      boolean isInIdentity = message.get() != 0;
      Catalog.Column column = missingColumns.remove(readString(message));
      int typeOid = message.getInt();
      message.position(message.position() + Integer.BYTES);
      if (column != null) {
        typeOids.put(column, typeOid);
      }
      columns.add(column);
      isIdentityKey &= isInIdentity == (column != null && column.isKey());
    }
    if (!missingColumns.isEmpty()) {
      throw TableDigest.createError(
          table, "columns %s were dropped or renamed".formatted(missingColumns.keySet()));
    }
    identifiesRows = isFull || isIdentityKey;
  }

  static String readString(ByteBuffer message) {
    int start = message.position();
    int length = 0;
    while (message.get() != 0) {
      length++;
    }
    return new String(message.array(), message.arrayOffset() + start, length, UTF_8);
  }

  /**
   * Throws if the message used a mapped name for another column than the one that has it now.
   *
   * @return false if the indexes cannot decide that for some column
   */
  boolean checkColumnOrder(Session session, int relationOid, String slotName) throws SQLException {
    boolean publishesStored = session.getServerVersion() >= CatalogReader.GENERATED_COLUMNS_VERSION;
    Set<String> movedNames = new HashSet<>();
    int provenCount = 0;
    for (Row row :
        session.queryRows(
            COLUMN_INDEX_SQL, publishesStored, Integer.toUnsignedString(relationOid), slotName)) {
      for (int index = 0; index < columns.size(); index++) {
        Catalog.Column column = columns.get(index);
        if (column == null || !column.name().equals(row.getText(0))) {
          continue;
        }
        if (index > row.getInt(1) || index < row.getInt(2)) {
          movedNames.add(column.name());
        } else if (index == row.getInt(1)
            && (index == row.getInt(2) || columns.size() == row.getInt(3))) {
          provenCount++;
        }
      }
    }
    if (!movedNames.isEmpty()) {
      throw TableDigest.createError(
          table, "columns %s were dropped or renamed".formatted(movedNames));
    }
    return provenCount == table.columns().size();
  }

  /**
   * Throws if a mapped column had another type, which needs no rewrite in some cases.
   *
   * @return false if a number had another numeric type
   */
  boolean checkColumnTypes(Session session) throws SQLException {
    boolean hasOtherNumberType = false;
    for (Map.Entry<Catalog.Column, Integer> entry : typeOids.entrySet()) {
      Catalog.Column column = entry.getKey();
      if (entry.getValue() == column.typeOid()) {
        continue;
      }
      List<Row> baseTypes =
          session.queryRows(BASE_TYPE_SQL, Integer.toUnsignedString(entry.getValue()));
      int typeOid = baseTypes.isEmpty() ? 0 : baseTypes.getFirst().getId(0);
      if (ColumnKinds.getFamilyOid(typeOid) != ColumnKinds.getFamilyOid(column.typeOid())) {
        throw TableDigest.createError(
            table, "column %s was given another type".formatted(column.name()));
      }
      hasOtherNumberType |= typeOid != column.typeOid();
    }
    return !hasOtherNumberType;
  }

  SourceStoppedException createTruncateError() {
    return new SourceStoppedException(
        "%s was truncated, and the log does not show which rows of %s that removed"
            .formatted(name, table.mapping()));
  }

  /** {@code message} is an Insert, an Update or a Delete, after its relation's OID. */
  void decodeChange(byte type, ByteBuffer message, ChangeSink sink) throws IOException {
    if (type != 'I' && !identifiesRows) {
      throw new SourceStoppedException(
          "the log does not identify a changed row of %1$s; run ALTER TABLE %1$s REPLICA IDENTITY FULL"
              .formatted(name));
    }
    byte tupleType = message.get();
    if (tupleType == 'N') {
      readTuple(message, newRow, false);
      if (type == 'I') {
        sink.insertRow(newRow);
      } else {
        sink.updateRow(newRow);
      }
      return;
    }
    readTuple(message, oldRow, tupleType == 'K');
    if (type == 'D') {
      sink.deleteRow(oldRow);
    } else {
      message.get();
      readTuple(message, newRow, false);
      fillOmittedKey();
      sink.updateRow(oldRow, newRow);
    }
  }

  /** The log has an unchanged key that is stored out of line only in the old row. */
  private void fillOmittedKey() {
    for (Catalog.Column column : table.columns()) {
      if (column.isKey() && newRow.isOmitted(column.index())) {
        String text = RowText.formatValue(oldRow.getValues(), column.index(), 0);
        newRow.setText(column.index(), requireNonNull(text));
      }
    }
  }

  private void readTuple(ByteBuffer message, SourceRow row, boolean hasOnlyKey) throws IOException {
    int columnCount = message.getShort();
    if (columnCount != columns.size()) {
      throw new IOException(
          "a row of %s has %d columns instead of %d".formatted(name, columnCount, columns.size()));
    }
    for (int i = 0; i < columnCount; i++) {
      Catalog.Column column = columns.get(i);
      byte valueType = message.get();
      int length = valueType == 't' ? message.getInt() : 0;
      int offset = message.arrayOffset() + message.position();
      message.position(message.position() + length);
      if (column == null) {
        continue;
      }
      if (valueType == 't') {
        row.setText(column.index(), message.array(), offset, length);
        if (column.isEnum()) {
          String text = new String(message.array(), offset, length, UTF_8);
          labelConsumer.accept(new UsedLabel(column.typeOid(), text));
        }
      } else if (valueType == 'n' && !hasOnlyKey) {
        row.setNull(column.index());
      } else {
        row.setOmitted(column.index());
      }
    }
  }
}
