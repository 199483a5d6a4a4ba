package io.snaproll.ingest.parse;

import io.snaproll.common.RequestException;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import io.snaproll.schema.TableDescription;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;

/** Builds the rows of a CSV request. The parsing thread owns it. */
record CsvRowSink(RequestRows rows, RowBuilder builder, Table table, char delimiter)
    implements DelimitedReader.Sink {
  static void readRequest(InputStream utf8, RequestRows rows, Table table, boolean checksTotals)
      throws IOException {
    PushbackInputStream text = new PushbackInputStream(utf8, CsvHeader.MAX_END_OFFSET + 1);
    try {
      CsvHeader header = CsvHeader.read(text);
      text.unread(header.line());
      CsvRowSink sink =
          new CsvRowSink(rows, rows.getBuilder(table.name()), table, header.delimiter());
      CsvRowReader reader = new CsvRowReader(new StrictUtf8Reader(text), header, null, false, sink);
      reader.checksTotals = checksTotals;
      while (reader.readRow()) {
        sink.endRow(reader);
      }
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public int claimField(String name) {
    return builder.claimFieldIgnoringCase(name);
  }

  @Override
  public CsvColumn describeColumn(int fieldIndex) {
    // The field after the columns is _deleted.
    return fieldIndex < table.columns().size()
        ? CsvColumn.describeField(
            TableDescription.describeColumn(table, fieldIndex),
            table.columns().get(table.versionColumnIndex()).name())
        : CsvColumn.SKIPPED;
  }

  @Override
  public void beginRow() {
    rows.countRow();
    builder.beginRowOfClaimedFields();
  }

  @Override
  public void setField(int fieldIndex, char[] text, int offset, int length) {
    ColumnType type = builder.getType(fieldIndex);
    if (type.isNumeric()) {
      String ambiguity =
          CsvRowReader.findAmbiguity(delimiter, type.scale(), text, offset, offset + length);
      if (ambiguity != null) {
        throw builder.createValueError(fieldIndex, new String(text, offset, length), ambiguity);
      }
    }
    builder.setField(fieldIndex, text, offset, length);
  }

  private void endRow(CsvRowReader reader) {
    try {
      rows.endRow(builder, reader.getLineNumber());
    } catch (IllegalArgumentException e) {
      throw EventParser.createRowError(reader.getLineNumber(), e.getMessage());
    }
  }
}
