package io.snaproll.change;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;

/**
 * A cursor over a change array. After {@link #nextRecord}, a caller either ignores the record or
 * calls the {@code read} methods in the order of their declaration. One thread owns it.
 */
public final class ChangeReader {
  private final ByteReader reader;
  private int recordStart;
  private int recordEnd;
  private int shardId;
  private int header;
  private int seriesKeyOffset;

  public ChangeReader(byte[] changes) {
    reader = new ByteReader(changes);
  }

  /** Moves to the next record, or returns false at the end. */
  public boolean nextRecord() {
    reader.seek(recordEnd);
    if (!reader.hasRemaining()) {
      return false;
    }
    recordStart = recordEnd;
    int length = reader.readUnsignedInt();
    recordEnd = reader.position() + length;
    shardId = reader.readUnsignedInt();
    header = reader.readUnsignedInt();
    return true;
  }

  /** Returns the offset of the current record, for {@link #seekRecord}. */
  public int recordOffset() {
    return recordStart;
  }

  /** Makes a record that was passed earlier the current one again. */
  public void seekRecord(int offset) {
    recordEnd = offset;
    nextRecord();
  }

  public int shardId() {
    return shardId;
  }

  int header() {
    return header;
  }

  public int viewId() {
    return header >>> Changes.FLAG_BITS;
  }

  public boolean isRetraction() {
    return (header & Changes.RETRACTION_FLAG) != 0;
  }

  /** Returns the length of the series key, which is at {@link #seriesKeyOffset}. */
  public int readSeriesKey() {
    int length = reader.readUnsignedInt();
    seriesKeyOffset = reader.position();
    reader.skip(length);
    return length;
  }

  public byte[] array() {
    return reader.array();
  }

  /** Returns the offset in {@link #array} of the key that was read last. */
  public int seriesKeyOffset() {
    return seriesKeyOffset;
  }

  /** Returns the time or {@link Changes#NULL_TIME}. */
  public long readTime() {
    return (header & Changes.HAS_TIME_FLAG) != 0 ? reader.readSigned() : Changes.NULL_TIME;
  }

  /** Fills {@code addends}, whose length is the view's accumulator count. */
  public void readAddends(long[] addends) {
    for (int i = 1; i < addends.length; i++) {
      addends[i] = reader.readSigned();
    }
    addends[0] = reader.position() < recordEnd ? reader.readSigned() : 1;
  }

  public void copyRecord(ByteWriter target) {
    target.writeRaw(reader.array(), recordStart, recordEnd - recordStart);
  }
}
