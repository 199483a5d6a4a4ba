package io.snaproll.dataflow;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one operator bucket: a map of byte strings, in which an absent key has the empty
 * value. Each key starts with the id of its arrangement as a variable-length integer, or with 0.
 * Nobody changes an array that it has passed or received.
 */
public interface PageStore {
  /** Returns the value of each key, or null for a long one. The disk reads overlap. */
  byte[] @Nullable [] getShortValues(List<byte[]> keys) throws IOException;

  byte[] getValue(byte[] key) throws IOException;

  void putValue(byte[] key, byte[] value);
}
