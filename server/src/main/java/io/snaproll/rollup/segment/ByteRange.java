package io.snaproll.rollup.segment;

import java.io.IOException;

/** A part of a segment that a reader can load ahead, in few requests. Immutable. */
public final class ByteRange {
  private final SegmentFile file;
  private final long start;
  private final long end;

  ByteRange(SegmentFile file, long start, long end) {
    this.file = file;
    this.start = start;
    this.end = end;
  }

  /** Returns the smallest range that has this one and {@code other}, of the same segment. */
  public ByteRange extendThrough(ByteRange other) {
    return new ByteRange(file, Math.min(start, other.start), Math.max(end, other.end));
  }

  public long sizeBytes() {
    return end - start;
  }

  public boolean isLoaded() {
    return file.isLoaded(start, end);
  }

  public void loadBytes() throws IOException {
    file.loadRange(start, end);
  }
}
