package io.snaproll.tool.load;

import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;

/**
 * Refuses a doubled backslash in a file that Spark has named. By default Spark writes that for one
 * backslash, but the file is valid RFC 4180 too, where it means two. One thread uses it.
 */
final class SparkCsvInput extends InputStream {
  private static final Pattern SPARK_NAME =
      Pattern.compile("part-\\d{5}-[^/]*\\p{XDigit}{12}[^/]*[-.]c\\d{3}\\.[^/]+$");

  private final InputStream input;
  private int previousByte;

  SparkCsvInput(InputStream input) {
    this.input = input;
  }

  static boolean hasSparkName(SourceFile file) {
    return SPARK_NAME.matcher(file.toString()).find();
  }

  @Override
  public int read() throws IOException {
    checkByte(input.read());
    return previousByte;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = input.read(target, offset, length);
    for (int i = 0; i < byteCount; i++) {
      checkByte(target[offset + i]);
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void checkByte(int value) {
    if (value == '\\' && previousByte == '\\') {
      throw new IllegalArgumentException(
          "Spark may have doubled a backslash; pass --dialect spark, or csv if it was written with"
              + " escape='\"'");
    }
    previousByte = value;
  }
}
