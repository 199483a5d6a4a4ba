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

  /** Writes the current row's value of a column that the file has, as a CSV field. */
  void writeField(TargetColumn target, ByteWriter csv);

  /** Like {@link #writeField}, with the default value if the current row lacks the column. */
  default void writeValue(TargetColumn target, ByteWriter csv) {
    if (hasColumn(target)) {
      writeField(target, csv);
    } else {
      target.writeAbsentValue(csv);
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
