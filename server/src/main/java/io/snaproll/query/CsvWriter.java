package io.snaproll.query;

import io.netty.buffer.ByteBuf;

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

  private final Rows rows;
  private final int[] order;
  private int writtenRowCount;

  CsvWriter(RowLayout layout, Rows rows, int[] order) {
    super(false);
    this.rows = rows;
    this.order = order;
    startResult(layout, rows.keyValues());
    ResultColumn[] columns = layout.columns();
    for (int i = 0; i < columns.length; i++) {
      appendText(columns[i].nameBytes());
      appendByte(i + 1 < columns.length ? ',' : '\n');
    }
  }

  /**
   * Writes about 60 KiB of whole lines; the first chunk starts with the header.
   *
   * @return whether another chunk follows
   */
  public boolean writeChunk(ByteBuf target) {
    while (writtenRowCount < order.length && bufferedByteCount() < CHUNK_BYTE_COUNT) {
      rows.formatRow(order[writtenRowCount++], this);
    }
    flush(target);
    return writtenRowCount < order.length;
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
