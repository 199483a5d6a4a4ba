package io.snaproll.rollup.segment;

import io.snaproll.common.CorruptDataException;
import java.io.IOException;

/** The copy of a segment in the lake. The methods block on the store. */
public interface SegmentOrigin {
  /** Returns exactly {@code length} bytes. */
  byte[] readRange(long offset, int length) throws IOException;

  /** Takes a copy that has failed a checksum out of use, and returns the exception to throw. */
  CorruptDataException discardCopy() throws IOException;
}
