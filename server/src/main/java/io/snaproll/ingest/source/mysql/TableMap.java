package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.ChangeSink;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decodes the row events of a mapped table by the table map event before them. That event names the
 * columns as they were at the time, so the current catalog is irrelevant. One thread owns it.
 */
final class TableMap {
  private static final int SIGNEDNESS = 1;
  private static final int DEFAULT_CHARSET = 2;
  private static final int COLUMN_CHARSETS = 3;
  private static final int COLUMN_NAMES = 4;
  private static final int SET_LABELS = 5;
  private static final int ENUM_LABELS = 6;
  private static final int PRIMARY_KEY = 8;
  private static final int PRIMARY_KEY_WITH_PREFIXES = 9;
  private static final int DEFAULT_LABEL_CHARSET = 10;
  private static final int LABEL_CHARSETS = 11;

  private final TableMapping mapping;
  private final List<BinlogColumn> columns = new ArrayList<>();
  private final List<String> keyNames = new ArrayList<>();
  private final int[] lakeIndexes;

  /** Like {@link #lakeIndexes}, but ignores the columns outside the key. */
  private final int[] keyIndexes;

  private final SourceRow oldKey;
  private final SourceRow oldValues;
  private final SourceRow newRow;

  /** {@code event} is positioned after the name of the table. */
  TableMap(TableMapping mapping, ByteBuffer event, CharacterSets characterSets) throws IOException {
    this.mapping = mapping;
    ByteBuffer types = Buffers.readView(event, Buffers.readLength(event));
    ByteBuffer metadata = Buffers.readView(event, Buffers.readLength(event));
    while (types.hasRemaining()) {
      columns.add(new BinlogColumn(Buffers.readByte(types), metadata));
    }
    Buffers.skipBytes(event, Math.ceilDiv(columns.size(), Byte.SIZE));
    while (event.hasRemaining()) {
      readOptionalField(
          Buffers.readByte(event), Buffers.readView(event, Buffers.readLength(event)));
    }
    if (columns.getFirst().name.isEmpty()) {
      throw new SourceStoppedException(
          "the binlog has rows of %s without column names; set binlog_row_metadata=FULL"
              .formatted(mapping));
    }
    mapping.requireKey(keyNames);
    lakeIndexes = mapping.mapColumns(columns.stream().map(BinlogColumn::describeColumn).toList());
    keyIndexes = lakeIndexes.clone();
    oldKey = new SourceRow(mapping);
    oldValues = new SourceRow(mapping);
    newRow = new SourceRow(mapping);
    for (int i = 0; i < lakeIndexes.length; i++) {
      if (lakeIndexes[i] != TableMapping.IGNORED) {
        columns.get(i).loadCharacterSet(characterSets);
        if (!mapping.table().keyColumnIndexes().contains(lakeIndexes[i])) {
          keyIndexes[i] = TableMapping.IGNORED;
          oldKey.setOmitted(lakeIndexes[i]);
        }
      }
    }
  }

  /** {@code event} is positioned after its table id and flags. */
  void decodeRows(int eventType, ByteBuffer event, boolean hasCascades, ChangeSink sink) {
    if (eventType == BinlogReader.PARTIAL_UPDATE_ROWS) {
      throw new SourceStoppedException(
          "the binlog has a partial JSON update of %s; set binlog_row_value_options=''"
              .formatted(mapping));
    }
    Buffers.skipBytes(event, Short.toUnsignedInt(event.getShort()) - Short.BYTES);
    if (Buffers.readLength(event) != columns.size()) {
      throw new SourceStoppedException(
          "the binlog has rows of %s that do not match their table map".formatted(mapping));
    }
    boolean hasOldRow = eventType != BinlogReader.WRITE_ROWS;
    boolean hasNewRow = eventType != BinlogReader.DELETE_ROWS;
    if (hasCascades) {
      sink.expectCascades();
    }
    boolean readsOldValues = hasCascades && eventType == BinlogReader.UPDATE_ROWS;
    int[] oldIndexes = readsOldValues ? lakeIndexes : keyIndexes;
    SourceRow oldRow = readsOldValues ? oldValues : oldKey;
    BitSet oldColumns = hasOldRow ? readLoggedColumns(event, oldIndexes) : null;
    BitSet newColumns = hasNewRow ? readLoggedColumns(event, lakeIndexes) : null;
    while (event.hasRemaining()) {
      if (oldColumns != null) {
        readImage(event, oldColumns, oldIndexes, oldRow);
      }
      if (newColumns != null) {
        readImage(event, newColumns, lakeIndexes, newRow);
      }
      switch (eventType) {
        case BinlogReader.WRITE_ROWS -> sink.insertRow(newRow);
        case BinlogReader.UPDATE_ROWS -> sink.updateRow(oldRow, newRow);
        default -> sink.deleteRow(oldRow);
      }
    }
  }

