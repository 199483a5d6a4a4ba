package io.snaproll.tool.load;

import io.snaproll.common.ByteWriter;
import java.io.Closeable;
import java.io.IOException;

/** A cursor over the rows of a file, whose fields it knows by their target. One thread uses it. */
interface SourceRows extends Closeable {
  /** Returns whether the current row has the column, even as NULL. */
  boolean hasColumn(TargetColumn target);

  /** Returns false after the last row. An error names its location. */
  boolean advanceRow() throws IOException;

  /** Returns whether values are written as JSON instead of as CSV fields. */
  default boolean isJson() {
    return false;
  }

  /** Writes the current row's value of a column that it has, and nothing for NULL. */
  void writeField(TargetColumn target, ByteWriter output);

  default void writeText(String text, ByteWriter output) {
    CsvFields.writeQuoted(text, output);
  }

  /** Like {@link #writeField}, with the column's constant, if any, in a row that lacks it. */
  default void writeValue(TargetColumn target, ByteWriter output) {
    if (hasColumn(target)) {
      writeField(target, output);
      return;
    }
    String constant = target.mapConstant();
    if (constant != null) {
      writeText(constant, output);
    }
  }

  /** Adds the current row's location to {@code cause}. */
  default IllegalArgumentException createRowError(IllegalArgumentException cause) {
    return new IllegalArgumentException(
        getLocationUnit() + " " + getLocation() + ": " + cause.getMessage(), cause);
  }

  default String getLocationUnit() {
    return "line";
  }

  /** Returns the number of the current row, or of its first line. */
  long getLocation();

  /** Returns about how many of the file's stored bytes are read. */
  long getFileOffset();
}
