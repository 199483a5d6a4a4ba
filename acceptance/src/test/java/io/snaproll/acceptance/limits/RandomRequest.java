package io.snaproll.acceptance.limits;

import static io.snaproll.acceptance.limits.RandomSizes.drawSize;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.time.LocalDate;
import java.util.Collections;
import java.util.random.RandomGenerator;
import java.util.zip.GZIPOutputStream;

/**
 * A CSV request within the documented limits. Its rows cycle through the keys from 0 to before
 * {@code keyCount}, and all have one version, so that the last row of a key wins.
 *
 * @param columnCount how many of the table's nullable columns it sets; 0 if it deletes its keys
 * @param valueCount the number of distinct values in each column
 */
record RandomRequest(
    int version,
    int rowCount,
    int keyCount,
    int columnCount,
    int textPaddingLength,
    int valueCount) {
  static final int MAX_ROW_COUNT = 1_000_000;

  private static final int MAX_BODY_BYTES = 255 << 20;
  private static final int MAX_UNPADDED_FIELD_BYTES = 21;

  static RandomRequest draw(RandomGenerator random, RandomTable table, int version) {
    int columnCount = random.nextInt(4) == 0 ? 0 : drawSize(random, table.columnTypes().size());
    int paddingLength =
        random.nextBoolean() ? 0 : drawSize(random, RandomTable.MAX_TEXT_PADDING_LENGTH);
    long textCount =
        Collections.frequency(
            table.columnTypes().subList(0, columnCount), RandomTable.ColumnType.VARCHAR);
    long rowBytes =
        table.keyPaddingLength()
            + (2L + columnCount) * MAX_UNPADDED_FIELD_BYTES
            + textCount * paddingLength;
    int maxRowCount = (int) Math.min(MAX_ROW_COUNT, MAX_BODY_BYTES / rowBytes);
    int rowCount =
        random.nextBoolean()
            ? drawSize(random, maxRowCount)
            : Math.ceilDiv(maxRowCount, drawSize(random, 30));
    int keyCount = random.nextBoolean() ? rowCount : drawSize(random, rowCount);
    return new RandomRequest(
        version, rowCount, keyCount, columnCount, paddingLength, drawSize(random, rowCount));
  }

  boolean isDelete() {
    return columnCount == 0;
  }

  byte[] encodeGzip(RandomTable table) throws IOException {
    String keyPadding = "k".repeat(table.keyPaddingLength());
    String textPadding = "x".repeat(textPaddingLength);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (Writer writer =
        new BufferedWriter(new OutputStreamWriter(new GZIPOutputStream(body), UTF_8))) {
      writer.write(
          "id,version,"
              + (isDelete() ? "_deleted" : RandomTable.joinTerms(columnCount, ",", i -> "c" + i)));
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        writer.write(
            "\n" + keyPadding + rowIndex % keyCount + "," + version + (isDelete() ? ",true" : ""));
        int value = version + rowIndex % valueCount;
        for (RandomTable.ColumnType type : table.columnTypes().subList(0, columnCount)) {
          writer.write(',');
          writer.write(
              switch (type) {
                case BIGINT -> Long.toString(value % 3 == 0 ? Long.MAX_VALUE - value : -value);
                case VARCHAR -> textPadding + value;
                case DATE -> LocalDate.ofEpochDay(value).toString();
              });
        }
      }
    }
    return body.toByteArray();
  }
}
