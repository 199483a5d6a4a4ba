package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.common.ByteWriter;
import io.snaproll.ingest.parse.CsvColumn;
import io.snaproll.ingest.parse.CsvHeader;
import io.snaproll.ingest.parse.CsvRowReader;
import io.snaproll.ingest.parse.DelimitedReader;
import io.snaproll.ingest.parse.StrictUtf8Reader;
import io.snaproll.tool.load.LoadOptions.Dialect;
import io.snaproll.tool.load.LoadOptions.Layout;
import io.snaproll.tool.load.TargetColumn.Notation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV or tab-separated file, read by the node's own rules. One thread uses it. */
final class DelimitedRows implements SourceRows, DelimitedReader.Sink {
  private final PushbackInputStream input;
  private final ColumnMapping mapping;
  private final LongSupplier storedBytes;
  private final DelimitedReader reader;
  private final List<List<TargetColumn>> targetsByField = new ArrayList<>();
  private final @Nullable String[] values;
  private final boolean[] claimed;
  private boolean sourcesChecked;

  /** A comma if the user has said what a point means. */
  private final char numberDelimiter;

  DelimitedRows(
      InputStream utf8, ColumnMapping mapping, LoadOptions options, LongSupplier storedBytes)
      throws IOException {
    this.mapping = mapping;
    this.storedBytes = storedBytes;
    values = new String[mapping.getTargets().size()];
    claimed = new boolean[values.length];
    input = new PushbackInputStream(utf8, CsvHeader.MAX_END_OFFSET);
    Layout layout = options.layout();
    CsvHeader header = readHeader(input, layout);
    numberDelimiter = options.valueFormat().decimalSeparator() == null ? header.delimiter() : ',';
    Reader text =
        new StrictUtf8Reader(
            new SequenceInputStream(new ByteArrayInputStream(header.line()), input));
    reader =
        layout.dialect() == Dialect.CSV
            ? new CsvRowReader(
                text, header, layout.nullMarker(), layout.declaredDialect() != null, this)
            : new DialectReader(text, header, layout, this);
  }

  private static CsvHeader readHeader(PushbackInputStream input, Layout layout) throws IOException {
    if (layout.names().isEmpty()) {
      return CsvHeader.read(input);
    }
    return layout.dialect() == Dialect.ESCAPED
        ? new CsvHeader(
            0, (String.join("\t", layout.names()) + "\n").getBytes(UTF_8), '\t', List.of())
        : CsvHeader.create(input, layout.names());
  }

  @Override
  public int claimField(String name) {
    List<TargetColumn> targets = mapping.findTargets(name);
    for (TargetColumn target : targets) {
      target.checkUnclaimed(claimed[target.getIndex()]);
      claimed[target.getIndex()] = true;
    }
    targetsByField.add(targets);
    return targetsByField.size() - 1;
  }

  @Override
  public CsvColumn describeColumn(int fieldIndex) {
    return targetsByField.get(fieldIndex).stream()
        .map(mapping::describeTarget)
        .min(Comparator.comparing(CsvColumn::content))
        .orElse(CsvColumn.SKIPPED);
  }

  @Override
  public void beginRow() {
    Arrays.fill(values, null);
  }

  @Override
  public void setField(int fieldIndex, char[] text, int offset, int length) {
    for (TargetColumn target : targetsByField.get(fieldIndex)) {
      String value = new String(text, offset, length);
      values[target.getIndex()] = value;
      String ambiguity =
          target.isNumeric()
              ? CsvRowReader.findAmbiguity(
                  numberDelimiter, target.getField().scale(), text, offset, offset + length)
              : null;
      if (ambiguity != null && !value.contains(":")) {
        throw target.createValueError(value, ambiguity);
      }
    }
  }

  @Override
  public boolean hasColumn(TargetColumn target) {
    return claimed[target.getIndex()];
  }

  @Override
  public boolean advanceRow() throws IOException {
    boolean hasRow = reader.readRow();
    if (hasRow && !sourcesChecked) {
      mapping.checkSources(this::hasColumn);
      sourcesChecked = true;
    }
    return hasRow;
  }

  @Override
  public void writeField(TargetColumn target, ByteWriter csv) {
    target.writeValue(values[target.getIndex()], Notation.LOCAL, csv);
  }

  @Override
  public long getLocation() {
    return reader.getLineNumber();
  }

  @Override
  public long getFileOffset() {
    return storedBytes.getAsLong();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
