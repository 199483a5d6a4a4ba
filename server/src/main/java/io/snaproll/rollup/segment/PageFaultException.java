package io.snaproll.rollup.segment;

/** A read on an event loop would have waited for the local disk. Another thread can repeat it. */
public final class PageFaultException extends MissingExtentException {
  PageFaultException(ByteRange range) {
    super("the bytes are not in the page cache", range);
  }
}
