package io.snaproll.rollup.segment;

import java.io.IOException;

/** The owner of a segment's write no longer needs it. */
public final class WriteCancelledException extends IOException {
  public WriteCancelledException() {
    super("the write of a segment was cancelled");
  }
}
