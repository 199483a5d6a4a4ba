package io.snaproll.query.format;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.execute.RowSource;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ResultColumn;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes a result as CSV, in chunks, so that the caller can wait for a slow client between them.
 * NULL is an empty field and the empty string is {@code ""}. One thread at a time uses it.
 *
 * <p>Text that a spreadsheet would run as a formula gets a leading apostrophe. So does such text
 * that already follows apostrophes, which lets a program recover every value.
 */
public final class CsvWriter extends RowFormatter {
  private static final int CHUNK_BYTE_COUNT = 60 * 1024;
  private static final String FORMULA_PREFIXES = "=+-@\t\r";
  private static final String QUOTED_CHARACTERS = ",\"\r\n";

  private static final int MAX_CHUNK_BATCH_COUNT = 64;

  private final Query query;
  private @Nullable RowSource source;
  private OrderedRows rows;
  private int nextOrderIndex;

  private long writtenRowCount;

  /** Writes {@code rows}, and then the batches of {@code source}. */
  CsvWriter(Query query, OrderedRows rows, @Nullable RowSource source) {
    super(false);
    this.query = query;
    this.rows = rows;

    this.source = source;
    ResultColumn[] columns = query.shape().layout().columns();
    for (int i = 0; i < columns.length; i++) {
      appendText(columns[i].nameBytes());
      appendByte(i + 1 < columns.length ? ',' : '\n');
    }
  }

  /**
   * Writes up to about 60 KiB of whole lines; the first chunk starts with the header.
   *
   * @return whether another chunk follows
   */
  public boolean writeChunk(ByteBuf target) {
    int batchCount = 0;
    while (hasMoreRows()
        && bufferedByteCount() < CHUNK_BYTE_COUNT
        && batchCount < MAX_CHUNK_BATCH_COUNT) {
      if (nextOrderIndex < rows.order().length) {
        int endIndex =
            appendRows(query.shape().layout(), rows, nextOrderIndex, CHUNK_BYTE_COUNT, null);
        writtenRowCount += endIndex - nextOrderIndex;
        nextOrderIndex = endIndex;
      } else {
        startBatch();
        batchCount++;
      }
    }
    flush(target);
    return hasMoreRows();
  }

  private boolean hasMoreRows() {
    return writtenRowCount < query.limit()
        && (nextOrderIndex < rows.order().length || source != null);
  }

  private void startBatch() {
    OrderedRows batch = requireNonNull(source).readBatch();
    if (batch == null) {
      source = null;
      return;
    }
    int rowCount = (int) Math.min(batch.order().length, query.limit() - writtenRowCount);
    rows = new OrderedRows(batch.rows(), IntArrays.trim(batch.order(), rowCount));
    nextOrderIndex = 0;
  }

  @Override
  void appendNull() {}

  @Override
  void appendText(byte[] text) {
    boolean quoted = needsQuotes(text);
    if (quoted) {
      appendByte('"');
    }
    if (isFormula(text)) {
      appendByte('\'');
    }
    for (byte character : text) {
      if (character == '"') {
        appendByte('"');
      }
      appendByte(character);
    }
    if (quoted) {
      appendByte('"');
    }
  }

  private static boolean needsQuotes(byte[] text) {
    for (byte character : text) {
      if (QUOTED_CHARACTERS.indexOf(character) >= 0) {
        return true;
      }
    }
    return text.length == 0;
  }

  private static boolean isFormula(byte[] text) {
    int index = 0;
    while (index < text.length && text[index] == '\'') {
      index++;
    }
    return index < text.length && FORMULA_PREFIXES.indexOf(text[index]) >= 0;
  }
}
