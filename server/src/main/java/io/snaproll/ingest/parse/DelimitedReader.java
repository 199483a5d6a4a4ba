package io.snaproll.ingest.parse;

import java.io.IOException;

/** Splits text with a header into rows and fields. One thread owns it. */
public interface DelimitedReader {
  /** Takes the fields that are not NULL. It may throw IllegalArgumentException. */
  interface Sink {
    /** Returns the index with which the column's fields are set. */
    int claimField(String name);

    CsvColumn describeColumn(int fieldIndex);

    void beginRow();

    void setField(int fieldIndex, char[] text, int offset, int length);
  }

  /**
   * Hands the next row to the sink, or returns false at the end.
   *
   * @throws IllegalArgumentException with the line number and the reason
   */
  boolean readRow() throws IOException;

  /** Returns the first line of the current row. */
  long getLineNumber();
}