  private BitSet readLoggedColumns(ByteBuffer event, int[] requiredIndexes) {
    BitSet logged =
        BitSet.valueOf(Buffers.readBytes(event, Math.ceilDiv(columns.size(), Byte.SIZE)))
            .get(0, columns.size());
    for (int i = logged.nextClearBit(0); i < columns.size(); i = logged.nextClearBit(i + 1)) {
      if (requiredIndexes[i] != TableMapping.IGNORED) {
        throw new SourceStoppedException(
            "the binlog has a row of %s without column %s; every session needs binlog_row_image=FULL"
                .formatted(mapping, columns.get(i).name));
      }
    }
    return logged;
  }

  /** An image has a NULL bit for each logged column, and then the values that are not NULL. */
  private void readImage(ByteBuffer event, BitSet logged, int[] targetIndexes, SourceRow row) {
    int nullBits = Buffers.skipBytes(event, Math.ceilDiv(logged.cardinality(), Byte.SIZE));
    for (int i = logged.nextSetBit(0), bit = 0; i >= 0; i = logged.nextSetBit(i + 1), bit++) {
      boolean isNull = ((event.get(nullBits + bit / Byte.SIZE) >> (bit % Byte.SIZE)) & 1) != 0;
      if (targetIndexes[i] == TableMapping.IGNORED) {
        if (!isNull) {
          columns.get(i).skipValue(event);
        }
      } else if (isNull) {
        row.setNull(targetIndexes[i]);
      } else {
        columns.get(i).readValue(event, row, targetIndexes[i]);
      }
    }
  }

  private void readOptionalField(int fieldType, ByteBuffer field) {
    switch (fieldType) {
      case SIGNEDNESS -> {
        List<BinlogColumn> numbers = listColumns(BinlogColumn::hasSignedness);
        for (int i = 0; i < numbers.size(); i++) {
          int bits = field.get(field.position() + i / Byte.SIZE);
          numbers.get(i).isUnsigned = (bits & (0x80 >> (i % Byte.SIZE))) != 0;
        }
      }
      case DEFAULT_CHARSET -> readDefaultCollation(field, listColumns(BinlogColumn::isString));
      case DEFAULT_LABEL_CHARSET ->
          readDefaultCollation(field, listColumns(BinlogColumn::hasLabels));
      case COLUMN_CHARSETS -> readCollations(field, listColumns(BinlogColumn::isString));
      case LABEL_CHARSETS -> readCollations(field, listColumns(BinlogColumn::hasLabels));
      case COLUMN_NAMES ->
          columns.forEach(
              column -> column.name = Buffers.readString(field, Buffers.readLength(field)));
      case SET_LABELS -> readLabels(field, BinlogColumn.SET);
      case ENUM_LABELS -> readLabels(field, BinlogColumn.ENUM);
      case PRIMARY_KEY, PRIMARY_KEY_WITH_PREFIXES -> {
        while (field.hasRemaining()) {
          keyNames.add(columns.get(Buffers.readLength(field)).name);
          if (fieldType == PRIMARY_KEY_WITH_PREFIXES) {
            Buffers.readLength(field);
          }
        }
      }
      default -> {
        // Visibility, geometry types and vector dimensions do not affect a value.
      }
    }
  }

  private void readLabels(ByteBuffer field, int columnType) {
    for (BinlogColumn column : listColumns(candidate -> candidate.getType() == columnType)) {
      for (int count = Buffers.readLength(field); count > 0; count--) {
        column.encodedLabels.add(Buffers.readBytes(field, Buffers.readLength(field)));
      }
    }
  }

  private static void readCollations(ByteBuffer field, List<BinlogColumn> targets) {
    targets.forEach(column -> column.collationId = Buffers.readLength(field));
  }

  private static void readDefaultCollation(ByteBuffer field, List<BinlogColumn> targets) {
    int defaultId = Buffers.readLength(field);
    targets.forEach(column -> column.collationId = defaultId);
    while (field.hasRemaining()) {
      targets.get(Buffers.readLength(field)).collationId = Buffers.readLength(field);
    }
  }

  private List<BinlogColumn> listColumns(Predicate<BinlogColumn> predicate) {
    return columns.stream().filter(predicate).toList();
  }
}
