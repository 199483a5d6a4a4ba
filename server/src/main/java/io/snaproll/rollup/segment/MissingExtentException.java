package io.snaproll.rollup.segment;

import java.io.IOException;

/** A read met bytes that are not on the local disk, or are corrupt there. */
public sealed class MissingExtentException extends RuntimeException permits PageFaultException {
  private final transient ByteRange range;

  MissingExtentException(String message, ByteRange range) {
    super(message, null, false, false);
    this.range = range;
  }

  /** Fetches the bytes, after which the read can be repeated. */
  public void fetchExtent() throws IOException {
    range.loadBytes();
  }
}
